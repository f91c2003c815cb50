package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/protocol/wire"
)

// startIdleDispatcher hosts the first stage of chain. Its workers have the links from testWorkerLink on.
func startIdleDispatcher(t *testing.T, chain *pb.Chain, hellos ...*wire.WorkerHello) *testDispatcher {
	encoded, err := proto.Marshal(chain)
	require.NoError(t, err)
	d := &testDispatcher{Dispatcher: NewDispatcher(DispatcherConfig{Name: "x", Address: "x", ParsePolicy: baseline.ParsePolicy, FirstNonce: 1})}
	d.receiveProbe(&wire.Probe{Chain: encoded, Assignment: &wire.Assignment{ActiveStages: []uint32{0}}, Roster: newTestRoster("x")})
	for index, hello := range hellos {
		d.HandleWorkerMessage(0, testWorkerLink+LinkID(index), &wire.FromWorker{Hello: hello})
		d.HandleWorkerMessage(0, testWorkerLink+LinkID(index), &wire.FromWorker{Join: &wire.Join{Epoch: 1}})
	}
	return d
}

func (d *testDispatcher) receiveProbe(probe *wire.Probe) {
	probe.ClockUs, probe.HostClockUs = d.now.Microseconds(), max(d.now.Microseconds(), 1)
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: probe})
}

// runWithProbes keeps the host's lease.
func (d *testDispatcher) runWithProbes(duration time.Duration) {
	for end := d.now + duration; d.now < end; d.runFor(min(idleProbeInterval, end-d.now)) {
		d.receiveProbe(&wire.Probe{})
	}
}

// grantIntents grants every intent that the host has requested since the last call, and acknowledges its reports.
func (d *testDispatcher) grantIntents() {
	message := &wire.DispatchMessage{Term: 1, CommittedSequence: d.cells[0].reports.lastSequence}
	for _, report := range d.reports {
		if report.Kind == wire.ItemKind_ITEM_KIND_INTENT {
			message.Verdicts = append(message.Verdicts, &wire.IntentVerdict{Nonce: report.Nonce, Sequence: report.Sequence, IsGranted: true})
		}
	}
	d.reports = nil
	d.HandleMessage(d.now, testLeaderLink, message)
}

func TestStreamRunsWhateverThePoolOfTheWorkers(t *testing.T) {
	for _, policy := range []string{"deadline", "silo", "tiers"} {
		for poolIndex := range uint32(3) {
			for stream := range uint32(2) {
				chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
				chain.Policy, chain.Streams = policy, append(chain.Streams, &pb.Stream{Name: "bulk", DeadlineUs: time.Hour.Microseconds()})
				d := startIdleDispatcher(t, chain, &wire.WorkerHello{Stages: listHosted("a", ""), Pool: poolIndex})
				d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, Stream: stream}})
				d.runFor(time.Second)
				require.Len(t, d.batches, 1, "policy %s, pool %d, stream %d", policy, poolIndex, stream)
			}
		}
	}
}

func TestIntentTimeoutFollowsSlowCommits(t *testing.T) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE), newHello("a", ""))
	for range 2 {
		d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
		d.runWithProbes(4 * intentTimeout)
		d.grantIntents()
	}
	d.runFor(time.Millisecond)
	require.Len(t, d.batches, 1)
}

func TestIntentTimeoutOutlastsOneFastAcknowledgement(t *testing.T) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE), newHello("a", ""))
	for _, delay := range []time.Duration{4 * intentTimeout, time.Millisecond} {
		d.report(d.now, wire.ItemKind_ITEM_KIND_POSTPONEMENT, &wire.Item{})
		d.runWithProbes(delay)
		d.grantIntents()
	}
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
	d.runWithProbes(4 * intentTimeout)
	d.grantIntents()
	d.runFor(time.Millisecond)
	require.Len(t, d.batches, 1)
}

func TestWorkerHasOneAtMostOnceBatchAtATime(t *testing.T) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE), newHello("a", ""))
	for sequence := range uint64(200) {
		d.receive(d.now, 0, []*wire.Item{{Sequence: sequence, Route: []uint32{0}}})
	}
	for index := range 100 {
		if index > 0 {
			result := wire.NewBatchResult(1)
			result.Epoch, result.Id, result.RunUs = 1, d.batches[index-1].Id, 100
			d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
		}
		for range 4 {
			d.runWithProbes(time.Millisecond)
			d.grantIntents()
		}
		require.Len(t, d.batches[index:], 1)
	}
	require.Len(t, d.workerByLink[testWorkerLink].slots[0].joined.batches, 2, "the intents of the next batch are prefetched")
	d.CloseLink(d.now, testWorkerLink)
	d.runFor(time.Millisecond)
	require.Equal(t, 100, d.stages[0].items.Len(), "only the running batch fails")
}

func TestShardThatLosesTheActiveRolePassesItsQueueOn(t *testing.T) {
	const peerLink LinkID = 9
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE), newHello("a", ""))
	d.receive(d.now, 0, []*wire.Item{{Sequence: 1, Route: []uint32{0}}, {Sequence: 2, Route: []uint32{0}}})
	d.AddPeerLink(peerLink, "y")
	d.receiveProbe(&wire.Probe{Assignment: &wire.Assignment{StandbyStages: []uint32{0}}, Roster: newTestRoster("y")})
	for d.now < time.Second {
		d.runFor(time.Millisecond)
		d.HandleMessage(d.now, peerLink, &wire.DispatchMessage{Answer: &wire.HostLoad{}})
	}
	require.Len(t, d.reports, 1)
	require.Equal(t, wire.ItemKind_ITEM_KIND_WORK, d.reports[0].Kind)
}

