package dispatch

import (
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// A link whose packets are dropped stays open for seconds, and its batches look like long ones. So a shard that
// gets no result pings its workers. Those that do not answer no longer count as linked, which makes the
// leaders rank another shard higher. A running batch is never given up for that, so a wrong suspicion costs only work.

// workerPingInterval is the time without a result before a ping, and then the least time for its answer.
const workerPingInterval = 200 * time.Millisecond

// pingWorkers returns the time of the next call.
func (d *Dispatcher) pingWorkers(now time.Duration, stage *hostedStage) (wakeAt time.Duration) {
	pool := stage.pool
	d.refreshClockBounds(now, pool)
	// The items of a host that is cut off may never reach it. An inventory shows that some cell has requests.
	if stage.items.Len() == 0 && now-d.inventoryAt > 2*inventoryInterval {
		pool.pingAt = now + workerPingInterval
		return Never
	}
	if now < pool.pingAt {
		return pool.pingAt
	}
	pool.pingAt = now + workerPingInterval
	for _, worker := range pool.links {
		worker.backoff.applyDecay(now)
		switch {
		case worker.isSilent, worker.pingedAt != 0 && now-worker.pingedAt < workerPingInterval: // for another of its stages
		case worker.isPinged:
			if now-worker.pingedAt >= worker.getPingTimeout() {
				d.markSilent(now, worker)
			}
		default:
			d.pingWorker(now, worker)
		}
	}
	return pool.pingAt
}

func (w *workerLink) getPingTimeout() time.Duration { return workerPingInterval << w.backoff.exponent }

func (d *Dispatcher) markSilent(now time.Duration, worker *workerLink) {
	worker.isSilent, worker.wasJoined = true, worker.hasJoinedSlot()
	for _, pool := range worker.pools {
		pool.silentCount += worker.countSlotsOf(pool)
	}
	for _, slot := range worker.slots {
		if slot.joined != nil && len(slot.sessions) > 1 {
			d.redirectSlot(now, slot, slot.pool, "") // an output that waits for the object store would delay its release
		}
		d.endSession(now, slot) // it joins again once it is released
	}
}

func (d *Dispatcher) handleProgress(now time.Duration, worker *workerLink, message *wire.FromWorker) {
	if message.IsPingAnswer {
		worker.clearPing(now)
		for session := range worker.listSessions {
			session.scheduled.MarkResponsive()
		}
	}
	switch reported := worker.findBatch(max(message.StartedBatch, message.StoringBatch, message.DownloadedBatch, message.TimedOutBatch)); {
	case reported == nil:
	case message.StartedBatch != 0:
		reported.scheduled.MarkStarted()
		if reported.scheduled.IsExclusive() {
			reported.session.stage.scheduler.RestartTimeout(now, reported.scheduled)
		}
	case message.DownloadedBatch != 0:
		reported.session.stage.scheduler.ExcludeDownload(now, reported.scheduled, wire.FromMicroseconds(message.DownloadUs))
	case message.StoringBatch != 0:
		reported.session.stage.scheduler.ExtendTimeout(now, reported.scheduled)
	default:
		d.removeHungSlot(now, reported, message)
	}
}

func (w *workerLink) clearPing(now time.Duration) {
	if w.isPinged {
		w.meter.Record(now - w.pingedAt)
	}
	if w.isSilent {
		w.backoff.recordFalseAlarm(now)
		for _, pool := range w.pools {
			pool.silentCount -= w.countSlotsOf(pool)
		}
	}
	w.isPinged, w.isSilent, w.overduePingAt = false, false, 0
}

func (p *workerPool) isMostlySilent() bool { return 2*p.silentCount > len(p.slots) }

// reachesWorkers reports whether this host has a link to a worker of pool that may run every request, and most workers answer.
func (d *Dispatcher) reachesWorkers(pool *workerPool) bool {
	return len(pool.slots) > d.countLimitedWorkers(pool) && !pool.isMostlySilent()
}

// isCutOffFromWorkers reports whether this host does not reach the workers of pool, while another shard is better.
func (d *Dispatcher) isCutOffFromWorkers(pool *workerPool) bool {
	return pool != nil && !d.reachesWorkers(pool) && d.router.shards.IsOutranked(pool.stageID)
}

// evacuateStage passes on the queued items, and copies of those in a batch if they may run twice. Copies count their attempts
// separately, so a request with a failed attempt waits until the other shards would have found a paused worker silent too.
func (d *Dispatcher) evacuateStage(now time.Duration, stage *hostedStage) {
	stage.cutOffAt = min(stage.cutOffAt, now)
	if stage.scheduler.HasQueued() {
		d.passOnQueue(now, stage)
	}
	// A host that reaches only a canary's workers, or draining ones, still gets their results.
	hasDrainingWorker := slices.ContainsFunc(stage.pool.links, func(worker *workerLink) bool { return worker.isDraining && !worker.isSilent })
	if d.isAtMostOnce(stage) || (len(stage.pool.slots) > 0 || hasDrainingWorker) && stage.pool.silentCount == 0 {
		return
	}
	pingTimeout := workerPingInterval
	for _, worker := range stage.pool.links {
		pingTimeout = max(pingTimeout, worker.getPingTimeout())
	}
	for visit := range stage.items.All() {
		if !visit.isCopied && (visit.scheduled.FailedAttempts == 0 || now-stage.cutOffAt >= workerPingInterval+pingTimeout) {
			visit.isCopied = true
			d.router.add(now, stage.pool.stageID, copyVisit(visit))
		}
	}
}
