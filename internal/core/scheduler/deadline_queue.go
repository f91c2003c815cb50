package scheduler

import (
	"math"
	"time"
)

const (
	// The window holds windowBatches full batches: the urgent requests that are
	// passed over, a batch behind them, and a choice of document sizes.
	windowBatches = 6
	minWindowSize = 48
	// maxKeptItemTimeShare times the setup cost bounds the item time that a
	// request keeps while it waits.
	maxKeptItemTimeShare = 5
	// A request is hopeless once it would be late even if the rest of the chain
	// took 1/hopelessTolerance less than predicted for it alone.
	hopelessTolerance = 16
	// A partial batch is held for at most 1/maxGapDivisor of its slack.
	maxGapDivisor = 16
	// A batch is prefetched only if the uncertainty of its start is at most
	// this share of its item time.
	startDeviationShare = 0.15
	// A wait counts as a delay up to 1/recordedWaitDivisor of an urgent batch or, in
	// a small pool, up to recordedWaitGaps times the gap between two free workers. A
	// longer one is a backlog, and a reserve for it would shrink the batches that clear it.
	recordedWaitDivisor, recordedWaitGaps = 4, 3
	// varianceGain is the weight of one batch in stagePlan.urgentVariance.
	varianceGain = 0.02
	// A batch is planned to take at most 1/timeoutDivisor of the batch timeout.
	timeoutDivisor = 4
)

// deadlineQueue orders requests by their latest start: the time at which their
// slack is 0. That order does not change as time passes.
//
// Serving it strictly would put an urgent request into every batch and so make
// every batch short. Instead the front is passed over until it fills a batch or
// has waited for about as long as that is worth.
type deadlineQueue struct {
	policy  *deadlinePolicy
	pool    *pool
	plan    *stagePlan
	waiting orderedQueue
	late    lateLane

	dispatchedAt time.Duration
	// Until heldUntil, no candidate is ready unless requests with a total need
	// of missingNeed arrive. This saves a search after most pushes.
	heldUntil   time.Duration
	missingNeed float64

	candidate candidate
}

func (q *deadlineQueue) length() int { return q.waiting.length() + q.late.requests.length() }

func (q *deadlineQueue) windowSize() int {
	return max(windowBatches*q.pool.stage.maxBatch, minWindowSize)
}

func (q *deadlineQueue) sumLateWork(now time.Duration) time.Duration {
	return q.late.work + q.waiting.sumCostBefore(now)
}

// push divides what is left of the deadline anew, so time saved or lost at one
// stage is spread over all later ones.
func (q *deadlineQueue) push(now time.Duration, request *Request) {
	p, plan := q.policy, q.plan
	if request.class == 0 {
		request.class = computeClassIndex(p.getNominalDeadline(request))
	}
	class := &p.classes[request.class]
	if request.stage == 0 {
		class.activeAt = now
		class.deadline.add(now, max(request.totalTime(), 0))
		p.load.observeArrival(request.cost, request.totalTime()-p.plan.fixedTime)
	}
	if p.plan.countPush(now) {
		p.updatePlan(now)
	}
	aloneTime := plan.setup + request.cost + plan.laterFixedTime
	for i := int(request.stage) + 1; i < len(p.plan.stages); i++ {
		aloneTime += p.plan.stages[i].profile.TypicalItemCost(request.document)
	}
	latestStart := request.Deadline - aloneTime - p.computeMargin(class, request.totalTime())
	itemTime := plan.allotItemTime(latestStart - now)
	undelayedItemTime := min(plan.allotItemTime(latestStart-now+request.earlierWait), maxKeptItemTimeShare*plan.setup)

	request.hopelessAt = request.Deadline - aloneTime + aloneTime/hopelessTolerance
	request.keptItemTime = scaleDuration(undelayedItemTime, p.tuning.keptItemTime)
	request.stageDeadline = now + plan.setup + request.cost + itemTime
	need := computeNeed(request.cost, request.cost+itemTime, q.pool.stage.maxBatch)
	q.missingNeed -= need
	if int(request.class) == p.plan.urgentClass {
		p.load.stages[request.stage].urgentNeed += need
	}
	q.waiting.push(latestStart, request, q.windowSize())
}

