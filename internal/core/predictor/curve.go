package predictor

import (
	"math"
	"time"
)

// The limits keep every prediction positive and every sum over a batch finite.
const (
	minCost          = float64(10 * time.Nanosecond)
	maxCost          = float64(time.Hour)
	maxTypeFactor    = 100
	maxInputExponent = 1.5
	maxInputExcess   = 6
)

// meanInputGain is small because moving the mean rescales every prediction.
const meanInputGain = 0.005

// curve is the cost function of one stage version. Costs are in nanoseconds.
// The fields are exported for encoding/binary.
type curve struct {
	Setup   float64
	Padding float64
	// An item's cost is multiplied by exp(InputExponent * (inputLog - MeanInputLog)).
	InputExponent, MeanInputLog float64
	SizeCost                    [knotCount]float64
	TypeFactor                  [typeSlotCount]float64
}

// newPriorCurve returns the starting point of the filter. Only its shape
// matters, because the first observation sets the scale.
func newPriorCurve() curve {
	prior := curve{Setup: float64(time.Millisecond)}
	for knot := range prior.SizeCost {
		prior.SizeCost[knot] = float64(100*time.Microsecond) * math.Sqrt(1+float64(knotSize(knot))/(64<<10))
	}
	for slot := range prior.TypeFactor {
		prior.TypeFactor[slot] = 1
	}
	return prior
}

func (c *curve) sizeCost(document Document) float64 {
	lower := c.SizeCost[document.knot]
	return lower + float64(document.weight)*(c.SizeCost[document.knot+1]-lower)
}

func (c *curve) itemCost(document Document) float64 {
	return c.sizeCost(document) * c.itemFactor(document, c.inputExcess(document))
}

func (c *curve) itemFactor(document Document, inputExcess float64) float64 {
	return c.TypeFactor[document.typeSlot] * exponential(c.InputExponent*inputExcess)
}

// inputExcess is 0 for an unknown input, which is thus taken to be typical.
func (c *curve) inputExcess(document Document) float64 {
	if document.inputLog == 0 || c.MeanInputLog == 0 {
		return 0
	}
	return clamp(float64(document.inputLog)-c.MeanInputLog, -maxInputExcess, maxInputExcess)
}

func (c *curve) observeInput(document Document) {
	if c.MeanInputLog == 0 {
		c.MeanInputLog = float64(document.inputLog)
	}
	c.MeanInputLog += meanInputGain * c.inputExcess(document)
}

// isValid reports whether every parameter is inside its limits. NaN is not.
func (c *curve) isValid() bool {
	valid := c.Setup >= minCost && c.Setup <= maxCost && c.Padding >= 0 && c.Padding <= 1 &&
		c.InputExponent >= 0 && c.InputExponent <= maxInputExponent && c.MeanInputLog >= 0
	for _, cost := range c.SizeCost {
		valid = valid && cost >= minCost && cost <= maxCost
	}
	for _, factor := range c.TypeFactor {
		valid = valid && factor >= 1.0/maxTypeFactor && factor <= maxTypeFactor
	}
	return valid
}

// applyStep adds step to the padding, to the input exponent and to the logarithm of every other parameter.
func (c *curve) applyStep(step *vector) {
	c.Setup = clamp(c.Setup*exponential(step[setupIndex]), minCost, maxCost)
	c.Padding = clamp(c.Padding+step[paddingIndex], 0, 1)
	c.InputExponent = clamp(c.InputExponent+step[inputIndex], 0, maxInputExponent)
	for knot, cost := range c.SizeCost {
		c.SizeCost[knot] = clamp(cost*exponential(step[firstKnotIndex+knot]), minCost, maxCost)
	}
	for slot, factor := range c.TypeFactor {
		c.TypeFactor[slot] = clamp(factor*exponential(step[firstTypeIndex+slot]), 1.0/maxTypeFactor, maxTypeFactor)
	}
}

// exponential is math.Exp with a short series for the small steps of a converged filter.
func exponential(x float64) float64 {
	if math.Abs(x) < 0.01 {
		return 1 + x + x*x/2
	}
	return math.Exp(x)
}

// clamp is several times faster than min and max, which must order zeros and NaNs.
func clamp(value, lower, upper float64) float64 {
	if value < lower {
		return lower
	}
	if value > upper {
		return upper
	}
	return value
}

// evaluation is a curve's prediction for one batch.
type evaluation struct {
	runTime float64
	// concentration is the sum of the squared item costs over runTime squared:
	// the share of per-item variance that does not average out in this batch.
	concentration float64
	// gradient is the derivative of log(runTime) by the filter's parameters.
	gradient vector
}

func (c *curve) evaluate(documents []Document, result *evaluation) {
	*result = evaluation{}
	var largest Document
	for _, document := range documents {
		if document.sizeRank() > largest.sizeRank() {
			largest = document
		}
	}
	gradient := &result.gradient
	knots, types := gradient[firstKnotIndex:firstTypeIndex], gradient[firstTypeIndex:]
	largestCost := c.sizeCost(largest)
	var factorSum, itemSum, squareSum float64
	for _, document := range documents {
		inputExcess, ownCost := c.inputExcess(document), c.sizeCost(document)
		factor := c.itemFactor(document, inputExcess)
		cost := factor * (ownCost + c.Padding*(largestCost-ownCost))
		factorSum += factor
		itemSum += cost
		squareSum += cost * cost
		types[document.typeSlot] += cost
		gradient[inputIndex] += cost * inputExcess
		gradient[paddingIndex] += factor * (largestCost - ownCost)
		document.addInterpolationWeights(knots, factor*(1-c.Padding))
	}
	largest.addInterpolationWeights(knots, factorSum*c.Padding)
	for knot, cost := range c.SizeCost {
		knots[knot] *= cost
	}
	gradient[setupIndex] = c.Setup
	result.runTime = c.Setup + itemSum
	inverse := 1 / result.runTime
	result.concentration = squareSum * inverse * inverse
	for i := range gradient {
		gradient[i] *= inverse
	}
}

func (d Document) addInterpolationWeights(knots []float64, scale float64) {
	upper := scale * float64(d.weight)
	knots[d.knot] += scale - upper
	knots[d.knot+1] += upper
}
