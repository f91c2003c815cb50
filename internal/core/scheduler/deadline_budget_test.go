package scheduler

import (
	"math"
	"testing"
	"time"
)

func TestGridLocatesItsOwnPoints(t *testing.T) {
	for index := range gridSize - 1 {
		middle := (computeGridPoint(index) + computeGridPoint(index+1)) / 2
		if located, fraction := locateOnGrid(middle); located != index || fraction != 0.5 {
			t.Errorf("locateOnGrid(%v) = %d, %v, expected %d, 0.5", middle, located, fraction, index)
		}
	}
	var curve gridCurve
	curve[0], curve[gridSize-1] = 1, 2
	if below, above := curve.evaluate(float64(-Never)), curve.evaluate(float64(Never)); below != 1 || above != 2 {
		t.Errorf("values outside the grid are %v and %v, expected 1 and 2", below, above)
	}
}

// newExponentialDelays returns a histogram of delays with the given mean.
func newExponentialDelays(mean time.Duration) *delayHistogram {
	const sampleCount = 100_000
	histogram := &delayHistogram{}
	for i := range sampleCount {
		histogram.add(scaleDuration(mean, -math.Log((float64(i)+0.5)/sampleCount)))
	}
	return histogram
}

func solveLastStage(delays *delayHistogram, setupCost float64) (problem budgetProblem, risk, itemTimes *gridCurve) {
	problem = budgetProblem{setupCost: setupCost, itemCost: float64(ms), fullItemTime: float64(time.Second)}
	risk, itemTimes = &gridCurve{}, &gridCurve{}
	delays.computeMissRisk(0, risk)
	problem.solve(risk, itemTimes, &gridCurve{})
	return problem, risk, itemTimes
}

func TestBudgetIsAsGoodAsAnExhaustiveSearch(t *testing.T) {
	for _, setupCost := range []float64{0.01, 0.1, 1} {
		problem, risk, itemTimes := solveLastStage(newExponentialDelays(5*ms), setupCost)
		for slack := 10 * ms; slack < 500*ms; slack += slack / 3 {
			computeCost := func(itemTime float64) float64 {
				return setupCost*problem.itemCost/(problem.itemCost+itemTime) + risk.evaluate(float64(slack)-itemTime)
			}
			best := math.Inf(1)
			for itemTime := time.Duration(0); itemTime < slack; itemTime += ms / 20 {
				best = min(best, computeCost(float64(itemTime)))
			}
			if cost := computeCost(itemTimes.evaluate(float64(slack))); cost > 1.03*best {
				t.Errorf("setup cost %v, slack %v: the budget costs %v, expected at most 3%% above %v", setupCost, slack, cost, best)
			}
		}
	}
}

func TestReserveFollowsOnlyTheDelaysThatItCanCover(t *testing.T) {
	const slack = 60 * ms
	measureReserve := func(pause time.Duration) time.Duration {
		delays := newExponentialDelays(2 * ms)
		for range 5000 {
			delays.add(pause)
		}
		_, _, itemTimes := solveLastStage(delays, 0.1)
		return slack - time.Duration(itemTimes.evaluate(float64(slack)))
	}
	calm, afterShort, afterLong := measureReserve(0), measureReserve(35*ms), measureReserve(300*ms)
	if calm > 25*ms || afterShort < 35*ms || (afterLong-calm).Abs() > ms {
		t.Errorf("reserves are %v without pauses, %v with 35ms ones and %v with 300ms ones, expected under 25ms, over 35ms and the first again",
			calm, afterShort, afterLong)
	}
}

func TestDelaysAreForgotten(t *testing.T) {
	delays := newExponentialDelays(50 * ms)
	for range 300 {
		delays.decay(100 * ms)
		for range 1000 {
			delays.add(ms)
		}
	}
	if quantile := delays.findQuantile(0.95); quantile > 2*ms {
		t.Errorf("the 95th percentile is %v after 30s of 1ms delays, expected at most 2ms", quantile)
	}
}
