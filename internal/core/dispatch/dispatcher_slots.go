package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file follows the slots of the linked workers through their epochs. Each epoch is one scheduler.Worker.

// workerSlot is one replica. It chooses its shard apart from the other slots of its worker.
type workerSlot struct {
	worker *workerLink
	index  uint32
	// isUnavailable means that the slot's handler is not ready, or has hung.
	isUnavailable bool
	// sessions holds the epochs that may have batches, and joined the one that takes more, or nil.
	sessions  []*workerSession
	joined    *workerSession
	lastEpoch uint64
	// lastScheduled has what the scheduler has learned in the latest epoch, or is nil.
	lastScheduled *scheduler.Worker
	// The slot is not redirected before redirectableAt, nor claimed before claimableAt.
	redirectableAt, claimableAt time.Duration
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

func (w *workerLink) setUnavailableSlots(indexes []uint32) {
	for _, slot := range w.slots {
		slot.isUnavailable = false
	}
	for _, index := range indexes {
		if int(index) < len(w.slots) {
			w.slots[index].isUnavailable = true
		}
	}
	if w.pool != nil {
		w.pool.updateSlots()
	}
}

// updateSlots follows a change of links, or of the availability of a slot.
func (p *workerPool) updateSlots() {
	p.slots, p.silentCount = nil, 0
	p.workersVersion++
	for _, worker := range p.links {
		for _, slot := range worker.slots {
			if !slot.isUnavailable {
				p.slots = append(p.slots, slot)
			}
		}
		if worker.isSilent {
			p.silentCount += worker.countAvailableSlots()
		}
	}
}

func (w *workerLink) countAvailableSlots() (count int) {
	for _, slot := range w.slots {
		if !slot.isUnavailable {
			count++
		}
	}
	return count
}

func (d *Dispatcher) joinSlot(now time.Duration, slot *workerSlot, join *wire.Join) {
	worker := slot.worker
	d.endSession(now, slot)
	slot.lastEpoch = join.Epoch
	stage := d.openStage(now, worker.pool)
	if stage == nil {
		if len(slot.sessions) == 0 {
			d.sendToWorker(worker, &wire.ToWorker{ReleasedEpoch: slot.lastEpoch})
		}
		return
	}
	if join.Epoch == 1 {
		d.recordFirstJoin(worker)
	}
	session := &workerSession{slot: slot, stage: stage, epoch: join.Epoch}
	options := worker.getOptions()
	options.Owner, options.Previous, options.Machine = session, slot.lastScheduled, &worker.machine
	options.CompletedBatches, options.FailedBatches = int(join.CompletedBatches), int(join.FailedBatches)
	session.scheduled = stage.scheduler.AddWorker(now, options)
	slot.joined, slot.sessions, slot.claimableAt = session, append(slot.sessions, session), now
	slot.lastScheduled = session.scheduled
	stage.joinedCount++
	stage.sessionCount++
	d.pingSiblings(stage)
}

func (d *Dispatcher) handleLeave(now time.Duration, slot *workerSlot, leave *wire.Leave) {
	slot.claimableAt = now + d.computeClaimDelay(slot.worker.pool)
	d.endSession(now, slot)
	if leave.IsFinal && !slot.worker.hasJoinedSlot() {
		d.recordWorkerEvent(slot.worker, pb.EventKind_EVENT_KIND_DEPLOY, "drained")
	}
}

// redirectSlot sends a joined slot to the host at address, once it has run its batches. With "" it joins this host again.
func (d *Dispatcher) redirectSlot(now time.Duration, slot *workerSlot, address string) {
	d.sendToWorker(slot.worker, &wire.ToWorker{Redirect: &wire.Redirect{Epoch: slot.joined.epoch, Address: address}})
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
func (d *Dispatcher) removeHungSlot(now time.Duration, timedOut *batch, followsTimeout bool) {
	slot := timedOut.session.slot
	timedOut.scheduled.MarkTimedOut()
	if followsTimeout {
		timedOut.scheduled.MarkEarlierTimeout()
	}
	d.recordWorkerEvent(slot.worker, pb.EventKind_EVENT_KIND_WORKER_LOST, "was lost")
	d.removeSlot(now, slot)
	slot.isUnavailable = true
	slot.worker.pool.updateSlots()
}
