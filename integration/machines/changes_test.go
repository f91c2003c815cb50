package machines

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

// formatFile returns a cluster file whose stages are transactional, and share one worker with slotCount slots. An element of stages is a name and further keys.
func formatFile(streams string, slotCount int, stages ...string) string {
	content := fmt.Sprintf("streams: [%s]\nstages:\n", streams)
	for index, stage := range stages {
		name, _, _ := strings.Cut(stage, ",")
		if index == 0 {
			stage += fmt.Sprintf(", slots: %d, replicas: %[1]d", slotCount)
		}
		content += fmt.Sprintf("  - {name: %s, effect: transactional, group: all, handler_url: $SERVICE/%s}\n", stage, name)
	}
	return content
}

const oneStream = "{name: team, deadline: 1m}"

func (c *testCluster) requireStages(answer client.Answer, expected ...string) {
	require.Equal(c.t, client.StatusSucceeded, answer.Status, "%v", answer.Error)
	require.Equal(c.t, expected, listResultStages(string(answer.Result)))
}

func TestHoldStopsBatchesBeforeLaterStage(t *testing.T) {
	c := startCluster(t, formatFile(oneStream, 2, "a", "b", "c"))
	c.waitForContinuation("team", "b")
	c.runCommand("stage", "hold", "b")
	c.accept("team", "held", "")
	testwait.Until(t, "the request is held", func() bool {
		answer, _ := c.client.Get(c.newContext(), client.Request{Stream: "team", Key: "held", NoWait: true})
		require.Equal(t, client.StatusAccepted, answer.Status)
		return answer.Progress.GetState() == pb.ProgressState_PROGRESS_STATE_HELD
	})
	require.Empty(t, c.service.listCalls("b", "held"))
	c.runCommand("stage", "release", "b")
	c.requireStages(c.waitForOutcome("team", "held"), "a", "b", "c")
	c.waitForContinuation("team", "b")
}

func TestOnlySlotServesOtherStagesDuringADelay(t *testing.T) {
	c := startCluster(t, formatFile("{name: team, deadline: 5m}, {name: other, deadline: 5m, route: [b]}", 1, "a", "b"))
	c.accept("team", "deferred", "a:defer=1m")
	c.waitForCall("a", "deferred")
	c.requireStages(c.submit(client.Request{Stream: "other"}), "b")
	require.Len(t, c.service.listCalls("a", "deferred"), 1)
}

func TestRequestsKeepTheirRoutesThroughChainChanges(t *testing.T) {
	c := startCluster(t, formatFile(oneStream, 2, "a", "b", "c", "d"))
	var answers sync.Map
	stop := c.startClients(8, func(key string) {
		answers.Store(key, c.submit(client.Request{Stream: "team", Key: key, Payload: []byte("a:slow")}))
	})
	defer stop()
	orders := []string{"a b c d", "a c b d", "a c d", "d c a", "d b c a"}
	for _, order := range orders {
		stages := strings.Fields(order)
		c.runCommand("config", "apply", c.writeFile(formatFile(oneStream, 2, stages...)), "--wait", "1m")
		c.waitForContinuation("team", stages[1:]...)
		if order == "a c d" { // the worker still hosts the removed stage
			c.injectFault("kill", c.ListNodes(localcluster.RoleWorker)[0], 0)
		}
	}
	stop()
	effects := c.readEffects()
	for _, value := range answers.Range {
		answer := value.(client.Answer)
		require.Equal(t, client.StatusSucceeded, answer.Status, "%v", answer.Error)
		require.Contains(t, orders, strings.Join(listResultStages(string(answer.Result)), " "))
		c.requireEffectsOfResult(answer, effects, listResultStages(string(answer.Result))...)
	}
}

func (c *testCluster) requireEffectsOfResult(answer client.Answer, effects map[callKey][]string, stages ...string) {
	for _, stage := range stages {
		stageEffects := effects[callKey{stage, answer.Key}]
		require.Len(c.t, stageEffects, 1, "effects of %s at %s", answer.Key, stage)
		require.True(c.t, strings.HasPrefix(string(answer.Result)+"/", stageEffects[0]+"/"), "%s has the effect %s", answer.Result, stageEffects[0])
	}
}

func TestCanaryOfALaterStageRunsNoUnselectedRequest(t *testing.T) {
	const streams = oneStream + ", {name: beta, deadline: 1m}"
	c := startCluster(t, formatFile(streams, 2, "a", "b", "c"))
	c.waitForContinuation("team", "b")
	c.runCommand("config", "apply", c.writeFile(formatFile(streams, 2, "a", "b, canary: {version: v2, streams: [beta]}", "c")))
	_, err := c.StartWorker(c.ListNodes(localcluster.RoleWorker)[0].DescribeWorker(), "v2")
	require.NoError(t, err)
	hasRunOnCanary := func(stream, key string) bool {
		answer := c.submit(client.Request{Stream: stream, Key: key, Payload: []byte("b:fail")})
		return assert.Equal(t, client.StatusFailed, answer.Status) && strings.Contains(answer.Error.Message, `"v2"`)
	}
	defer c.startClients(4, func(key string) { assert.False(t, hasRunOnCanary("team", key)) })()
	for range 50 {
		testwait.Until(t, "the canary runs a selected request", func() bool { return hasRunOnCanary("beta", rand.Text()) })
	}
}
