package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// sendResult answers sent, whichever worker has it. edit completes a result in which the item has status.
func (d *testDispatcher) sendResult(sent *wire.Batch, status wire.ItemStatus, edit func(*wire.BatchResult)) {
	result := wire.NewBatchResult(1)
	result.Epoch, result.Id, result.Statuses[0], result.RunUs = 1, sent.Id, status, 100
	if edit != nil {
		edit(result)
	}
	for link := range d.workerByLink {
		d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Result: result})
	}
}

// askForDelay returns an edit for sendResult.
func askForDelay(delay time.Duration) func(*wire.BatchResult) {
	return func(result *wire.BatchResult) {
		result.BackoffUs, result.DelayingItems = delay.Microseconds(), []uint32{0}
	}
}

// resendPostponedItems does at once what the leader does after a delay, for the items of stream 0 with an input of "deferred".
func (d *testDispatcher) resendPostponedItems() {
	for _, report := range d.reports {
		if report.Kind == wire.ItemKind_ITEM_KIND_POSTPONEMENT {
			retry := (&Request{postponement: &postponement{step: report.Step}}).buildPostponedRetry()
			d.receive(d.now, 0, []*wire.Item{{Sequence: report.Sequence, Route: []uint32{0}, Input: []byte("deferred"), DueClockUs: time.Hour.Microseconds(), Retry: retry}})
		}
	}
	d.reports = nil
	d.grantIntents()
}

func (d *testDispatcher) findReport(kind wire.ItemKind) *wire.Item {
	if index := slices.IndexFunc(d.reports, func(report *wire.Item) bool { return report.Kind == kind }); index >= 0 {
		return d.reports[index]
	}
	return nil
}

func TestDeclinedItemIsPostponedAndUsesAttemptsAfterItsDeadline(t *testing.T) {
	for _, effect := range []pb.EffectMode{pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE} {
		chain := newTestChain(effect)
		chain.Stages[0].MaxAttempts = 2
		d := startIdleDispatcher(t, chain, newHello("a", ""))
		declineUntilItemLeaves := func(deadline time.Duration, retry *wire.Retry) {
			d.batches = nil
			d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: deadline.Microseconds(), Retry: retry}})
			for answeredCount := 0; d.stages[0].items.Len() > 0; d.runWithProbes(10 * time.Millisecond) {
				require.Less(t, d.now, time.Minute)
				d.grantIntents()
				if len(d.batches) > answeredCount {
					d.sendResult(d.batches[answeredCount], wire.ItemStatus_ITEM_STATUS_UNSTARTED, func(result *wire.BatchResult) { result.IsDeclined = true })
					answeredCount++
				}
			}
			require.Len(t, d.batches, 3)
		}
		declineUntilItemLeaves(time.Hour, nil)
		require.NotNil(t, d.findReport(wire.ItemKind_ITEM_KIND_POSTPONEMENT))
		require.Nil(t, d.findReport(wire.ItemKind_ITEM_KIND_RETRY))

		declineUntilItemLeaves(0, nil)
		require.NotNil(t, d.findReport(wire.ItemKind_ITEM_KIND_POSTPONEMENT))
		declineUntilItemLeaves(0, d.findReport(wire.ItemKind_ITEM_KIND_RETRY).Retry)
		require.Equal(t, pb.CodeAttemptsExhausted, d.findReport(wire.ItemKind_ITEM_KIND_COMPLETION).GetFailure().GetCode())
		require.Nil(t, d.findReport(wire.ItemKind_ITEM_KIND_REVOCATION), "another copy could start before the outcome")
		require.Equal(t, effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, d.findReport(wire.ItemKind_ITEM_KIND_COMPLETION).IsUnstarted)
	}
}

