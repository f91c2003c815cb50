package audit

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/ops/localcluster"
)

// minFaultTime is longer than an election timeout, and long enough for a leader
// to stop reporting a stopped member as active.
const minFaultTime = 600 * time.Millisecond

// nodeFault applies itself to node, calls hold, and is then undone.
type nodeFault struct {
	name   string
	inject func(h *harness, node *localcluster.Node, hold func()) error
}

func killNode(h *harness, node *localcluster.Node, hold func()) error {
	defer h.recordLoss(node)()
	err := node.Kill()
	hold()
	return errors.Join(err, node.Start())
}

func pauseNode(h *harness, node *localcluster.Node, hold func()) error {
	defer h.recordLoss(node)()
	err := node.Pause()
	hold()
	return errors.Join(err, node.Resume())
}

func partitionNode(h *harness, node *localcluster.Node, hold func()) error {
	defer h.recordLoss(node)()
	h.relay.Partition(node)
	hold()
	h.relay.Heal(node)
	return nil
}

func drainNode(h *harness, node *localcluster.Node, hold func()) error {
	err := node.Terminate(h.newTimeoutContext())
	hold()
	return errors.Join(err, node.Start())
}

func wipeNode(h *harness, node *localcluster.Node, hold func()) error {
	defer h.recordLoss(node)()
	err := fault.Wipe(node)
	hold()
	return errors.Join(err, node.Start())
}

func rollBackNode(h *harness, node *localcluster.Node, hold func()) error {
	defer h.recordLoss(node)()
	err := fault.CopyData(node)
	hold()
	err = errors.Join(err, fault.Rollback(node))
	hold()
	return errors.Join(err, node.Start())
}

func killEveryNode(h *harness, _ *localcluster.Node, hold func()) error {
	return killNodes(h, h.cluster.ListNodes(), hold)
}

func killNodes(h *harness, nodes []*localcluster.Node, hold func()) error {
	errs := make([]error, len(nodes))
	var kills sync.WaitGroup
	for index, node := range nodes {
		kills.Go(func() { errs[index] = killNode(h, node, hold) })
	}
	kills.Wait()
	return errors.Join(errs...)
}

// wipeAndKillEveryNode is the worst case that must lose nothing: the one node that
// is sure to have every commit loses its disk, and no running node can report the lost commits.
func wipeAndKillEveryNode(h *harness, node *localcluster.Node, hold func()) error {
	defer h.recordLoss(node)()
	err := fault.Wipe(node)
	return errors.Join(err, killEveryNode(h, node, hold))
}

// restartAfterFullStop follows docs/operations.md, while the clients keep sending. It calls hold while no node runs.
func (h *harness) restartAfterFullStop(hold func()) {
	for _, role := range []localcluster.Role{localcluster.RoleGateway, localcluster.RoleWorker, localcluster.RoleDispatcher, localcluster.RoleLog} {
		var stops errgroup.Group
		for _, node := range h.cluster.ListNodes(role) {
			stops.Go(func() error { return node.Terminate(h.newTimeoutContext()) })
		}
		require.NoError(h.t, stops.Wait())
	}
	hold()
	for _, node := range h.cluster.ListNodes() {
		require.NoError(h.t, node.Start())
	}
	require.NoError(h.t, h.cluster.WaitUntilServing(h.newTimeoutContext()))
}

func listProcessFaults() []nodeFault {
	return []nodeFault{{"kill", killNode}, {"pause", pauseNode}, {"partition", partitionNode}, {"drain", drainNode}}
}

// injectFaults applies each fault once to a leader, in a random order. A fault of
// a gateway, a worker and a dedicated dispatcher overlaps each one that leaves other nodes running.
func (h *harness) injectFaults(random *rand.Rand) {
	h.forEachFault(random, func(startFault func()) { startFault() })
}

// forEachFault calls run for each fault of injectFaults, while all nodes serve. run must call startFault, which does not block.
func (h *harness) forEachFault(random *rand.Rand, run func(startFault func())) {
	faults := append(listProcessFaults(), nodeFault{"wipe", wipeNode}, nodeFault{"roll back", rollBackNode})
	singleNodeCount := len(faults)
	faults = append(faults, nodeFault{"kill every node with", killEveryNode}, nodeFault{"kill every node and wipe", wipeAndKillEveryNode})
	for _, index := range random.Perm(len(faults)) {
		var overlapping sync.WaitGroup
		start := func(f nodeFault, node *localcluster.Node) {
			delay, duration := time.Duration(random.Int64N(int64(minFaultTime/2))), minFaultTime+time.Duration(random.Int64N(int64(*maxExtraFaultTime)))
			h.t.Logf("%v: %s %s for %v", (h.getTime() + delay).Round(time.Millisecond), f.name, node.Name, duration.Round(time.Millisecond))
			overlapping.Go(func() {
				time.Sleep(delay)
				if err := f.inject(h, node, func() { time.Sleep(duration) }); err != nil {
					h.t.Errorf("%s %s: %v", f.name, node.Name, err)
				}
			})
		}
		run(func() {
			start(faults[index], h.findLeader(random.IntN(*cellCount)))
			for _, role := range []localcluster.Role{localcluster.RoleGateway, localcluster.RoleWorker, localcluster.RoleDispatcher} {
				if nodes := h.cluster.ListNodes(role); index < singleNodeCount && len(nodes) > 0 {
					start(drawElement(random, listProcessFaults()...), drawElement(random, nodes...))
				}
			}
		})
		overlapping.Wait()
		require.NoError(h.t, h.cluster.WaitUntilServing(h.newTimeoutContext()))
		time.Sleep(minFaultTime / 2)
	}
}

// checkExits allows only workers to end by themselves, as they do at a batch timeout.
func (h *harness) checkExits() {
	for _, exit := range slices.DeleteFunc(h.cluster.ListUnexpectedExits(), func(exit localcluster.Exit) bool { return exit.Node.Role == localcluster.RoleWorker }) {
		h.t.Errorf("%s ended by itself with %s", exit.Node.Name, exit.Status)
	}
}
