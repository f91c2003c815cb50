package scheduler

import (
	"slices"
	"time"
)

// Batches shrink to use idle workers, and ready workers absorb bursts. Background requests take that margin
// from the tightest class only as far as it does not miss more often; journal/background.md has the measurements.

const (
	// A stage with background requests is priced at a utilization of at least minBackgroundUtilization, and of 1 at the full allowance.
	minBackgroundUtilization = 0.7
	// The allowance rises from 0 to 1 in allowanceRiseTime at the usual miss rate, which counts up to maxUsualMissRate.
	// It stays at addedMissRate more, and falls beyond that.
	addedMissRate, maxUsualMissRate = 0.001, 0.003
	allowanceRiseTime               = 6 * time.Second
	// The usual miss rate is measured without an allowance or a backlog, and otherwise forgotten.
	usualTimeConstant, forgettingTimeConstant = 10 * time.Second, time.Minute
	// Misses come in episodes, so their excess is remembered for up to maxAllowanceDebt times allowanceRiseTime.
	maxAllowanceDebt = 5
	initialAllowance = 0.5
)

// backgroundAllowance is a Planner's integral controller.
type backgroundAllowance struct {
	// share is at most 1, and below 0 a debt. idleTime has passed since the last outcome of the tightest class.
	share    float64
	idleTime time.Duration
	// unusedTime has passed since share was positive.
	unusedTime time.Duration
	// refusedCount counts the refusals since that outcome, which are misses too.
	refusedCount  float64
	usualMissRate float64
	hasBacklog    bool
}

// observeOutcomes takes the outcomes of the tightest class in the last elapsed time.
func (a *backgroundAllowance) observeOutcomes(elapsed time.Duration, outcomes, misses int) {
	missRate := (float64(misses) + a.refusedCount) / (float64(outcomes) + a.refusedCount)
	a.idleTime, a.refusedCount = 0, 0
	if a.share <= 0 || !a.hasBacklog {
		a.usualMissRate = min(smooth(a.usualMissRate, missRate, elapsed, usualTimeConstant), maxUsualMissRate)
	} else {
		a.usualMissRate = smooth(a.usualMissRate, 0, elapsed, forgettingTimeConstant)
	}
	if !a.hasBacklog {
		a.share = smooth(a.share, initialAllowance, elapsed, forgettingTimeConstant)
		return
	}
	// With little traffic one allowed miss weighs as much as a second.
	weight := min(elapsed.Seconds(), float64(outcomes)*addedMissRate)
	excess := weight * (max(missRate-a.usualMissRate, 0)/addedMissRate - 1)
	a.unusedTime += elapsed
	if a.share > 0 {
		a.unusedTime = 0
	} else if a.unusedTime > 2*priceFallTimeConstant {
		excess = -weight // the allowance no longer explains a miss
	}
	a.share = clamp(a.share-excess/allowanceRiseTime.Seconds(), -maxAllowanceDebt, 1)
}

// updateAllowance returns the utilization at which the stages with background requests are priced at least.
func (p *Planner) updateAllowance(elapsed time.Duration) (minUtilization float64) {
	a := &p.allowance
	a.hasBacklog = slices.ContainsFunc(p.stages, func(stage *plannedStage) bool { return stage.queue.BackgroundCount > 0 })
	if a.idleTime += elapsed; a.idleTime > classIdleTimeout {
		a.share = min(a.share+float64(elapsed)/float64(allowanceRiseTime), 1)
	}
	p.budget.BackgroundAllowance = max(a.share, 0)
	return minBackgroundUtilization + p.budget.BackgroundAllowance*(1-minBackgroundUtilization)
}
