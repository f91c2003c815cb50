package cell

import (
	"context"
	"slices"
	"sync"
	"time"
)

// maxEventsPerPass bounds the delay of a pass's decisions under load.
const maxEventsPerPass = 32

// eventLoop runs events one at a time on one goroutine.
//
// Posting never blocks, since the apply goroutine posts. The sources bound
// the queue instead: submissions by submissionSlots, and every other event by
// the unfinished requests, the links or the calls in progress.
type eventLoop struct {
	mutex  sync.Mutex
	queued []func()
	wake   chan struct{}

	// The remaining fields belong to the loop's goroutine.
	taken []func()
	// now is the node's clock at the start of the current step of a pass.
	now time.Duration
}

func (e *eventLoop) init(now time.Duration) {
	e.now, e.wake = now, make(chan struct{}, 1)
}

// post runs events on the loop, in order, unless the term ends first.
func (e *eventLoop) post(events ...func()) {
	e.mutex.Lock()
	e.queued = append(e.queued, events...)
	e.mutex.Unlock()
	select {
	case e.wake <- struct{}{}:
	default:
	}
}

// run alternates between events and finishPass until ctx ends. finishPass
// returns the time at which it must run again without an event.
func (e *eventLoop) run(ctx context.Context, getTime func() time.Duration, finishPass func() (wakeAt time.Duration)) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for ctx.Err() == nil {
		e.now = getTime()
		e.handleEvents()
		e.now = getTime()
		wakeAt := finishPass()
		if e.takeEvents() {
			continue
		}
		timer.Reset(wakeAt - e.now)
		select {
		case <-ctx.Done():
		case <-timer.C:
		case <-e.wake:
			e.takeEvents()
		}
	}
}

// takeEvents refills taken once it is empty, and reports whether it holds events.
func (e *eventLoop) takeEvents() bool {
	if len(e.taken) == 0 {
		select {
		case <-e.wake: // it announces only events that are taken below
		default:
		}
		e.mutex.Lock()
		e.taken, e.queued = e.queued, e.taken
		e.mutex.Unlock()
	}
	return len(e.taken) > 0
}

func (e *eventLoop) handleEvents() {
	count := min(len(e.taken), maxEventsPerPass)
	for _, event := range e.taken[:count] {
		event()
	}
	e.taken = slices.Delete(e.taken, 0, count)
}
