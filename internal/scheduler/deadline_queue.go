package scheduler

import (
	"math"
	"time"
)

const (
	windowBatches = 6
	maxSkips      = 8
	// minRunTime is the shortest batch that is worth its cost to the platform.
	minRunTime = 20 * batchOverhead
	lateLinger = 100 * time.Millisecond
)

type deadlineQueue struct {
	policy *deadlinePolicy
	pool   *pool
	plan   *stagePlan
	// waiting is keyed by the latest start time.
	waiting                             orderedQueue
	late                                requestHeap
	lateCredit                          time.Duration
	lateWork                            time.Duration
	dispatchedAt, calmAt, shedCheckedAt time.Duration
	urgentRate, urgentNeed, pressure    float64
	candidate                           candidate
	ranking                             []uint64
	indexes                             []int
}

func (q *deadlineQueue) length() int { return q.waiting.length() + len(q.late) }

func (q *deadlineQueue) windowSize() int {
	return int(q.policy.tuning.z) * max(q.pool.stage.maxBatch, 8)
}

func (q *deadlineQueue) sumLateWork(now time.Duration) time.Duration {
	sum := q.lateWork + q.waiting.backlog.sumCostBefore(now)
	for _, entry := range q.waiting.window {
		if entry.key < now {
			sum += entry.cost
		}
	}
	return sum
}

func (q *deadlineQueue) push(now time.Duration, request *Request) {
	p := q.policy
	class, deadline := p.getClass(request), request.Deadline-request.addedAt
	if request.stage == 0 {
		class.activeAt = now
		class.deadline.add(deadline)
	}
	p.updatePlan(now)
	ownCost, ownRisk := request.cost, request.cost
	for _, later := range p.scheduler.stages[request.stage+1:] {
		cost := later.profile().ItemCost(request.document)
		ownCost += cost
		ownRisk += scaleDuration(cost, p.plan.stages[later.index].itemRisk)
	}
	base := request.Deadline - q.plan.transit - q.plan.setup
	request.hopelessAt = base - ownCost + (ownCost+q.plan.transit+q.plan.setup)/16
	key := base - ownRisk - q.plan.laterWait - scaleDuration(max(deadline-p.plan.fixedTime, 0), p.getMargin(class))
	request.stageDeadline = now + q.plan.setup + request.cost + q.plan.allotItemTime(key-now)
	request.minItemTime = min(scaleDuration(q.plan.allotItemTime(key-now+request.earlierWait), 1), scaleDuration(q.plan.setup, p.tuning.keepMax))
	q.waiting.push(key, request, q.windowSize())
}

func (q *deadlineQueue) fillBatch(now time.Duration, builder *batchBuilder) time.Duration {
	tuning := &q.policy.tuning
	q.demoteHopeless(builder.resultBase)
	q.shedOverload(now)
	maxRunTime := q.limitBlocking(builder)
	isLateReady := len(q.late) >= builder.maxCount || (len(q.late) > 0 && now-q.late[0].request.enqueuedAt >= lateLinger)
	if isLateReady && q.lateCredit > 0 {
		q.lateCredit -= q.fillLate(builder, maxRunTime)
		return Never
	}
	window := q.waiting.window
	anchor, isStraggler := 0, builder.worker.set == &q.pool.stragglers
	for isStraggler && anchor < len(window) && q.plan.setup+q.plan.allotItemTime(window[anchor].key-builder.resultBase) < scaleDuration(q.plan.tightRunTime, builder.slowdown) {
		anchor++
	}
	for anchor < len(window) {
		c := q.buildCandidate(now, builder, anchor, maxRunTime)
		isTolerant := builder.startDeviation <= max(scaleDuration(c.allotItemTime(window[anchor]), tuning.tolerance), q.pool.stage.dispatchLatency.value()/2)
		if c.score >= max(tuning.readyScore, tuning.skipScore) && !isTolerant {
			builder.reset()
			return Never
		}
		if c.score >= tuning.readyScore && isTolerant {
			q.commit(now, builder, c)
			return Never
		}
		builder.reset()
		anchor = c.nextAnchor
	}
	isIdle := len(builder.worker.batches) == 0
	if (isLateReady && len(q.waiting.backlog) == 0) || (isIdle && len(window) == 0) {
		q.fillLate(builder, maxRunTime)
		return Never
	}
	if len(window) == 0 || isStraggler || !isIdle {
		return Never
	}
	if releaseAt := q.dispatchedAt + min(time.Duration(tuning.gap*1e6), (window[0].key-q.dispatchedAt)/16); releaseAt > now {
		return releaseAt
	}
	c := q.buildCandidate(now, builder, 0, maxRunTime)
	q.commit(now, builder, c)
	return Never
}

