package scheduler

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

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
	// Requests whose routes leave a span at different stages share no batch. That needs minClassSlots for each such class.
	minClassSlots = 24
	// A span may leave slots of its later stages without requests, up to maxUnfedShare of its own.
	maxUnfedShare = 0.1
	// spanInterval is how often the spans follow the costs.
	spanInterval = 200 * time.Millisecond
	// skipShareGain is the weight of one request in plannedStage.skipShare.
	skipShareGain = 1.0 / 512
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

// findSpan returns the later stages that a request with the route stages passes in a batch of first.
func (p *Planner) findSpan(stages route.Set, first int) route.Set {
	return p.order.LimitSpan(stages, first, p.stages[first].budget.LaterStages)
}

func (p *Planner) observeSkips(stages, visited route.Set) {
	for index := range stages.All() {
		stage := p.stages[index]
		stage.skipShare *= 1 - skipShareGain
		if !visited.Contains(index) {
			stage.skipShare += skipShareGain
		}
	}
}

// planSpans reports whether any span has changed.
func (p *Planner) planSpans(now time.Duration) (isChanged bool) {
	if len(p.slotGroups) == p.spanGroupCount && (len(p.slotGroups) == 0 || now-p.spansPlannedAt < spanInterval) {
		return false
	}
	p.spansPlannedAt, p.spanGroupCount = now, len(p.slotGroups)
	prices := p.estimateTimePrices()
	for first, stage := range p.stages {
		later := p.chooseSpan(now, p.findMainPath(first), prices)
		isChanged = isChanged || later != stage.budget.LaterStages
		stage.budget.LaterStages = later
	}
	return isChanged
}

// findMainPath returns first and the stages after it, each of which is next for the highest reserved rate.
func (p *Planner) findMainPath(first int) []int {
	path, later := []int{first}, route.Set(0)
	for {
		// The element after the stages is for the routes that end.
		rates := make([]float64, len(p.stages)+1)
		for stream, stages := range p.streamRoutes {
			if !stages.Contains(first) || p.order.LimitSpan(stages, first, later) != later {
				continue
			}
			next := len(p.stages)
			if ahead := p.order.After(stages, first) &^ later; ahead != 0 {
				next = p.order.First(ahead)
			}
			rates[next] += p.chain.GetStreams()[stream].GetReservedRate() + 1
		}
		next := floats.MaxIdx(rates[:len(p.stages)])
		if rates[next] == 0 {
			return path
		}
		path, later = append(path, next), later|1<<next
	}
}

// chooseSpan divides path into spans at the least work, and returns the later stages of the first.
func (p *Planner) chooseSpan(now time.Duration, path []int, prices []float64) (best route.Set) {
	// works holds the least work of a request from each stage of path to the end.
	works := make([]float64, len(path)+1)
	for start, first := range slices.Backward(path) {
		stage, bestScore := p.stages[first], math.Inf(1)
		options := p.listSpans(now, path[start:])
		for count, later := range options {
			work := p.estimateSpanWork(first, later, prices)
			if end := start + count + 1; end < len(path) {
				// The items that leave a span early shrink its batches, whereas a later queue fills them again.
				work += works[end] * min((1-p.stages[path[end]].skipShare)/max(1-stage.skipShare, minSlope), 1)
			}
			score := work
			if count == len(options)-1 {
				score -= minSpanGain * work
			}
			if later == stage.budget.LaterStages {
				score -= minSpanGain / 2 * work
			}
			if score <= bestScore {
				best, bestScore, works[start] = later, score, work
			}
		}
	}
	return best
}

// listSpans returns the possible later stages of path[0], beginning with none.
func (p *Planner) listSpans(now time.Duration, path []int) []route.Set {
	spans, configs, first := []route.Set{0}, p.chain.GetStages(), path[0]
	for position, next := range path[1:] {
		later := spans[position] | 1<<next
		slotCount := p.countSlotsWith(later | 1<<first)
		if slotCount == 0 || 2*slotCount < p.stages[first].linkedCount || now < p.stages[next].suspectUntil {
			break
		}
		if float64(p.countUnfedSlots(path[position], next)) > maxUnfedShare*float64(slotCount) {
			break
		}
		if !route.CanContinue(configs[first], configs[path[position]], configs[next]) || !p.canFillClasses(first, later) {
			break
		}
		spans = append(spans, later)
	}
	return spans
}

// countUnfedSlots returns how many slots of next would get no request if batches continued there from previous. Those that host
// no earlier stage get requests only from its queue, which the slots of previous that do not host next still fill.
func (p *Planner) countUnfedSlots(previous, next int) int {
	var earlier route.Set
	for _, stages := range p.routes {
		if stages.Contains(next) {
			earlier |= stages &^ p.order.From(stages, next)
		}
	}
	count := p.stages[next].linkedCount
	for _, group := range p.slotGroups {
		if group.Stages.Contains(next) && group.Stages&earlier != 0 {
			count -= group.SlotCount
		}
	}
	return count - (p.stages[previous].linkedCount - p.countSlotsWith(1<<previous|1<<next))
}

// canFillClasses reports whether the routes through first agree on later, or have enough traffic for separate batches.
func (p *Planner) canFillClasses(first int, later route.Set) bool {
	var laterCounts route.Set
	for _, stages := range p.routes {
		if stages.Contains(first) {
			laterCounts |= 1 << p.order.LimitSpan(stages, first, later).Len()
		}
	}
	var slots float64
	for index := range (later | 1<<first).All() {
		slots += p.stages[index].capacity
	}
	if later&^p.stages[first].budget.LaterStages == 0 {
		slots *= 2 // so that a fleet near the limit keeps its spans
	}
	return laterCounts.Len() == 1 || slots >= float64(minClassSlots*laterCounts.Len())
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

// estimateSpanWork returns the work of a request at first and the later stages, with its delays converted to work.
func (p *Planner) estimateSpanWork(first int, later route.Set, prices []float64) (work float64) {
	costs := p.sumSpanCosts(first, later)
	batchCost, itemCost := float64(costs.batchCost), float64(max(costs.itemCost, 1))
	hopDelay := float64(hopRoundTrips*p.entry.measured.MedianLatency + hopWait)
	for _, price := range prices {
		itemCount := clamp(math.Sqrt(batchCost/(price*itemCost)), 1, float64(costs.maxBatch))
		work += (float64(hopWork) + itemCost + batchCost/itemCount + price*(itemCount*itemCost+hopDelay)) / float64(len(prices))
	}
	return work
}
