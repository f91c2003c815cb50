package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "example.com/vireo/api/vireov1"
)

const (
	resendTick = 10 * time.Millisecond
	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
	// The budget gains one resend per callsPerResend new calls, and a floor per
	// tick so that an otherwise idle client makes progress.
	callsPerResend = 5
	resendsPerTick = 10
	maxBudget      = 10_000
)

// resendQueue holds the calls that wait for their backoff and for the budget.
// A call leaves it after timeout at the latest, which bounds its length.
type resendQueue struct {
	timeout time.Duration
	// newCallCount counts the calls that have not yet been added to the budget.
	newCallCount atomic.Int64
	// isActive means that the last tick saw a new call.
	isActive atomic.Bool

	mutex    sync.Mutex
	calls    []*call
	isClosed bool
}

func newResendQueue(timeout time.Duration) *resendQueue { return &resendQueue{timeout: timeout} }

func (q *resendQueue) recordCall() { q.newCallCount.Add(1) }

// add takes ownership of a call whose attempt ended without an answer.
func (q *resendQueue) add(call *call, cause *Error) {
	if call.leaveWindow != nil {
		call.leaveWindow()
	}
	now := time.Now()
	if call.failureCount == 0 {
		call.firstFailureAt = now
	}
	backoff := min(minBackoff<<min(call.failureCount, 16), maxBackoff)
	call.failureCount++
	call.resendAt = now.Add(backoff/2 + rand.N(backoff/2))
	call.lastCause = cause
	if cause == nil {
		call.lastCause = &Error{pb.CodeUnavailable, "the gateway did not name a cause"}
	}

	q.mutex.Lock()
	isClosed := q.isClosed
	if !isClosed {
		q.calls = append(q.calls, call)
	}
	q.mutex.Unlock()
	if isClosed {
		call.finishUnresolved(StatusUnknown, call.lastCause)
	}
}

func (q *resendQueue) run(ctx context.Context, dispatch func(*call)) {
	ticker := time.NewTicker(resendTick)
	defer ticker.Stop()
	// waiting is in order of arrival, so the oldest call gets the budget first.
	var waiting []*call
	budget := 0.0
	for {
		select {
		case <-ctx.Done():
			for _, call := range append(waiting, q.takeCalls(true)...) {
				call.finishUnresolved(StatusUnknown, call.lastCause)
			}
			return
		case <-ticker.C:
		}
		newCallCount := q.newCallCount.Swap(0)
		q.isActive.Store(newCallCount > 0)
		budget = min(maxBudget, budget+resendsPerTick+float64(newCallCount)/callsPerResend)
		waiting = append(waiting, q.takeCalls(false)...)
		now, remaining := time.Now(), waiting[:0]
		for _, call := range waiting {
			switch {
			case call.isAbandoned.Load() || now.Sub(call.firstFailureAt) > q.timeout:
				call.finishUnresolved(StatusUnknown, call.lastCause)
			case budget >= 1 && now.After(call.resendAt):
				budget--
				dispatch(call)
			default:
				remaining = append(remaining, call)
			}
		}
		clear(waiting[len(remaining):])
		waiting = remaining
	}
}

func (q *resendQueue) takeCalls(isClosing bool) []*call {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	calls := q.calls
	q.calls, q.isClosed = nil, isClosing
	return calls
}
