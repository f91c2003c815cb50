package scheduler

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/quota"
)

const (
	// The window holds windowBatches full batches: the urgent requests that are
	// passed over, a batch behind them, and a choice of document sizes.
	windowBatches = 6
	minWindowSize = 48
	// maxKeptItemTimeShare times the fixed cost of a batch bounds the item time that a
	// request keeps while it waits.
	maxKeptItemTimeShare = 5
	// A request is infeasible once it would be late even if the rest of the chain
	// took 1/infeasibilityTolerance less than predicted for it alone.
	infeasibilityTolerance = 16
	// A partial batch is held for at most 1/maxGapDivisor of its slack.
	maxGapDivisor = 16
	// The gap between partial batches is 1.03 times as long at half of the platform's limit, and 9 times at the limit.
	loadedGapFactor, loadedGapExponent = 8, 8
	// A batch is prefetched only if the uncertainty of its start is at most
	// this share of its item time.
	startDeviationShare = 0.15
	// A wait counts as a delay up to 1/recordedWaitDivisor of an urgent batch or, in
	// a small pool, up to recordedWaitGaps times the gap between two free workers. A
	// longer one is a backlog, and a reserve for it would shrink the batches that clear it.
	recordedWaitDivisor, recordedWaitGaps = 4, 3
	// varianceGain is the weight of one batch in stageMeters.urgentVariance.
	varianceGain = 0.02
)

// deadlineQueue orders requests by their latest start: the time at which their
// slack is 0. That order does not change as time passes.
//
// Serving it strictly would put an urgent request into every batch and so make
// every batch short. Instead the front is passed over until it fills a batch or
// has waited for about as long as that is worth.
type deadlineQueue struct {
	tuning     Tuning
	pool       *Pool
	plan       *stagePlan
	waiting    orderedQueue
	late       lateQueue
	long       longQueue
	background RequestHeap
	measuring  measuringBudget
	// The last batch of background began with lastBackgroundKey, at lastBackgroundAt. backloggedUntil follows one that had to wait for a worker.
	lastBackgroundKey, lastBackgroundAt, backloggedUntil time.Duration
	// isOverloaded means that the deferrals in waiting are those of an overload.
	isOverloaded bool
	// deferralBases holds, by stream and tier, the last result of assignDeferral plus half of its time.
	deferralBases [][quota.TierCount]time.Duration

	dispatchedAt time.Duration
	// Until heldUntil, no candidate is ready unless requests with a total need
	// of missingNeed arrive. This saves a search after most pushes.
	heldUntil   time.Duration
	missingNeed float64

	candidate candidate
}

func (q *deadlineQueue) Len() int {
	return q.waiting.length() + q.late.requests.length() + len(q.long.requests) + len(q.background)
}

func (q *deadlineQueue) windowSize() int {
	return max(windowBatches*q.pool.stage.maxBatch, minWindowSize)
}

func (q *deadlineQueue) SumLateWork(now time.Duration) (late, shed time.Duration) {
	return q.late.work + q.waiting.sumCostBefore(now) + q.long.requests.SumCostBefore(now), q.late.work
}

func (q *deadlineQueue) TakeAll() []*Request {
	q.late.work = 0
	return slices.Concat(q.waiting.takeAll(), q.late.requests.takeAll(), q.long.requests.TakeAll(), q.background.TakeAll())
}

func (q *deadlineQueue) DeleteFunc(matches func(*Request) bool) {
	q.waiting.deleteFunc(matches)
	q.long.requests.DeleteFunc(matches)
	q.background.DeleteFunc(matches)
	q.late.requests.deleteFunc(matches)
	q.late.work = q.late.requests.sumCostBefore(Never)
}

// predictAloneTime returns the time that request needs for the rest of its route, which has budget, if it neither waits nor shares a batch.
func (s *Stage) predictAloneTime(request *Request, budget *routeBudget) time.Duration {
	return s.plan.getSetup(request) + request.cost + budget.laterFixedTime + budget.laterCosts.ItemCost(request.document)
}

