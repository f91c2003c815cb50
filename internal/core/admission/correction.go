package admission

import "math"

// correction follows how much longer one stream's requests of one account take than the backlogs
// predict. Its level is the integral of their late share above targetLateShare, and the logarithm of that factor.
type correction struct {
	level float64
	// outcomeCount and lateWeight cover the time since the last update. recentOutcomes decays with the stream's time unit.
	outcomeCount, lateWeight, recentOutcomes float64
	// recentWeight sums the weights of recentOutcomes.
	recentWeight float64
	// slowCount of outcomeCount were late or waited long, and none was admitted at a level above testedLevel.
	slowCount, testedLevel float64
	// unitsSinceSlow is the time since over targetLateShare of an update's outcomes were slow.
	unitsSinceSlow float64
}

// correctionSample holds the level at a request's admission, and how much the request counts if it is late.
type correctionSample struct{ level, weight float32 }

// takeSample takes the fill of the backlogs that a request meets. If they are short, refusals would not make it on time.
func (c *correction) takeSample(fill float64) correctionSample {
	share := min(fill*math.Exp(c.level), 1)
	return correctionSample{float32(c.level), float32(share * share)}
}

// recordOutcome discounts a late request that was admitted at a lower level. It does not show
// that the present level is too low, and would otherwise raise it for the length of a deadline.
func (c *correction) recordOutcome(sample correctionSample, isLate, hasWaitedLong bool) {
	c.outcomeCount++
	c.recentWeight += float64(sample.weight)
	c.testedLevel = max(c.testedLevel, float64(sample.level))
	if isLate || hasWaitedLong {
		c.slowCount += float64(sample.weight)
	}
	if isLate {
		c.lateWeight += float64(sample.weight) * computeDecay(max(c.level-float64(sample.level), 0), discountLevel)
	}
}

// update folds in the outcomes of the last elapsedUnits.
func (c *correction) update(elapsedUnits float64) {
	c.recentOutcomes = c.recentOutcomes/(1+elapsedUnits) + c.outcomeCount
	c.recentWeight /= 1 + elapsedUnits
	// The level is released while no outcomes test it.
	c.level /= 1 + correctionRelease*elapsedUnits/(1+c.recentWeight)
	c.unitsSinceSlow += elapsedUnits
	if c.slowCount > targetLateShare*c.outcomeCount {
		c.unitsSinceSlow = 0
	}
	if c.unitsSinceSlow >= quietUnits && c.outcomeCount > 0 { // those requests would have been on time behind a somewhat longer backlog too
		c.level = min(c.level, max(c.testedLevel-discountLevel, maxLastingCorrection))
	}
	gain := correctionGain / (c.recentOutcomes + priorOutcomes)
	// The logarithm applies the discount of recordOutcome within this step too.
	rise := discountLevel * math.Log1p(gain*c.lateWeight/discountLevel)
	c.level = min(max(c.level+rise-gain*targetLateShare*c.outcomeCount, 0), maxCorrection)
	c.outcomeCount, c.lateWeight, c.slowCount, c.testedLevel = 0, 0, 0, 0
}