func TestOverdueRequestsThatAreAllDeclinedUseNoAttemptUntilAnotherSucceeds(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[0].MaxAttempts, chain.Stages[0].MaxBatch = 1, 1
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	// runRequests returns the number of failures.
	runRequests := func(status wire.ItemStatus, retry *wire.Retry, sequences ...uint64) (failedCount int) {
		for _, sequence := range sequences {
			d.receive(d.now, 0, []*wire.Item{{Sequence: sequence, Route: []uint32{0}, Retry: retry}})
		}
		for d.reports = nil; d.stages[0].items.Len() > 0; d.runWithProbes(10 * time.Millisecond) {
			require.Less(t, d.now, time.Minute)
			for _, sent := range d.batches {
				d.sendResult(sent, status, func(result *wire.BatchResult) { result.IsDeclined = status == wire.ItemStatus_ITEM_STATUS_UNSTARTED })
			}
			d.batches = nil
		}
		failedCount = len(slices.DeleteFunc(slices.Clone(d.reports), func(report *wire.Item) bool { return report.Failure == nil }))
		d.reports = nil
		d.grantIntents()
		return failedCount
	}
	resent := &wire.Retry{DeclinedStep: 1}
	require.Zero(t, runRequests(wire.ItemStatus_ITEM_STATUS_UNSTARTED, nil, 1, 2))
	require.Zero(t, runRequests(wire.ItemStatus_ITEM_STATUS_UNSTARTED, resent, 1, 2))
	require.Zero(t, runRequests(wire.ItemStatus_ITEM_STATUS_SUCCEEDED, nil, 3))
	require.Equal(t, 2, runRequests(wire.ItemStatus_ITEM_STATUS_UNSTARTED, resent, 1, 2))

	require.Equal(t, 1, runRequests(wire.ItemStatus_ITEM_STATUS_UNSTARTED, nil, 4))
	require.Zero(t, runRequests(wire.ItemStatus_ITEM_STATUS_UNSTARTED, nil, 5, 6), "an outage follows the failure of a lone request")
	require.Zero(t, runRequests(wire.ItemStatus_ITEM_STATUS_UNSTARTED, resent, 5, 6))
}

func TestPostponedHedgeLeavesTheFirstAttemptCurrent(t *testing.T) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE), slices.Repeat([]*wire.WorkerHello{newHello("a", "")}, 3)...)
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
	d.runWithProbes(20 * time.Second)
	d.sendResult(d.batches[1], wire.ItemStatus_ITEM_STATUS_POSTPONED, nil)
	d.sendResult(d.batches[0], wire.ItemStatus_ITEM_STATUS_SUCCEEDED, nil)
	d.runFor(10 * time.Millisecond)
	require.NotNil(t, d.findReport(wire.ItemKind_ITEM_KIND_COMPLETION))
}

func TestDeferredDocumentsPauseOnlyTheShareOfTheirStream(t *testing.T) {
	const workerCount, pause = 8, 20 * time.Second
	for _, documentCount := range []uint64{1, 20} {
		chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
		chain.Streams = append(chain.Streams, &pb.Stream{Name: "other", DeadlineUs: 1e6, ReservedRate: 1000})
		d := startIdleDispatcher(t, chain, slices.Repeat([]*wire.WorkerHello{newHello("a", "")}, workerCount)...)
		answeredCount, pauseCount := 0, 0
		deferBatches := func(duration time.Duration) {
			for end := d.now + duration; d.now < end; d.runWithProbes(time.Millisecond) {
				d.resendPostponedItems()
				for ; answeredCount < len(d.batches); answeredCount++ {
					if !d.batches[answeredCount].IsDeferredRetry {
						pauseCount++
					}
					d.sendResult(d.batches[answeredCount], wire.ItemStatus_ITEM_STATUS_DEFERRED, askForDelay(pause))
				}
			}
		}
		for sequence := range documentCount {
			d.receive(d.now, 0, []*wire.Item{{Sequence: sequence, Route: []uint32{0}, DueClockUs: time.Hour.Microseconds()}})
			deferBatches(100 * time.Millisecond)
		}
		deferBatches(pause / 2)
		require.Equal(t, min(int(documentCount), 3), pauseCount, "%d documents", documentCount)
		earlierCount := len(d.batches)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(d.deferredRetryLinks))), earlierCount-pauseCount, "no worker gets a second retry")
		deferBatches(pause)
		require.Greater(t, len(d.batches), earlierCount, "the stream runs again after the pauses")

		d.batches = nil
		d.receive(d.now, 0, []*wire.Item{{Sequence: documentCount, Route: []uint32{0}, Stream: 1, DueClockUs: time.Hour.Microseconds()}})
		d.runFor(10 * time.Millisecond)
		require.Len(t, d.batches, 1, "%d documents", documentCount)
	}
}

