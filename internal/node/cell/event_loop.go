package cell

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/protocol/transport"
)

const (
	// maxEventsPerPass bounds the delay of a pass's decisions under load.
	maxEventsPerPass = 32
	// maxDirectFlushes bounds the system calls for which a pass keeps a goroutine that posts.
	maxDirectFlushes = 8
)

// eventLoop runs events one at a time.
//
// While it is free, the goroutine that posts an event runs it and writes what follows, since on a
// virtual machine waking another thread can take longer than a network hop. Under load, run takes
// over, and leaves the writing to other goroutines. Events must not block.
//
// Posting never waits for the loop, since the apply goroutine posts. The sources bound
// the queue instead: submissions by submissionSlots, and every other event by
// the unfinished requests, the links or the calls in progress.
type eventLoop struct {
	mutex  sync.Mutex
	queued []func()
	// isFree means that no goroutine owns the fields from taken on. It is false before and after run.
	isFree bool
	// backlog passes the ownership to run.
	backlog chan struct{}
	// These do not change once run has begun.
	handler  passHandler
	lifetime context.Context // posts must see the loop end

	taken []func()
	// now is the node's clock at the start of the current step of a pass.
	now   time.Duration
	timer *time.Timer
	// timerAt is when timer fires.
	timerAt time.Duration
	// unflushedLinks and hasProposed describe the writes that follow the current pass.
	unflushedLinks []*transport.Link
	hasProposed    bool
}

// passHandler is the state that an eventLoop guards.
type passHandler interface {
	getTime() time.Duration
	// finishPass follows each group of events, and returns the time at which it must run again without one.
	finishPass() (wakeAt time.Duration)
	// One of these follows a pass that set hasProposed. They may overlap with later passes.
	flushProposals()
	flushProposalsLater()
}

func (e *eventLoop) init(now time.Duration) {
	e.now, e.backlog = now, make(chan struct{}, 1)
}

// post runs event on the loop, after those posted earlier, unless the term ends first. The
// caller must hold no lock that an event takes.
func (e *eventLoop) post(event func()) {
	e.mutex.Lock()
	wasFree := e.isFree
	if wasFree {
		e.isFree, e.taken = false, append(e.taken, event)
	} else {
		e.queued = append(e.queued, event)
	}
	e.mutex.Unlock()
	if wasFree {
		e.runPass(false)
	}
}

// send queues message until the end of the pass. An error closes the link, which its reader reports.
func (e *eventLoop) send(receiver *peer, message transport.Message) {
	if receiver.link.Queue(message) == nil && !slices.Contains(e.unflushedLinks, receiver.link) {
		e.unflushedLinks = append(e.unflushedLinks, receiver.link)
	}
}

// run serves the timer and backlogs until ctx ends.
func (e *eventLoop) run(ctx context.Context, handler passHandler) {
	e.handler, e.lifetime, e.timer = handler, ctx, time.NewTimer(time.Hour)
	e.runPass(true)
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.timer.C:
			e.post(func() {})
		case <-e.backlog:
			e.runPass(true)
		}
	}
}

// runPass needs the ownership, and gives it up before it writes.
func (e *eventLoop) runPass(isBacklog bool) {
	if e.lifetime.Err() != nil {
		return
	}
	e.now = e.handler.getTime()
	e.handleEvents()
	e.now = e.handler.getTime()
	wakeAt := e.handler.finishPass()
	// A timer that fires early costs one empty pass, which is cheaper than moving it every time.
	if wakeAt < e.timerAt || e.timerAt <= e.now {
		e.timerAt = wakeAt
		e.timer.Reset(wakeAt - e.now)
	}
	var storage [maxDirectFlushes]*transport.Link
	links, hasProposed := append(storage[:0], e.unflushedLinks...), e.hasProposed
	e.unflushedLinks, e.hasProposed = truncate(e.unflushedLinks), false

	isSaturated := e.releaseOwnership() && isBacklog
	if hasProposed && isSaturated {
		e.handler.flushProposalsLater()
	} else if hasProposed {
		e.handler.flushProposals()
	}
	for index, link := range links {
		if isSaturated || index >= maxDirectFlushes {
			link.FlushLater()
		} else {
			link.TryFlush()
		}
	}
}

// releaseOwnership passes the ownership to run if events wait.
func (e *eventLoop) releaseOwnership() (hasEvents bool) {
	e.mutex.Lock()
	if len(e.taken) == 0 {
		e.taken, e.queued = e.queued, e.taken
	}
	hasEvents = len(e.taken) > 0
	e.isFree = !hasEvents
	e.mutex.Unlock()
	if hasEvents {
		e.backlog <- struct{}{}
	}
	return hasEvents
}

func (e *eventLoop) handleEvents() {
	count := min(len(e.taken), maxEventsPerPass)
	for _, event := range e.taken[:count] {
		event()
	}
	e.taken = slices.Delete(e.taken, 0, count)
}
