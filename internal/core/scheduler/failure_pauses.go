package scheduler

import (
	"maps"
	"slices"
	"time"
)

// A worker whose service asks for a delay, or whose batches keep failing, gets no batch for a while. If documents are the cause, as for
// a tenant over its quota, their stream would stop every worker. So once one stream has stopped several, those pauses apply to that
// stream only. The stream is restricted meanwhile, so that its requests share no batch with others.

// maxWorkerPause bounds the delay that a worker can report.
const maxWorkerPause = time.Minute

// streamPauses holds the times until which a worker gets no request of a stream.
type streamPauses struct {
	endOfStream map[int]time.Duration
	// endsAt is the latest of those.
	endsAt time.Duration
}

func (p *streamPauses) isActive(now time.Duration) bool {
	return len(p.endOfStream) > 0 && now < p.endsAt
}

func (p *streamPauses) excludes(now time.Duration, stream int) bool {
	end, isPaused := p.endOfStream[stream]
	return isPaused && now < end
}

func (p *streamPauses) add(now time.Duration, stream int, end time.Duration) {
	if !p.isActive(now) {
		*p = streamPauses{endOfStream: map[int]time.Duration{}, endsAt: end}
	}
	maps.DeleteFunc(p.endOfStream, func(_ int, otherEnd time.Duration) bool { return otherEnd <= now })
	p.endOfStream[stream], p.endsAt = end, max(p.endsAt, end)
}

// pauseStream limits a pause of worker, which ends at end, to stream.
func (s *Stage) pauseStream(now time.Duration, worker *Worker, stream int, end time.Duration) *failureAccount {
	worker.streamPauses.add(now, stream, end)
	worker.health.rampStep = 0 // one request tests it for the other streams
	s.updateWorker(now, worker)
	account := worker.pool.getAccount(stream)
	account.restrictStream()
	// Without that, the stream's backlog would take every worker as soon as the pauses end.
	account.confirmedUntil = max(account.confirmedUntil, end+minQuarantineTime)
	return account
}

// PauseWorker reports, after CompleteBatch, that the worker of batch starts nothing for delay, which the results of deferred asked for.
// If all of those are in one stream that has paused another worker, or the only one, the pauses are charged and limited to it.
// So they are if a request of the stream is deferred again, which pauses the worker only for such requests.
func (s *Stage) PauseWorker(now time.Duration, batch *Batch, delay time.Duration, deferred []*Request) {
	worker, pool := batch.Worker, batch.Worker.pool
	if batch.IsDeferredRetry {
		if len(deferred) > 0 {
			worker.retryPauses.add(now, deferred[0].Stream, now+min(delay, maxWorkerPause))
			pool.limitPauses(now, deferred[0].Stream, 1)
		}
		return
	}
	hasStreamPause := worker.streamPauses.isActive(now)
	if hasStreamPause && !batch.EndsBackoff {
		return // the batch was prefetched, and reports the delay that has been limited since
	}
	wasPaused := now < worker.pausedUntil
	worker.pausedUntil = now + min(delay, maxWorkerPause)
	s.updateWorker(now, worker)
	// Delays for several streams, without a success between them, are the fault of the service.
	if wasPaused || len(deferred) == 0 || hasStreamPause && worker.failures.hadFailed ||
		slices.ContainsFunc(deferred, func(other *Request) bool { return other.Stream != deferred[0].Stream }) {
		return
	}
	stream := deferred[0].Stream
	pool.losses = append(pool.losses, workerLoss{worker: worker, exitedAt: Never, deferred: deferred[0], stream: stream, pausedUntil: worker.pausedUntil})
	pool.limitPauses(now, stream, min(toleratedLosses, len(pool.workers)))
}

// limitPauses charges the pauses that stream has caused to it, and limits them to it, if there are at least minCount.
func (p *Pool) limitPauses(now time.Duration, stream, minCount int) {
	isOfStream := func(loss *workerLoss) bool { return loss.isPause() && loss.stream == stream && now < loss.pausedUntil }
	if p.countMatchingLosses(isOfStream) < minCount {
		return
	}
	for index := range p.losses {
		if loss := &p.losses[index]; isOfStream(loss) && loss.account == nil {
			loss.worker.pausedUntil = now
			loss.account = p.stage.pauseStream(now, loss.worker, stream, loss.pausedUntil)
		}
	}
}

// clearPauses takes a batch that its handler has finished. Its requests did not cause the pauses that followed their
// earlier attempts, so those apply to all streams.
func (p *Pool) clearPauses(now time.Duration, finished *Batch) {
	p.losses = slices.DeleteFunc(p.losses, func(loss workerLoss) bool {
		if !loss.isPause() || !slices.ContainsFunc(finished.Items, func(item Item) bool { return item.Request == loss.deferred }) {
			return false
		}
		if loss.account != nil && !loss.account.isConfirmed {
			loss.account.confirmedUntil = now
		}
		loss.worker.pausedUntil = max(loss.worker.pausedUntil, loss.pausedUntil)
		p.stage.updateWorker(now, loss.worker)
		return true
	})
}

// limitSuspensions limits to stream the suspensions that only its requests have caused, if they have broken most workers of the pool.
// A worker that is broken after all then fails one request of another stream, and is suspended for all.
func (p *Pool) limitSuspensions(now time.Duration, stream int) {
	affected := slices.DeleteFunc(slices.Clone(p.workers), func(worker *Worker) bool {
		return !worker.failures.isBroken() || worker.failures.streakStream != newOptionalStream(stream)
	})
	if 2*len(affected) <= len(p.workers) {
		return
	}
	for _, worker := range affected {
		if end := worker.failures.suspendedUntil; now < end {
			worker.failures.suspendedUntil = now
			p.stage.pauseStream(now, worker, stream, end)
		}
	}
}