func TestSuccessOfADeferredRequestTakesItsPausesBack(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Streams = append(chain.Streams, &pb.Stream{Name: "other", DeadlineUs: 1e6, ReservedRate: 1000})
	d := startIdleDispatcher(t, chain, slices.Repeat([]*wire.WorkerHello{newHello("a", "")}, 8)...)
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: time.Hour.Microseconds()}})
	for index := range 2 {
		d.runWithProbes(10 * time.Millisecond)
		d.sendResult(d.batches[index], wire.ItemStatus_ITEM_STATUS_DEFERRED, askForDelay(time.Minute))
	}
	d.runWithProbes(10 * time.Millisecond)
	d.sendResult(d.batches[2], wire.ItemStatus_ITEM_STATUS_SUCCEEDED, nil)
	d.runWithProbes(100 * time.Millisecond)
	for sequence := range uint64(8) {
		d.receive(d.now, 0, []*wire.Item{{Sequence: 1 + sequence, Route: []uint32{0}, DueClockUs: time.Hour.Microseconds()}})
	}
	d.runWithProbes(5 * time.Millisecond)
	require.GreaterOrEqual(t, len(d.batches[3:]), 6, "every worker that is not paused has a batch")
}

func TestDeclinedItemsSuspendAnAtMostOnceWorkerForASecondAtMost(t *testing.T) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE), newHello("a", ""))
	for sequence := range uint64(30) {
		d.receive(d.now, 0, []*wire.Item{{Sequence: sequence, Route: []uint32{0}, DueClockUs: time.Hour.Microseconds()}})
		for end := d.now + 1100*time.Millisecond; len(d.batches) == 0; d.runWithProbes(10 * time.Millisecond) {
			require.Less(t, d.now, end, "batch %d", sequence)
			d.grantIntents()
		}
		d.sendResult(d.batches[0], wire.ItemStatus_ITEM_STATUS_UNSTARTED, func(result *wire.BatchResult) { result.IsDeclined = true })
		d.batches = nil
	}
}

func TestNeighboursOfADeclinedDocumentUseNoAttempt(t *testing.T) {
	const requestCount, declinedSequence = 400, 300
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[0].MaxAttempts, chain.Stages[0].MaxBatch = 1, 256
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	for sequence := range uint64(requestCount) {
		work := &wire.Item{Sequence: sequence, Route: []uint32{0}}
		if sequence == declinedSequence {
			work.Input = []byte("declined")
		}
		d.receive(d.now, 0, []*wire.Item{work})
	}
	var declinedSizes []int
	for ; d.stages[0].items.Len() > 0; d.runWithProbes(10 * time.Millisecond) {
		require.Less(t, d.now, time.Minute)
		for _, sent := range d.batches {
			result := wire.NewBatchResult(len(sent.Inputs))
			result.Epoch, result.Id, result.RunUs = 1, sent.Id, 10_000
			if result.IsDeclined = len(slices.Concat(sent.Inputs...)) > 0; result.IsDeclined {
				result.Statuses = slices.Repeat([]wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_UNSTARTED}, len(sent.Inputs))
				declinedSizes = append(declinedSizes, len(sent.Inputs))
			}
			d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
		}
		d.batches = nil
	}
	require.Greater(t, declinedSizes[0], 8)
	var failedSequences []uint64
	for _, report := range d.reports {
		require.Equal(t, wire.ItemKind_ITEM_KIND_COMPLETION, report.Kind)
		if report.Failure != nil {
			failedSequences = append(failedSequences, report.Sequence)
		}
	}
	require.Equal(t, []uint64{declinedSequence}, failedSequences, "sizes of the declined batches: %v", declinedSizes)
	require.Len(t, d.reports, requestCount)
}

