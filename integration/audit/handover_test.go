package audit

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
)

const (
	// maxItemTime keeps most workers inside a batch, so that batches run while the leadership moves.
	maxItemTime = 8 * time.Millisecond
	// maxInterruptionDelay is about twice the duration of a handover under this traffic.
	maxInterruptionDelay = 40 * time.Millisecond
)

func TestPromisesHoldUnderInterruptedHandovers(t *testing.T) {
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) {
		auditCluster(t, random, setup{intercept: delayItem}, (*harness).interruptHandovers)
	})
}

func delayItem(int, item) { time.Sleep(rand.N(maxItemTime)) }

// interruption is a fault that begins while leader hands over.
type interruption struct {
	nodeFault
	target        string
	selectTargets func(leader *localcluster.Node) []*localcluster.Node
}

func (h *harness) listInterruptions(random *rand.Rand) []interruption {
	selectLeader := func(leader *localcluster.Node) []*localcluster.Node { return []*localcluster.Node{leader} }
	selectSuccessor := func(leader *localcluster.Node) []*localcluster.Node {
		successor := leader
		for successor == leader { // Terminate kills a leader that does not stop
			successor = h.findLeader(leader.Cell)
		}
		return []*localcluster.Node{successor}
	}
	selectFollower := func(leader *localcluster.Node) []*localcluster.Node {
		return []*localcluster.Node{drawElement(random, h.listFollowers(leader)...)}
	}
	selectThirdOf := func(role localcluster.Role) func(*localcluster.Node) []*localcluster.Node {
		nodes := h.cluster.ListNodes(role)
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		return func(*localcluster.Node) []*localcluster.Node { return nodes[:(len(nodes)+2)/3] }
	}
	kill, pause, partition, drain := nodeFault{"kill", killNode}, nodeFault{"pause", pauseNode}, nodeFault{"partition", partitionNode}, nodeFault{"drain", drainNode}
	return []interruption{
		{pause, "nothing", func(*localcluster.Node) []*localcluster.Node { return nil }},
		{kill, "the leader", selectLeader},
		{drawElement(random, pause, partition), "the leader", selectLeader},
		{drawElement(random, kill, pause, partition), "a follower", selectFollower},
		{drawElement(random, pause, partition), "both followers", h.listFollowers},
		{drawElement(random, kill, pause, partition), "the successor", selectSuccessor},
		{drain, "the successor", selectSuccessor},
		{drawElement(random, listProcessFaults()...), "workers", selectThirdOf(localcluster.RoleWorker)},
		{drawElement(random, listProcessFaults()...), "a gateway", selectThirdOf(localcluster.RoleGateway)},
	}
}

func (h *harness) listFollowers(leader *localcluster.Node) []*localcluster.Node {
	return slices.DeleteFunc(h.cluster.ListNodes(localcluster.RoleLog), func(node *localcluster.Node) bool { return node == leader || node.Cell != leader.Cell })
}

// interruptHandovers drains a leader once for each interruption, in a random order.
func (h *harness) interruptHandovers(random *rand.Rand) {
	// With several cells no leader dispatches a stage, and only a gateway's crash is certain to leave calls in doubt.
	dispatcher, _ := h.findDispatchingFollower(0, math.MaxUint32)
	require.NoError(h.t, drainNode(h, dispatcher, func() {}))
	require.NoError(h.t, killNodes(h, h.cluster.ListNodes(localcluster.RoleGateway), func() {}))
	require.NoError(h.t, h.cluster.WaitUntilServing(h.newTimeoutContext()))
	interruptions := h.listInterruptions(random)
	for _, index := range random.Perm(len(interruptions)) {
		current, leader := interruptions[index], h.findLeader(random.IntN(*cellCount))
		delay := time.Duration(random.Int64N(int64(maxInterruptionDelay)))
		h.t.Logf("%v: drain %s, and after %v %s %s", h.getTime().Round(time.Millisecond), leader.Name, delay.Round(time.Millisecond), current.name, current.target)
		h.interruptHandover(leader, delay, current)
		require.NoError(h.t, h.cluster.WaitUntilServing(h.newTimeoutContext()))
		time.Sleep(minFaultTime / 2)
	}
	if h.countLogLines(`leading the cell.*unfinished_requests=[1-9]`) == 0 || h.countLogLines(`moved from .*: it is stopping`) == 0 {
		h.t.Error("no successor inherited a request, or no stage left a stopping node")
	}
}

func (h *harness) interruptHandover(leader *localcluster.Node, delay time.Duration, current interruption) {
	var steps sync.WaitGroup
	var drainError error
	steps.Go(func() { drainError = leader.Terminate(h.newTimeoutContext()) })
	time.Sleep(delay)
	targets := current.selectTargets(leader)
	for _, node := range targets {
		steps.Go(func() {
			if err := current.inject(h, node, func() { time.Sleep(minFaultTime) }); err != nil {
				h.t.Errorf("%s %s: %v", current.name, node.Name, err)
			}
		})
	}
	steps.Wait()
	if current.name == "kill" && slices.Contains(targets, leader) {
		drainError = nil
	}
	require.NoError(h.t, errors.Join(drainError, leader.Start()))
}

func (h *harness) countLogLines(expression string) (count int) {
	pattern := regexp.MustCompile(expression)
	for _, node := range h.cluster.ListNodes(localcluster.RoleLog) {
		content, err := os.ReadFile(node.GetLogPath())
		require.NoError(h.t, err)
		count += len(pattern.FindAll(content, -1))
	}
	return count
}
