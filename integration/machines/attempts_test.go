package machines

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/stage"
)

// TestMain makes the test binary a Go stage when a cluster starts it as one.
func TestMain(m *testing.M) {
	if os.Getenv("VIREO_STAGE") == "" {
		os.Exit(m.Run())
	}
	err := runGoStages()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runGoStages() error {
	options, err := stage.LoadOptions()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return stage.RunSlots(ctx, options, func(name string, _ int) (stage.Handler, error) {
		return stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result {
			switch findCommand(string(item.Payload), name) {
			case "exit":
				os.Exit(1)
			case "hang":
				time.Sleep(time.Hour)
			}
			return stage.Result{Output: fmt.Appendf(nil, "%s/%s#%d", item.Input, name, item.Deadline.UnixNano())}
		}), nil
	})
}

// The earlier stages have one attempt, so any loss that counted against them would end a request there.
func TestPoisonDocumentFailsAloneAtItsLaterStage(t *testing.T) {
	for _, command := range []string{"exit", "hang"} {
		t.Run(command, func(t *testing.T) {
			c := startCluster(t, `
streams: [{name: team, deadline: 1m}, {name: other, deadline: 1m}]
stages:
  - {name: a, effect: idempotent, max_attempts: 1, group: all, slots: 2, replicas: 4, command: [$TEST_BINARY]}
  - {name: b, effect: none, max_attempts: 1, group: all, command: [$TEST_BINARY]}
  - {name: c, effect: none, max_attempts: 2, timeout: 1s, group: all, command: [$TEST_BINARY]}
`)
			testwait.Until(t, "a batch continues through all stages", func() bool {
				budgetEnds := regexp.MustCompile(`#\d+`).FindAllString(string(c.submit(client.Request{Stream: "team"}).Result), -1)
				return len(budgetEnds) == 3 && len(slices.Compact(budgetEnds)) == 1
			})
			defer c.startClients(4, func(string) {
				answer := c.submit(client.Request{Stream: drawElement("team", "other")})
				assert.Equal(t, []string{"a", "b", "c"}, listResultStages(string(answer.Result)), "%s %v", answer.Status, answer.Error)
			})()
			answer := c.submit(client.Request{Stream: "team", Payload: []byte("c:" + command)})
			require.Equal(t, client.StatusFailed, answer.Status)
			require.Equal(t, pb.CodeAttemptsExhausted, answer.Error.Code)
			require.Contains(t, answer.Error.Message, `stage "c"`)
		})
	}
}
