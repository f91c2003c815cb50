package parts

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
)

const auditDeadline = 1500 * time.Millisecond

// auditedKey has the outcome of each generation of a key.
type auditedKey struct {
	key                   string
	partCount             int
	outcomes              []client.Answer
	sentAt, receivedAt    time.Time
	isAcceptedAtFirstCall bool
}

// TestTwoSplitsAndTheirRetriesUnderFaults also has skips inside parts, workers with four slots, partitions, outages of the object store, and an added cell.
func TestTwoSplitsAndTheirRetriesUnderFaults(t *testing.T) {
	t.Parallel()
	const clientCount, faultCount = 12, 16
	c, recorder := newTwoSplitCluster(t, 2)
	c.options.DispatcherCount = 2
	c.options.Chain.Streams[0].MinDeadlineUs = auditDeadline.Microseconds()
	relay := clustertest.AddRelay(t, &c.options)
	c.start()
	loading, stopLoad := context.WithCancel(t.Context())
	recorded := make([][]auditedKey, clientCount)
	var clients sync.WaitGroup
	for index := range recorded {
		clients.Go(func() {
			for loading.Err() == nil {
				recorded[index] = append(recorded[index], c.sendAndRetry(fmt.Sprintf("doc-%d-%d", index, len(recorded[index]))))
			}
		})
	}
	for index := range faultCount {
		time.Sleep(700 * time.Millisecond)
		c.injectFault(index)
		switch index % 8 {
		case 1, 5:
			node := c.ListNodes(localcluster.RoleDispatcher)[0]
			if index%8 == 1 {
				var err error
				node, err = c.FindLeader(c.newContext(), index/8)
				require.NoError(t, err)
			}
			relay.Partition(node)
			time.Sleep(1500 * time.Millisecond)
			relay.Heal(node)
		case 3:
			c.interruptObjectStore(time.Second)
		}
		if index == faultCount/2 {
			require.NoError(t, c.StartNewCell(c.newContext()))
			require.NoError(t, c.ActivateNewCell(c.newContext()))
		}
	}
	stopLoad()
	clients.Wait()
	// On a busy machine every request above can be late.
	for ctx, isOnTime := c.newContext(), false; !isOnTime && ctx.Err() == nil; {
		audited := c.sendAndRetry(fmt.Sprintf("doc-0-%d", len(recorded[0])))
		recorded[0] = append(recorded[0], audited)
		first := audited.outcomes[0]
		isOnTime = audited.isAcceptedAtFirstCall && first.Status == client.StatusSucceeded && !first.CompletedLate
	}

	c.admin = c.dial(c.AdminToken) // it must know the added cell
	effects, counts := c.readEffects(), map[string]int{}
	for _, keys := range recorded {
		for _, audited := range keys {
			c.requireAuditedKey(audited, recorder.listRuns(audited.key), effects[audited.key], counts)
		}
	}
	t.Log(counts)
	require.Positive(t, counts["generation 2: succeeded"])
	require.Positive(t, counts["on time"], "no late flag was checked")
	require.Empty(t, c.ListUnexpectedExits())
}

// interruptObjectStore puts a regular file at the path of the store, so that reads and writes fail with ENOTDIR.
func (c *testCluster) interruptObjectStore(duration time.Duration) {
	path := c.GetPath("objects")
	require.NoError(c.t, os.Rename(path, path+".moved"))
	require.NoError(c.t, os.WriteFile(path, nil, 0o600))
	time.Sleep(duration)
	require.NoError(c.t, os.Remove(path))
	require.NoError(c.t, os.Rename(path+".moved", path))
}

