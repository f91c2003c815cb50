package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// An intent names the worker that its batch is for, and that worker keeps the result until it has committed. If no host lists
// a request with an intent, its leader asks that worker through every host. A host turns the answer into the report that the lost one owed.

// queryIntentOwners takes requests that no host lists, in a deterministic order.
func (l *Leader) queryIntentOwners(requests []*Request) {
	var queries []*wire.IntentQuery
	queryByNonce := map[uint64]*wire.IntentQuery{}
	for _, r := range requests {
		query := queryByNonce[r.IntentNonce]
		if query == nil {
			query = &wire.IntentQuery{Nonce: r.IntentNonce, Owner: r.IntentOwner}
			queries, queryByNonce[r.IntentNonce] = append(queries, query), query
		}
		work := l.buildWork(r, r.Step, scheduler.History{TotalTime: r.totalTime})
		work.Timings = r.Timings
		query.Items, r.isContended = append(query.Items, work), true
	}
	for _, h := range l.hosts {
		if len(queries) > 0 && h.isResponsive() {
			l.send(h.link, &wire.DispatchMessage{IntentQueries: queries})
		}
	}
}

// runningIntent is one whose worker has answered that it runs the batch. Its host was lost, and fails the batch if it
// returns without its link to that worker. So that failure is the outcome only if the worker stops answering too.
type runningIntent struct {
	nonce uint64
	// failure is nil, or the host's report.
	failure *wire.Item
}

// getRunningIntent returns nil unless the open intent of r has been answered as running in this term.
func (r *Request) getRunningIntent() *runningIntent {
	if r.running == nil || r.running.nonce != r.IntentNonce {
		return nil
	}
	return r.running
}

func (r *Request) markIntentRunning() {
	r.missingAt = Never
	if r.getRunningIntent() == nil {
		r.running = &runningIntent{nonce: r.IntentNonce}
	}
}

// failLostIntent ends r, whose intent neither a host nor its worker has accounted for.
func (l *Leader) failLostIntent(r *Request) {
	if running := r.getRunningIntent(); running != nil && running.failure != nil {
		l.complete(r, running.failure)
		return
	}
	l.failAtCheckpoint(r, pb.CodeEffectUnknown,
		"the dispatcher of at_most_once stage %q was lost while the stage may have been running, and its worker has no result or is unreachable")
}

// forwardIntentQuery keeps one query per cell and nonce open on each link of the owner.
func (d *Dispatcher) forwardIntentQuery(cell *cellSession, query *wire.IntentQuery) {
	isUnknown := func(work *wire.Item) bool { return len(work.Route) == 0 || d.findPool(slices.Max(work.Route)) == nil }
	if len(query.Items) == 0 || slices.ContainsFunc(query.Items, isUnknown) {
		return
	}
	for _, worker := range d.findPool(query.Items[0].Route[0]).links {
		if worker.hello.Incarnation != query.Owner.GetIncarnation() {
			continue
		}
		if worker.intentQueries[query.Nonce] == nil {
			worker.intentQueries[query.Nonce] = map[uint32][]*wire.Item{}
			d.sendToWorker(worker, &wire.ToWorker{IntentQuery: &wire.IntentQuery{Nonce: query.Nonce, Owner: query.Owner}})
		}
		worker.intentQueries[query.Nonce][cell.index] = query.Items
	}
}

func (d *Dispatcher) handleIntentAnswer(now time.Duration, worker *workerLink, answer *wire.IntentAnswer) {
	intent := answer.Intent
	itemsByCell := worker.intentQueries[intent.GetNonce()]
	delete(worker.intentQueries, intent.GetNonce())
	if answer.State == wire.IntentState_INTENT_STATE_FINISHED && !answer.HasValidResult() {
		d.pending.FaultyLinks = append(d.pending.FaultyLinks, worker.link)
		return
	}
	for _, cell := range slices.Sorted(maps.Keys(itemsByCell)) {
		for _, work := range itemsByCell[cell] {
			switch index := intent.FindItem(work); {
			case answer.State == wire.IntentState_INTENT_STATE_UNKNOWN:
			case answer.State == wire.IntentState_INTENT_STATE_RUNNING:
				d.report(now, wire.ItemKind_ITEM_KIND_RUNNING, work).Nonce = intent.Nonce
			case answer.State == wire.IntentState_INTENT_STATE_FINISHED && index >= 0 && hasStarted(answer.Result.Statuses[index]):
				d.reportProgress(now, d.applyRecoveredResult(worker, cloneWork(work), answer.Result, index))
			default:
				d.report(now, wire.ItemKind_ITEM_KIND_REVOCATION, work).Nonce = intent.Nonce
			}
		}
	}
}

func hasStarted(status wire.ItemStatus) bool {
	return status != wire.ItemStatus_ITEM_STATUS_UNSTARTED && status != wire.ItemStatus_ITEM_STATUS_POSTPONED
}

// applyRecoveredResult turns work, the item of result at index, into a checkpoint or a completion, and returns it.
func (d *Dispatcher) applyRecoveredResult(worker *workerLink, work *wire.Item, result *wire.BatchResult, index int) *wire.Item {
	timing := &pb.StageTiming{RunUs: toMicroseconds(wire.FromMicroseconds(result.RunUs)), BatchSize: uint32(len(result.Statuses)), Attempts: 1}
	switch result.Statuses[index] {
	case wire.ItemStatus_ITEM_STATUS_IN_DOUBT, wire.ItemStatus_ITEM_STATUS_RETRYABLE, wire.ItemStatus_ITEM_STATUS_DEFERRED:
		message := fmt.Sprintf("stage %q: %s", d.table.GetStage(work.Route[0]).GetName(), result.GetItemError(index).GetMessage())
		work.Kind, work.Failure = wire.ItemKind_ITEM_KIND_COMPLETION, &pb.Error{Code: pb.CodeEffectUnknown, Message: message}
		work.Timings = wire.SetTiming(work.Timings, work.Route[0], timing)
	default:
		d.applyResult(&batchMembers{isTransactional: []bool{false}}, worker, work, result, index, timing)
	}
	return work
}

// uncommittedResult is that of an at_most_once batch, whose worker keeps it.
type uncommittedResult struct {
	nonce uint64
	// reportCounts has, for each cell of the batch, outbox.addedCount after the batch's reports.
	reportCounts map[*cellSession]uint64
}

// trackResult follows the result of b. A failure that the scheduler has yet to report is not covered, and is effect_unknown anyway.
func (d *Dispatcher) trackResult(b *batch) {
	tracked := uncommittedResult{b.nonce, map[*cellSession]uint64{}}
	for _, index := range b.intent.Cells {
		tracked.reportCounts[d.getCell(index)] = d.getCell(index).reports.addedCount
	}
	worker := b.session.slot.worker
	worker.uncommittedResults = append(worker.uncommittedResults, tracked)
}

// takeCommittedNonces returns the results that the worker may now release.
func (w *workerLink) takeCommittedNonces() (nonces []uint64) {
	w.uncommittedResults = slices.DeleteFunc(w.uncommittedResults, func(result uncommittedResult) bool {
		for cell, count := range result.reportCounts {
			if cell.reports.acknowledgedCount < count {
				return false
			}
		}
		nonces = append(nonces, result.nonce)
		return true
	})
	return nonces
}
