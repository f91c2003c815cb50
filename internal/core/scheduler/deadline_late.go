package scheduler

import (
	"math"
	"time"
)

const (
	// lateShare of a busy stage's time goes to late requests, so they cannot starve.
	lateShare = 0.03
	// lateLinger is how long a late request waits for others to share a batch with.
	lateLinger = 100 * time.Millisecond

	// A queue is overloaded while the requests without efficient slack exceed,
	// in urgent batches, this share of the workers plus twice their square root.
	overloadWorkerShare = 0.3
	// Shedding starts once the overload has lasted for shedDelay.
	shedDelay         = 100 * time.Millisecond
	shedCheckInterval = 5 * time.Millisecond
	// A request is shed only after waiting for 1/shedWaitDivisor of its deadline.
	shedWaitDivisor = 4
)

// lateQueue holds the requests that are no longer planned to be on time. They
// run in full batches, in the order of deadline plus deferral, when nothing else is ready.
type lateQueue struct {
	requests orderedQueue
	work     time.Duration
	// While credit is positive, the next batch is a late one.
	credit time.Duration

	// The queue was last checked for overload at checkedAt, and last found without at noOverloadAt.
	checkedAt, noOverloadAt time.Duration
	indexes                 []int
}

func (l *lateQueue) isReady(now time.Duration, maxCount int) bool {
	l.requests.refillWindow(maxCount)
	window := l.requests.window
	return len(window) >= maxCount || (len(window) > 0 && now-l.requests.getRequest(0).enqueuedAt >= lateLinger)
}

func (l *lateQueue) earnCredit(runTime time.Duration) {
	l.credit = min(l.credit+scaleDuration(runTime, lateShare), 1)
}

// fillBatch is called after isReady, which fills the window.
func (l *lateQueue) fillBatch(builder *BatchBuilder, maxRunTime time.Duration) (runTime time.Duration) {
	l.indexes = l.indexes[:0]
	for index := range l.requests.window {
		request := l.requests.getRequest(index)
		if builder.excludesByKey(request) {
			continue
		}
		longer := builder.PredictWith(request)
		if !builder.HasRoomFor(request) || (index > 0 && longer > maxRunTime) {
			break
		}
		runTime = longer
		builder.Add(request)
		l.indexes = append(l.indexes, index)
	}
	l.requests.removeAll(l.indexes)
	l.work -= builder.itemSum
	return runTime
}

// addLateRequest puts one late request into an urgent candidate, in place of its least urgent members.
// Late requests that are too few to fill a batch would otherwise linger, and then run long, at every stage.
func (q *deadlineQueue) addLateRequest() {
	c, late := &q.candidate, &q.late
	if count := late.requests.length(); count == 0 || count >= c.builder.maxCount || len(c.indexes) < 2 || c.getRequest(c.anchor).class != q.plan.UrgentClass {
		return
	}
	request := late.requests.getRequest(0)
	shape := c.builder.batchShape
	if shape.include(request); request.cost+request.modeCost > c.allotItemTime(c.anchor)/2 || !shape.HasRoomFor(c.getRequest(c.anchor)) {
		return
	}
	c.builder.Add(request)
	late.requests.removeAll([]int{0})
	late.work -= request.cost
	c.build(c.anchor)
}

// demote moves the requests with a latest start before limit that match to the
// late queue, and leaves the window full.
func (q *deadlineQueue) demote(limit time.Duration, matches func(windowEntry, *Request) bool) {
	for late := &q.late; ; {
		q.waiting.refillWindow(q.windowSize())
		late.indexes = late.indexes[:0]
		for index, entry := range q.waiting.window {
			if entry.key >= limit && entry.key == entry.order {
				break
			}
			if request := q.waiting.getRequest(index); entry.key < limit && matches(entry, request) {
				late.indexes = append(late.indexes, index)
				q.late.push(request)
			}
		}
		if len(late.indexes) == 0 {
			return
		}
		q.waiting.removeAll(late.indexes)
	}
}

func (l *lateQueue) push(request *Request) {
	request.History.PlannedSlack = 0
	l.requests.push(request.Deadline, request, minWindowSize)
	l.work += request.cost
}

// demoteInfeasible removes the requests that would be late even if they started at startAt
// and ran alone. In a backlog of more than one batch, it also removes those that waiting
// has left without their keptItemTime. Either would delay the requests behind them for no gain.
func (q *deadlineQueue) demoteInfeasible(now, startAt time.Duration) {
	limit := startAt + maxKeptItemTimeShare*q.plan.batchCost
	batchTime := min(q.plan.UrgentRunTime, time.Duration(q.pool.stage.maxBatch)*q.pool.stage.sumMeanItemCosts())
	hasBacklog := q.waiting.sumWindowCostBefore(limit) > batchTime
	if !hasBacklog {
		limit = startAt
	}
	q.demote(limit, func(_ windowEntry, request *Request) bool {
		if hasBacklog && now-request.enqueuedAt > request.keptItemTime {
			return request.infeasibleAt < startAt+request.keptItemTime
		}
		return request.infeasibleAt < startAt
	})
}

// shedOverload moves requests that waited for most of their slack to the late queue. Under a lasting
// overload every request would otherwise reach the front without slack, get a
// small batch, and so deepen the overload until nothing is on time.
func (q *deadlineQueue) shedOverload(now time.Duration) {
	if now-q.late.checkedAt < shedCheckInterval {
		return
	}
	q.late.checkedAt = now
	limit, workerCount := now+q.plan.EfficientSlack, float64(q.pool.stage.usableWorkers)
	batchTime := min(q.plan.UrgentRunTime, q.plan.EfficientSlack)
	allowedWork := scaleDuration(batchTime, overloadWorkerShare*workerCount+2*math.Sqrt(workerCount))
	excess := q.waiting.sumCostBefore(limit) - allowedWork
	// The threshold for ending an episode is lower than the one for starting it.
	if wasShedding := now-q.late.noOverloadAt >= shedDelay+shedCheckInterval; excess <= -allowedWork/2 || (excess <= 0 && !wasShedding) {
		q.late.noOverloadAt = now
	}
	if now-q.late.noOverloadAt < shedDelay {
		return
	}
	q.demote(limit, func(entry windowEntry, request *Request) bool {
		wait := request.History.EarlierWait + now - request.enqueuedAt
		canAffordBatch := request.budget.allotItemTime(entry.key-now) >= request.keptItemTime
		if (excess <= 0 && canAffordBatch) || wait <= max(entry.key-now, request.History.TotalTime/shedWaitDivisor) {
			return false
		}
		excess -= entry.cost
		return true
	})
}
