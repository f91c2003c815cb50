package scheduler

import "math"

// minSlope keeps the optimum finite where more slack is worth nothing.
const minSlope = 1e-30

// budgetProblem is one step of a backward induction along the chain. A request
// with some slack grants a part of it, the item time, to the other items of its
// batch. More item time lowers its share of the setup, and leaves less slack
// for later batches and delays. Costs are in missed deadlines, times in nanoseconds.
type budgetProblem struct {
	// setupCost is the cost of one batch's setup, and itemCost the mean run time of one item.
	setupCost, itemCost float64
	// fullItemTime is that of a full batch of mean items.
	minItemTime, fullItemTime float64
}

// solve returns the best item time for each slack, and the expected cost from
// this stage on. laterCost is the expected cost of the slack that is left.
//
// laterCost is not convex: a reserve is worth nothing against a delay until it
// covers it. So every linear segment within reach is tried.
func (p *budgetProblem) solve(laterCost, itemTimes, costs *gridCurve) {
	// At the optimum of a segment, a nanosecond saves as much setup as it would save later.
	var slopes, optima gridCurve
	for index := range gridSize - 1 {
		slopes[index] = (laterCost[index+1] - laterCost[index]) / (computeGridPoint(index+1) - computeGridPoint(index))
		optima[index] = math.Sqrt(p.setupCost*p.itemCost/max(-slopes[index], minSlope)) - p.itemCost
	}
	leastUsed := min(p.minItemTime, p.fullItemTime)
	for index := range gridSize {
		slack := computeGridPoint(index)
		first, _ := locateOnGrid(slack - p.fullItemTime)
		last, _ := locateOnGrid(slack - leastUsed)
		costs[index] = math.Inf(1)
		for segment := first; segment <= last; segment++ {
			start := computeGridPoint(segment)
			used := clamp(clamp(optima[segment], slack-computeGridPoint(segment+1), slack-start), leastUsed, p.fullItemTime)
			left := max(slack-used, 0)
			if cost := p.setupCost*p.itemCost/(p.itemCost+used) + laterCost[segment] + slopes[segment]*(left-start); cost < costs[index] {
				if used == p.fullItemTime {
					// Only a batch of costly items takes more, and at most half of what is left.
					used = clamp(optima[segment], used, used+left/2)
				}
				costs[index], itemTimes[index] = cost, max(used, p.minItemTime)
			}
		}
	}
}
