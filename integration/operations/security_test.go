package operations

import (
	"encoding/base64"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

func TestTeamsCannotReadOrCollideAndRevocationEndsAccess(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start()
	alpha, beta := d.createToken("team-alpha", "alpha"), d.createToken("team-beta", "beta")
	d.requireResult(d.submit(alpha, "alpha", "same-key", "first"), "FIRST")
	d.requireResult(d.submit(beta, "beta", "same-key", "second"), "SECOND")
	d.requireResult(d.get(alpha, "alpha", "same-key"), "FIRST")
	d.requireResult(d.get(d.AdminToken, "alpha", "same-key"), "FIRST")
	// An absent key and an absent stream read the same as a present one.
	for _, result := range []reply{
		d.get(beta, "alpha", "same-key"), d.get(beta, "alpha", "absent"), d.get(beta, "absent", "same-key"),
		d.submit(beta, "alpha", "same-key", "first"), d.submit(d.AdminToken, "alpha", "same-key", "first"),
	} {
		if result.code != http.StatusForbidden {
			t.Errorf("reply = %d %s, expected 403", result.code, result.body)
		}
	}
	if overview := d.call(http.MethodGet, "/v1/overview", beta, "", ""); strings.Contains(overview.body, "alpha") {
		t.Errorf("the overview shows another team's stream: %s", overview.body)
	}
	d.run(1, "admin", "token", "list", "--token", beta)
	d.run(1, `stream "typo" does not exist`, "token", "create", "other", "--stream", "typo")
	d.run(1, `token "team-beta" exists`, "token", "create", "team-beta", "--stream", "alpha")
	d.run(1, "last admin token", "token", "revoke", "admin")

	d.run(0, "Revoked", "token", "revoke", "team-alpha")
	testwait.Until(t, "the revoked token is refused", func() bool { return d.get(alpha, "alpha", "same-key").code == http.StatusUnauthorized })
	d.requireResult(d.get(beta, "beta", "same-key"), "SECOND")
	if list := d.run(0, "team-beta", "token", "list"); strings.Contains(list, "team-alpha") || strings.Contains(list, beta) {
		t.Errorf("token list shows a revoked name or a secret:\n%s", list)
	}

	replacement := d.run(0, "vireo_", "token", "create", "on-call", "--admin")
	d.run(0, "Revoked", "token", "revoke", "admin", "--token", replacement)
	d.stop(syscall.SIGTERM)
	d.run(1, "write its replacement to", listUpArguments()...)
}

func TestPayloadsAndTokensReachNoLogOrMetric(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start("--log-level", "debug")
	const payload, wrongToken = "patient-record-4711", "vireo_mistyped_secret"
	token := d.createToken("team", "alpha")
	d.requireResult(d.submit(token, "alpha", "k1", payload), strings.ToUpper(payload))
	for expected, result := range map[string]reply{
		"conflict":          d.submit(token, "alpha", "k1", payload+"2"),
		"stage_error":       d.submit(token, "alpha", "k2", "fail "+payload),
		"payload_too_large": d.submit(token, "alpha", "k3", strings.Repeat(payload, 14000)),
		"forbidden":         d.submit(token, "beta", "k4", payload),
		"unauthenticated":   d.submit(wrongToken, "alpha", "k5", payload),
	} {
		if !strings.Contains(result.body, expected) {
			t.Errorf("reply = %s, expected %s", result.body, expected)
		}
	}
	outputs := map[string]string{"overview": d.call(http.MethodGet, "/v1/overview", d.AdminToken, "", "").body}
	testwait.Until(t, "vireo status answers", func() bool {
		output, err := d.newCommand("status", "--json").Output()
		outputs["status"] = string(output)
		return err == nil
	})
	for _, node := range d.Nodes {
		if node.MetricsAddress != "" {
			outputs["metrics of "+node.Name] = sendRequest(t, http.DefaultClient, http.MethodGet, "http://"+node.MetricsAddress+"/metrics", string(d.ServiceToken), "", "").body
		}
	}
	d.stop(syscall.SIGTERM)
	for _, node := range d.Nodes {
		content, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		outputs["log of "+node.Name] = string(content) + strings.Join(node.Command, " ")
	}
	secrets := []string{payload, strings.ToUpper(payload), base64.StdEncoding.EncodeToString([]byte(payload)[:18]), token, wrongToken, d.Token, d.AdminToken, string(d.ServiceToken)}
	for source, output := range outputs {
		for _, secret := range secrets {
			if output == "" || strings.Contains(output, secret) {
				t.Errorf("%s is empty or contains %q", source, secret)
			}
		}
	}
}
