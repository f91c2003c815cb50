package scheduler

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/predictor"
)

const (
	planInterval = 10 * time.Millisecond
	// batchOverhead is what a batch costs the platform, whatever the handler does.
	batchOverhead = 100 * time.Microsecond
	// minRunTime is the shortest batch time that a request can insist on.
	minRunTime = 20 * batchOverhead
	// minItemTimeShare times the setup cost is the least item time of any batch
	// that has requests to fill it with. Overload raises the factor to 1.
	minItemTimeShare = 0.3
	// efficientItemTimeShare times the setup cost is the item time from which a
	// larger batch saves little.
	efficientItemTimeShare = 6
	// fullBatchDeviations allows for a full batch of requests that cost more than
	// the mean, if the standard deviation of one cost is about that mean.
	fullBatchDeviations = 4
	// waitFactor times the mean wait of urgent requests is reserved for each later stage.
	waitFactor = 1.75
	// outcomeDeviations of the commit delay are reserved at the end of the chain.
	outcomeDeviations = 2
	// ownCostDeviations is reserved on top of a request's own cost at each later
	// stage, because the error of one large document does not average out.
	ownCostDeviations = 1.5
)

// chainPlan is what the policy derives from the cost model and the measured
// delays, once per planInterval.
type chainPlan struct {
	stages    []stagePlan
	updatedAt time.Duration
	// fixedTime is the time through the chain of a lone request without item costs.
	fixedTime time.Duration
	// urgentClass is the index of the tightest class in use, or -1.
	urgentClass int
	levels      []float64
}

// stagePlan describes the rest of the chain as seen from one stage. Item time
// is the part of a batch's run time that a request grants to the other items.
type stagePlan struct {
	profile *predictor.Profile
	setup   time.Duration
	// laterFixedTime runs from this stage's result to Finish, without item costs and waits.
	laterFixedTime time.Duration
	// laterWait is reserved for the queues of the later stages and for a slow commit.
	laterWait time.Duration
	// urgentWait is the queue time of the tightest class at this stage.
	urgentWait movingAverage
	// urgentRunTime is the batch time of the tightest class at this stage.
	urgentRunTime time.Duration
	// maxBlockingTime is how long the tightest class can wait for a worker.
	maxBlockingTime time.Duration
	minItemTime     time.Duration
	// efficientSlack affords efficient batches at this stage and all later ones.
	efficientSlack time.Duration
	// ownCostFactor converts an item cost into the time reserved for it.
	ownCostFactor float64

	// Stages get item time in proportion to weight, up to fullItemTime.
	weight, fullItemTime float64
	// budgetCurve maps slack to this stage's item time; it is never empty after an update.
	budgetCurve []budgetPoint
}

// budgetPoint starts a linear segment of a budget curve.
type budgetPoint struct{ slack, itemTime, slope float64 }

func newChainPlan(stageCount int) chainPlan {
	return chainPlan{stages: make([]stagePlan, stageCount), updatedAt: -Never}
}

func (p *deadlinePolicy) updatePlan(now time.Duration) {
	plan := &p.plan
	p.load.update(now, now-plan.updatedAt, p.scheduler.stages, &p.tuning)
	plan.updatedAt = now
	fixedTime := p.scheduler.outcomeDelay.value()
	outcomeAllowance := scaleDuration(p.scheduler.outcomeDelay.deviation(), outcomeDeviations)
	wait, efficientSlack := outcomeAllowance, time.Duration(0)
	for index, stage := range slices.Backward(p.scheduler.stages) {
		current := &plan.stages[index]
		current.readCosts(stage, math.Exp(p.load.stages[index].logPrice), p.load.pressure)
		efficientSlack += min(efficientItemTimeShare*(current.setup+batchOverhead), time.Duration(stage.maxBatch-1)*stage.meanItemCost.value())
		current.laterFixedTime, current.laterWait, current.efficientSlack = fixedTime, wait, efficientSlack
		plan.buildBudgetCurve(index)
		fixedTime += current.setup + stage.dispatchLatency.value() + stage.entryDelay.value()
		wait += scaleDuration(current.urgentWait.value(), waitFactor)
	}
	plan.fixedTime = fixedTime
	p.planUrgentBatches(now, wait)
}

