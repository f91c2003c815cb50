package scheduler

import (
	"math"
	"slices"
	"time"
)

const (
	planInterval = 10 * time.Millisecond
	// batchOverhead is what a batch costs the platform, whatever the handler does.
	batchOverhead = 100 * time.Microsecond
	// fullBatchFactor allows for requests that are larger than the stage's mean.
	fullBatchFactor = 1.5
)

type chainPlan struct {
	stages    []stagePlan
	updatedAt time.Duration
	// tightDeadline is the shortest deadline that requests have had recently.
	tightDeadline, fixedTime time.Duration
	utilization, spareMargin float64
	levels                   []float64
}

type stagePlan struct {
	setup time.Duration
	// transit is the unavoidable time from this stage's result to Finish, without item costs.
	transit time.Duration
	// laterWait is the expected queue time at the later stages.
	laterWait                                  time.Duration
	urgentWait                                 movingAverage
	weight, fullTime                           float64
	utilization, logPrice, demand, sampledWork float64
	itemRisk                                   float64
	curve                                      []budgetPoint
	efficientSlack                             time.Duration
	tightRunTime                               time.Duration
}

// budgetPoint starts a linear segment of the map from slack to item time.
type budgetPoint struct{ slack, itemTime, slope float64 }

func newChainPlan(stageCount int) chainPlan {
	return chainPlan{stages: make([]stagePlan, stageCount), updatedAt: -Never}
}

func (p *deadlinePolicy) updatePlan(now time.Duration) {
	plan, s := &p.plan, p.scheduler
	if now-plan.updatedAt < planInterval {
		return
	}
	elapsed := float64(now - plan.updatedAt)
	plan.updatedAt = now
	utilization, meanUtilization := 0.0, 0.0
	for index, stage := range s.stages {
		current := &plan.stages[index]
		current.demand += min(elapsed/2e8, 1) * ((stage.demand.totalWork-current.sampledWork)/elapsed - current.demand)
		current.sampledWork = stage.demand.totalWork
		demand := current.demand + float64(stage.queuedWork)/1e9
		current.utilization = (demand + 0.3*math.Sqrt(demand)) / float64(max(len(s.getPool(stage, 0).workers), 1))
		utilization = max(utilization, current.utilization)
		meanUtilization += current.utilization / float64(len(s.stages))
	}
	plan.utilization = utilization
	for index := range plan.stages {
		current := &plan.stages[index]
		target := min(max(p.tuning.boost*(current.utilization-meanUtilization), -p.tuning.priceMax), p.tuning.priceMax)
		current.logPrice += min(elapsed/5e8, 1) * (target - current.logPrice)
	}
	plan.spareMargin = min(max(2*(p.tuning.spareAt-utilization), 0), p.tuning.spare)
	transit, laterWait := s.outcomeDelay.value(), time.Duration(0)
	var ownCost, efficientSlack time.Duration
	for index, stage := range slices.Backward(s.stages) {
		current := &plan.stages[index]
		itemCost := float64(max(stage.meanItemCost.value(), 1))
		current.setup, current.transit, current.laterWait = stage.profile().SetupCost(), transit, laterWait
		current.weight = math.Sqrt(float64(current.setup+batchOverhead+stage.dispatchLatency.value()/2) * itemCost)
		current.weight *= math.Exp(current.logPrice)
		current.fullTime = fullBatchFactor * float64(stage.maxBatch-1) * itemCost
		_, itemVariance := stage.profile().Variances()
		current.itemRisk = 1 + p.tuning.ownDeviations*math.Sqrt(itemVariance)
		efficientSlack += time.Duration(min(p.tuning.efficient*float64(current.setup+batchOverhead), current.fullTime/fullBatchFactor))
		current.efficientSlack = efficientSlack
		plan.buildCurve(index)
		transit += current.setup + stage.dispatchLatency.value() + stage.entryDelay.value()
		laterWait += scaleDuration(current.urgentWait.value(), p.tuning.waitPlan)
		ownCost += stage.meanItemCost.value()
	}
	plan.tightDeadline, plan.fixedTime = Never, transit
	var slack time.Duration
	for i := range p.classes.classes {
		if class := &p.classes.classes[i]; class.isUsed && now-class.activeAt < classIdleTimeout && class.deadline.value() > transit {
			plan.tightDeadline = class.deadline.value()
			slack = scaleDuration(plan.tightDeadline-transit, 1-p.getMargin(class)) - laterWait - ownCost
			break
		}
	}
	for index, stage := range s.stages {
		current := &plan.stages[index]
		itemTime := current.allotItemTime(slack)
		slack -= itemTime
		current.tightRunTime = current.setup + stage.meanItemCost.value() + max(itemTime, scaleDuration(current.setup, p.tuning.minItemTime))
		if plan.tightDeadline == Never {
			current.tightRunTime = Never / 16
		}
	}
}

// buildCurve divides slack between stage index and the later ones.
func (c *chainPlan) buildCurve(index int) {
	stages := c.stages[index:]
	own := &stages[0]
	c.levels = append(c.levels[:0], 0)
	var totalFullTime float64
	for i := range stages {
		c.levels = append(c.levels, stages[i].fullTime/stages[i].weight)
		totalFullTime += stages[i].fullTime
	}
	slices.Sort(c.levels)
	own.curve = own.curve[:0]
	for _, level := range slices.Compact(c.levels) {
		point := budgetPoint{itemTime: min(level*own.weight, own.fullTime), slope: own.fullTime / max(totalFullTime, 1)}
		for i := range stages {
			point.slack += min(level*stages[i].weight, stages[i].fullTime)
		}
		if count := len(own.curve); count > 0 {
			previous := &own.curve[count-1]
			previous.slope = (point.itemTime - previous.itemTime) / max(point.slack-previous.slack, 1)
		}
		own.curve = append(own.curve, point)
	}
}

// allotItemTime returns the share of slack that other items of the batch may take.
func (p *stagePlan) allotItemTime(slack time.Duration) time.Duration {
	value := float64(max(slack, 0))
	index := len(p.curve) - 1
	if index > 0 && value < p.curve[1].slack {
		index = 0
	}
	for p.curve[index].slack > value {
		index--
	}
	point := &p.curve[index]
	return time.Duration(point.itemTime + (value-point.slack)*point.slope)
}