func TestHedgesThatEndWithoutAnAttemptBackOff(t *testing.T) {
	for _, status := range []wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_POSTPONED, wire.ItemStatus_ITEM_STATUS_UNSTARTED} {
		chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
		d := startIdleDispatcher(t, chain, slices.Repeat([]*wire.WorkerHello{newHello("a", "")}, 50)...)
		d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
		for answeredCount := 1; d.now < 25*time.Second; d.runWithProbes(10 * time.Millisecond) {
			for ; answeredCount < len(d.batches); answeredCount++ {
				d.sendResult(d.batches[answeredCount], status, nil)
			}
		}
		require.InDelta(t, 8, len(d.batches), 4, status)
	}
}

func TestItemThatExpiresAtItsWorkerKeepsItsEarlierEffects(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Streams[0].FailLate = true
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: time.Second.Microseconds(), Effects: []*wire.StageEffect{{}}}})
	d.runWithProbes(2 * time.Second)
	d.sendResult(d.batches[0], wire.ItemStatus_ITEM_STATUS_POSTPONED, nil)
	d.runFor(10 * time.Millisecond)
	require.Equal(t, pb.CodeDeadlineExceeded, d.findCompletion().GetFailure().GetCode())
	require.Len(t, d.findCompletion().Effects, 1)
	require.True(t, d.batches[0].HasExpired(0, 2*time.Second), "a single stage without an object store needs the time too")
}

func TestLateItemHasNoBudgetOnceItWasNotStarted(t *testing.T) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE), newHello("a", ""))
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: time.Second.Microseconds()}})
	d.runWithProbes(2 * time.Second)
	d.sendResult(d.batches[0], wire.ItemStatus_ITEM_STATUS_UNSTARTED, nil)
	d.runFor(10 * time.Millisecond)
	require.Less(t, d.batches[1].BudgetsUs[0], -time.Second.Microseconds()/2)
}

func TestIntentOfAnExpiredItemIsRevokedBeforeItFails(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE)
	chain.Streams[0].FailLate = true
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: time.Second.Microseconds()}})
	d.runFor(10 * time.Millisecond)
	d.grantIntents()
	d.runWithProbes(2 * time.Second)
	d.reports = nil
	d.sendResult(d.batches[0], wire.ItemStatus_ITEM_STATUS_UNSTARTED, nil)
	d.runFor(10 * time.Millisecond)
	require.Equal(t, wire.ItemKind_ITEM_KIND_REVOCATION, d.reports[0].Kind, "the outcome would be effect_unknown")
	require.Equal(t, pb.CodeDeadlineExceeded, d.findCompletion().GetFailure().GetCode())
}

func TestPostponedItemReportsItsProgressWithoutACheckpoint(t *testing.T) {
	for _, status := range []wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_POSTPONED, wire.ItemStatus_ITEM_STATUS_UNSTARTED} {
		chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
		chain.Streams[0].FailLate = true
		d := startIdleDispatcher(t, chain, newHello("a", ""))
		d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, Step: 1, Input: []byte("input"), DueClockUs: time.Hour.Microseconds(), Effects: []*wire.StageEffect{{}}}})
		for d.runWithProbes(10 * time.Millisecond); len(d.reports) == 0; d.runWithProbes(10 * time.Millisecond) {
			require.Less(t, d.now, time.Minute)
			d.sendResult(d.batches[len(d.batches)-1], status, func(result *wire.BatchResult) { result.IsDeclined = true })
		}
		require.Equal(t, wire.ItemKind_ITEM_KIND_POSTPONEMENT, d.reports[0].Kind)
		require.Equal(t, "input", string(d.reports[0].Input))
		require.Len(t, d.reports[0].Effects, 1)
		require.Nil(t, d.findReport(wire.ItemKind_ITEM_KIND_CHECKPOINT), "an unreadable input would never be computed again")
	}
}