func (c *testCluster) sendAndRetry(key string) auditedKey {
	audited, paddingBytes := auditedKey{key: key, partCount: 1 + rand.IntN(8), sentAt: time.Now()}, 0
	if rand.IntN(15) == 0 {
		paddingBytes = 300_000
	}
	request := client.Request{Stream: "mail", Key: key, Payload: fmt.Append(nil, audited.partCount, paddingBytes), Deadline: auditDeadline, StartedAt: audited.sentAt}
	answer, _ := c.client.Submit(c.newContext(), request) // answer has the error
	audited.isAcceptedAtFirstCall = answer.Status != client.StatusRefused && answer.Status != client.StatusUnknown
	if !audited.isAcceptedAtFirstCall {
		request.Resend, request.Deadline = answer.Status == client.StatusUnknown, 0
		c.submit(request)
	}
	for generation, ctx := uint32(1), c.newContext(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		answer = c.readOutcome("mail", key, generation)
		if answer.Status == client.StatusSucceeded || answer.Status == client.StatusFailed {
			if generation == 1 {
				audited.receivedAt = time.Now()
			}
			audited.outcomes = append(audited.outcomes, answer)
			if answer.Error == nil || answer.Error.Code != pb.CodeStageError || !c.startRetry(ctx, key, generation) {
				return audited
			}
			generation++
		}
	}
	audited.outcomes = append(audited.outcomes, answer)
	return audited
}

// startRetry reports whether key has a generation after the given one.
func (c *testCluster) startRetry(ctx context.Context, key string, generation uint32) bool {
	request := &pb.RetryFailuresRequest{Filter: &pb.FailureFilter{Stream: "mail", Key: key, Generation: generation}}
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		for page, err := range c.client.RetryFailures(ctx, request) {
			if err != nil {
				break // the call is repeated
			}
			for _, result := range page.GetResults() {
				switch result.SkipReason.GetCode() {
				case "", pb.CodeAlreadyRetried:
					return true
				case pb.CodeAtMostOnceStarted, pb.CodeEffectCommitted, pb.CodeGenerationLimit:
					return false
				}
			}
		}
		// A failure is no longer listed if a call whose response was lost has retried it.
		if c.readOutcome("mail", key, 1).LatestGeneration > generation {
			return true
		}
	}
	c.t.Errorf("generation %d of %s is neither retried nor skipped", generation, key)
	return false
}

func (c *testCluster) requireAuditedKey(audited auditedKey, runs []stageRun, effects []*pb.Effect, counts map[string]int) {
	t, key := c.t, audited.key
	var result []byte
	for index, outcome := range audited.outcomes {
		name := "succeeded"
		if outcome.Status == client.StatusSucceeded {
			result = outcome.Result
		} else {
			require.Equal(t, client.StatusFailed, outcome.Status, "%s: %v", key, outcome.Error)
			name = outcome.Error.Code
			require.Contains(t, []string{pb.CodeStageError, pb.CodeEffectUnknown}, name, outcome.Error.Message)
			if name == pb.CodeStageError {
				require.Contains(t, outcome.Error.Message, "bad page", key)
			}
		}
		counts[fmt.Sprintf("generation %d: %s", min(index+1, 3), name)]++
		stored := c.readOutcome("mail", key, uint32(index+1))
		require.Equal(t, []any{outcome.RequestID.Format(), outcome.Result, outcome.Error}, []any{stored.RequestID.Format(), stored.Result, stored.Error}, key)
	}
	requireSingleEffects(t, key, audited.partCount, runs, effects, result)
	counts["keys"]++
	counts["stage runs"] += len(runs)
	counts["effects"] += len(effects)
	if first := audited.outcomes[0]; audited.isAcceptedAtFirstCall && first.CompletedLate {
		counts["late"]++
		require.Greater(t, audited.receivedAt.Sub(audited.sentAt), auditDeadline*9/10, "%s is flagged late", key)
	} else if audited.isAcceptedAtFirstCall && first.Status == client.StatusSucceeded {
		counts["on time"]++
		for _, run := range runs {
			require.False(t, run.output == string(result) && run.endedAt.Sub(audited.sentAt) > auditDeadline*11/10, "%s is not flagged late", key)
		}
	}
}
