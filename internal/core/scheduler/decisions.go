package scheduler

import (
	"math"
	"time"
)

// Never is the value of Decisions.WakeAt when no timer is pending.
const Never = time.Duration(math.MaxInt64 / 2)

// Decisions is the work that the caller must carry out. It is valid until the
// next call of Schedule.
type Decisions struct {
	// Batches are to be sent to their workers, in order.
	Batches []*Batch
	// Revocations are to be sent to their workers, which answer with either a
	// confirmation or a result.
	Revocations []*Batch
	// Overdue holds the workers to ping, for Worker.MarkResponsive.
	Overdue []*Worker
	// Retried holds the requests whose attempt counts changed.
	Retried  []*Request
	Failures []Failure
	// WakeAt is the latest time for the next call of Schedule.
	WakeAt time.Duration
}

// Failure ends a request. The caller commits the outcome.
type Failure struct {
	Request *Request
	// Code is pb.CodeAttemptsExhausted or pb.CodeEffectUnknown.
	Code string
	// LostVersion is the version of the worker whose loss ended the request, or empty.
	LostVersion string
}

func (d *Decisions) reset() {
	clear(d.Batches)
	clear(d.Revocations)
	clear(d.Overdue)
	clear(d.Retried)
	clear(d.Failures)
	*d = Decisions{d.Batches[:0], d.Revocations[:0], d.Overdue[:0], d.Retried[:0], d.Failures[:0], Never}
}

// Schedule returns the decisions that follow from the events so far. Call it
// after each group of events and at Decisions.WakeAt.
func (s *Stage) Schedule(now time.Duration) *Decisions {
	s.buffers.recycle()
	s.allowForStall(now)
	s.expireWorkerTimers(now)
	wakeAt := Never
	if s.canary != nil || s.isCanaryChanged {
		wakeAt = s.reviewCanary(now)
	}
	for _, pool := range s.pools {
		if s.isHeld {
			pool.wakeAt = now // for the first call after the release
			continue
		}
		if pool.wakeAt <= now {
			s.dispatchPool(now, pool)
		}
		wakeAt = min(wakeAt, pool.wakeAt)
	}
	s.pending.WakeAt = min(wakeAt, s.timers.earliest())
	s.returned.reset()
	s.pending, s.returned = s.returned, s.pending
	return s.returned
}
