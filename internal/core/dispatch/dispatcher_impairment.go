package dispatch

import (
	"cmp"
	"time"

	"example.com/vireo/internal/core/impairment"
	"example.com/vireo/internal/protocol/wire"
)

// This file finds the workers whose links are slow or flapping. Their round trips come from batches and pings.

// suspectPingInterval spaces the pings that measure a suspect worker, which may get no batch.
const suspectPingInterval = 100 * time.Millisecond

// workerImpairments compares all workers that have a link to the host.
type workerImpairments struct {
	group    impairment.Group
	reviewAt time.Duration
	workers  []*workerLink
	meters   []*impairment.Meter
}

// reviewWorkerLinks needs no timer, since the leaders' probes call it often enough.
func (d *Dispatcher) reviewWorkerLinks(now time.Duration) {
	state := &d.impairments
	if now < state.reviewAt {
		return
	}
	state.reviewAt, state.workers, state.meters = now+impairment.ReviewInterval, truncate(state.workers), truncate(state.meters)
	for _, pool := range d.pools {
		for _, worker := range pool.links {
			if worker.pools[0] != pool {
				continue
			}
			state.workers, state.meters = append(state.workers, worker), append(state.meters, &worker.meter)
			if worker.isPinged {
				worker.meter.RecordSilence(now - worker.pingedAt)
			}
			if worker.overduePingAt != 0 {
				worker.meter.RecordSilence(now - worker.overduePingAt)
			}
		}
	}
	state.group.Review(now, state.meters)
	for _, worker := range state.workers {
		worker.machine.LinkDelay = worker.meter.GetExcess(now)
		switch waitTime := now - worker.pingedAt; {
		case !worker.meter.IsSuspect(), worker.isSilent:
		case worker.hasJoinedSlot():
			if waitTime >= suspectPingInterval {
				d.pingWorker(now, worker)
			}
		case worker.isPinged && worker.meter.IsImpaired() && waitTime >= worker.getPingTimeout():
			d.markSilent(now, worker) // it has ignored a claim, and admission must not count on it
		}
	}
	for _, stage := range d.stages {
		stage.scheduler.FollowStoreAccess(now)
		stage.impairedWorkers, stage.unreachableCount = stage.scheduler.FollowLinkDelays(now), stage.pool.countUnreachableSlots(now)
	}
}

func (w *workerLink) recordStoreAccess(now time.Duration, reported *wire.StoreAccess) {
	access := &w.machine.StoreAccess
	if !access.HasOutage {
		access.FailedAt = now
	}
	access.HasOutage, access.NeedsWrite = reported.HasOutage, reported.NeedsWrite
	if reported.HasRead || reported.HasWritten {
		access.TransferredAt = now
	}
	if reported.HasWritten {
		access.WrittenAt = now
	}
}

// countUnreachableSlots covers those that are assigned to p and have not joined this host, and whose impaired worker owes an answer.
func (p *workerPool) countUnreachableSlots(now time.Duration) (count int) {
	for _, worker := range p.links {
		if !worker.meter.IsImpaired() || !worker.isPinged || now-worker.pingedAt < suspectPingInterval {
			continue
		}
		for _, slot := range worker.slots {
			if slot.pool == p && slot.joined == nil && slot.canRun(p) {
				count++
			}
		}
	}
	return count
}

// countAssignedSlots leaves out the unreachable ones, so that other stages replace them.
func (s *hostedStage) countAssignedSlots() int {
	return max(s.pool.assignedCount-s.unreachableCount, 0)
}

// pingOverdueWorker leaves the pings of pingWorkers, and their timeout, as they are.
func (d *Dispatcher) pingOverdueWorker(now time.Duration, worker *workerLink) {
	worker.overduePingAt = cmp.Or(worker.overduePingAt, now)
	d.sendToWorker(worker, &wire.ToWorker{IsPing: true})
}

// pingWorker does nothing while a ping has no answer.
func (d *Dispatcher) pingWorker(now time.Duration, worker *workerLink) {
	if !worker.isPinged {
		worker.isPinged, worker.pingedAt = true, now
		d.sendToWorker(worker, &wire.ToWorker{IsPing: true})
	}
}