func TestCancellationWaitsForTheSupersededAttemptThatContinues(t *testing.T) {
	hello := newMachineHello()
	d := startSpanDispatcher(t, newSpanChain(), hello, hello, hello)
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0, 1}}})
	d.runWithProbes(20 * time.Second)
	require.Len(t, d.batches, 2, "the batch is hedged")

	l := startLeader("x")
	request := &Request{Route: []uint32{0, 1}, LoggedState: LoggedState{Step: 1}}
	l.Recover(l.now, request)
	l.Cancel(request)
	for index, sent := range d.batches {
		result := wire.NewGroupResult(1, 2)
		result.Epoch, result.Id, result.Statuses[0], result.EnteredStages[0] = 1, sent.Id, wire.ItemStatus_ITEM_STATUS_FORWARDED, 2
		for link := range d.workerByLink {
			d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Result: result})
		}
		for end := l.now + time.Second; l.now < end; l.runFor(time.Millisecond) {
			l.handleInventory(l.now, l.findHost("x"), d.takeInventory(d.cells[0], l.inventory.round))
		}
		require.Equal(t, index == 1, request.state == stateEnded, "after result %d", index)
	}
}

// A worker also answers pings while its service is frozen, so only a large document is kept off the second of two.
func TestSlowDocumentGetsNeitherTheLastWorkerNorAThird(t *testing.T) {
	for _, test := range []struct {
		workerCount      int
		sizeBytes        int64
		expectedRunCount int
	}{{2, 1e6, 1}, {2, 1000, 2}, {12, 1e6, 2}} {
		hellos := slices.Repeat([]*wire.WorkerHello{newHello("a", "")}, test.workerCount)
		d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE), hellos...)
		const warmUpCount = 100
		for sequence := range uint64(warmUpCount) {
			d.receive(d.now, 0, []*wire.Item{{Sequence: sequence, Route: []uint32{0}, SizeBytes: 1000}})
			d.runWithProbes(10 * time.Millisecond)
			result := wire.NewBatchResult(1)
			result.Epoch, result.Id, result.RunUs = 1, d.batches[sequence].Id, 10_000
			for link := range d.workerByLink {
				d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Result: result})
			}
		}
		d.receive(d.now, 0, []*wire.Item{{Sequence: warmUpCount, Route: []uint32{0}, SizeBytes: test.sizeBytes}})
		d.runWithProbes(5 * time.Second)
		require.Len(t, d.batches[warmUpCount:], test.expectedRunCount, "%+v", test)
	}
}

func TestPostponedRequestLeavesTheCanary(t *testing.T) {
	l := startLeader("x")
	l.Accept(l.now, &Request{Route: []uint32{0}, Deadline: l.now + time.Minute})
	l.handleReport(l.now, nil, &wire.Item{Kind: wire.ItemKind_ITEM_KIND_POSTPONEMENT})
	l.runWithEmptyInventories(2 * time.Second)
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[0].Canary = &pb.Canary{Version: "new", Share: 1}
	for index, sent := range l.scripted["x"].items[:2] {
		d := startIdleDispatcher(t, chain, newHello("a", "new"), newHello("a", ""))
		d.receive(d.now, 0, []*wire.Item{sent})
		d.runFor(10 * time.Millisecond)
		require.Len(t, d.workerByLink[testWorkerLink+LinkID(index)].slots[0].joined.batches, 1, "copy %d", index)
	}
}

func TestFailLateAppliesAfterASlowIntent(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE)
	chain.Streams[0].FailLate = true
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: (intentTimeout / 4).Microseconds()}})
	d.runWithProbes(intentTimeout / 2)
	d.grantIntents()
	d.runFor(10 * time.Millisecond)
	require.Empty(t, d.batches)
	require.Equal(t, wire.ItemKind_ITEM_KIND_REVOCATION, d.reports[0].Kind)
	require.Equal(t, pb.CodeDeadlineExceeded, d.reports[1].Failure.GetCode())
}

func TestCancellationAppliesAfterASlowIntent(t *testing.T) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE), newHello("a", ""))
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: time.Minute.Microseconds()}})
	d.runWithProbes(intentTimeout / 2)
	d.cancellations.update(d.now, 0, &wire.Cancellations{Terms: []uint64{0}, Sequences: []uint64{0}})
	d.grantIntents()
	d.runFor(10 * time.Millisecond)
	require.Empty(t, d.batches)
	require.Equal(t, wire.ItemKind_ITEM_KIND_REVOCATION, d.reports[0].Kind)
	require.Empty(t, d.takeInventory(d.getCell(0), 1).Sequences[1:], "the host lists more than the unacknowledged revocation")
}

func TestProgressNamesThePauseThatADeferredDocumentHasCaused(t *testing.T) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE), newHello("a", ""))
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: time.Hour.Microseconds()}})
	d.runWithProbes(100 * time.Millisecond)
	d.sendResult(d.batches[0], wire.ItemStatus_ITEM_STATUS_DEFERRED, askForDelay(time.Minute))
	behind := &wire.Item{Sequence: 1, Route: []uint32{0}, DueClockUs: time.Hour.Microseconds()}
	d.receive(d.now, 0, []*wire.Item{behind})
	d.runWithProbes(10 * time.Second)
	require.Len(t, d.batches, 1, "the only worker is paused")

	key := getItemKey(behind)
	visit := d.stages[0].items.Find(key.computeHash(), key)
	progress := d.inspectStage(d.now, d.stages[0], []*item{visit}).describeVisit(visit)
	require.Equal(t, pb.ProgressState_PROGRESS_STATE_QUEUED, progress.State)
	require.Regexp(t, "pause|delay", progress.Detail)
	require.Zero(t, progress.EstimatedRemainingUs)
}
