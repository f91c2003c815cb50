package dispatch

import (
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file lets a batch continue on its worker through the later stages of its span. An item stays a visit
// of the first stage meanwhile. If it leaves the batch early, or must be retried, it goes to the queue of the stage that it has reached.

// linkLaterStages opens the planned later stages on this host, as far as the chain still allows, since they learn from the batches.
func (d *Dispatcher) linkLaterStages(now time.Duration, stage *hostedStage) {
	var buffer [pb.MaxStageCount]*scheduler.Stage
	later, first := buffer[:0], d.getConfig(stage)
	previous := first
	for _, index := range stage.scheduler.ListPlannedStages() {
		next := d.table.Chain.Stages[index]
		if d.isClosing() || !route.CanContinue(first, previous, next) {
			break
		}
		opened := d.openStage(now, d.pools[index])
		opened.usedAt = now
		later, previous = append(later, opened.scheduler), next
	}
	stage.scheduler.SetLaterStages(now, later)
}

// countCommonMembers returns how many members of b every item has next on its route. A stage at which an
// earlier copy has used attempts is left to its own queue, which counts them.
func (d *Dispatcher) countCommonMembers(b *batch) int {
	count := b.scheduled.CountMembers()
	for index := range b.scheduled.Items {
		if b.isOmitted(index) {
			continue
		}
		source := getItem(b.scheduled.Items[index].Request).message
		if retry := source.Retry; retry != nil && retry.Step > source.Step {
			count = min(count, int(retry.Step-source.Step))
		}
		count = min(count, len(source.Route))
		for member := 1; member < count; member++ {
			if source.Route[member] != uint32(b.scheduled.GetMemberStage(member)) {
				count = member
			}
		}
	}
	return count
}

// describeMembers sets the stages of message, and b.isTransactional.
func (d *Dispatcher) describeMembers(now time.Duration, b *batch, message *wire.Batch) {
	stage, worker := b.session.stage, b.session.slot.worker
	message.Stage, b.isTransactional = worker.findStageIndex(stage.pool), stage.isTransactional
	if b.scheduled.CountMembers() > 1 {
		if count := d.countCommonMembers(b); count < b.scheduled.CountMembers() {
			stage.scheduler.LimitMembers(now, b.scheduled, count)
		}
	}
	if count := b.scheduled.CountMembers(); count > 1 {
		b.isTransactional = append(make([]bool, 0, count), stage.isTransactional...)
		message.LaterStages, message.LaterTimeoutsUs = make([]uint32, count-1), make([]int64, count-1)
		for index := range message.LaterStages {
			pool := d.pools[b.scheduled.GetMemberStage(1+index)]
			config := d.table.GetStage(pool.stageID)
			message.LaterStages[index], message.LaterTimeoutsUs[index] = worker.findStageIndex(pool), config.TimeoutUs
			b.isTransactional = append(b.isTransactional, config.Effect == pb.EffectMode_EFFECT_MODE_TRANSACTIONAL)
		}
	}
	message.IsTransactional = b.isTransactional
}

// recordMemberResults tells the scheduler what each member has done. It reports whether the first one has run all its items to their end.
func (b *batch) recordMemberResults(result *wire.BatchResult) (isFirstComplete bool) {
	if b.scheduled.CountMembers() == 1 {
		return result.IsComplete()
	}
	members := make([]scheduler.MemberResult, b.scheduled.CountMembers())
	for member := range members {
		members[member] = scheduler.MemberResult{RunTime: wire.FromMicroseconds(result.StageRunUs[member]), IsComplete: true}
	}
	resultIndex := 0
	for index := range b.scheduled.Items {
		if b.isOmitted(index) {
			continue
		}
		laterCount, status := result.GetEnteredCount(resultIndex)-1, result.Statuses[resultIndex]
		b.scheduled.Items[index].LaterCount = laterCount
		last := &members[laterCount]
		last.IsComplete = last.IsComplete && status.IsComplete()
		if status.NeedsRetry() {
			last.LostCount++
		}
		resultIndex++
	}
	b.scheduled.Results = members
	return members[0].IsComplete
}

// endAtLaterMember takes the item of result at index, which needs another attempt at a later member of b. It changes result so that
// the item has been handed back before that member, and returns the attempts that it has used there. An item without a further attempt fails.
func (d *Dispatcher) endAtLaterMember(b *batch, visit *item, result *wire.BatchResult, index int) (used *wire.Retry) {
	member, status := result.GetEnteredCount(index)-1, result.Statuses[index]
	used = &wire.Retry{Step: visit.message.Step + uint32(member), WasPostponed: status == wire.ItemStatus_ITEM_STATUS_POSTPONED}
	switch {
	case status == wire.ItemStatus_ITEM_STATUS_IN_DOUBT:
		used.LostAttempts = 1
	case status != wire.ItemStatus_ITEM_STATUS_RETRYABLE:
	case b.scheduled.IsWorkerAtFault(member):
		used.LostAttempts = 1 // so that it next runs on a healthy worker
	default:
		used.FailedAttempts = 1
	}
	if config := d.table.GetStage(visit.message.Route[member]); used.FailedAttempts > 0 && config.MaxAttempts == 1 {
		visit.message.Failure = &pb.Error{Code: pb.CodeAttemptsExhausted, Message: fmt.Sprintf("stage %q: %s", config.Name, result.Outputs[index])}
		return nil
	}
	result.EnteredStages[index], result.Statuses[index] = uint32(member), wire.ItemStatus_ITEM_STATUS_SUCCEEDED
	result.Outputs[index] = result.GetResumeInput(index)
	return used
}

// carryAttempts gives work, which has advanced from visit, the attempts that count at its next stage. used may be nil.
func (d *Dispatcher) carryAttempts(now time.Duration, stage *hostedStage, visit *item, work *wire.Item, used *wire.Retry) {
	if used != nil {
		work.Retry = mergeRetries(work.Retry, used)
		if used.LostAttempts+used.FailedAttempts > 0 {
			d.report(now, wire.ItemKind_ITEM_KIND_RETRY, work).Retry = used
		}
		return
	}
	if count := stage.scheduler.CountCarriedAttempts(&visit.scheduled, int(work.Route[0])); count > 0 {
		work.Retry = mergeRetries(work.Retry, &wire.Retry{Step: work.Step, LostAttempts: uint32(count)})
	}
}

// listLaterStageNames returns the stages through which b continues.
func (b *batch) listLaterStageNames(table *route.Table) (names []string) {
	for member := 1; member < b.scheduled.CountMembers(); member++ {
		names = append(names, table.Chain.Stages[b.scheduled.GetMemberStage(member)].Name)
	}
	return names
}

// findStageIndex returns the index in the worker's hello of pool, which is one of w.pools.
func (w *workerLink) findStageIndex(pool *workerPool) uint32 {
	return uint32(slices.Index(w.pools, pool))
}

// getVersion returns the version that the worker has of the stage of pool.
func (w *workerLink) getVersion(pool *workerPool) string { return w.machine.Versions[pool.index] }
