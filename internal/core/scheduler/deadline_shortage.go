package scheduler

import "time"

const (
	// At twice shortageMissRate, a shortage grows from 0 to 1 in shortageRiseTime.
	// Without misses it ends in the same time.
	shortageMissRate = 0.004
	shortageRiseTime = 30 * time.Second
	// Waits below 1/negligibleWaitDivisor of the slack explain misses only in part.
	negligibleWaitDivisor = 4
)

// workerShortage finds the stages that lack workers although their work fits on
// average: where batches are long, a tight request can miss its deadline just by
// waiting for one to end.
type workerShortage struct {
	// level, in [0, 1], is the integral of the tightest class's miss rate above shortageMissRate.
	level float64
}

// observeOutcomes takes the outcomes of the tightest class in the last elapsed time.
func (w *workerShortage) observeOutcomes(elapsed time.Duration, outcomes, misses int) {
	excess, _ := computeExcessMisses(elapsed, outcomes, misses, shortageMissRate)
	w.level = clamp(w.level+min(excess, maxExcessSeconds)/shortageRiseTime.Seconds(), 0, 1)
}

// divideAmongStages gives each stage's demand meter the part of the shortage that
// is its part of the tightest class's wait.
func (w *workerShortage) divideAmongStages(plan *chainPlan, stages []*stage) {
	var totalWait time.Duration
	for index := range plan.stages {
		totalWait += plan.stages[index].urgentWait.value()
	}
	totalWait = max(totalWait, plan.stages[0].urgentSlack/negligibleWaitDivisor, 1)
	for index, stage := range stages {
		stage.demand.shortage = w.level * float64(plan.stages[index].urgentWait.value()) / float64(totalWait)
	}
}
