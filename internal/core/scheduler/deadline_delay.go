package scheduler

import (
	"math"
	"time"

	"gonum.org/v1/gonum/floats"
)

const (
	// The grid of durations has 2^gridBits points per doubling of the duration
	// plus gridUnit. Its steps are 0.26 ms at 0 and 2 ms at 20 ms, and it ends at two minutes.
	gridBits = 3
	gridSize = 16 << gridBits
	gridUnit = 1 << 21

	// delayTimeConstant is the time constant with which a delayHistogram forgets, if it
	// has minDelayWeight samples. A bin below minBinWeight is emptied.
	delayTimeConstant            = 8 * time.Second
	minDelayWeight, minBinWeight = 4000, 1e-3
	// unseenDelayRisk is the prior probability of a delay in each doubling of its length.
	unseenDelayRisk = 2e-4
)

// gridCurve is a function of a duration, linear between the points of the grid
// and constant outside it.
type gridCurve [gridSize]float64

// computeGridPoint returns the duration, in nanoseconds, of the point at index.
func computeGridPoint(index int) float64 {
	const steps = 1 << gridBits
	return float64((steps+index%steps)<<(index/steps)*(gridUnit/steps) - gridUnit)
}

// locateOnGrid returns the last point at or before nanoseconds, and the share
// of the distance from there to the next. A float's bits hold both.
func locateOnGrid(nanoseconds float64) (index int, fraction float64) {
	const fractionBits = 52 - gridBits
	position := int64(math.Float64bits(nanoseconds+gridUnit)) - int64(math.Float64bits(gridUnit))
	if nanoseconds <= 0 {
		return 0, 0
	}
	if index = int(position >> fractionBits); index >= gridSize-1 {
		return gridSize - 2, 1
	}
	return index, float64(position&(1<<fractionBits-1)) / (1 << fractionBits)
}

func (c *gridCurve) evaluate(nanoseconds float64) float64 {
	index, fraction := locateOnGrid(nanoseconds)
	return c[index] + fraction*(c[index+1]-c[index])
}

// packedCurve is a gridCurve for transmission. Each value, from 0 to 2^64, is the
// floating-point form of 1 plus the value, with packedMantissaBits and 6 bits of exponent.
type packedCurve [gridSize]uint16

const packedMantissaBits = 10

func (c *gridCurve) pack() (packed packedCurve) {
	const shift = 52 - packedMantissaBits
	for index, value := range c {
		packed[index] = uint16(min((math.Float64bits(1+value)-math.Float64bits(1)+1<<(shift-1))>>shift, math.MaxUint16))
	}
	return packed
}

func (c *packedCurve) unpack() (curve gridCurve) {
	for index, value := range c {
		curve[index] = math.Float64frombits(math.Float64bits(1)+uint64(value)<<(52-packedMantissaBits)) - 1
	}
	return curve
}

// delayHistogram is the recent distribution of a delay. Unlike a mean and a
// variance, it tells a delay that a reserve could cover from one that none can.
type delayHistogram struct {
	// weights[i] counts the delays between the grid points i and i+1.
	weights gridCurve
	total   float64
}

func (h *delayHistogram) add(delay time.Duration) {
	index, _ := locateOnGrid(float64(delay))
	h.weights[index]++
	h.total++
}

func unpackHistogram(packed *packedCurve) delayHistogram {
	weights := packed.unpack()
	return delayHistogram{weights, floats.Sum(weights[:])}
}

// addSincePlan adds the delay from the predicted result of a request's last batch
// to the instant at which it has timeLeft.
func (h *delayHistogram) addSincePlan(timeLeft time.Duration, history History) {
	if history.PlannedSlack != 0 {
		h.add(history.PlannedSlack - timeLeft)
	}
}

func (h *delayHistogram) decay(elapsed time.Duration) {
	if h.total < minDelayWeight {
		return
	}
	// The limit keeps the distribution through a time without traffic.
	factor := 1 - float64(min(elapsed, time.Second))/float64(delayTimeConstant)
	h.total = 0
	for index, weight := range h.weights {
		if weight *= factor; weight < minBinWeight {
			weight = 0
		}
		h.weights[index] = weight
		h.total += weight
	}
}

// findQuantile returns 0 if the histogram is empty.
func (h *delayHistogram) findQuantile(share float64) time.Duration {
	remaining := share * h.total
	for index, weight := range h.weights {
		if weight > remaining {
			lower := computeGridPoint(index)
			return time.Duration(lower + remaining/weight*(computeGridPoint(index+1)-lower))
		}
		remaining -= weight
	}
	return 0
}

// computeShareBetween is exact to one step of the grid.
func (h *delayHistogram) computeShareBetween(shortest, longest time.Duration) float64 {
	first, _ := locateOnGrid(float64(shortest))
	last, _ := locateOnGrid(float64(longest))
	var sum float64
	for index := first; index < last; index++ {
		sum += h.weights[index]
	}
	return sum / max(h.total, 1)
}

// computeMissRisk returns, for each slack, the probability that the delay
// exceeds base by more than that. No sample proves that a longer delay cannot
// happen, so each doubling of the slack removes a further small risk.
func (h *delayHistogram) computeMissRisk(base time.Duration, risk *gridCurve) {
	var survival gridCurve
	remaining := h.total
	for index, weight := range h.weights {
		survival[index] = remaining / max(h.total, 1)
		remaining -= weight
	}
	for index := range risk {
		risk[index] = survival.evaluate(computeGridPoint(index)+float64(base)) + unseenDelayRisk*float64(gridSize-index)/(1<<gridBits)
	}
}

// applyDelay returns, for each slack, the mean of cost at what is left of that
// slack after the delay in excess of base.
func (h *delayHistogram) applyDelay(base time.Duration, cost, result *gridCurve) {
	if h.total == 0 {
		*result = *cost
		return
	}
	*result = gridCurve{}
	for bin, weight := range h.weights {
		if weight == 0 {
			continue
		}
		share, excess := weight/h.total, max((computeGridPoint(bin)+computeGridPoint(bin+1))/2-float64(base), 0)
		for index := range result {
			result[index] += share * cost.evaluate(computeGridPoint(index)-excess)
		}
	}
}
