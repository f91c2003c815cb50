package scheduler

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/predictor"
)

const (
	// The plan is updated after planInterval and planPushes pushes, or after maxPlanAge.
	planInterval, maxPlanAge = 25 * time.Millisecond, 200 * time.Millisecond
	planPushes               = 128
	// batchOverhead is what a batch costs the platform, whatever the handler does.
	batchOverhead = 100 * time.Microsecond
	// minRunTime is the shortest batch time that a request can insist on.
	minRunTime = 20 * batchOverhead
	// minItemTimeShare times the setup cost is the least item time of any batch
	// that has requests to fill it with.
	minItemTimeShare = 0.3
	// efficientItemTimeShare times the setup cost is the item time from which a
	// larger batch saves little.
	efficientItemTimeShare = 6
	// baseDelayQuantile of a delay is taken to be unavoidable.
	baseDelayQuantile = 0.1
	// A delay above 1/tailDivisor of the slack is in the tail.
	tailDivisor = 4
	// Slack beyond 1/maxReserveDivisor of the total is unused, and no reserve.
	maxReserveDivisor = 3
)

// chainPlan is what the policy derives from the cost model, the measured delays
// and the prices.
type chainPlan struct {
	stages    []stagePlan
	updatedAt time.Duration
	pushCount int
	// fixedTime is the shortest time through the chain, without item costs.
	fixedTime time.Duration
	// urgentClass is the index of the tightest class in use, or -1.
	urgentClass int
}

// stagePlan describes the rest of the chain as seen from one stage. Item time
// is the part of a batch's run time that a request grants to the other items.
type stagePlan struct {
	profile *predictor.Profile
	setup   time.Duration
	// laterFixedTime is the shortest time from this stage's result to Finish, without item costs.
	laterFixedTime time.Duration
	minItemTime    time.Duration
	// efficientSlack affords efficient batches at this stage and all later ones.
	efficientSlack time.Duration

	// A typical request of the tightest class arrives with urgentSlack, runs for
	// urgentRunTime, and keeps reserve for delays.
	urgentSlack, urgentRunTime, reserve time.Duration
	// urgentVariance is the mean variance of that run time, which delays includes.
	urgentVariance float64
	// urgentWait is the queue time of those requests of that class that lead a batch.
	urgentWait movingAverage
	// maxBlockingTime is how long the tightest class can wait for a worker.
	maxBlockingTime time.Duration

	// itemTimes maps slack to this stage's item time.
	itemTimes gridCurve
	// delays holds, for the tightest class, the time from the predicted result of
	// this stage to the start of the next batch, or to Finish.
	delays delayHistogram
}

func newChainPlan(stageCount int) chainPlan {
	return chainPlan{stages: make([]stagePlan, stageCount), updatedAt: -Never}
}

// countPush reports whether an update is due.
func (c *chainPlan) countPush(now time.Duration) bool {
	c.pushCount++
	return now-c.updatedAt >= maxPlanAge || (now-c.updatedAt >= planInterval && c.pushCount >= planPushes)
}

func (p *deadlinePolicy) updatePlan(now time.Duration) {
	elapsed := now - p.plan.updatedAt
	p.plan.updatedAt, p.plan.pushCount = now, 0
	p.load.update(now, elapsed, p.scheduler, p.tuning.priceGain, p.plan.computeTailRisk())
	for index, stage := range p.scheduler.stages {
		current := &p.plan.stages[index]
		current.profile, current.setup = stage.profile(), stage.profile().SetupCost()
		// One prefetched batch cannot hide a latency that exceeds its run time.
		current.minItemTime = max(scaleDuration(current.setup, minItemTimeShare), max(minRunTime, stage.medianLatency.value())-current.setup)
		current.delays.decay(elapsed)
	}
	p.planItemTimes()
	p.planUrgentBatches(now)
}

// planItemTimes solves the budget problem of each stage, from the last to the first.
func (p *deadlinePolicy) planItemTimes() {
	stages := p.scheduler.stages
	var requestWork, fixedTime time.Duration
	for _, stage := range stages {
		requestWork += stage.meanItemCost.value() + (stage.profile().SetupCost()+batchOverhead)/time.Duration(stage.maxBatch)
	}
	var cost, laterCost gridCurve
	for index, stage := range slices.Backward(stages) {
		current := &p.plan.stages[index]
		baseDelay := current.delays.findQuantile(baseDelayQuantile)
		if index == len(stages)-1 {
			current.delays.computeMissRisk(baseDelay, &laterCost)
		} else {
			current.delays.applyDelay(baseDelay, &cost, &laterCost)
		}
		itemCost := float64(max(stage.meanItemCost.value(), 1))
		problem := budgetProblem{
			setupCost: p.load.stages[index].getPrice() * float64(current.setup+stage.estimateBatchOverhead()) / float64(max(requestWork, 1)),
			itemCost:  itemCost, minItemTime: float64(current.minItemTime), fullItemTime: float64(stage.maxBatch-1) * itemCost,
		}
		problem.solve(&laterCost, &current.itemTimes, &cost)
		current.laterFixedTime = fixedTime + baseDelay
		fixedTime = current.laterFixedTime + current.setup
	}
	p.plan.fixedTime = fixedTime + stages[0].medianLatency.value()
}

// planUrgentBatches follows a typical request of the tightest class through the
// chain. A class that cannot be on time at all is ignored.
func (p *deadlinePolicy) planUrgentBatches(now time.Duration) {
	plan := &p.plan
	slack := time.Hour
	if plan.urgentClass = p.findTightestClass(now, plan.fixedTime); plan.urgentClass >= 0 {
		class := &p.classes[plan.urgentClass]
		deadline := class.deadline.value()
		slack = deadline - plan.fixedTime - p.computeMargin(class, deadline)
	}
	for _, stage := range p.scheduler.stages {
		slack -= stage.meanItemCost.value()
	}
	totalSlack := slack
	for index, stage := range p.scheduler.stages {
		current := &plan.stages[index]
		itemTime := current.allotItemTime(slack)
		current.urgentSlack, current.urgentRunTime = slack, current.setup+stage.meanItemCost.value()+itemTime
		slack -= itemTime
	}
	reserve := max(min(slack, totalSlack/maxReserveDivisor), 0)
	efficientSlack := reserve
	for index, stage := range slices.Backward(p.scheduler.stages) {
		current, itemCost := &plan.stages[index], stage.meanItemCost.value()
		efficientSlack += min(efficientItemTimeShare*(current.setup+batchOverhead), time.Duration(stage.maxBatch-1)*itemCost)
		current.reserve, current.efficientSlack = reserve, efficientSlack
		current.maxBlockingTime = max(min(current.urgentRunTime, totalSlack-reserve), current.setup+itemCost+current.minItemTime)
	}
}

// computeTailRisk returns the share of the tightest class that meets a delay
// which only a large part of its slack would cover.
func (c *chainPlan) computeTailRisk() (risk float64) {
	slack := c.stages[0].urgentSlack
	for index := range c.stages {
		delays := &c.stages[index].delays
		base := delays.findQuantile(baseDelayQuantile)
		risk += delays.computeShareBetween(base+slack/tailDivisor, base+slack)
	}
	return risk
}

// allotItemTime returns this stage's part of slack, which is at least minItemTime.
func (p *stagePlan) allotItemTime(slack time.Duration) time.Duration {
	return time.Duration(p.itemTimes.evaluate(float64(slack)))
}
