package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// linkTimeout is how long the transport keeps a link on which it receives nothing.
	linkTimeout = 5 * time.Second
	// maxPartitionLatency bounds the time that a request takes once the cluster has adapted to a partition.
	maxPartitionLatency = 2 * time.Second
	// maxBacklogPause is the longest time between two runs of a backlog.
	maxBacklogPause = 100 * time.Millisecond
	partitionTime   = loadTime + linkTimeout + maxRecoveryTime + 3*maxPartitionLatency
)

// checkProgressInPartition cuts any of the links of some nodes, in either direction, and requires
// outcomes while that lasts. The other nodes reach each other and every worker.
func (w *world) checkProgressInPartition() {
	w.runUntil(w.now + w.drawDuration(0, loadTime))
	connected := drawElement(w, w.logNodes)
	for len(w.minority) == 0 {
		w.minority = slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == connected || w.drawChance(0.6) })
	}
	w.counters["lasting partitions"]++
	for _, n := range w.minority {
		w.faultCount++
		w.partitionNetwork(n.machine, partitionTime)
	}
	for _, c := range w.cells {
		if slices.Contains(w.minority, c.leader.host.node) {
			c.depose(w.drawDuration(100*time.Millisecond, 400*time.Millisecond), w.drawDuration(0, 2*time.Second))
		}
	}
	w.checkOutcomesBeforeHealing()
	w.minority = nil
}

// checkProgressWithoutPeers cuts the dedicated hosts off from each other. They still reach the log nodes and the workers.
func (w *world) checkProgressWithoutPeers() {
	w.faultCount++
	dedicated := w.nodes[len(w.logNodes):]
	for _, source := range dedicated {
		source.recordOutage(partitionTime + maxRedialDelay)
		for _, target := range dedicated {
			source.blockedUntil[target.machine] = w.now + partitionTime
		}
	}
	for range 40 {
		w.submit(behaviorSkip) // a worker returns these to its host instead of forwarding them
	}
	w.checkOutcomesBeforeHealing()
}

// Random partitions rarely leave a host its leaders but no shard of the next stage.
func TestHostsWithoutPeers(t *testing.T) {
	runOnDedicatedHosts(t, func(w *world) error { return w.runScenario(w.checkProgressWithoutPeers) })
}

// runOnDedicatedHosts runs the first ten seeds whose stages are spread over several dedicated hosts.
func runOnDedicatedHosts(t *testing.T, run func(*world) error) {
	t.Helper()
	const minDedicatedHosts = 4
	for seed, runCount := uint64(1), 0; runCount < 10; seed++ {
		w := newWorld(seed)
		if w.level != levelAll || len(w.nodes)-len(w.logNodes) < minDedicatedHosts || len(listGroups(w.table.Chain)) < 3 {
			continue
		}
		runCount++
		err := run(w)
		if err != nil {
			t.Errorf("seed %d violates %v", seed, err)
		}
	}
}

// checkProgressWithoutWorkers cuts one host off from the workers that match, in one or both directions. Its
// requests must not wait for the timeout of those links.
func (w *world) checkProgressWithoutWorkers(matches func(*worker) bool) {
	w.runUntil(w.now + w.drawDuration(loadTime/2, loadTime))
	w.faultCount++
	isolated, direction := drawElement(w, w.nodes), w.random.IntN(3)
	isolated.recordOutage(partitionTime + maxRedialDelay)
	for _, k := range w.workers {
		if matches(k) {
			w.blockLinks(isolated.machine, k.machine, direction, partitionTime)
		}
	}
	timeoutAt := w.now + linkTimeout - time.Second
	w.runUntil(w.now + maxPartitionLatency)
	// Only the answer to a batch shows whether it has started, which an intent and a cancellation wait for.
	isOverdue := func(r *request) bool {
		return isUnfinished(r) && (!w.isInUnansweredBatch(r, isolated.machine) || (!r.logged.HasIntent && !r.isCancelRequested))
	}
	// An at_most_once stage commits between its batches, so a small one can still have a backlog of seconds. Only the requests that have reached it get more time.
	hasReachedBacklog := func(r *request) bool {
		return slices.ContainsFunc(r.route[:r.logged.Step+1], func(id uint32) bool { return isAtMostOnce(w.table.GetStage(id)) })
	}
	w.reportOverdueRequest(func(r *request) bool { return isOverdue(r) && !hasReachedBacklog(r) })
	w.waitUntil(timeoutAt, func() bool { return w.now > w.atMostOnceRunAt+maxBacklogPause })
	w.reportOverdueRequest(isOverdue)
	w.checkOutcomesBeforeHealing()
}

func (w *world) reportOverdueRequest(isOverdue func(*request) bool) {
	if index := slices.IndexFunc(w.requests, isOverdue); index >= 0 {
		w.reportViolation("no_progress", "%s is still at step %d", w.requests[index].name, w.requests[index].logged.Step)
	}
}

func TestHostWithoutWorkers(t *testing.T) {
	runWithoutWorkers(t, func(*worker) bool { return true })
}

// The host may still reach the workers of the next stage, so the outputs that are forwarded to it are lost.
func TestHostWithoutTheWorkersOfTheFirstStage(t *testing.T) {
	runWithoutWorkers(t, func(k *worker) bool { return k.stages[0] == 0 })
}

func runWithoutWorkers(t *testing.T, matches func(*worker) bool) {
	t.Helper()
	for seed := *firstSeed; seed < *firstSeed+*seedCount/10; seed++ {
		w := newWorld(seed)
		w.level = levelAll
		if *traceEvents {
			w.traceOutput = t.Output()
		}
		err := w.runScenario(func() { w.checkProgressWithoutWorkers(matches) })
		if err != nil {
			t.Errorf("seed %d violates %v", seed, err)
		}
	}
}

// checkOutcomesBeforeHealing follows the start of a partition that lasts for partitionTime.
func (w *world) checkOutcomesBeforeHealing() {
	w.runUntil(w.now + linkTimeout)
	w.closeSilentLinks()
	w.finishRequests()
	for range 3 {
		for range 4 * len(w.cells) {
			w.submit(behaviorSuccess)
		}
		w.runUntil(w.now + maxPartitionLatency)
		if index := slices.IndexFunc(w.requests, isUnfinished); index >= 0 {
			w.reportViolation("no_progress", "%s is still at step %d", w.requests[index].name, w.requests[index].logged.Step)
		}
	}
}

func (w *world) closeSilentLinks() {
	for _, dialled := range w.connections {
		for _, end := range []*endpoint{dialled, dialled.peer} {
			if w.now < end.peer.process.blockedUntil[end.process.machine] {
				end.process.post(0, func() {
					end.hasTimedOut = true
					end.close(0)
				})
			}
		}
	}
}

// In this run, the active shard loses its workers and has no link yet to the shard that replaces it.
func TestQueueOfAShardWithoutWorkersIsResentPromptly(t *testing.T) {
	w := newWorld(17966)
	w.addSlots(6)
	require.NoError(t, w.run())
}