// Push divides what is left of the deadline anew, so time saved or lost at one
// stage is spread over all later ones.
func (q *deadlineQueue) Push(now time.Duration, request *Request) (stageDeadline time.Duration) {
	if request.IsBackground {
		return q.pushBackground(now, request)
	}
	stage, plan := q.pool.stage, q.plan
	budget := stage.selectBudget(request)
	aloneTime := stage.predictAloneTime(request, budget)
	latestStart := request.Deadline - aloneTime
	itemTime := budget.allotItemTime(latestStart - now)
	undelayedItemTime := min(budget.allotItemTime(latestStart-now+request.History.EarlierWait), maxKeptItemTimeShare*plan.batchCost)

	request.budget, request.infeasibleAt = budget, request.Deadline-aloneTime+aloneTime/infeasibilityTolerance
	// A request that kept more than a full batch takes would move to the late queue while it can still be on time.
	fullItemTime := time.Duration(stage.maxBatch-1) * stage.sumMeanItemCosts()
	request.keptItemTime = min(scaleDuration(undelayedItemTime, q.tuning.keptItemTime), fullItemTime)
	request.deferral = q.assignDeferral(now, request)
	if resultBase := now + stage.medianLatency.value(); request.class == plan.UrgentClass && request.infeasibleAt < resultBase {
		// It gets no planned batch. Without its delay, looser classes would keep no reserve for one as long.
		stage.delays.addSincePlan(request.Deadline-resultBase, request.History)
	}
	stageDeadline = now + plan.getSetup(request) + request.cost + itemTime
	request.isUnmeasured = q.isUnmeasured(now, request)
	if request.isUnmeasured || q.isLong(request) {
		q.long.requests.Push(latestStart+request.deferral, request)
		q.heldUntil = 0
		return stageDeadline
	}
	need := computeNeed(request.cost, request.cost+itemTime, q.pool.stage.maxBatch)
	q.missingNeed -= need
	if request.Tier != quota.TierSurplus {
		stage.classes[request.class].reservedWork += float64(request.cost) + need*float64(plan.batchCost)
	}
	if request.class == plan.UrgentClass {
		stage.urgentNeed += need
	}
	q.waiting.push(latestStart, request, q.windowSize())
	return stageDeadline
}

func (q *deadlineQueue) FillBatch(now time.Duration, builder *BatchBuilder) (retryAt time.Duration) {
	if now < q.heldUntil && q.missingNeed > 0 {
		return min(q.heldUntil, q.fillBackgroundBatch(now, builder))
	}
	q.heldUntil = 0
	q.followOverload(now)
	q.demoteInfeasible(now, builder.resultBase-builder.worker.linkDelay)
	q.shedOverload(now)
	q.candidate.begin(now, q, builder)

	isLateReady := q.late.isReady(now, builder.maxCount)
	if isLateReady && q.late.credit > 0 {
		q.late.credit -= q.late.fillBatch(builder, q.limitBlocking(builder))
		return Never
	}
	bestScore := q.findReadyCandidate()
	if q.tryFillLongBatch(now, builder, bestScore >= q.tuning.readyScore) {
		return Never
	}
	switch isIdle := len(builder.worker.batches) == 0; {
	case bestScore >= q.tuning.readyScore:
		if builder.startDeviation > q.candidate.computeMaxStartDeviation() {
			return Never
		}
		if builder.worker.takesFullBatches() && q.candidate.hasSpareTime() {
			return q.fillSpareBatch(now, isLateReady)
		}
		q.commitCandidate(now)
	case isLateReady || (isIdle && len(q.waiting.window) == 0 && q.late.requests.length() > 0):
		q.late.fillBatch(builder, q.limitBlocking(builder))
	default:
		// A partial batch can wait, and only uses a worker that would be idle.
		retryAt = q.fillBackgroundBatch(now, builder)
		if builder.count == 0 && isIdle && len(q.waiting.window) > 0 && (!builder.isStraggler || !builder.yieldsRequest(now, q.waiting.getRequest(0))) {
			retryAt = min(retryAt, q.fillPartialBatch(now, bestScore))
		}
		return retryAt
	}
	return Never
}

