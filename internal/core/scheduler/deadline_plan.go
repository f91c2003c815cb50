package scheduler

import (
	"slices"
	"time"
)

const (
	// BatchOverhead is what a batch costs the platform, whatever the handler does.
	BatchOverhead = 100 * time.Microsecond
	// minRunTime is the shortest batch time that a request can insist on.
	minRunTime = 20 * BatchOverhead
	// maxUrgentBatchRate, per second, bounds the tightest class's batches at one stage,
	// because each batch costs the dispatcher two messages however many workers are idle.
	maxUrgentBatchRate = 4500
	// minItemTimeShare times the setup cost is the least item time of any batch
	// that has requests to fill it with.
	minItemTimeShare = 0.1
	// efficientItemTimeShare times the fixed cost of a batch is the item time from which a
	// larger batch saves little.
	efficientItemTimeShare = 6
	// baseDelayQuantile of a delay is taken to be unavoidable.
	baseDelayQuantile = 0.1
	// A delay above 1/tailDivisor of the slack is in the tail.
	tailDivisor = 4
	// Slack beyond 1/maxReserveDivisor of the total is unused, and no reserve.
	maxReserveDivisor = 3
)

// planItemTimes solves the budget problem of each stage, from the last to the first.
func (p *Planner) planItemTimes() {
	var requestWork, fixedTime time.Duration
	for _, stage := range p.stages {
		requestWork += stage.measured.MeanItemCost + (stage.costs.SetupCost()+BatchOverhead)/time.Duration(stage.maxBatch)
	}
	var cost, laterCost gridCurve
	delays := p.outcomeDelays
	for index, stage := range slices.Backward(p.stages) {
		baseDelay := delays.findQuantile(baseDelayQuantile)
		if index == len(p.stages)-1 {
			delays.computeMissRisk(baseDelay, &laterCost)
		} else {
			delays.applyDelay(baseDelay, &cost, &laterCost)
		}
		setup, latency, itemCost := stage.costs.SetupCost(), stage.measured.MedianLatency, float64(max(stage.measured.MeanItemCost, 1))
		// One prefetched batch cannot hide a latency that exceeds its run time.
		stage.budget.MinItemTime = max(scaleDuration(setup, minItemTimeShare), max(minRunTime, latency)-setup,
			scaleDuration(time.Second, stage.measured.UrgentDemand/maxUrgentBatchRate)-stage.measured.MeanItemCost/2)
		problem := budgetProblem{
			setupCost: stage.getPrice() * float64(setup+estimateBatchOverhead(latency, stage.measured.MeanOverrun)) / float64(max(requestWork, 1)),
			itemCost:  itemCost, minItemTime: float64(stage.budget.MinItemTime), fullItemTime: float64(stage.maxBatch-1) * itemCost,
		}
		problem.solve(&laterCost, &stage.itemTimes, &cost)
		stage.budget.ItemTimes, stage.budget.LaterFixedTime = stage.itemTimes.pack(), fixedTime+baseDelay
		fixedTime = stage.budget.LaterFixedTime + setup
		delays = unpackHistogram(&stage.measured.Delays)
	}
	p.budget.FixedTime = fixedTime + p.stages[0].measured.MedianLatency
}

// findUrgentClass returns the tightest class that any stage reports, and its mean deadline.
func (p *Planner) findUrgentClass() (class uint8, deadline time.Duration) {
	class, deadline = noClass, time.Hour
	for _, stage := range p.stages {
		if stage.measured.UrgentClass < class {
			class, deadline = stage.measured.UrgentClass, stage.measured.UrgentDeadline
		}
	}
	return class, deadline
}

// planUrgentBatches follows a typical request of the tightest class through the chain.
func (p *Planner) planUrgentBatches() {
	class, slack := p.findUrgentClass()
	if p.budget.UrgentClass = class; class != noClass {
		slack -= p.budget.FixedTime
	}
	for _, stage := range p.stages {
		slack -= stage.measured.MeanItemCost
	}
	totalSlack := slack
	for _, stage := range p.stages {
		itemTime := time.Duration(stage.itemTimes.evaluate(float64(slack)))
		stage.budget.UrgentSlack, stage.budget.UrgentRunTime = slack, stage.costs.SetupCost()+stage.measured.MeanItemCost+itemTime
		slack -= itemTime
	}
	reserve := max(min(slack, totalSlack/maxReserveDivisor), 0)
	efficientSlack := reserve
	for _, stage := range slices.Backward(p.stages) {
		budget, setup, itemCost := &stage.budget, stage.costs.SetupCost(), stage.measured.MeanItemCost
		efficientSlack += min(efficientItemTimeShare*(setup+estimateBatchOverhead(stage.measured.MedianLatency, stage.measured.MeanOverrun)), time.Duration(stage.maxBatch-1)*itemCost)
		budget.Reserve, budget.EfficientSlack = reserve, efficientSlack
		budget.MaxBlockingTime = max(min(budget.UrgentRunTime, totalSlack-reserve), setup+itemCost+budget.MinItemTime)
	}
}

// computeTailRisk returns the share of the tightest class that meets a delay
// which only a large part of its slack would cover.
func (p *Planner) computeTailRisk() (risk float64) {
	slack, delays := p.stages[0].budget.UrgentSlack, p.outcomeDelays
	for _, stage := range slices.Backward(p.stages) {
		base := delays.findQuantile(baseDelayQuantile)
		risk += delays.computeShareBetween(base+slack/tailDivisor, base+slack)
		delays = unpackHistogram(&stage.measured.Delays)
	}
	return risk
}
