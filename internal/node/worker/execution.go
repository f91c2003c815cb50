package worker

import (
	"context"
	"sync"
	"time"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// storingReportInterval is well below the time for which a dispatcher waits after each report.
const storingReportInterval = 200 * time.Millisecond

// Execution is one batch in one slot. Only the executor's goroutine uses it.
type Execution struct {
	Batch *wire.Batch
	// The expiries count from ClockOrigin, and the budgets from ArrivalTime.
	ClockOrigin, ArrivalTime time.Time
	// ReadyStages has the indexes in the hello of the stages whose handlers may be called.
	ReadyStages route.Set

	// ctx is that of the session.
	ctx context.Context
	// queued and watchdog are zero outside a session.
	queued   queuedBatch
	watchdog *watchdog
	// call is that of the last StartMember, or nil.
	call *callContext
	// finish is that of FinishInBackground, or nil.
	finish func(context.Context)
}

// NewExecution returns an execution whose handlers get contexts that derive from ctx.
func NewExecution(ctx context.Context, batch *wire.Batch, clockOrigin, arrivalTime time.Time) *Execution {
	return &Execution{Batch: batch, ClockOrigin: clockOrigin, ArrivalTime: arrivalTime, ReadyStages: ^route.Set(0), ctx: ctx}
}

// StartMember begins the timeout of the batch's member with that index.
func (e *Execution) StartMember(member int, now time.Time) {
	e.endCall()
	e.call = &callContext{execution: e, member: member, startedAt: now, deadline: now.Add(e.Batch.GetMemberTimeout(member))}
	if e.watchdog != nil {
		e.watchdog.watch(e.call)
	}
}

// FinishDownloads begins the timeout of the running member again, here and at the dispatcher, so that its handler has all of it.
func (e *Execution) FinishDownloads() {
	now := time.Now()
	if e.watchdog != nil {
		_ = e.queued.GetLink().Send(&wire.FromWorker{DownloadedBatch: e.Batch.Id, DownloadUs: now.Sub(e.call.startedAt).Microseconds()})
	}
	e.StartMember(e.call.member, now)
}

// GetContext returns a context that ends at the running timeout, when the next one begins, and when the executor returns.
func (e *Execution) GetContext() context.Context { return e.call }

func (e *Execution) endCall() {
	if e.call != nil {
		e.call.end()
	}
}

// sendReports postpones the dispatcher's timeout until ctx ends.
func (e *Execution) sendReports(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(storingReportInterval):
			_ = e.queued.GetLink().Send(&wire.FromWorker{StoringBatch: e.Batch.Id})
		}
	}
}

// callContext is the context of one handler call. It behaves as one from context.WithDeadline, but creates
// that only when it is needed, because a handler that only computes never waits for it.
type callContext struct {
	execution           *Execution
	member              int
	startedAt, deadline time.Time

	mutex sync.Mutex
	// timed and cancel are nil until getTimed.
	timed    context.Context
	cancel   context.CancelFunc
	hasEnded bool
}

type callKey struct{}

// findCall returns nil unless ctx derives from the result of GetContext.
func findCall(ctx context.Context) *callContext {
	call, _ := ctx.Value(callKey{}).(*callContext)
	return call
}

func (c *callContext) getTimeout() time.Duration { return c.deadline.Sub(c.startedAt) }

func (c *callContext) Deadline() (time.Time, bool) { return c.deadline, true }

func (c *callContext) Done() <-chan struct{} { return c.getTimed().Done() }

func (c *callContext) Err() error {
	c.mutex.Lock()
	hasEnded := c.hasEnded
	c.mutex.Unlock()
	if !hasEnded && time.Until(c.deadline) > 0 && c.execution.ctx.Err() == nil {
		return nil
	}
	// The timer of an existing context may be about to fire, and a socket's with the same deadline may have.
	<-c.Done()
	return c.getTimed().Err()
}

// Value lets package context find the timed context, so that a derived one needs no goroutine.
func (c *callContext) Value(key any) any {
	if key == (callKey{}) {
		return c
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timed != nil {
		return c.timed.Value(key)
	}
	return c.execution.ctx.Value(key)
}

func (c *callContext) getTimed() context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timed == nil {
		c.timed, c.cancel = context.WithDeadline(c.execution.ctx, c.deadline)
		if c.hasEnded {
			c.cancel()
		}
	}
	return c.timed
}

func (c *callContext) end() {
	c.mutex.Lock()
	c.hasEnded = true
	cancel := c.cancel
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

// GetContextError is ctx.Err, but never nil after the deadline of ctx: a socket's timer with the
// same deadline can fire first. It waits for the timer of ctx then, so later calls of ctx.Err agree.
func GetContextError(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) <= 0 {
		<-ctx.Done()
	}
	return ctx.Err()
}

// GetTimeout returns that of the member whose context is ctx.
func GetTimeout(ctx context.Context) time.Duration { return findCall(ctx).getTimeout() }

// IsAtMostOnce reports whether the batch of ctx is of such a stage.
func IsAtMostOnce(ctx context.Context) bool {
	call := findCall(ctx)
	return call != nil && call.execution.Batch.Store.GetIsAtMostOnce()
}

// RunTransfer calls transfer with a context that outlasts ctx, and keeps the worker and its dispatcher waiting for the batch
// of ctx meanwhile. It is for the writes to the object store, which have a timeout on progress instead.
func RunTransfer(ctx context.Context, transfer func(context.Context)) {
	call := findCall(ctx)
	if call == nil || call.execution.watchdog == nil || !call.execution.watchdog.suspend() {
		transfer(ctx)
		return
	}
	defer call.execution.watchdog.resume(time.Now())
	ctx, cancel := context.WithCancel(call.execution.ctx)
	defer cancel()
	go call.execution.sendReports(ctx)
	transfer(ctx)
}
