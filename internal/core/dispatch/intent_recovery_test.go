package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A host that returns from an outage has lost its link to the worker, and so fails the batch.
func TestFailureFromAHostYieldsToTheWorkerThatRunsTheBatch(t *testing.T) {
	const nonce = 1
	running := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_RUNNING, Nonce: nonce}
	result := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Step: 1, Input: []byte("result")}
	failure := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Nonce: nonce, Failure: &pb.Error{Code: pb.CodeEffectUnknown, Message: "unreachable"}}
	revocation := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_REVOCATION, Nonce: nonce}
	intent := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_INTENT, Nonce: nonce, IntentOwner: &wire.IntentOwner{}}
	nextIntent := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_INTENT, Nonce: nonce + 1, IntentOwner: &wire.IntentOwner{}}
	for name, test := range map[string]struct {
		// reports are 1 s apart.
		reports  []*wire.Item
		expected string
	}{
		"the worker finishes":      {[]*wire.Item{running, failure, running, running, running, result}, "result"},
		"the worker is lost":       {[]*wire.Item{running, failure}, "unreachable"},
		"the worker was not asked": {[]*wire.Item{failure, result}, "unreachable"},
		"a later intent is lost":   {[]*wire.Item{running, failure, revocation, nextIntent}, "the dispatcher of"},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLeader("x", "y")
			l.Accept(l.now, &Request{Route: []uint32{0}, Deadline: l.now + time.Minute})
			l.handleReport(l.now, l.findHost("x"), intent)
			for _, report := range test.reports {
				l.runWithEmptyInventories(time.Second)
				l.handleReport(l.now, l.findHost("x"), report)
			}
			l.runWithEmptyInventories(2 * intentLossDelay)
			index := slices.IndexFunc(l.records, func(record Record) bool { return record.Kind == RecordCompletion })
			require.GreaterOrEqual(t, index, 0, "the request has no outcome")
			require.Contains(t, string(l.records[index].Item.Input)+l.records[index].Item.Failure.GetMessage(), test.expected)
		})
	}
}

func TestFailureUnderARevokedIntentIsIgnored(t *testing.T) {
	l := startLeader("x", "y")
	l.Accept(l.now, &Request{Route: []uint32{0}, Deadline: l.now + time.Minute})
	for _, report := range []*wire.Item{
		{Kind: wire.ItemKind_ITEM_KIND_INTENT, Nonce: 1},
		{Kind: wire.ItemKind_ITEM_KIND_REVOCATION, Nonce: 1},
		{Kind: wire.ItemKind_ITEM_KIND_INTENT, Nonce: 2},
		{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Nonce: 1, Failure: &pb.Error{Code: pb.CodeAttemptsExhausted}},
	} {
		l.handleReport(l.now, l.findHost("x"), report)
	}
	require.Equal(t, stateDispatched, l.findRequest(RequestID{}).state)
}

// grantLastIntent returns the batch that the dispatcher then sends.
func (d *testDispatcher) grantLastIntent(t *testing.T) *wire.Batch {
	t.Helper()
	intent := d.reports[len(d.reports)-1]
	require.Equal(t, wire.ItemKind_ITEM_KIND_INTENT, intent.Kind)
	verdict := &wire.IntentVerdict{Nonce: intent.Nonce, Term: intent.Term, Sequence: intent.Sequence, IsGranted: true}
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Verdicts: []*wire.IntentVerdict{verdict}})
	d.runFor(10 * time.Millisecond)
	batch := d.batches[len(d.batches)-1]
	require.Equal(t, []uint64{intent.Nonce, intent.IntentOwner.Epoch}, []uint64{batch.Intent.Nonce, batch.Epoch})
	return batch
}

func TestIntentOfAReturnedBatchIsRevokedAtOnce(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, nil)
	batch := d.grantLastIntent(t)
	d.reports = nil
	d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{RevokedBatch: batch.Id})
	d.runFor(10 * time.Millisecond)
	require.Equal(t, wire.ItemKind_ITEM_KIND_REVOCATION, d.reports[0].Kind)
	require.Equal(t, batch.Intent.Nonce, d.reports[0].Nonce)
}

