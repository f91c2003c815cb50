package dispatch

import (
	"cmp"
	"slices"
	"time"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// The loads show too little need to move a slot if only a few requests wait. So a shard whose own slots are all failing, paused or
// busy for long claims one that is idle at another stage or shard. Only a worker knows which of its slots are idle.

// A worker's slots may share their service, so a shard claims no more once half of them are failing, or minFailingLimit.
const minFailingLimit = 2

// claimIdleSlot returns the time of the next call.
func (d *Dispatcher) claimIdleSlot(now time.Duration, stage *hostedStage) (wakeAt time.Duration) {
	// claimWorkers serves a shard without any worker.
	if stage.joinedCount >= len(stage.pool.slots) || stage.items.Len() == 0 || stage.unservedAt != Never || !stage.scheduler.IsStalled(now, now+moveInterval) {
		stage.stalledAt = Never
		return Never
	}
	// A batch that is briefly overdue is no reason to move a slot, and the other stages may give one meanwhile.
	if stage.stalledAt == Never && stage.scheduler.HasHealthyWorker() {
		stage.idleClaimAt = max(stage.idleClaimAt, now+sharedClaimDelay)
	}
	stage.stalledAt = min(stage.stalledAt, now)
	if now < stage.idleClaimAt {
		return stage.idleClaimAt
	}
	stage.idleClaimAt = now + max(sharedClaimDelay, settleRoundTrips*stage.workerRoundTrip)
	var protected route.Set
	if stage.hasRunningBatch() {
		protected = d.listProtectedStages(now, stage)
	}
	isClaimable := func(slot *workerSlot) bool {
		return slot.isClaimable(now, stage.pool) && !protected.Contains(slot.pool.index)
	}
	worker := d.selectClaimedWorker(now, stage, isClaimable)
	if worker == nil {
		return stage.idleClaimAt
	}
	worker.idleClaimAt = now + moveInterval
	slots := slices.DeleteFunc(slices.Clone(worker.slots), func(slot *workerSlot) bool { return !isClaimable(slot) })
	slices.SortStableFunc(slots, func(a, b *workerSlot) int { return cmp.Compare(b.pool.assignedCount, a.pool.assignedCount) })
	claim := &wire.Claim{Stage: worker.findStageIndex(stage.pool)}
	for _, slot := range slots {
		claim.CandidateSlots = append(claim.CandidateSlots, slot.index)
	}
	d.sendToWorker(worker, &wire.ToWorker{Claim: claim})
	return stage.idleClaimAt
}

// selectClaimedWorker takes the workers in turn, first those with the fewest failing slots at stage. It returns nil if none is due.
func (d *Dispatcher) selectClaimedWorker(now time.Duration, stage *hostedStage, isClaimable func(*workerSlot) bool) (selected *workerLink) {
	pool, selectedCount := stage.pool, 0
	for _, worker := range pool.links {
		if now < worker.idleClaimAt || worker.isSilent || worker.getVersion(pool) == d.findLimitedVersion(pool) ||
			!d.servesPartition(worker) || !slices.ContainsFunc(worker.slots, isClaimable) {
			continue
		}
		failingCount, hasIdleSlot := worker.describeJoinedSlots(now, stage)
		if hasIdleSlot || failingCount >= max(len(worker.slots)/2, minFailingLimit) {
			continue
		}
		if selected == nil || cmp.Or(cmp.Compare(failingCount, selectedCount), cmp.Compare(worker.idleClaimAt, selected.idleClaimAt)) < 0 {
			selected, selectedCount = worker, failingCount
		}
	}
	return selected
}

// describeJoinedSlots counts those that are failing at stage, and reports whether any other one is idle there.
func (w *workerLink) describeJoinedSlots(now time.Duration, stage *hostedStage) (failingCount int, hasIdleSlot bool) {
	for _, slot := range w.slots {
		switch {
		case !slot.hasJoined(stage):
		case slot.joined.scheduled.IsFailing(now):
			failingCount++
		case len(slot.joined.batches) == 0:
			hasIdleSlot = true
		}
	}
	return failingCount, hasIdleSlot
}

// isClaimable reports whether the slot can run the stage of pool, does not serve it here, and has had time for a batch where it is.
func (s *workerSlot) isClaimable(now time.Duration, pool *workerPool) bool {
	if s.pool != pool {
		return s.canRun(pool) && now >= s.reclaimableAt
	}
	return s.canRun(pool) && s.joined == nil && now >= s.claimableAt
}

func (d *Dispatcher) servesPartition(worker *workerLink) bool {
	return slices.Contains(d.listServedPartitions(worker), uint32(d.config.Partition))
}
