package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file handles the items that a worker returns without a result.

// handleUnstartedItem queues the item of result at index again, or leaves it to its leader, which sends it again later.
// An item that the handler keeps declining goes to its leader too. After its deadline, that uses an attempt, except in an outage.
func (d *Dispatcher) handleUnstartedItem(now time.Duration, b *batch, visit *item, result *wire.BatchResult, index int) {
	stage, request := b.session.stage, &visit.scheduled
	isPostponed := result.Statuses[index] == wire.ItemStatus_ITEM_STATUS_POSTPONED
	visit.wasUnstarted = true
	hasExpired := now > d.computeFailLateTime(visit) && request.CountLiveAttempts() == 0
	switch {
	case hasExpired:
	case isPostponed:
		if request.CountLiveAttempts() > 0 {
			isPostponed = false
			stage.scheduler.Requeue(now, request)
		}
	case result.IsDeclined:
		isPostponed = !stage.scheduler.Decline(now, request)
		usesAttempt := isPostponed && now >= request.Deadline && !stage.scheduler.IsDeclinedByOutage(now, request)
		if usesAttempt && !d.chargeDeclinedAttempt(now, stage, visit, result.GetItemError(index)) {
			return // the outcome closes its intent
		}
	case slices.Contains(result.DelayingItems, uint32(index)) && now < request.Deadline:
		isPostponed = !stage.scheduler.Delay(now, request)
	default:
		stage.scheduler.Requeue(now, request)
	}
	if d.isAtMostOnce(stage) {
		d.report(now, wire.ItemKind_ITEM_KIND_REVOCATION, visit.message).Nonce = b.nonce
	}
	if hasExpired {
		d.failLateItem(now, stage, visit) // its leader lacks the effects since the last checkpoint
	} else if isPostponed {
		d.postponeItem(now, stage, visit, result.Statuses[index] == wire.ItemStatus_ITEM_STATUS_POSTPONED)
	}
}

// handleDeferredItem queues visit again, or leaves it to its leader. cause is the error of its attempt.
func (d *Dispatcher) handleDeferredItem(now time.Duration, stage *hostedStage, visit *item, cause *pb.Error) {
	visit.lastError = cause
	if !stage.scheduler.Defer(now, &visit.scheduled) {
		d.postponeItem(now, stage, visit, false)
	}
}

// postponeItem leaves visit to its leader, with what the earlier stages have produced since its checkpoint.
func (d *Dispatcher) postponeItem(now time.Duration, stage *hostedStage, visit *item, needsStore bool) {
	message := stage.removeItem(visit)
	report := newReport(wire.ItemKind_ITEM_KIND_POSTPONEMENT, message)
	report.Retry = &wire.Retry{WasPostponed: needsStore}
	if message.Step > message.Base {
		report.Input, report.Effects, report.Timings = message.Input, message.Effects, message.Timings
	}
	d.getCell(message.Cell).reports.add(now, report)
}

// chargeDeclinedAttempt fails the request of visit and returns false if it has no attempt left.
func (d *Dispatcher) chargeDeclinedAttempt(now time.Duration, stage *hostedStage, visit *item, cause *pb.Error) (hasAttempts bool) {
	request, config := &visit.scheduled, d.getConfig(stage)
	request.FailedAttempts++
	if request.FailedAttempts < int(config.MaxAttempts) {
		d.report(now, wire.ItemKind_ITEM_KIND_RETRY, visit.message).Retry = countAttempts(visit)
		return true
	}
	stage.scheduler.RemoveDecline(request)
	code := pb.CodeAttemptsExhausted
	if config.Effect == pb.EffectMode_EFFECT_MODE_IDEMPOTENT {
		code = pb.CodeEffectUnknown // an earlier attempt may have started
	}
	visit.lastError = cause
	failed := d.buildItemFailure(now, stage, scheduler.Failure{Request: request, Code: code})
	failed.IsUnstarted = failed.Nonce != 0
	d.reportProgress(now, failed)
	return false
}

// listDeferredRequests returns the requests of b whose item in result has asked for a delay.
func (b *batch) listDeferredRequests(result *wire.BatchResult) (requests []*scheduler.Request) {
	var sent []*scheduler.Request
	for index := range b.scheduled.Items {
		if !b.isOmitted(index) {
			sent = append(sent, b.scheduled.Items[index].Request)
		}
	}
	for _, index := range result.DelayingItems {
		if int(index) < len(sent) {
			requests = append(requests, sent[index])
		}
	}
	return requests
}
