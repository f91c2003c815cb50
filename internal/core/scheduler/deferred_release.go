package scheduler

import "time"

// A request that was deferred or declined is isolated, because its document may be the cause. If such requests of a stream then
// succeed, the service was. So each of their finished batches releases twice as many of them to the stream's usual queue as the
// previous one, and the stream's next deferral or decline isolates them again. They still share no batch with other requests.

// maxReleaseStep exceeds the number of requests that a stage holds.
const maxReleaseStep = 1 << 24

// deferredRelease is zero from a stream's last deferral or decline until a batch with IsDeferredRetry finishes.
type deferredRelease struct {
	// step is the number of requests that the batch which finished at finishedAt has released, or still may: remainingCount.
	step, remainingCount int
	finishedAt           time.Duration
}

// isActive holds for longer than a leader delays a request.
func (r *deferredRelease) isActive(now time.Duration) bool {
	return r.step > 0 && now-r.finishedAt < maxQuarantineTime
}

// tryRelease reports whether request, which was deferred or declined, need not be isolated, and then counts it as released.
func (p *Pool) tryRelease(request *Request) bool {
	account := p.accountOfStream[request.Stream]
	if account == nil || account.release.remainingCount == 0 {
		return false
	}
	account.release.remainingCount--
	return true
}

// releaseDeferred takes a batch with IsDeferredRetry that its handler has finished, before its visits end.
func (p *Pool) releaseDeferred(now time.Duration, finished *Batch) {
	if !finished.Items[0].isCurrent() {
		return
	}
	account := p.getAccount(finished.Items[0].Request.Stream)
	step := min(2*max(account.release.step, len(finished.Items)), maxReleaseStep)
	account.release = deferredRelease{step, step, now}
	for rank := rankDeferred; rank < rankCount; rank++ {
		entries := &account.isolation.ranks[rank]
		for account.release.remainingCount > 0 && entries.dropStale() && (*entries)[0].request.LostAttempts == 0 {
			request := (*entries)[0].request
			entries.removeFirst()
			p.push(now, request)
		}
	}
}

// cancelRelease isolates the released requests of stream again.
func (p *Pool) cancelRelease(now time.Duration, stream int) {
	account := p.accountOfStream[stream]
	if account == nil || account.release.step == 0 {
		return
	}
	account.release = deferredRelease{}
	isolateIfReleased := func(request *Request) bool {
		isReleased := request.Stream == stream && request.declinedCount > 0
		if isReleased {
			p.isolate(now, request, false)
		}
		return isReleased
	}
	p.queue.DeleteFunc(isolateIfReleased)
	account.quarantine.DeleteFunc(isolateIfReleased)
}
