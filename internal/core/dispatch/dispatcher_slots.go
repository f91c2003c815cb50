package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file follows the slots of the linked workers through their epochs. Each epoch is one scheduler.Worker.

// workerSlot is one replica. It chooses its shard apart from the other slots of its worker.
type workerSlot struct {
	worker *workerLink
	index  uint32
	// pool is the stage that the slot serves at some shard, or will join.
	pool *workerPool
	// isUnavailable means that the slot's handler is not ready, or has hung.
	isUnavailable bool
	// stages has the indexes of the worker's stages whose handlers are ready in this slot.
	stages route.Set
	// sessions holds the epochs that may have batches, and joined the one that takes more, or nil.
	sessions  []*workerSession
	joined    *workerSession
	lastEpoch uint64
	// lastScheduled has, for each stage of the hello, what its scheduler has learned in the latest epoch there, or nil.
	lastScheduled []*scheduler.Worker
	// The slot is not redirected before redirectableAt, nor claimed before claimableAt, nor claimed for another stage before reclaimableAt.
	redirectableAt, claimableAt, reclaimableAt time.Duration
}

// workerSession is one epoch of a slot.
type workerSession struct {
	slot      *workerSlot
	stage     *hostedStage
	epoch     uint64
	scheduled *scheduler.Worker
	// batches are dispatched and not answered, oldest first.
	batches []*batch
}

func getSession(scheduled *scheduler.Worker) *workerSession {
	return scheduled.Owner.(*workerSession) // joinSlot sets every owner
}

// listSessions is an iterator over the sessions of all slots.
func (w *workerLink) listSessions(yield func(*workerSession) bool) {
	for _, slot := range w.slots {
		for _, session := range slot.sessions {
			if !yield(session) {
				return
			}
		}
	}
}

func (w *workerLink) hasJoinedSlot() bool {
	return slices.ContainsFunc(w.slots, func(slot *workerSlot) bool { return slot.joined != nil })
}

func (d *Dispatcher) handleSlotStatus(now time.Duration, worker *workerLink, status *wire.SlotStatus) {
	worker.slotStages, worker.unreadyStages = status.Stages, status.UnreadyStages
	isChanged := false
	for index, slot := range worker.slots {
		if worker.pools != nil {
			d.setSlotPool(now, slot, worker.getSlotPool(index))
		}
		isUnavailable := slices.Contains(status.UnavailableSlots, uint32(index))
		stages := worker.getSlotStages(index)
		isChanged = isChanged || isUnavailable != slot.isUnavailable || stages != slot.stages
		slot.isUnavailable, slot.stages = isUnavailable, stages
	}
	if isChanged {
		worker.updatePools()
	}
}

// getSlotPool returns the stage of the slot at index, by the last SlotStatus.
func (w *workerLink) getSlotPool(index int) *workerPool {
	if index < len(w.slotStages) && int(w.slotStages[index]) < len(w.pools) {
		return w.pools[w.slotStages[index]]
	}
	return w.pools[0]
}

// getSlotStages returns workerSlot.stages for the slot at index, by the last SlotStatus.
func (w *workerLink) getSlotStages(index int) (stages route.Set) {
	for position, pool := range w.pools {
		if index >= len(w.unreadyStages) || !route.Set(w.unreadyStages[index]).Contains(position) {
			stages |= 1 << pool.index
		}
	}
	return stages
}

// isAvailable reports whether the slot can take further batches, at any shard.
func (s *workerSlot) isAvailable() bool { return !s.isUnavailable && !s.worker.isDraining }

func (s *workerSlot) canRun(pool *workerPool) bool {
	return s.isAvailable() && s.stages.Contains(pool.index)
}

func (w *workerLink) updatePools() {
	for _, pool := range w.pools {
		pool.updateSlots()
	}
}

// isMovable is false for a slot whose batch awaits its intent. A move would return that
// batch to the queue, for which the shard would claim the next slot, and so on for ever.
func (s *workerSession) isMovable(now time.Duration) bool {
	return now >= s.slot.redirectableAt && (len(s.batches) == 0 || s.batches[0].isSent)
}

func (s *workerSlot) hasJoined(stage *hostedStage) bool {
	return s.joined != nil && s.joined.stage == stage
}

// updateSlots follows a change of links, or of the availability of a slot.
func (p *workerPool) updateSlots() {
	p.slots, p.silentCount = nil, 0
	p.workersVersion++
	for _, worker := range p.links {
		for _, slot := range worker.slots {
			if slot.canRun(p) {
				p.slots = append(p.slots, slot)
			}
		}
		if worker.isSilent {
			p.silentCount += worker.countSlotsOf(p)
		}
	}
	p.updateSlotGroups()
}

func (w *workerLink) countSlotsOf(pool *workerPool) (count int) {
	for _, slot := range w.slots {
		if slot.canRun(pool) {
			count++
		}
	}
	return count
}

func (w *workerLink) countAvailableSlots() (count int) {
	for _, slot := range w.slots {
		if slot.isAvailable() {
			count++
		}
	}
	return count
}

