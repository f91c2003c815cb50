package machines

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
)

// faultFile has every effect mode, and batches that can continue both at its start and after its checkpoints.
const faultFile = `
streams:
  - {name: full, deadline: 30s}
  - {name: short, deadline: 30s, route: [scan, extract, note]}
  - {name: tight, deadline: 300ms, fail_late: true}
stages:
  - {name: decode, effect: none, batch_by: [language], group: all, slots: 2, replicas: 4, handler_url: "$SERVICE/decode"}
  - {name: scan, effect: transactional, batch_by: [language], group: all, handler_url: "$SERVICE/scan"}
  - {name: extract, effect: transactional, max_batch: 3, timeout: 20s, group: all, handler_url: "$SERVICE/extract"}
  - {name: charge, effect: at_most_once, group: all, handler_url: "$SERVICE/charge"}
  - {name: store, effect: idempotent, ignores_payload: true, group: all, handler_url: "$SERVICE/store"}
  - {name: note, effect: transactional, ignores_payload: true, timeout: 10s, group: all, handler_url: "$SERVICE/note"}
`

var fullRoute = []string{"decode", "scan", "extract", "charge", "store", "note"}

// record is what a client sent and received.
type record struct {
	request     client.Request
	isCancelled bool
	answer      client.Answer
}

var commands = []string{
	"", "", "", "", "decode:slow", "scan:slow", "extract:slow", "store:slow", "note:slow", "scan:final", "decode:skip=extract", "scan:skip=note",
	"extract:fail", "note:fail", "scan:retryable-once", "extract:in_doubt-once", "note:retryable-once", "extract:defer=5ms-once",
}

func drawElement(elements ...string) string { return elements[rand.N(len(elements))] }

func (c *testCluster) sendRandomRequest(key string) record {
	sent := record{isCancelled: rand.N(20) == 0}
	sent.request = client.Request{
		Stream: drawElement("full", "full", "full", "short", "tight"), Key: key, Payload: []byte("payload of " + key), NoWait: sent.isCancelled,
		Options: map[string]string{"do": drawElement(commands...), "language": drawElement("en", "de")},
	}
	sent.answer, _ = c.client.Submit(c.newContext(), sent.request)
	if sent.isCancelled && sent.answer.Status == client.StatusAccepted {
		sent.answer, _ = c.client.Cancel(c.newContext(), sent.request)
	}
	return sent
}

// listExpectedStages returns the stages that request passes if it succeeds.
func listExpectedStages(request client.Request) (stages []string) {
	route := fullRoute
	if request.Stream == "short" {
		route = []string{"scan", "extract", "note"}
	}
	for position := 0; position < len(route); position++ {
		stages = append(stages, route[position])
		command := findCommand(request.Options["do"], route[position])
		if command == "final" {
			break
		}
		if target, isSkip := strings.CutPrefix(command, "skip="); isSkip {
			position = slices.Index(route, target) - 1
		}
	}
	return stages
}

// checkCalls compares the handlers' calls for one request with the stages' settings.
func (c *testCluster) checkCalls(sent record) {
	key, expected := sent.request.Key, listExpectedStages(sent.request)
	for _, name := range fullRoute {
		stage, calls := c.service.findStage(name), c.service.listCalls(name, key)
		position := slices.Index(expected, name)
		if position < 0 || sent.answer.Status == client.StatusRefused {
			assert.Empty(c.t, calls, "%s ran at %s", key, name)
			continue
		}
		if stage.Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE {
			assert.LessOrEqual(c.t, len(calls), 1, "%s at %s", key, name)
		}
		for _, one := range calls {
			assert.Equal(c.t, expected[:position], listResultStages(string(one.Input)), "input of %s at %s", key, name)
			assert.True(c.t, strings.HasSuffix(one.IdempotencyKey, ":"+name), one.IdempotencyKey)
			assert.LessOrEqual(c.t, len(one.batch), int(stage.MaxBatch), name)
			assert.LessOrEqual(c.t, one.timeout.Microseconds(), stage.TimeoutUs, name)
			if stage.Effect.IsExternal() {
				assert.Equal(c.t, calls[0].IdempotencyKey, one.IdempotencyKey)
				assert.Equal(c.t, calls[0].Input, one.Input, "input of %s at %s", key, name)
			}
			if !stage.IgnoresPayload {
				assert.Equal(c.t, sent.request.Payload, one.Payload, "payload of %s at %s", key, name)
			}
			for _, option := range stage.BatchBy {
				assert.Equal(c.t, one.batch[0].Options[option], one.Options[option], "batch of %s at %s", key, name)
			}
		}
	}
}

func listResultStages(result string) []string {
	stages := []string{}
	for _, execution := range strings.Split(result, "/")[1:] {
		name, _, _ := strings.Cut(execution, "#")
		stages = append(stages, name)
	}
	return stages
}

