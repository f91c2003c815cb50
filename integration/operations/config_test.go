package operations

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

func TestConfigApplyChangesEveryCell(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start("--cells", "2")
	token := d.createToken("team", "alpha")
	d.writeConfig(`
  - {name: gamma, deadline: 20s}
  - {name: alpha, deadline: 20s, reserved_rate: 10}
  - {name: beta, deadline: 20s, reserved_rate: 10, paused: true}`)
	d.run(0, `+ stream "gamma"`, "config", "apply", "vireo.yaml", "--dry-run")
	d.run(0, `~ stream "beta": paused false -> true`, "config", "apply", "vireo.yaml")
	d.run(0, "No change", "config", "apply", "vireo.yaml")

	// Each key selects a cell, and a request ID starts with that cell's index.
	for _, cell := range []string{"0-", "1-"} {
		keyIndex := 0
		testwait.Until(t, "cell "+cell+" serves the added stream", func() bool {
			keyIndex++
			return strings.HasPrefix(d.submit(d.Token, "gamma", fmt.Sprint(keyIndex), "x").RequestID, cell)
		})
	}
	for range 20 {
		if result := d.submit(d.Token, "beta", "", "x"); result.Reason != "stream_paused" {
			t.Fatalf("paused stream: %s", result.body)
		}
	}
	d.requireResult(d.submit(token, "alpha", "", "kept"), "KEPT")
}

func TestConfigApplyCapsARateAndRefusesAnImpossibleReservation(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start()
	d.writeConfig(strings.Replace(twoStreams, "reserved_rate: 10", "reserved_rate: 1000000", 1))
	testwait.Until(t, "the leader has measured its fleet and refuses", func() bool {
		for range 20 {
			d.requireResult(d.submit(d.Token, "alpha", "", "x"), "X")
		}
		output, err := d.newCommand("config", "apply", "vireo.yaml", "--dry-run").CombinedOutput()
		return err != nil && strings.Contains(string(output), "of the fleet's capacity")
	})
	d.run(1, "of the fleet's capacity", "config", "apply", "vireo.yaml")

	d.writeConfig(strings.Replace(twoStreams, "reserved_rate: 10", "max_rate: 1", 1))
	d.run(0, "Applied as version 2", "config", "apply", "vireo.yaml")
	testwait.Until(t, "the cap refuses a request", func() bool {
		result := d.submit(d.Token, "alpha", "", "x")
		return result.code == http.StatusTooManyRequests && result.Reason == "rate_limited"
	})
	d.requireResult(d.submit(d.Token, "beta", "", "x"), "X")
}

func TestConfigCommandsWarnOfARetentionThatRequiresAFirstSentTime(t *testing.T) {
	t.Parallel()
	const warning = `Warning: stream "alpha" has a retention below 24h0m0s, so an HTTP submission without the header Vireo-First-Sent gets 400`
	d := newDeployment(t).start()
	require.NotContains(t, d.run(0, "", "config", "check", "vireo.yaml"), "Warning")
	d.writeConfig(strings.Replace(twoStreams, "reserved_rate: 10", "retention: 23h", 1))
	d.run(0, warning, "config", "check", "vireo.yaml")
	d.run(0, warning, "config", "apply", "vireo.yaml", "--dry-run")
	d.run(0, warning, "config", "apply", "vireo.yaml")
	d.writeConfig(strings.Replace(twoStreams, "reserved_rate: 10", "retention: 22h", 1))
	require.NotContains(t, d.run(0, "Applied", "config", "apply", "vireo.yaml"), "Warning", "its clients already send the header")
}