func (d *Dispatcher) joinSlot(now time.Duration, slot *workerSlot, join *wire.Join) {
	worker := slot.worker
	d.endSession(now, slot)
	slot.lastEpoch = join.Epoch
	d.setSlotPool(now, slot, worker.pools[join.Stage])
	stage := d.openStage(now, slot.pool)
	if stage == nil {
		if len(slot.sessions) == 0 {
			d.sendToWorker(worker, &wire.ToWorker{ReleasedEpoch: slot.lastEpoch})
		}
		return
	}
	if join.Epoch == 1 || worker.hasLeft {
		worker.hasLeft = false
		d.recordFirstJoin(worker)
	}
	session := &workerSession{slot: slot, stage: stage, epoch: join.Epoch}
	options := worker.getOptions(slot.pool)
	options.Owner, options.Previous, options.Stages = session, slot.lastScheduled[join.Stage], slot.stages
	options.CompletedBatches, options.FailedBatches = int(join.CompletedBatches), int(join.FailedBatches)
	session.scheduled = stage.scheduler.AddWorker(now, options)
	slot.joined, slot.sessions, slot.claimableAt = session, append(slot.sessions, session), now
	slot.lastScheduled[join.Stage] = session.scheduled
	stage.joinedCount++
	stage.sessionCount++
	d.pingSiblings(stage)
}

func (d *Dispatcher) handleLeave(now time.Duration, slot *workerSlot, leave *wire.Leave) {
	slot.claimableAt = now + slot.computeMoveInterval() + d.computeIntentDelay(slot.pool)
	d.endSession(now, slot)
	if leave.IsFinal && !slot.worker.hasJoinedSlot() {
		slot.worker.hasLeft = true
		d.recordWorkerEvent(slot.worker, pb.EventKind_EVENT_KIND_DEPLOY, "drained")
	}
}

// redirectSlot sends a joined slot to the shard of pool at address, once it has run its batches. With "" it joins the same shard again.
func (d *Dispatcher) redirectSlot(now time.Duration, slot *workerSlot, pool *workerPool, address string) {
	redirect := &wire.Redirect{Epoch: slot.joined.epoch, Address: address, Stage: slot.worker.findStageIndex(pool)}
	d.sendToWorker(slot.worker, &wire.ToWorker{Redirect: redirect})
	if pool != slot.pool {
		slot.claimableAt = now + slot.computeMoveInterval() // or this shard would take it back before it hears of the move
	}
	d.endSession(now, slot)
}

// endSession stops the dispatch to slot, if it has joined.
func (d *Dispatcher) endSession(now time.Duration, slot *workerSlot) {
	session := slot.joined
	if session == nil {
		return
	}
	slot.joined = nil
	session.stage.joinedCount--
	session.stage.scheduler.DrainWorker(now, session.scheduled)
	d.withdrawUnsentBatches(now, session)
	d.closeEndedSessions(now, slot)
}

func (d *Dispatcher) closeEndedSessions(now time.Duration, slot *workerSlot) {
	d.closeSessions(now, slot, func(session *workerSession) bool { return session != slot.joined && len(session.batches) == 0 })
}

// closeSessions gives up the batches of the matching sessions, which have ended. It releases the slot after its last one.
func (d *Dispatcher) closeSessions(now time.Duration, slot *workerSlot, matches func(*workerSession) bool) {
	if !slices.ContainsFunc(slot.sessions, matches) {
		return
	}
	for _, session := range slot.sessions {
		if matches(session) {
			session.stage.scheduler.RemoveWorker(now, session.scheduled)
			session.stage.sessionCount--
		}
	}
	slot.sessions = slices.DeleteFunc(slot.sessions, matches)
	if len(slot.sessions) == 0 {
		d.sendToWorker(slot.worker, &wire.ToWorker{ReleasedEpoch: slot.lastEpoch})
	}
}

// removeSlot gives up all batches of slot.
func (d *Dispatcher) removeSlot(now time.Duration, slot *workerSlot) {
	if session := slot.joined; session != nil && len(session.batches) == 0 {
		session.stage.scheduler.RemoveWorker(now, session.scheduled) // after a drain it would not count as lost
	}
	d.endSession(now, slot)
	d.closeSessions(now, slot, func(*workerSession) bool { return true })
}

// removeHungSlot does not wait for the end of the link, which the worker keeps until its other slots have finished.
func (d *Dispatcher) removeHungSlot(now time.Duration, timedOut *batch, report *wire.FromWorker) {
	slot := timedOut.session.slot
	timedOut.scheduled.MarkTimedOut(int(report.TimedOutMember))
	if report.FollowsTimeout {
		timedOut.scheduled.MarkEarlierTimeout()
	}
	d.recordWorkerEvent(slot.worker, pb.EventKind_EVENT_KIND_WORKER_LOST, "was lost")
	d.removeSlot(now, slot)
	slot.isUnavailable = true
	slot.worker.updatePools()
}