func TestWorkerIsToldToReleaseAResultOnceItHasCommitted(t *testing.T) {
	for _, hasCommitted := range []bool{false, true} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, nil)
		nonce := d.grantLastIntent(t).Intent.Nonce
		d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_SUCCEEDED)
		next := &wire.Item{Term: 1, Sequence: 2, Route: []uint32{0}, DueClockUs: time.Second.Microseconds(), TotalTimeUs: time.Second.Microseconds()}
		message := &wire.DispatchMessage{Term: 1, CommittedSequence: 1, Transfer: &wire.Transfer{Sequence: 2, Items: []*wire.Item{next}}}
		var expected []uint64
		if hasCommitted {
			message.CommittedSequence, expected = 2, []uint64{nonce}
		}
		d.HandleMessage(d.now, testLeaderLink, message)
		d.runFor(10 * time.Millisecond)
		require.Equal(t, expected, d.grantLastIntent(t).CommittedNonces)
	}
}

func TestAnswerOfAnIntentOwnerBecomesTheReportOfTheLostHost(t *testing.T) {
	const nonce, completion, revocation = 77, wire.ItemKind_ITEM_KIND_COMPLETION, wire.ItemKind_ITEM_KIND_REVOCATION
	// The first item is another cell's request with the same term and sequence.
	newFinishedAnswer := func(cell uint32, status wire.ItemStatus) *wire.IntentAnswer {
		result := wire.NewBatchResult(2)
		result.Outputs[0], result.Outputs[1], result.Statuses[1] = []byte("foreign"), []byte("own"), status
		intent := &wire.BatchIntent{Nonce: nonce, Cells: []uint32{1, cell}, Terms: []uint64{1, 1}, Sequences: []uint64{9, 9}}
		return &wire.IntentAnswer{State: wire.IntentState_INTENT_STATE_FINISHED, Intent: intent, Result: result}
	}
	newAnswer := func(state wire.IntentState) *wire.IntentAnswer {
		return &wire.IntentAnswer{State: state, Intent: &wire.BatchIntent{Nonce: nonce}}
	}
	type summary struct {
		kind         wire.ItemKind
		output, code string
	}
	for name, test := range map[string]struct {
		answer   *wire.IntentAnswer
		expected []summary
	}{
		"unknown":           {newAnswer(wire.IntentState_INTENT_STATE_UNKNOWN), nil},
		"running":           {newAnswer(wire.IntentState_INTENT_STATE_RUNNING), []summary{{kind: wire.ItemKind_ITEM_KIND_RUNNING}}},
		"unstarted":         {newAnswer(wire.IntentState_INTENT_STATE_UNSTARTED), []summary{{kind: revocation}}},
		"a success":         {newFinishedAnswer(0, wire.ItemStatus_ITEM_STATUS_SUCCEEDED), []summary{{kind: completion, output: "own"}}},
		"a retryable error": {newFinishedAnswer(0, wire.ItemStatus_ITEM_STATUS_RETRYABLE), []summary{{kind: completion, code: pb.CodeEffectUnknown}}},
		"a deferred item":   {newFinishedAnswer(0, wire.ItemStatus_ITEM_STATUS_DEFERRED), []summary{{kind: completion, code: pb.CodeEffectUnknown}}},
		"an unstarted item": {newFinishedAnswer(0, wire.ItemStatus_ITEM_STATUS_UNSTARTED), []summary{{kind: revocation}}},
		"an omitted item":   {newFinishedAnswer(2, wire.ItemStatus_ITEM_STATUS_SUCCEEDED), []summary{{kind: revocation}}},
	} {
		t.Run(name, func(t *testing.T) {
			d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, nil)
			d.reports = nil
			owner := &wire.IntentOwner{Incarnation: d.workerByLink[testWorkerLink].hello.Incarnation}
			query := &wire.IntentQuery{Nonce: nonce, Owner: owner, Items: []*wire.Item{{Term: 1, Sequence: 9, Route: []uint32{0}}}}
			d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, IntentQueries: []*wire.IntentQuery{query}})
			d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{IntentAnswer: test.answer})
			d.runFor(10 * time.Millisecond)
			var actual []summary
			for _, report := range d.reports {
				actual = append(actual, summary{report.Kind, string(report.Input), report.Failure.GetCode()})
			}
			require.Equal(t, test.expected, actual)
		})
	}
}
