package dispatch

import (
	"bytes"
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

const testLeaderLink, testWorkerLink LinkID = 1, 2

// testDispatcher hosts a chain's only stage, with one worker and one request.
type testDispatcher struct {
	*Dispatcher
	now time.Duration
	// areWorkersSilent suppresses the answers to pings, and start reports.
	areWorkersSilent bool
	// workerClockOffset is how far the clock in the answers to pings is ahead of now.
	workerClockOffset time.Duration
	// reports and batches hold all that it has sent.
	reports []*wire.Item
	batches []*wire.Batch
	// directory and redirect are the last that it has sent.
	directory *wire.Directory
	redirect  *wire.Redirect
	// deferredRetryLinks has the link of each batch with IsDeferredRetry.
	deferredRetryLinks []LinkID
}

// newTestRoster lists equal shards of stage 0.
func newTestRoster(addresses ...string) *wire.Roster {
	roster := &wire.Roster{}
	for _, address := range addresses {
		roster.Shards = append(roster.Shards, &wire.Shard{Address: address, Rank: rankActive})
	}
	return roster
}

// startDispatcher gives the request retry, which may be nil.
func startDispatcher(t *testing.T, effect pb.EffectMode, retry *wire.Retry) *testDispatcher {
	chain, err := proto.Marshal(newTestChain(effect))
	require.NoError(t, err)
	d := &testDispatcher{Dispatcher: NewDispatcher(DispatcherConfig{Name: "x", Address: "x", ParsePolicy: scheduler.ParsePolicy, FirstNonce: 1})}
	d.HandleMessage(0, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{
		Chain: chain, Assignment: &wire.Assignment{ActiveStages: []uint32{0}}, Roster: newTestRoster("x"),
	}})
	d.HandleWorkerMessage(0, testWorkerLink, &wire.FromWorker{Hello: newHello("a", "")})
	d.HandleWorkerMessage(0, testWorkerLink, &wire.FromWorker{Join: &wire.Join{Epoch: 1}})
	d.HandleMessage(0, testLeaderLink, &wire.DispatchMessage{Term: 1, Transfer: &wire.Transfer{Sequence: 1, Items: []*wire.Item{
		{Term: 1, Sequence: 1, Route: []uint32{0}, Retry: retry, DueClockUs: time.Second.Microseconds(), TotalTimeUs: time.Second.Microseconds()},
	}}})
	d.runFor(10 * time.Millisecond)
	return d
}

func (d *testDispatcher) runFor(duration time.Duration) {
	for end := d.now + duration; d.now < end; d.now += time.Millisecond {
		output := d.TakeOutput(d.now)
		for _, send := range output.Sends {
			d.reports = append(d.reports, send.Message.Transfer.GetItems()...)
		}
		for _, send := range output.WorkerSends {
			if send.Message.IsPing && !d.areWorkersSilent {
				d.HandleWorkerMessage(d.now, send.Link, &wire.FromWorker{IsPingAnswer: true, ClockUs: (d.now + d.workerClockOffset).Microseconds()})
			}
			if batch := send.Message.Batch; batch.GetNeedsStartReport() && !d.areWorkersSilent {
				d.HandleWorkerMessage(d.now, send.Link, &wire.FromWorker{StartedBatch: batch.Id})
			}
			d.directory = cmp.Or(send.Message.Directory, d.directory)
			d.redirect = cmp.Or(send.Message.Redirect, d.redirect)
			if send.Message.Batch != nil {
				d.batches = append(d.batches, send.Message.Batch)
				if send.Message.Batch.IsDeferredRetry {
					d.deferredRetryLinks = append(d.deferredRetryLinks, send.Link)
				}
			}
		}
	}
}

func (d *testDispatcher) receiveResult(link LinkID, status wire.ItemStatus) {
	result := wire.NewBatchResult(1)
	result.Epoch, result.Id, result.Statuses[0], result.RunUs = 1, d.batches[0].Id, status, 100
	d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Result: result})
	d.runFor(10 * time.Millisecond)
}

