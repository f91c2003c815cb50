package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// A stall of a real machine can copy a request, so integration/audit only bounds the number of runs. These tests require the exact number.

const (
	// longRunTime outlasts a failover, and the inventories that follow it.
	longRunTime        = 3 * time.Second
	longRunStep        = 1
	longRunSeedCount   = 5
	longRunMaxAttempts = 3
)

// startLongRun returns a cell of three nodes whose only request has just begun run number runNumber at its second stage. Each stage has one worker.
func startLongRun(t *testing.T, seed uint64, status wire.ItemStatus, runNumber int) (*world, *request) {
	w := newWorld(seed)
	chain := &pb.Chain{Version: 1, Streams: []*pb.Stream{{Name: "a", DeadlineUs: 10e6}, {Name: "b", DeadlineUs: 10e6}}}
	w.level, w.cancelledShare, w.nodes, w.workers, w.cells = levelAll, 0, nil, nil, w.cells[:1]
	for index := range longRunStep + 1 {
		chain.Stages = append(chain.Stages, &pb.Stage{
			Name: fmt.Sprint("stage", index), Effect: pb.EffectMode_EFFECT_MODE_NONE, MaxBatch: 1, TimeoutUs: time.Minute.Microseconds(), MaxAttempts: longRunMaxAttempts,
		})
		w.workers = append(w.workers, &worker{machine: w.newMachine(fmt.Sprint("worker-", index)), stages: []int{index}, slotCount: 1})
	}
	for index := range 3 {
		w.nodes = append(w.nodes, &node{machine: w.newMachine(fmt.Sprint("node-", index))})
	}
	w.logNodes, w.table, w.cells[0].chain = w.nodes, route.NewTable(chain), chain
	w.startProcesses()
	w.runUntil(w.now + 2*time.Second) // the leader gives up its stages
	w.submit(behaviorFixed)
	r := w.requests[0]
	r.oddStep, r.oddStatus, r.longRunNumber = longRunStep, status, runNumber
	require.True(t, w.waitUntil(w.now+maxRecoveryTime, func() bool { return r.runCounts[longRunStep] == runNumber }), "seed %d: %v", seed, w.violation)
	w.runUntil(w.now + 200*time.Millisecond) // the failed attempts commit
	w.faultCount++
	return w, r
}

func TestFailoverRepeatsTheLastAttemptOnlyIfItsDispatcherIsLost(t *testing.T) {
	const downtime = 500 * time.Millisecond
	for name, test := range map[string]struct {
		injectFault   func(leader, dispatcher *host)
		expectedCount int
	}{
		"kill the leader":     {func(leader, _ *host) { leader.stop(0, downtime) }, longRunMaxAttempts},
		"drain the leader":    {func(leader, _ *host) { leader.post(0, func() { leader.leave(downtime) }) }, longRunMaxAttempts},
		"kill the dispatcher": {func(_, dispatcher *host) { dispatcher.stop(0, downtime) }, longRunMaxAttempts + 1},
		"restart the cell": {func(leader, _ *host) {
			for _, n := range leader.world.nodes {
				n.host.stop(0, downtime)
			}
		}, longRunMaxAttempts + 1},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(longRunSeedCount) {
				w, r := startLongRun(t, seed, wire.ItemStatus_ITEM_STATUS_RETRYABLE, longRunMaxAttempts)
				leader := w.cells[0].leader
				dispatcher := w.findNode(leader.core.ListStageStatus()[longRunStep].Dispatcher).host
				require.NotSame(t, leader.host, dispatcher, "seed %d", seed)
				test.injectFault(leader.host, dispatcher)
				w.runUntil(w.now + 2*longRunTime) // a copy can run after the outcome
				require.NoError(t, w.violation, "seed %d", seed)
				require.False(t, isUnfinished(r), "seed %d", seed)
				require.Equal(t, test.expectedCount, r.runCounts[longRunStep], "seed %d", seed)
			}
		})
	}
}

// If a copy has finished the request, the original can run again when the link times out.
func TestReplacementOfAPausedWorkerNeedsOneRunForTheOutcome(t *testing.T) {
	const pauseTime, bothDirections = linkTimeout + time.Second, 2
	for seed := range uint64(longRunSeedCount) {
		w, r := startLongRun(t, seed, wire.ItemStatus_ITEM_STATUS_SUCCEEDED, 1)
		paused := w.workers[longRunStep]
		paused.pausedUntil = w.now + pauseTime
		for _, n := range w.nodes {
			w.blockLinks(paused.machine, n.machine, bothDirections, pauseTime)
		}
		w.schedule(linkTimeout, w.closeSilentLinks)
		w.runUntil(w.now + w.drawDuration(0, time.Second))
		replacement := &worker{machine: w.newMachine("replacement"), stages: slices.Clone(paused.stages), slotCount: 1}
		w.workers = append(w.workers, replacement)
		replacement.start()
		require.True(t, w.waitUntil(paused.pausedUntil, func() bool { return !isUnfinished(r) }), "seed %d: %v", seed, w.violation)
		require.Equal(t, 2, r.runCounts[longRunStep], "seed %d", seed)
	}
}
