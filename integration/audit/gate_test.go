package audit

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/localcluster"
)

const gatedStage = 1

// gate blocks one execution of one key at gatedStage until it is released.
type gate struct {
	name keyName
	// dispatcher holds the blocked batch. It was a follower when the gate was set up.
	dispatcher     *localcluster.Node
	executionCount atomic.Int64
	// wrongAttemptCount counts the executions from the blocked one on whose attempt number is not the number of that one.
	wrongAttemptCount atomic.Int64
	released          chan struct{}
	release           func()
}

// startGatedCluster returns once the gate blocks execution number blockedNumber,
// counted from 1, of payload, and everything that the leader proposed before has committed.
func startGatedCluster(t *testing.T, modes []string, stream, payload string, blockedNumber int64) (*harness, *gate) {
	var current atomic.Pointer[gate]
	h := startHarness(t, setup{modes: modes, cellCount: 1, replicasPerCell: 1, stageTimeout: 10 * time.Minute, intercept: func(stage int, running item) {
		g := current.Load()
		if g == nil || stage != gatedStage || running.Key != g.name.key {
			return
		}
		number := g.executionCount.Add(1)
		if number >= blockedNumber && int64(running.Attempt) != blockedNumber {
			g.wrongAttemptCount.Add(1)
		}
		if number == blockedNumber {
			<-g.released
		}
	}})
	// On a slow machine the stage or the leadership can move meanwhile. Nothing then shows
	// which node holds the batch, so the next round uses a new key.
	round := 0
	h.waitUntil("a follower holds the blocked batch", func() bool {
		round++
		g := &gate{name: keyName{stream, "gated-" + strconv.Itoa(round)}, released: make(chan struct{})}
		g.release = sync.OnceFunc(func() { close(g.released) })
		t.Cleanup(g.release)
		current.Store(g)
		if h.blockExecution(g, payload, blockedNumber) {
			return true
		}
		g.release()
		abandoned := h.readOutcome(g.name)
		require.True(t, abandoned.isOutcome(), "the accepted request of an abandoned round is absent")
		return false
	})
	require.False(t, t.Failed())
	_, err := h.dialSDK(h.cluster.AdminToken).Feed(0).GetStatus(h.newTimeoutContext()) // this passes through the log
	require.NoError(t, err)
	return h, current.Load()
}

// blockExecution submits the gate's request and sets g.dispatcher. It reports whether the
// leader has seen that dispatcher run execution number blockedNumber, after its earlier reports.
func (h *harness) blockExecution(g *gate, payload string, blockedNumber int64) bool {
	const roundTimeout = 10 * time.Second
	dispatcher, before := h.findDispatchingFollower(gatedStage, 0)
	g.dispatcher = dispatcher
	h.submitUntilAccepted(g.name, payload, "wait=accept")
	for deadline := time.Now().Add(roundTimeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		isBlocked := g.executionCount.Load() >= blockedNumber
		status, err := h.cluster.Admin.GetStatus(h.newTimeoutContext(), &pb.GetStatusRequest{})
		if err != nil || status.Term != before.Term || status.Stages[gatedStage].Dispatcher != g.dispatcher.Name {
			return false
		}
		stage := status.Stages[gatedStage]
		batchCount := int64(stage.Batches - before.Stages[gatedStage].Batches)
		if isBlocked && stage.Running > 0 && batchCount >= blockedNumber-1 {
			// The count is too high if before lacked a batch of an abandoned round, and then shows nothing.
			return batchCount == blockedNumber-1
		}
	}
	status, _ := h.cluster.Admin.GetStatus(h.newTimeoutContext(), &pb.GetStatusRequest{}) // nil after an error
	require.FailNow(h.t, "the gated execution did not start", "after %s with the same term and dispatcher, the gate has seen %d executions, a read gives %+v, and the stages are %v",
		roundTimeout, g.executionCount.Load(), h.sendHTTP(attempt{keyName: g.name, isGet: true}, "").response, status.GetStages())
	return false
}

// findDispatchingFollower waits until a host that does not lead cell 0 dispatches stage, with at most maxRunningCount running requests.
func (h *harness) findDispatchingFollower(stage int, maxRunningCount uint32) (found *localcluster.Node, status *pb.CellStatus) {
	h.waitUntil("a follower dispatches the stage", func() bool {
		status, _ = h.cluster.Admin.GetStatus(h.newTimeoutContext(), &pb.GetStatusRequest{}) // nil after an error
		for _, node := range h.cluster.ListNodes(localcluster.RoleLog, localcluster.RoleDispatcher) {
			if status != nil && node.Name == status.Stages[stage].Dispatcher && node.Name != status.Leader && status.Stages[stage].Running <= maxRunningCount {
				found = node
			}
		}
		return found != nil
	})
	require.NotNil(h.t, found)
	return found, status
}