// encodeModel returns the costs that a leader would learn from the dispatcher.
func (d *testDispatcher) encodeModel(t *testing.T) []byte {
	planner, err := scheduler.NewPlanner(d.table.Chain, nil, nil)
	require.NoError(t, err)
	planner.ObserveSummary(d.now, d.stages[0].scheduler.Summarize(d.now))
	planner.Update(d.now)
	return planner.EncodeModel()
}

// A handler that crashes or raises ends early, and would teach the model that the stage is free.
func TestBatchInDoubtIsNoSampleOfTheCost(t *testing.T) {
	for status, isSample := range map[wire.ItemStatus]bool{wire.ItemStatus_ITEM_STATUS_SUCCEEDED: true, wire.ItemStatus_ITEM_STATUS_IN_DOUBT: false} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
		modelBefore := d.encodeModel(t)
		d.receiveResult(testWorkerLink, status)
		d.runFor(time.Second)
		require.Equal(t, isSample, !bytes.Equal(modelBefore, d.encodeModel(t)), status)
	}
}

func TestAttemptsOfEarlierCopiesCountAtTheirStep(t *testing.T) {
	for step, expected := range []wire.ItemKind{wire.ItemKind_ITEM_KIND_COMPLETION, wire.ItemKind_ITEM_KIND_RETRY} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, &wire.Retry{Step: uint32(step), FailedAttempts: 2})
		d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_RETRYABLE)
		require.Equal(t, expected, d.reports[0].Kind, "step %d", step)
	}
}

func TestUnstartedAndDeferredItemsKeepTheirLastAttempt(t *testing.T) {
	for _, test := range []struct {
		status        wire.ItemStatus
		delay         time.Duration
		expectedCount int
	}{
		{wire.ItemStatus_ITEM_STATUS_UNSTARTED, time.Second, 2},
		{wire.ItemStatus_ITEM_STATUS_DEFERRED, 0, 2},
		{wire.ItemStatus_ITEM_STATUS_DEFERRED, time.Second, 1}, // after the deadline
	} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, &wire.Retry{FailedAttempts: 2})
		d.now += test.delay
		d.receiveResult(testWorkerLink, test.status)
		require.Len(t, d.batches, test.expectedCount, "%+v", test)
	}
}

func TestResultCountsOnlyOnTheLinkOfItsBatch(t *testing.T) {
	const otherLink = testWorkerLink + 1
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.HandleWorkerMessage(d.now, otherLink, &wire.FromWorker{Hello: newHello("a", "")})
	d.HandleWorkerMessage(d.now, otherLink, &wire.FromWorker{Join: &wire.Join{Epoch: 1}})
	d.receiveResult(otherLink, wire.ItemStatus_ITEM_STATUS_SUCCEEDED)
	require.Empty(t, d.reports)
	d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_SUCCEEDED)
	require.Len(t, d.reports, 1)
}

// A request for an intent is repeated until it is acknowledged, so a later leader may grant one that was denied.
func TestIntentIsRevokedUnlessItsBatchRuns(t *testing.T) {
	for name, test := range map[string]struct {
		verdicts []*wire.IntentVerdict
		isSent   bool
	}{
		"granted":                  {[]*wire.IntentVerdict{{Nonce: 2, Term: 1, Sequence: 1, IsGranted: true}}, true},
		"denied":                   {[]*wire.IntentVerdict{{Nonce: 2, Term: 1, Sequence: 1}}, false},
		"granted to another nonce": {[]*wire.IntentVerdict{{Nonce: 3, Term: 1, Sequence: 1, IsGranted: true}}, false},
		"not answered":             {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, nil)
			require.Empty(t, d.batches)
			d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Verdicts: test.verdicts})
			d.runFor(intentTimeout + 10*time.Millisecond)
			require.Equal(t, test.isSent, len(d.batches) == 1)
			last := d.reports[len(d.reports)-1]
			require.EqualValues(t, 2, last.Nonce)
			require.Equal(t, test.isSent, last.Kind != wire.ItemKind_ITEM_KIND_REVOCATION)
		})
	}
}

