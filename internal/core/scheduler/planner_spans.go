package scheduler

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/route"
)

// This file chooses the span of each stage. A span saves trips and waits, but has one batch size for all its
// stages, and an item that leaves early still waits for the rest.

const (
	// hopWork is the processor time that the platform and the workers spend on one visit of one request to a queue.
	hopWork = 25 * time.Microsecond
	// A hop delays a request by hopRoundTrips to a worker and by hopWait, counting the reserve for its tail.
	hopRoundTrips, hopWait = 2, 2 * time.Millisecond
	// A span is shortened, or changed later, only for minSpanGain of the work.
	minSpanGain = 0.02
	// No batch continues into a stage for suspectTime after it has had a suspect stream, which only its own queue can isolate.
	suspectTime = 10 * time.Second
)

// spanCosts sums the stages of a span.
type spanCosts struct {
	setup, itemCost time.Duration
	// batchCost is setup and the overhead of one batch.
	batchCost time.Duration
	maxBatch  int
}

func (p *Planner) sumSpanCosts(first int, later route.Set) spanCosts {
	stage := p.stages[first]
	costs := spanCosts{maxBatch: stage.maxBatch}
	for index := range (later | 1<<first).All() {
		member := p.stages[index]
		costs.setup += member.costs.SetupCost()
		costs.itemCost += member.measured.MeanItemCost
		costs.maxBatch = min(costs.maxBatch, member.maxBatch)
	}
	costs.batchCost = costs.setup + estimateBatchOverhead(stage.measured.MedianLatency, stage.measured.MeanOverrun)
	return costs
}

// planSpans reports whether any span has changed.
func (p *Planner) planSpans(now time.Duration) (isChanged bool) {
	if len(p.slotGroups) == 0 && p.budget.PassedStages == 0 {
		return false
	}
	prices := p.estimateTimePrices()
	// laterWork holds, by stage, the least work of a request from there to the end of the stage's primary route.
	laterWork := make([]float64, len(p.stages))
	p.budget.PassedStages = 0
	for _, first := range slices.Backward(p.order.ListAll()) {
		stage, best, bestScore := p.stages[first], route.Set(0), math.Inf(1)
		options := p.listSpans(now, first)
		for index, later := range options {
			work := p.estimateSpanWork(first, later, prices, laterWork)
			score := work
			if index == len(options)-1 {
				score -= minSpanGain * work
			}
			if later == stage.budget.LaterStages {
				score -= minSpanGain / 2 * work
			}
			if score <= bestScore {
				best, bestScore, laterWork[first] = later, score, work
			}
		}
		isChanged = isChanged || best != stage.budget.LaterStages
		stage.budget.LaterStages = best
		p.budget.PassedStages |= best
	}
	return isChanged
}

// listSpans returns the possible later stages of first, beginning with none.
func (p *Planner) listSpans(now time.Duration, first int) []route.Set {
	spans, configs := []route.Set{0}, p.chain.GetStages()
	for previous := first; ; {
		next, isCommon := p.findCommonSuccessor(first, previous)
		if !isCommon || !route.CanContinue(configs[first], configs[previous], configs[next]) || now < p.stages[next].suspectUntil {
			return spans
		}
		later := spans[len(spans)-1] | 1<<next
		if count := p.countSlotsWith(later | 1<<first); count == 0 || 2*count < p.stages[first].linkedCount {
			return spans
		}
		spans, previous = append(spans, later), next
	}
}

// findCommonSuccessor returns the stage that follows previous on every route through first.
func (p *Planner) findCommonSuccessor(first, previous int) (next int, isCommon bool) {
	for _, stages := range p.routes {
		if !stages.Contains(first) {
			continue
		}
		ahead := p.order.After(stages, previous)
		if ahead == 0 || isCommon && p.order.First(ahead) != next {
			return 0, false
		}
		next, isCommon = p.order.First(ahead), true
	}
	return next, isCommon
}

// FindSharingPredecessor returns the stage from which all requests reach that at index, if no checkpoint lies between the two
// and most workers of each host both. Unlike a span, that does not follow the costs or the failures.
func (p *Planner) FindSharingPredecessor(index int) (previous int, isFound bool) {
	if len(p.slotGroups) == 0 {
		return 0, false
	}
	for _, stages := range p.declaredRoutes {
		if !stages.Contains(index) {
			continue
		}
		earlier := p.order.List(stages &^ p.order.From(stages, index))
		if len(earlier) == 0 || isFound && earlier[len(earlier)-1] != previous {
			return 0, false
		}
		previous, isFound = earlier[len(earlier)-1], true
	}
	sharedCount, configs := p.countSlotsWith(1<<previous|1<<index), p.chain.GetStages()
	isShared := 2*sharedCount > max(p.stages[previous].linkedCount, p.stages[index].linkedCount)
	return previous, isFound && isShared && !route.NeedsCheckpoint(configs[previous], configs[index])
}

// GetSlotFraction returns the part of its workers that the stage at index counts as its own.
func (p *Planner) GetSlotFraction(index int) float64 { return p.stages[index].slotFraction }

// estimateTimePrices returns the work that one unit of item time saves a request with the tightest deadline, and one with the mean
// deadline. It is nil until the costs are known. With item time x at a stage, a request's share of the setup is setup × item cost / x.
func (p *Planner) estimateTimePrices() []float64 {
	var rootSum float64
	var fixedTime time.Duration
	for index := range p.entry.primaryRoute.All() {
		costs := p.sumSpanCosts(index, 0)
		if !p.stages[index].costs.IsWarm() || costs.itemCost == 0 {
			return nil
		}
		rootSum += math.Sqrt(float64(costs.batchCost) * float64(costs.itemCost))
		fixedTime += costs.setup + costs.itemCost
	}
	var prices []float64
	for _, deadline := range []time.Duration{p.entry.measured.UrgentDeadline, p.entry.measured.MeanDeadline} {
		itemTime := max((deadline-fixedTime)/2, fixedTime/4, 1) // the other half of the slack is a reserve
		prices = append(prices, math.Pow(rootSum/float64(itemTime), 2))
	}
	return prices
}

// estimateSpanWork returns the work of a request from first on, with its delays converted to work, if first has the later stages.
func (p *Planner) estimateSpanWork(first int, later route.Set, prices, laterWork []float64) (work float64) {
	stage, costs := p.stages[first], p.sumSpanCosts(first, later)
	batchCost, itemCost := float64(costs.batchCost), float64(max(costs.itemCost, 1))
	hopDelay := float64(hopRoundTrips*p.entry.measured.MedianLatency + hopWait)
	for _, price := range prices {
		itemCount := clamp(math.Sqrt(batchCost/(price*itemCost)), 1, float64(costs.maxBatch))
		work += (float64(hopWork) + itemCost + batchCost/itemCount + price*(itemCount*itemCost+hopDelay)) / float64(len(prices))
	}
	if ahead := p.order.After(stage.primaryRoute, first) &^ later; ahead != 0 {
		next := p.order.First(ahead)
		// The items that leave a span early shrink its batches, whereas a later queue fills them again.
		visitShare := min((p.stages[next].meanRate+1)/(stage.meanRate+1), 1)
		work += visitShare * laterWork[next]
	}
	return work
}
