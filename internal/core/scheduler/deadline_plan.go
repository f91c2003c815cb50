package scheduler

import (
	"cmp"
	"slices"
	"time"

	"example.com/vireo/internal/core/route"
)

const (
	// BatchOverhead is what a batch costs the platform, whatever the handler does.
	BatchOverhead = 100 * time.Microsecond
	// minRunTime is the shortest batch time that a request can insist on.
	minRunTime = 20 * BatchOverhead
	// minItemTimeShare times the setup cost is the least item time of any batch
	// that has requests to fill it with.
	minItemTimeShare = 0.2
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

// routeSolution is the solved budget problem at the first stage of a route's suffix.
type routeSolution struct {
	itemTimes, costs gridCurve
	// fixedTime runs from the start of that stage to the outcome, and laterFixedTime from its result.
	fixedTime, laterFixedTime time.Duration
}

// routeSolutions is indexed by the stages that are ahead.
type routeSolutions map[route.Set]*routeSolution

// planItemTimes solves the budget problem of each stage of each route. Routes share their common suffixes.
func (p *Planner) planItemTimes() routeSolutions {
	solutions, requestWork := routeSolutions{}, p.estimateRequestWork()
	for index, stage := range p.stages {
		// One prefetched batch cannot hide a latency that exceeds its run time.
		setup, measured := p.sumSpanCosts(index, p.findSpan(stage.primaryRoute, index)).setup, &stage.measured
		stage.budget.MinItemTime = max(scaleDuration(setup, minItemTimeShare), max(minRunTime, measured.MedianLatency)-setup)
	}
	p.isBaseDelayCapped = slices.ContainsFunc(p.stages, p.isNearlyInfeasible)
	createRecord := func(ahead route.Set) routeRecord {
		solution := p.solveRoute(ahead, requestWork, solutions)
		return routeRecord{Stages: ahead, ItemTimes: solution.itemTimes.pack(), LaterFixedTime: solution.laterFixedTime}
	}
	p.routeRecords = nil // earlier plans refer to the old array
	for index, stage := range p.stages {
		stage.budget.Primary = createRecord(p.order.From(stage.primaryRoute, index))
		first := p.stages[p.order.First(stage.primaryRoute)]
		stage.budget.FixedTime = p.solveRoute(stage.primaryRoute, requestWork, solutions).fixedTime + first.measured.MedianLatency
		for member := range stage.primaryRoute.All() {
			p.solveRoute(p.order.From(stage.primaryRoute, member), requestWork, solutions) // planUrgentBatches also needs those inside a span
		}
		planned := []route.Set{stage.budget.Primary.Stages}
		for _, stages := range p.routes {
			if ahead := p.order.From(stages, index); stages.Contains(index) && !slices.Contains(planned, ahead) {
				planned, p.routeRecords = append(planned, ahead), append(p.routeRecords, createRecord(ahead))
			}
		}
	}
	return solutions
}

// isNearlyInfeasible reports whether the setups and the low quantiles of the delays on stage's primary route take over 3/4 of its tightest deadline.
func (p *Planner) isNearlyInfeasible(stage *plannedStage) bool {
	leastTime, first := p.outcomeDelays.findQuantile(baseDelayQuantile), p.order.First(stage.primaryRoute)
	for index := range p.findQueuedStages(stage.primaryRoute).All() {
		leastTime += p.sumSpanCosts(index, p.findSpan(stage.primaryRoute, index)).setup
		if index != first {
			delays := unpackHistogram(&p.stages[index].measured.Delays)
			leastTime += delays.findQuantile(baseDelayQuantile)
		}
	}
	return leastTime > stage.tightestDeadline/4*3
}

// findBaseDelay returns the part of delays that is unavoidable. A class that this makes infeasible adds no samples that could
// correct it. So near that point it is at most transitTime, the mean over all classes without the waits in queues.
func (p *Planner) findBaseDelay(delays *delayHistogram, transitTime time.Duration) time.Duration {
	if !p.isBaseDelayCapped {
		transitTime = Never
	}
	return min(delays.findQuantile(baseDelayQuantile), transitTime)
}

// estimateRequestWork returns the work of one request of the tightest stream in full batches, which is the unit of prices.
func (p *Planner) estimateRequestWork() (work time.Duration) {
	for index := range p.entry.primaryRoute.All() {
		stage := p.stages[index]
		work += stage.measured.MeanItemCost + (stage.costs.SetupCost()+BatchOverhead)/time.Duration(stage.maxBatch)
	}
	return max(work, 1)
}

// solveRoute solves the stages that are ahead from the last to the first, unless solutions has them.
func (p *Planner) solveRoute(ahead route.Set, requestWork time.Duration, solutions routeSolutions) *routeSolution {
	if solution := solutions[ahead]; solution != nil {
		return solution
	}
	first := p.order.First(ahead)
	stage, solution := p.stages[first], new(routeSolution)
	var laterCosts gridCurve
	if later := p.order.After(ahead, first) &^ p.findSpan(ahead, first); later == 0 {
		// A new planner has only the histogram.
		solution.laterFixedTime = p.findBaseDelay(&p.outcomeDelays, cmp.Or(p.outcomeDelay.value(), Never))
		p.outcomeDelays.computeMissRisk(solution.laterFixedTime, &laterCosts)
	} else {
		measured := &p.stages[p.order.First(later)].measured
		next, delays := p.solveRoute(later, requestWork, solutions), unpackHistogram(&measured.Delays)
		baseDelay := p.findBaseDelay(&delays, measured.EntryDelay+measured.MedianLatency)
		delays.applyDelay(baseDelay, &next.costs, &laterCosts)
		solution.laterFixedTime = next.fixedTime + baseDelay
	}
	costs := p.sumSpanCosts(first, p.findSpan(ahead, first))
	itemCost := float64(max(costs.itemCost, 1))
	problem := budgetProblem{
		setupCost: stage.getPrice() * float64(costs.batchCost) / float64(requestWork),
		itemCost:  itemCost, minItemTime: float64(stage.budget.MinItemTime), fullItemTime: float64(costs.maxBatch-1) * itemCost,
	}
	problem.solve(&laterCosts, &solution.itemTimes, &solution.costs)
	solution.fixedTime, solutions[ahead] = solution.laterFixedTime+costs.setup, solution
	return solution
}

// findUrgentClass returns the tightest class that any stage with primaryRoute reports, and its mean deadline.
func (p *Planner) findUrgentClass(primaryRoute route.Set) (class uint8, deadline time.Duration) {
	class, deadline = noClass, time.Hour
	for _, stage := range p.stages {
		if stage.primaryRoute == primaryRoute && stage.measured.UrgentClass < class {
			class, deadline = stage.measured.UrgentClass, stage.measured.UrgentDeadline
		}
	}
	return class, deadline
}

// planUrgentBatches follows a typical request of the tightest class along primaryRoute, for the stages that have it.
func (p *Planner) planUrgentBatches(primaryRoute route.Set, solutions routeSolutions) {
	class, slack := p.findUrgentClass(primaryRoute)
	indexes := p.order.List(primaryRoute)
	if class != noClass {
		slack -= solutions[primaryRoute].fixedTime + p.stages[indexes[0]].measured.MedianLatency
	}
	for _, index := range indexes {
		slack -= p.stages[index].measured.MeanItemCost
	}
	totalSlack, queued := slack, p.findQueuedStages(primaryRoute)
	for _, index := range indexes {
		stage, itemTime := p.stages[index], time.Duration(solutions[p.order.From(primaryRoute, index)].itemTimes.evaluate(float64(slack)))
		if budget := &stage.budget; stage.primaryRoute == primaryRoute {
			costs := p.sumSpanCosts(index, p.findSpan(primaryRoute, index))
			budget.UrgentClass, budget.UrgentSlack, budget.UrgentRunTime = class, slack, costs.setup+costs.itemCost+itemTime
		}
		if queued.Contains(index) {
			slack -= itemTime
		}
	}
	reserve := max(min(slack, totalSlack/maxReserveDivisor), 0)
	efficientSlacks := make([]time.Duration, len(p.stages))
	for _, index := range slices.Backward(indexes) {
		budget := &p.stages[index].budget
		costs, laterSlack := p.sumSpanCosts(index, p.findSpan(primaryRoute, index)), reserve
		if ahead := p.order.After(primaryRoute, index) &^ p.findSpan(primaryRoute, index); ahead != 0 {
			laterSlack = efficientSlacks[p.order.First(ahead)]
		}
		efficientSlacks[index] = laterSlack + min(efficientItemTimeShare*costs.batchCost, time.Duration(costs.maxBatch-1)*costs.itemCost)
		if p.stages[index].primaryRoute == primaryRoute {
			budget.Reserve, budget.EfficientSlack = reserve, efficientSlacks[index]
			budget.MaxBlockingTime = max(min(budget.UrgentRunTime, totalSlack-reserve), costs.setup+costs.itemCost+budget.MinItemTime)
		}
	}
}

// findQueuedStages returns the stages at which a request with the route stages waits for a batch.
func (p *Planner) findQueuedStages(stages route.Set) (queued route.Set) {
	for stages != 0 {
		first := p.order.First(stages)
		queued |= 1 << first
		stages &^= queued | p.findSpan(stages, first)
	}
	return queued
}

// computeTailRisk returns the share of the tightest class that meets a delay
// which only a large part of its slack would cover.
func (p *Planner) computeTailRisk() (risk float64) {
	slack, delays := p.entry.budget.UrgentSlack, p.outcomeDelays
	for _, index := range slices.Backward(p.order.List(p.findQueuedStages(p.entry.primaryRoute))) {
		base := delays.findQuantile(baseDelayQuantile)
		risk += delays.computeShareBetween(base+slack/tailDivisor, base+slack)
		delays = unpackHistogram(&p.stages[index].measured.Delays)
	}
	return risk
}