func TestStageHoldsOneCopyOfARequest(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	deliver := func(cell uint32) int {
		d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Transfer: &wire.Transfer{Items: []*wire.Item{
			{Cell: cell, Term: 1, Sequence: 1, Route: []uint32{0}},
		}}})
		return d.stages[0].items.Len()
	}
	require.Equal(t, 1, deliver(0))
	d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_SUCCEEDED)
	require.Equal(t, 1, deliver(0), "the first copy may have been lost after it left")
	require.Equal(t, 2, deliver(1), "another cell's request has the same term and sequence")
}

// Workers forward to a host until they learn that it closes, and no one keeps what they send.
func TestStoppingHostOutlastsWhatWorkersMayStillForward(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_SUCCEEDED)
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, CommittedSequence: 1})
	d.runFor(2 * closingTime)
	d.Leave(d.now)
	d.runFor(time.Millisecond)
	require.True(t, d.directory.IsClosing)
	require.False(t, d.IsDrained(d.now))
	d.runFor(closingTime)
	require.True(t, d.IsDrained(d.now))
}

func TestStoppingHostKeepsAnAtMostOnceResultThroughAStallOfTheLeader(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, nil)
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{
		Term: 1, CommittedSequence: 1,
		Verdicts: []*wire.IntentVerdict{{Nonce: 2, Term: 1, Sequence: 1, IsGranted: true}},
	})
	d.Leave(d.now)
	d.runFor(2 * heardTimeout)
	require.False(t, d.IsDrained(d.now), "the batch still runs")
	require.True(t, d.HasAtMostOnceBatch())
	d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_SUCCEEDED)
	require.False(t, d.HasAtMostOnceBatch())
	require.False(t, d.IsDrained(d.now), "no leader has the result")
	d.runFor(5 * leaseTimeout)
	require.False(t, d.IsDrained(d.now), "the leader may return")
	d.receiveProbe(&wire.Probe{})
	d.runFor(time.Millisecond)
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, CommittedSequence: 2})
	require.True(t, d.IsDrained(d.now))
}

func TestStoppingHostWithoutIntentsGivesUpOnASilentLeader(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.Leave(d.now)
	d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_SUCCEEDED)
	d.runFor(2 * leaseTimeout)
	require.True(t, d.IsDrained(d.now))
}

func TestLinkToAFormerShardStaysWhileItOwesAnAcknowledgement(t *testing.T) {
	const peerLink LinkID = 9
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.Leave(d.now)
	replaceShard := func(address string, transfer *wire.Transfer) []string {
		d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{Roster: newTestRoster(address)}, Transfer: transfer})
		return d.TakeOutput(d.now).PeerAddresses
	}
	d.AddPeerLink(peerLink, "y")
	require.Equal(t, []string{"y"}, replaceShard("y", &wire.Transfer{Items: []*wire.Item{{Sequence: 2, Route: []uint32{0}}}}))
	require.Equal(t, []string{"y", "z"}, replaceShard("z", nil))
	d.HandleMessage(d.now, peerLink, &wire.DispatchMessage{Answer: &wire.HostLoad{}})
	require.Equal(t, []string{"w"}, replaceShard("w", nil))
}

// An item with a guessed ID must not take the place of the real one as its first copy.
func TestItemWithAnotherCapabilityIsNoCopy(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.receive(d.now, 0, []*wire.Item{{Term: 1, Sequence: 1, Capability: 7, Route: []uint32{0}}})
	require.Equal(t, 2, d.stages[0].items.Len())
}

func TestDirectoryReportsAMissingCellUntilItIsHeard(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	receiveProbe := func(cell uint32) {
		d.HandleMessage(d.now, LinkID(10+cell), &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{Cell: cell}})
		d.runFor(leaseTimeout * 2 / 5)
	}
	receiveProbe(1)
	receiveProbe(1)
	require.False(t, d.directory.IsCellMissing)
	receiveProbe(1)
	require.True(t, d.directory.IsCellMissing)
	receiveProbe(0)
	require.False(t, d.directory.IsCellMissing)
}

func TestPostponedItemGoesBackToItsLeader(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_POSTPONED)
	require.Len(t, d.reports, 1)
	require.Equal(t, wire.ItemKind_ITEM_KIND_POSTPONEMENT, d.reports[0].Kind)
	require.Zero(t, d.stages[0].items.Len())
}
