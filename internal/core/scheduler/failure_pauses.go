package scheduler

import (
	"slices"
	"time"
)

// A worker whose service asks for a delay starts nothing in that time. If documents are the cause, as for a tenant
// over its quota, their retries would pause every worker. So such pauses are charged to a stream like lost workers.

// maxWorkerPause bounds the delay that a worker can report.
const maxWorkerPause = time.Minute

// PauseWorker reports, after CompleteBatch, that worker starts nothing for delay, which the results of deferred asked for.
// If all of those are in one stream that has paused another worker, the pauses are charged to it.
func (s *Stage) PauseWorker(now time.Duration, worker *Worker, delay time.Duration, deferred []*Request) {
	wasPaused := now < worker.pausedUntil
	worker.pausedUntil = now + min(delay, maxWorkerPause)
	s.updateWorker(now, worker)
	if wasPaused || len(deferred) == 0 || slices.ContainsFunc(deferred, func(other *Request) bool { return other.Stream != deferred[0].Stream }) {
		return
	}
	pool, stream := worker.pool, deferred[0].Stream
	pool.losses = append(pool.losses, workerLoss{worker: worker, exitedAt: Never, deferred: deferred[0]})
	isOfStream := func(loss *workerLoss) bool { return loss.isPause() && loss.deferred.Stream == stream }
	if pool.countMatchingLosses(isOfStream) < toleratedLosses {
		return
	}
	account := pool.getAccount(stream)
	for index := range pool.losses {
		if loss := &pool.losses[index]; isOfStream(loss) {
			loss.account = account
		}
	}
	account.restrictStream()
	// Without that, the stream's backlog would take every worker as soon as the pauses end.
	account.confirmedUntil = max(account.confirmedUntil, worker.pausedUntil+minQuarantineTime)
}

// clearPauses takes a batch that its handler has finished. Its requests did not cause the pauses that followed their earlier attempts.
func (p *Pool) clearPauses(now time.Duration, finished *Batch) {
	p.losses = slices.DeleteFunc(p.losses, func(loss workerLoss) bool {
		isCleared := loss.isPause() && slices.ContainsFunc(finished.Items, func(item Item) bool { return item.Request == loss.deferred })
		if isCleared && loss.account != nil && !loss.account.isConfirmed {
			loss.account.confirmedUntil = now
		}
		return isCleared
	})
}