// checkOutcome requires that the result, the effects and the inputs of the external stages all come from one execution of each stage.
func (c *testCluster) checkOutcome(sent record, effects map[callKey][]string) {
	key, answer, expected := sent.request.Key, sent.answer, listExpectedStages(sent.request)
	again := c.waitForOutcome(sent.request.Stream, key)
	assert.Equal(c.t, []any{answer.Status, answer.Result, answer.Error}, []any{again.Status, again.Result, again.Error}, key)
	var committed []string
	for _, name := range expected {
		stage, stageEffects := c.service.findStage(name), effects[callKey{name, key}]
		committed = append(committed, stageEffects...)
		if stage.Effect == pb.EffectMode_EFFECT_MODE_TRANSACTIONAL && answer.Status == client.StatusSucceeded {
			assert.Len(c.t, stageEffects, 1, "effects of %s at %s", key, name)
		}
		assert.LessOrEqual(c.t, len(stageEffects), 1, "effects of %s at %s", key, name)
		if calls := c.service.listCalls(name, key); stage.Effect.IsExternal() && len(calls) > 0 {
			committed = append(committed, string(calls[0].Input))
		}
	}
	if answer.Status == client.StatusSucceeded {
		assert.Equal(c.t, expected, listResultStages(string(answer.Result)), key)
		committed = append(committed, string(answer.Result))
	} else {
		c.checkFailure(sent)
	}
	for index := 1; index < len(committed); index++ {
		assert.True(c.t, strings.HasPrefix(committed[index]+"/", committed[index-1]+"/"), "%s committed %q", key, committed)
	}
}

// checkFailure requires a cause other than the faults, unless those leave the at_most_once stage in doubt.
func (c *testCluster) checkFailure(sent record) {
	require.Equal(c.t, client.StatusFailed, sent.answer.Status, "%+v", sent)
	failure := sent.answer.Error
	hasCause := map[string]bool{
		pb.CodeStageError:       strings.HasSuffix(sent.request.Options["do"], ":fail"),
		pb.CodeCancelled:        sent.isCancelled,
		pb.CodeDeadlineExceeded: sent.request.Stream == "tight",
		pb.CodeEffectUnknown:    strings.Contains(failure.Message, "charge"),
	}
	assert.True(c.t, hasCause[failure.Code], "%+v: %v", sent.request, failure)
}

func (c *testCluster) checkRecords(records *sync.Map) {
	effects, counts := c.readEffects(), map[string]int{}
	for _, value := range records.Range {
		sent := value.(record)
		c.checkCalls(sent)
		if sent.answer.Status != client.StatusRefused {
			c.checkOutcome(sent, effects)
		}
		counts[string(sent.answer.Status)]++
	}
	c.t.Log(counts)
	require.Positive(c.t, counts[string(client.StatusSucceeded)])
}

// injectFault applies one kind of fault to node for duration.
func (c *testCluster) injectFault(kind string, node *localcluster.Node, duration time.Duration) {
	c.t.Logf("%s %s", kind, node.Name)
	switch kind {
	case "kill":
		require.NoError(c.t, node.Kill())
	case "drain":
		require.NoError(c.t, node.Terminate(c.newContext()))
	case "pause":
		require.NoError(c.t, node.Pause())
	case "partition":
		c.relay.Partition(node)
	}
	time.Sleep(duration)
	c.relay.Heal(node)
	require.NoError(c.t, node.Resume())
	require.NoError(c.t, node.Start())
}

// addMixedWorkers adds dispatchers, and workers for two stages and for one.
func addMixedWorkers(_ *testCluster, options *localcluster.Options) {
	options.DispatcherCount = 2
	options.Workers = append(options.Workers, localcluster.Worker{Stage: "all", Members: []string{"scan", "extract"}, SlotCount: 1}, localcluster.Worker{Stage: "note", SlotCount: 1})
}

func TestMixedWorkersKeepEffectsUnderFaults(t *testing.T) {
	// A span leaves the added workers idle, so it needs ten times their slots.
	c := startCluster(t, strings.Replace(faultFile, "slots: 2, replicas: 4", "slots: 5, replicas: 10", 1), addMixedWorkers)
	c.waitForContinuation("full", "scan", "extract", "note")
	var records sync.Map
	stop := c.startClients(24, func(key string) { records.Store(key, c.sendRandomRequest(key)) })
	defer stop()
	workers, dispatchers := c.ListNodes(localcluster.RoleWorker), c.ListNodes(localcluster.RoleDispatcher)
	for index, kind := range []string{"kill", "pause", "partition", "drain"} {
		leader, err := c.FindLeader(c.newContext(), 0)
		require.NoError(t, err)
		for _, node := range []*localcluster.Node{workers[index%len(workers)], dispatchers[index%len(dispatchers)], leader} {
			time.Sleep(300 * time.Millisecond)
			c.injectFault(kind, node, 400*time.Millisecond)
		}
		require.NoError(t, c.WaitUntilServing(c.newContext()))
	}
	stop()
	c.checkRecords(&records)
	c.waitForContinuation("full", "scan", "extract", "note")
	require.Empty(t, c.ListUnexpectedExits())
}