// runWithDeferredInputs answers the batches for duration, and defers those with an input. It returns their number, and how many were retries.
func (d *testDispatcher) runWithDeferredInputs(duration time.Duration) (deferredCount, retryCount int) {
	for end := d.now + duration; d.now < end; d.runWithProbes(time.Millisecond) {
		d.resendPostponedItems()
		for _, sent := range d.batches {
			if len(sent.Inputs[0]) == 0 {
				d.sendResult(sent, wire.ItemStatus_ITEM_STATUS_SUCCEEDED, nil)
				continue
			}
			if deferredCount++; sent.IsDeferredRetry {
				retryCount++
			}
			d.sendResult(sent, wire.ItemStatus_ITEM_STATUS_DEFERRED, askForDelay(20*time.Second))
		}
		d.batches = nil
	}
	return deferredCount, retryCount
}

// startWithDeferredDocuments returns once the documents of stream 0 have paused two workers, or the only one.
func startWithDeferredDocuments(t *testing.T, workerCount int) *testDispatcher {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Streams = append(chain.Streams, &pb.Stream{Name: "other", DeadlineUs: 1e6, ReservedRate: 1000})
	d := startIdleDispatcher(t, chain, slices.Repeat([]*wire.WorkerHello{newHello("a", "")}, workerCount)...)
	for index := range uint64(min(workerCount, 2)) {
		d.receive(d.now, 0, []*wire.Item{{Sequence: 100 + index, Route: []uint32{0}, Input: []byte("deferred"), DueClockUs: time.Hour.Microseconds()}})
		deferredCount, retryCount := d.runWithDeferredInputs(time.Second / 2)
		require.Equal(t, 1, deferredCount-retryCount)
	}
	return d
}

func TestWorkersThatOneStreamHasPausedServeTheOthers(t *testing.T) {
	for workerCount := 1; workerCount <= 3; workerCount++ {
		d := startWithDeferredDocuments(t, workerCount)
		for sequence := range uint64(10) {
			d.receive(d.now, 0, []*wire.Item{{Sequence: 1 + sequence, Route: []uint32{0}, Stream: 1, DueClockUs: time.Hour.Microseconds()}})
			d.runFor(5 * time.Millisecond)
			require.Len(t, d.batches, 1, "%d workers", workerCount)
			require.True(t, d.batches[0].EndsBackoff || workerCount == 3, "only a third worker has no backoff")
			deferredCount, _ := d.runWithDeferredInputs(time.Second)
			require.Zero(t, deferredCount, "no worker gets that stream during its delay")
		}
		deferredCount, _ := d.runWithDeferredInputs(10 * time.Second)
		require.Positive(t, deferredCount, "the documents run again after the delay")
	}
}

func TestDeferredBackgroundRequestLeavesItsStageAtOnce(t *testing.T) {
	for _, status := range []wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_DEFERRED, wire.ItemStatus_ITEM_STATUS_UNSTARTED} {
		d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE), newHello("a", ""))
		d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, Tier: backgroundTier, DueClockUs: time.Hour.Microseconds()}})
		d.runWithProbes(100 * time.Millisecond)
		d.sendResult(d.batches[0], status, askForDelay(time.Second))
		d.runWithProbes(10 * time.Millisecond)
		require.NotNil(t, d.findReport(wire.ItemKind_ITEM_KIND_POSTPONEMENT), "only that takes it out of its backlog's window")
	}
}

func TestWorkerThatDefersASecondStreamIsPausedForAll(t *testing.T) {
	d := startWithDeferredDocuments(t, 2)
	d.receive(d.now, 0, []*wire.Item{{Sequence: 1, Route: []uint32{0}, Stream: 1, Input: []byte("deferred"), DueClockUs: time.Hour.Microseconds()}})
	deferredCount, _ := d.runWithDeferredInputs(time.Second)
	require.Equal(t, 2, deferredCount)
	d.receive(d.now, 0, []*wire.Item{{Sequence: 2, Route: []uint32{0}, Stream: 1, Input: []byte("deferred"), DueClockUs: time.Hour.Microseconds()}})
	deferredCount, _ = d.runWithDeferredInputs(time.Second)
	require.Equal(t, 1, deferredCount, "the first document's retry has not paused the second worker")
	for _, worker := range d.pools[0].slots {
		require.False(t, worker.joined.scheduled.IsReady())
	}
}