// readCosts sets the stage's weight. A batch of b items has a setup cost of
// setup/b per item and an item time of b*itemCost, so the total setup cost for a
// given slack is least when item times are proportional to sqrt(setup*itemCost).
func (p *stagePlan) readCosts(stage *stage, price, pressure float64) {
	itemCost, latency := float64(max(stage.meanItemCost.value(), 1)), stage.dispatchLatency.value()
	p.profile, p.setup = stage.profile(), stage.profile().SetupCost()
	_, itemVariance := p.profile.Variances()
	p.weight = price * math.Sqrt(float64(p.setup+stage.estimateBatchOverhead())*itemCost)
	others := float64(stage.maxBatch - 1)
	p.fullItemTime = (others + fullBatchDeviations*math.Sqrt(others)) * itemCost
	p.ownCostFactor = 1 + ownCostDeviations*math.Sqrt(itemVariance)
	// One prefetched batch cannot hide a latency that exceeds its run time.
	p.minItemTime = max(scaleDuration(p.setup, minItemTimeShare+pressure*(1-minItemTimeShare)), max(minRunTime, latency)-p.setup)
}

// planUrgentBatches follows a typical request of the tightest class through the
// chain. A class that cannot be on time at all is ignored.
func (p *deadlinePolicy) planUrgentBatches(now, wait time.Duration) {
	plan := &p.plan
	slack := time.Hour
	if plan.urgentClass = p.findTightestClass(now, plan.fixedTime); plan.urgentClass >= 0 {
		class := &p.classes[plan.urgentClass]
		deadline := class.deadline.value()
		slack = deadline - plan.fixedTime - p.computeReserve(class, deadline, wait)
	}
	for _, stage := range p.scheduler.stages {
		slack -= stage.meanItemCost.value()
	}
	totalSlack := slack
	for index, stage := range p.scheduler.stages {
		current := &plan.stages[index]
		itemTime := current.allotItemTime(slack)
		slack -= itemTime
		current.urgentRunTime = current.setup + stage.meanItemCost.value() + max(itemTime, current.minItemTime)
		current.maxBlockingTime = max(min(current.urgentRunTime, totalSlack), current.setup+stage.meanItemCost.value()+current.minItemTime)
	}
}

// buildBudgetCurve divides slack between the stage at index and the later ones
// by water-filling: at level x each stage gets min(x*weight, fullItemTime).
// Slack beyond full batches everywhere is divided in proportion to fullItemTime.
func (c *chainPlan) buildBudgetCurve(index int) {
	stages := c.stages[index:]
	own := &stages[0]
	c.levels = append(c.levels[:0], 0)
	var totalFullItemTime float64
	for i := range stages {
		c.levels = append(c.levels, stages[i].fullItemTime/stages[i].weight)
		totalFullItemTime += stages[i].fullItemTime
	}
	slices.Sort(c.levels)
	own.budgetCurve = own.budgetCurve[:0]
	for _, level := range slices.Compact(c.levels) {
		point := budgetPoint{itemTime: min(level*own.weight, own.fullItemTime), slope: own.fullItemTime / max(totalFullItemTime, 1)}
		for i := range stages {
			point.slack += min(level*stages[i].weight, stages[i].fullItemTime)
		}
		if count := len(own.budgetCurve); count > 0 {
			previous := &own.budgetCurve[count-1]
			previous.slope = (point.itemTime - previous.itemTime) / max(point.slack-previous.slack, 1)
		}
		own.budgetCurve = append(own.budgetCurve, point)
	}
}

// allotItemTime returns this stage's part of slack.
func (p *stagePlan) allotItemTime(slack time.Duration) time.Duration {
	value := float64(max(slack, 0))
	index := len(p.budgetCurve) - 1
	if value < p.budgetCurve[index].slack {
		for index = 0; value >= p.budgetCurve[index+1].slack; index++ {
		}
	}
	point := &p.budgetCurve[index]
	return time.Duration(point.itemTime + (value-point.slack)*point.slope)
}
