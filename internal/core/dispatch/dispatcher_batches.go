package dispatch

import (
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file takes a batch to its worker and back, and passes its items on.

// workerRoundTripSamples is the number of batches that hostedStage.workerRoundTrip averages.
const workerRoundTripSamples = 32

// batch is a scheduler's batch on its way to a worker and back.
type batch struct {
	id        uint64
	session   *workerSession
	scheduled *scheduler.Batch
	isSent    bool
	sentAt    time.Duration
	// sentCount is the number of items that the worker was sent. They are all of them,
	// unless verdicts is set.
	sentCount int
	batchMembers

	// verdicts has an element per item at an at_most_once stage, and wherever an item is omitted.
	verdicts []verdict
	// The remaining fields are for at_most_once stages.
	nonce     uint64
	expiresAt time.Duration
	// intent is nil until the batch is sent.
	intent *wire.BatchIntent
}

type batchMembers struct {
	// isTransactional has an element for each member, and itemCounts is from the result's CountMemberItems.
	isTransactional []bool
	itemCounts      []uint32
}

// isOmitted reports whether the worker was not sent the item at index.
func (b *batch) isOmitted(index int) bool {
	return b.verdicts != nil && b.verdicts[index] != verdictGranted
}

// startBatch reports whether the batch is still open.
func (d *Dispatcher) startBatch(now time.Duration, stage *hostedStage, scheduled *scheduler.Batch) bool {
	d.lastBatchID++
	session := getSession(scheduled.Worker)
	started := &batch{id: d.lastBatchID, session: session, scheduled: scheduled}
	scheduled.Owner, session.batches = started, append(session.batches, started)
	for index := range scheduled.Items {
		visit := getItem(scheduled.Items[index].Request)
		visit.lastBatch = started
		visit.batchCount++
	}
	if d.mayAbortVisits() {
		d.abortBatchVisits(now, started)
	}
	if d.isAtMostOnce(stage) {
		return d.requestIntents(now, started)
	}
	if d.mayAbortVisits() && !started.omitEndedVisits() {
		started.close()
		stage.scheduler.CompleteBatch(now, scheduled, 0, 0)
		return false
	}
	d.sendBatch(now, started)
	return true
}

func (d *Dispatcher) sendBatch(now time.Duration, b *batch) {
	stage := b.session.stage
	prefetchMessages(b.scheduled.Items)
	message := wire.NewBatch(b.session.epoch, b.id, wire.FromMicroseconds(d.getConfig(stage).TimeoutUs), len(b.scheduled.Items))
	for index := range b.scheduled.Items {
		if scheduled := &b.scheduled.Items[index]; !b.isOmitted(index) {
			visit, budget := getItem(scheduled.Request), scheduled.Budget-scheduled.QueueTime
			if visit.wasUnstarted { // each requeue renews the budget, within which a worker excuses a delay
				budget = min(budget, scheduled.Request.Deadline-now)
			}
			source := visit.message
			message.AddItem(source.Accept, source.Input, budget, scheduled.Attempt)
			if source.Step == 0 {
				message.MarkFirstStage()
			}
			if d.table.HasFailLate && d.hasFailLate(source) {
				message.SetExpiry(d.computeWorkerExpiry(visit, b.session.slot.worker))
			}
		}
	}
	if chain := d.table.Chain; chain.ObjectStore != nil {
		message.Store = &wire.StoreSettings{Url: chain.ObjectStore.Url, RestoreId: chain.RestoreId, IsAtMostOnce: d.isAtMostOnce(stage)}
	}
	if d.isAtMostOnce(stage) {
		b.describeIntent(message)
	}
	d.describeMembers(now, b, message)
	message.Forwardings = d.prepareForwardings(now, b)
	message.NeedsStartReport, message.EndsBackoff = b.scheduled.NeedsStartReport(), b.scheduled.EndsBackoff
	message.IsExclusive, message.IsDeferredRetry = b.scheduled.IsExclusive(), b.scheduled.IsDeferredRetry
	b.isSent, b.sentAt, b.sentCount = true, now, len(message.Accepts)
	d.pending.WorkerSends = append(d.pending.WorkerSends, WorkerSend{b.session.slot.worker.link, &wire.ToWorker{Batch: message}, b.scheduled})
}

// findBatch returns the sent batch with id, or nil.
func (w *workerLink) findBatch(id uint64) *batch {
	for session := range w.listSessions {
		for _, open := range session.batches {
			if open.id == id && open.isSent {
				return open
			}
		}
	}
	return nil
}

// close reports whether the batch was open.
func (b *batch) close() bool {
	session, isThis := b.session, func(other *batch) bool { return other == b }
	if !slices.Contains(session.batches, b) {
		return false
	}
	session.batches = slices.DeleteFunc(session.batches, isThis)
	session.stage.awaitingIntent = slices.DeleteFunc(session.stage.awaitingIntent, isThis)
	return true
}

func (d *Dispatcher) revokeBatch(now time.Duration, scheduled *scheduler.Batch) {
	if revoked := scheduled.Owner.(*batch); revoked.isSent { // startBatch sets every owner
		d.sendToWorker(revoked.session.slot.worker, &wire.ToWorker{RevokeBatch: revoked.id})
	} else {
		d.withdrawBatch(now, revoked)
	}
}

// withdrawBatch queues again the items of a batch that provably never started.
func (d *Dispatcher) withdrawBatch(now time.Duration, b *batch) {
	if b.close() {
		d.revokeIntents(now, b, func(v verdict) bool { return v != verdictOmitted })
		b.session.stage.scheduler.ConfirmRevocation(now, b.scheduled)
	}
}

func (d *Dispatcher) withdrawUnsentBatches(now time.Duration, session *workerSession) {
	for _, open := range slices.Clone(session.batches) {
		if !open.isSent {
			d.withdrawBatch(now, open)
		}
	}
}

func hasOnlyErrors(result *wire.BatchResult) bool {
	for index := range result.Statuses {
		if result.GetItemError(index) == nil {
			return false
		}
	}
	return true
}

func (d *Dispatcher) handleResult(now time.Duration, b *batch, result *wire.BatchResult) {
	stage := b.session.stage
	if !result.HasShape(b.sentCount, len(b.isTransactional)) || !result.HasResumePoints(b.isTransactional) {
		d.pending.FaultyLinks = append(d.pending.FaultyLinks, b.session.slot.worker.link)
		return
	}
	b.close()
	if b.session.scheduled.IsCanary() {
		stage.scheduler.RecordCanaryResult(countStartedItems(result))
	}
	runTime := wire.FromMicroseconds(result.RunUs)
	transitTime, meter := now-b.sentAt-runTime-wire.FromMicroseconds(result.WaitUs), &b.session.slot.worker.meter
	if runTime > 0 {
		meter.Record(transitTime)
	}
	if !meter.IsImpaired() {
		stage.workerRoundTrip += (min(transitTime, maxRoundTrip) - stage.workerRoundTrip) / workerRoundTripSamples
	}
	costSample := max(runTime, 1)
	if !b.recordMemberResults(result) || b.sentCount < len(b.scheduled.Items) {
		costSample = 0 // the handler did not finish the batch that was predicted
	}
	if hasOnlyErrors(result) {
		b.scheduled.MarkOnlyErrors()
	}
	if result.IsServiceLost {
		b.scheduled.MarkServiceLost(result.IsOnlyServiceLoss)
	}
	prefetchVisits(b.scheduled.Items)
	stage.scheduler.CompleteBatch(now, b.scheduled, costSample, wire.FromMicroseconds(result.WaitUs))
	b.itemCounts = result.CountMemberItems()
	timing, resultIndex := pb.StageTiming{RunUs: toMicroseconds(runTime), BatchSize: uint32(b.sentCount)}, -1
	for index := range b.scheduled.Items {
		if b.isOmitted(index) {
			continue
		}
		resultIndex++
		scheduled := &b.scheduled.Items[index]
		timing.BudgetUs, timing.QueueUs, timing.Attempts = toMicroseconds(scheduled.Budget), toMicroseconds(scheduled.QueueTime), uint32(scheduled.Attempt)
		switch visit, status := getItem(scheduled.Request), result.Statuses[resultIndex]; {
		case scheduled.Superseded || visit.message == nil:
		case status == wire.ItemStatus_ITEM_STATUS_FORWARDED:
			stage.removeItem(visit)
		case status.NeedsRetry() && result.GetEnteredCount(resultIndex) > 1:
			used := d.endAtLaterMember(b, visit, result, resultIndex)
			d.advance(now, b, visit, result, resultIndex, &timing, used)
		case status == wire.ItemStatus_ITEM_STATUS_IN_DOUBT:
			visit.lastError = result.GetItemError(resultIndex)
			stage.scheduler.MarkInDoubt(now, scheduled.Request)
		case status == wire.ItemStatus_ITEM_STATUS_RETRYABLE:
			visit.lastError = result.GetItemError(resultIndex)
			stage.scheduler.Retry(now, scheduled.Request)
		case status == wire.ItemStatus_ITEM_STATUS_DEFERRED:
			d.handleDeferredItem(now, stage, visit, result.GetItemError(resultIndex))
		case status == wire.ItemStatus_ITEM_STATUS_UNSTARTED || status == wire.ItemStatus_ITEM_STATUS_POSTPONED:
			d.handleUnstartedItem(now, b, visit, result, resultIndex)
		default:
			d.advance(now, b, visit, result, resultIndex, &timing, nil)
		}
	}
	if result.BackoffUs > 0 {
		stage.scheduler.PauseWorker(now, b.scheduled, wire.FromMicroseconds(result.BackoffUs), b.listDeferredRequests(result))
	}
	if b.intent != nil {
		d.trackResult(b)
	}
	stage.releaseVisits(b, result)
}

// copyWork makes target a work item like source, and returns it. The caller may modify
// it and append to its slices.
func copyWork(target, source *wire.Item, history scheduler.History) *wire.Item {
	target.Cell, target.Term, target.Sequence, target.Base, target.Step = source.Cell, source.Term, source.Sequence, source.Base, source.Step
	target.Input, target.Effects, target.Timings = source.Input, slices.Clip(source.Effects), slices.Clip(source.Timings)
	target.Route, target.Accept, target.Stream, target.SizeBytes, target.Type = source.Route, source.Accept, source.Stream, source.SizeBytes, source.Type
	target.DueClockUs, target.Retry, target.Tier = source.DueClockUs, source.Retry, source.Tier
	target.Capability, target.TransitUs, target.IsResent = source.Capability, source.TransitUs, source.IsResent
	target.LacksPayload = source.LacksPayload
	writeHistory(target, history)
	return target
}

// cloneWork returns a copy of source that the caller may modify.
func cloneWork(source *wire.Item) *wire.Item {
	return copyWork(&wire.Item{}, source, readHistory(source))
}

// advance applies the item of result at index, which ends visit. used is nil, or comes from endAtLaterMember.
func (d *Dispatcher) advance(now time.Duration, b *batch, visit *item, result *wire.BatchResult, index int, timing *pb.StageTiming, used *wire.Retry) {
	stage := b.session.stage
	next := stage.removeItem(visit)
	writeHistory(next, visit.scheduled.History)
	d.applyResult(&b.batchMembers, b.session.slot.worker, next, result, index, timing)
	if next.Kind == wire.ItemKind_ITEM_KIND_WORK {
		removeUnreadPayload(d.table, next)
		d.carryAttempts(now, stage, visit, next, used)
		d.deliver(now, next)
	} else if !d.dropExcessReport(now, stage, next) {
		d.reportProgress(now, next)
	}
}

// applyResult moves next, the item of result at index, past its members, and sets its kind.
func (d *Dispatcher) applyResult(members *batchMembers, worker *workerLink, next *wire.Item, result *wire.BatchResult, index int, timing *pb.StageTiming) {
	if member := result.FindForbiddenEffect(index, members.isTransactional); member >= 0 {
		next.Failure = &pb.Error{Code: pb.CodeStageError, Message: fmt.Sprintf(
			"stage %q returned an effect, but its effect mode is not transactional", d.table.GetStage(next.Route[member]).GetName())}
	}
	lastIndex := int(next.Route[result.GetEnteredCount(index)-1])
	var skippedCount int
	if result.Statuses[index] == wire.ItemStatus_ITEM_STATUS_SKIPPING && next.Failure == nil {
		skippedCount, next.Failure = d.resolveSkip(lastIndex, next, result, index)
	}
	isSplit := result.Statuses[index] == wire.ItemStatus_ITEM_STATUS_SPLIT
	if isSplit && next.Failure == nil {
		next.Failure = d.checkSplit(next, result, index)
	}
	if next.Failure != nil {
		next.Failure.Message = wire.AppendWorkerVersion(next.Failure.Message, worker.getVersion(d.pools[lastIndex]))
	} else {
		next.Failure = result.GetItemError(index)
	}
	if next.Failure != nil {
		next.ResumePoint = d.buildResultResumePoint(next, result, index)
	}
	next.Advance(result, index, timing, members.isTransactional, members.itemCounts)
	next.Route, next.Step = next.Route[skippedCount:], next.Step+uint32(skippedCount)
	next.Kind = d.findDestination(lastIndex, next.Route).kind
	if next.Failure != nil || result.Statuses[index] == wire.ItemStatus_ITEM_STATUS_FINAL {
		next.Kind = wire.ItemKind_ITEM_KIND_COMPLETION
	} else if isSplit {
		next.Kind = wire.ItemKind_ITEM_KIND_CHECKPOINT
	}
}

// resolveSkip returns the number of stages that source, the item of result at index, skips. If its target
// is invalid, the stage has failed, so its effect is removed from result.
func (d *Dispatcher) resolveSkip(lastIndex int, source *wire.Item, result *wire.BatchResult, index int) (int, *pb.Error) {
	count, err := d.countSkippedStages(source, lastIndex, source.Route[result.GetEnteredCount(index):], result.GetSkipTarget(index))
	if err != nil {
		result.Effects[index*result.GetMemberCount()+result.GetEnteredCount(index)-1] = nil
		return 0, &pb.Error{Code: pb.CodeStageError, Message: err.Error()}
	}
	return count, nil
}

// reportProgress queues a checkpoint or a completion, to which nothing else refers.
func (d *Dispatcher) reportProgress(now time.Duration, progress *wire.Item) {
	// The reports of a batch scatter over all cells, so their links are the sparsest, and are stretched twice.
	cellCount := int(d.countHeardCells(now))
	timeLeft := linger.Stretch(linger.Stretch(d.computeTimeLeft(now, progress), cellCount), cellCount)
	clearWorkFields(progress)
	if progress.Route = nil; progress.Failure != nil {
		progress.Input = nil
	}
	d.getCell(progress.Cell).reports.addLingering(now, progress, timeLeft)
}

// clearWorkFields removes what a leader does not need, except for the route.
func clearWorkFields(item *wire.Item) {
	item.Accept, item.Retry, item.Stream, item.SizeBytes, item.Type, item.DueClockUs = nil, nil, 0, 0, "", 0
	item.TransitUs, item.LacksPayload = 0, false
}

// failItem ends a request that will not be attempted again.
func (d *Dispatcher) failItem(now time.Duration, stage *hostedStage, failure scheduler.Failure) {
	visit := getItem(failure.Request)
	if visit.message == nil {
		return
	}
	failed := d.buildItemFailure(now, stage, failure)
	if failed.Nonce != 0 && visit.lastBatch != nil && visit.lastBatch.session.slot.worker.machine.IsLost {
		d.lostLinkFailures = append(d.lostLinkFailures, lostLinkFailure{failed, visit.lastBatch.session.slot.worker, now + reconnectTimeout})
		return
	}
	d.reportProgress(now, failed)
}

// buildItemFailure removes the visit of failure from stage, and returns its completion.
func (d *Dispatcher) buildItemFailure(now time.Duration, stage *hostedStage, failure scheduler.Failure) *wire.Item {
	visit := getItem(failure.Request)
	cause := wire.AppendWorkerVersion("its worker crashed, timed out or became unreachable", failure.LostVersion)
	if visit.lastError != nil {
		cause = visit.lastError.Message
	}
	failed := copyWork(&wire.Item{}, stage.removeItem(visit), scheduler.History{})
	failed.Failure = &pb.Error{Code: failure.Code, Message: fmt.Sprintf("stage %q: %s", d.getConfig(stage).Name, cause)}
	attemptCount := max(visit.scheduled.LostAttempts, visit.scheduled.FailedAttempts)
	timing := &pb.StageTiming{Attempts: uint32(max(attemptCount, 1))}
	if failure.Code == pb.CodeDeadlineExceeded {
		timing.QueueUs = toMicroseconds(now - visit.scheduled.EnqueuedAt())
	} else {
		failed.Nonce = visit.nonce // its worker may have revoked the intent, and another may be open
	}
	failed.Timings = wire.SetTiming(failed.Timings, stage.pool.stageID, timing)
	failed.Kind, failed.ResumePoint = wire.ItemKind_ITEM_KIND_COMPLETION, d.buildResumePoint(failed)
	return failed
}