func (q *deadlineQueue) fillBatch(now time.Duration, builder *batchBuilder) (retryAt time.Duration) {
	if now < q.heldUntil && q.missingNeed > 0 {
		return q.heldUntil
	}
	q.heldUntil = 0
	q.demoteHopeless(builder.resultBase)
	q.shedOverload(now)
	q.candidate.begin(now, q, builder)

	isLateReady := q.late.isReady(now, builder.maxCount)
	if isLateReady && q.late.credit > 0 {
		q.late.credit -= q.late.fillBatch(builder, q.limitBlocking(builder))
		return Never
	}
	bestScore := q.findReadyCandidate()
	switch isIdle := len(builder.worker.batches) == 0; {
	case bestScore >= q.policy.tuning.readyScore:
		if q.candidate.toleratesStart() {
			q.commitCandidate(now)
		}
	case isLateReady || (isIdle && len(q.waiting.window) == 0):
		q.late.fillBatch(builder, q.limitBlocking(builder))
	case isIdle && !builder.isStraggler:
		return q.fillPartialBatch(now, bestScore)
	}
	return Never
}

// findReadyCandidate tries anchors from the most to the least urgent, and
// returns the best score. If that is readyScore or more, q.candidate has it.
func (q *deadlineQueue) findReadyCandidate() (bestScore float64) {
	c := &q.candidate
	for anchor := c.findFirstAnchor(); anchor < len(q.waiting.window); {
		anchor = c.build(anchor)
		if c.score >= q.policy.tuning.readyScore || c.isLastChance() {
			return max(c.score, q.policy.tuning.readyScore)
		}
		bestScore = max(bestScore, c.score)
	}
	return min(bestScore, q.policy.tuning.readyScore) - 1e-9
}

// fillPartialBatch gives an idle worker the most urgent requests. With many
// idle workers that would send each request alone, at a cost to the platform
// and with no worker left for a burst, so partial batches are spaced out.
func (q *deadlineQueue) fillPartialBatch(now time.Duration, bestScore float64) (retryAt time.Duration) {
	gap := min(q.policy.tuning.dispatchGap, (q.waiting.window[0].key-q.plan.reserve-q.dispatchedAt)/maxGapDivisor)
	if now < q.dispatchedAt+gap {
		q.heldUntil, q.missingNeed = q.dispatchedAt+gap, q.policy.tuning.readyScore-bestScore
		return q.heldUntil
	}
	if q.candidate.anchor != 0 {
		q.candidate.build(0)
	}
	q.commitCandidate(now)
	return Never
}

// commitCandidate moves the candidate's requests from the window to the builder.
func (q *deadlineQueue) commitCandidate(now time.Duration) {
	c := &q.candidate
	if c.runTime > q.plan.maxBlockingTime {
		if c.maxRunTime = q.limitBlocking(c.builder); c.runTime > c.maxRunTime {
			c.build(c.anchor)
		}
	}
	q.policy.load.observeWait(now, c.getRequest(c.anchor), q.waiting.window[c.anchor].key, q.plan)
	c.regroupBySize()
	if anchor := c.getRequest(c.anchor); int(anchor.class) == q.policy.plan.urgentClass {
		q.plan.urgentWait.add(now, now-anchor.enqueuedAt)
		q.plan.urgentVariance += varianceGain * (c.computeVariance(c.runTime, c.costSquares) - q.plan.urgentVariance)
	}
	maxRecordedWait := max(q.plan.urgentRunTime/recordedWaitDivisor, recordedWaitGaps*c.workerGap)
	for _, index := range c.indexes {
		request := c.getRequest(index)
		c.builder.add(request)
		wait := now - request.enqueuedAt
		request.earlierWait += wait
		q.policy.recordDelay(request, c.builder.resultBase-max(wait-maxRecordedWait, 0))
		request.plannedStage, request.plannedAt = uint8(request.stage), c.builder.resultBase+c.runTime
	}
	q.waiting.removeAll(c.indexes)
	q.dispatchedAt = now
	q.late.earnCredit(c.runTime)
}

// limitBlocking returns the longest batch that the builder's worker may start.
// In a small pool, long batches on every worker would block an urgent arrival,
// so enough workers for the tightest class, plus their square root, stay on
// short batches.
func (q *deadlineQueue) limitBlocking(builder *batchBuilder) time.Duration {
	urgentWorkers := q.policy.load.stages[q.pool.stage.index].urgentBatchRate * float64(q.plan.maxBlockingTime)
	missing := q.policy.tuning.reservedWorkers * max(urgentWorkers+math.Sqrt(urgentWorkers), 1)
	soon := builder.resultBase + q.plan.maxBlockingTime
	for _, worker := range q.pool.workers {
		if missing <= 0 {
			break
		}
		if worker.freeAt <= soon && worker != builder.worker {
			missing--
		}
	}
	if missing > 0 {
		return min(q.plan.maxBlockingTime, q.pool.stage.timeout/timeoutDivisor)
	}
	return q.pool.stage.timeout / timeoutDivisor
}