func (q *deadlineQueue) commit(now time.Duration, builder *batchBuilder, c *candidate) {
	q.regroupBySize(c)
	q.waiting.removeAll(q.indexes)
	q.dispatchedAt = now
	q.lateCredit = min(q.lateCredit+scaleDuration(c.runTime, q.policy.tuning.lateShare), 1)
	tight := q.policy.plan.tightDeadline
	for _, request := range builder.requests {
		request.earlierWait += now - request.enqueuedAt
		if request.Deadline-request.addedAt <= tight+tight/8 {
			q.urgentNeed += max(float64(request.cost)/float64(max(q.plan.tightRunTime-q.plan.setup, request.cost)), 1/float64(q.pool.stage.maxBatch))
			q.plan.urgentWait.add(min(now-request.enqueuedAt, q.plan.tightRunTime))
		}
	}
}

func (q *deadlineQueue) demoteHopeless(startAt time.Duration) {
	for {
		q.waiting.refillWindow(q.windowSize())
		q.indexes = q.indexes[:0]
		for index, entry := range q.waiting.window {
			if entry.key >= startAt {
				break
			}
			if entry.request.hopelessAt < startAt {
				q.indexes = append(q.indexes, index)
				q.late.push(entry.request.Deadline, entry.request)
				q.lateWork += entry.request.cost
			}
		}
		if len(q.indexes) == 0 {
			return
		}
		q.waiting.removeAll(q.indexes)
	}
}

func (q *deadlineQueue) shedOverload(now time.Duration) {
	if now-q.shedCheckedAt < planInterval/2 {
		return
	}
	q.urgentRate += min(float64(now-q.shedCheckedAt)/2e8, 1) * (q.urgentNeed/float64(now-q.shedCheckedAt) - q.urgentRate)
	q.urgentNeed = 0
	q.shedCheckedAt = now
	limit := now + q.plan.efficientSlack
	workerCount := float64(len(q.pool.workers))
	excess := q.waiting.backlog.sumCostBefore(limit) - scaleDuration(min(q.plan.tightRunTime, q.plan.efficientSlack), q.policy.tuning.shedDelay*workerCount+2*math.Sqrt(workerCount))
	for _, entry := range q.waiting.window {
		if entry.key >= limit {
			break
		}
		excess += entry.cost
	}
	if excess <= 0 {
		q.calmAt = now
	}
	if now-q.calmAt < time.Duration(q.policy.tuning.x*1e6) {
		return
	}
	for excess > 0 {
		q.indexes = q.indexes[:0]
		for index, entry := range q.waiting.window {
			if entry.key >= limit || excess <= 0 {
				break
			}
			if request := entry.request; now-request.enqueuedAt+request.earlierWait > entry.key-now {
				q.indexes = append(q.indexes, index)
				q.late.push(request.Deadline, request)
				q.lateWork += request.cost
				excess -= request.cost
				q.policy.shedAt = now
			}
		}
		if len(q.indexes) == 0 {
			return
		}
		q.waiting.removeAll(q.indexes)
		q.waiting.refillWindow(q.windowSize())
	}
}

func (q *deadlineQueue) fillLate(builder *batchBuilder, maxRunTime time.Duration) (runTime time.Duration) {
	for len(q.late) > 0 && builder.hasRoomFor(q.late[0].request) {
		longer := builder.predictWith(q.late[0].request)
		if longer > maxRunTime && len(builder.requests) > 0 {
			break
		}
		runTime = longer
		builder.add(q.late.pop().request)
	}
	q.lateWork -= builder.itemSum
	return runTime
}

// limitBlocking returns the longest batch that keeps a worker available for urgent requests.
func (q *deadlineQueue) limitBlocking(builder *batchBuilder) time.Duration {
	limit := scaleDuration(q.plan.tightRunTime, q.policy.tuning.blocking)
	reserve := q.policy.tuning.reserve
	if builder.startDeviation > 0 {
		reserve = q.policy.tuning.prefetchReserve
	}
	missing := max(reserve*q.urgentRate*float64(limit), 1)
	for _, worker := range q.pool.workers {
		if worker != builder.worker && worker.isUsable() && !worker.health.isStraggler {
			if count := len(worker.batches); count == 0 || worker.batches[count-1].expectedAt <= builder.resultBase+limit {
				if missing--; missing <= 0 {
					return q.pool.stage.timeout / 4
				}
			}
		}
	}
	return max(limit, q.plan.tightRunTime)
}