// findReadyCandidate tries anchors from the most to the least urgent, and
// returns the best score. If that is readyScore or more, q.candidate has it.
func (q *deadlineQueue) findReadyCandidate() (bestScore float64) {
	c := &q.candidate
	for anchor := c.findFirstAnchor(); anchor < len(q.waiting.window) && c.totalExcludedCount < maxExcludedCount; {
		anchor = c.build(anchor)
		if c.score >= q.tuning.readyScore || len(c.indexes) > 0 && c.mustDispatchNow() {
			return max(c.score, q.tuning.readyScore)
		}
		bestScore = max(bestScore, c.score)
	}
	return min(bestScore, q.tuning.readyScore) - 1e-9
}

// fillPartialBatch gives an idle worker the most urgent requests. With many
// idle workers that would send each request alone, at a cost to the platform
// and with no worker left for a burst, so partial batches are spaced out.
func (q *deadlineQueue) fillPartialBatch(now time.Duration, bestScore float64) (retryAt time.Duration) {
	gap := scaleDuration(q.tuning.dispatchGap, 1+loadedGapFactor*math.Pow(q.pool.stage.platformLoad, loadedGapExponent))
	gap = min(gap, (q.waiting.window[0].key-q.plan.getReserve(q.waiting.getRequest(0))-q.dispatchedAt)/maxGapDivisor)
	if now < q.dispatchedAt+gap {
		q.heldUntil, q.missingNeed = q.dispatchedAt+gap, q.tuning.readyScore-bestScore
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
	c, stage := &q.candidate, q.pool.stage
	q.addLateRequest()
	if c.runTime > q.plan.MaxBlockingTime {
		if c.maxRunTime = q.limitBlocking(c.builder); c.runTime > c.maxRunTime {
			c.build(c.anchor)
		}
	}
	stage.observeWait(now, c.getRequest(c.anchor), q.waiting.window[c.anchor].key)
	c.regroupBySize()
	if anchor := c.getRequest(c.anchor); anchor.class == q.plan.UrgentClass {
		stage.urgentWait.add(now, now-anchor.enqueuedAt)
		stage.urgentVariance += varianceGain * (c.computeVariance(c.runTime, c.costVariance) - stage.urgentVariance)
	}
	maxRecordedWait := max(q.plan.UrgentRunTime/recordedWaitDivisor, recordedWaitGaps*c.workerGap)
	for _, index := range c.indexes {
		request := c.getRequest(index)
		c.builder.Add(request)
		wait := now - request.enqueuedAt
		request.History.EarlierWait += wait
		if request.class == q.plan.UrgentClass {
			stage.delays.addSincePlan(request.Deadline-c.builder.resultBase+max(wait-maxRecordedWait, 0), request.History)
		}
		request.History.PlannedSlack = request.Deadline - c.builder.resultBase - c.runTime
	}
	q.waiting.removeAll(c.indexes)
	q.dispatchedAt = now
	q.late.earnCredit(c.runTime)
}

// limitBlocking returns the longest batch that the builder's worker may start.
// In a small pool, long batches on every worker would block an urgent arrival,
// so enough workers for the tightest class, plus their square root, stay on
// short batches.
func (q *deadlineQueue) limitBlocking(builder *BatchBuilder) time.Duration {
	urgentWorkers := q.pool.stage.urgentBatchRate * float64(q.plan.MaxBlockingTime)
	missing := q.tuning.reservedWorkers * max(urgentWorkers+q.countSpareRoots()*math.Sqrt(urgentWorkers), 1)
	soon := builder.resultBase + q.plan.MaxBlockingTime
	for _, worker := range q.pool.workers {
		if missing <= 0 {
			break
		}
		if worker.freeAt <= soon && worker != builder.worker {
			missing--
		}
	}
	if missing > 0 {
		return min(q.plan.MaxBlockingTime, q.pool.stage.computeMaxRunTime())
	}
	return q.pool.stage.computeMaxRunTime()
}
