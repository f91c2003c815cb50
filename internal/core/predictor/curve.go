package predictor

import (
	"math"
	"slices"
	"time"
)

// The limits keep every prediction positive and every sum over a batch finite.
const (
	minCost          = float64(10 * time.Nanosecond)
	maxCost          = float64(time.Hour)
	maxTypeFactor    = 100
	maxInputExponent = 1.5
	maxTypeSlope     = 1.5
	maxLogItemFactor = 7
	maxInputExcess   = 6
)

// meanInputGain is small because moving the mean rescales every prediction.
const meanInputGain = 0.005

// curve is the cost function of one stage version. Costs are in nanoseconds.
// The fields are exported for encoding/binary.
type curve struct {
	baseCurve
	// TypeSlope is added to the logarithm of a type's cost for each knot above centerKnot.
	TypeSlope [typeSlotCount]float64
}

// baseCurve is the part of a curve that every version of the encoding has.
type baseCurve struct {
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
	prior := curve{baseCurve: baseCurve{Setup: float64(time.Millisecond)}}
	for knot := range prior.SizeCost {
		prior.SizeCost[knot] = float64(100*time.Microsecond) * math.Sqrt(1+float64(knotSize(knot))/(64<<10))
	}
	for slot := range prior.TypeFactor {
		prior.TypeFactor[slot] = 1
	}
	return prior
}

func (c *curve) sizeCost(document *Document) float64 {
	lower := c.SizeCost[document.knot]
	return lower + document.weight*(c.SizeCost[document.knot+1]-lower)
}

func (c *curve) itemCost(document *Document) float64 {
	return c.sizeCost(document) * c.itemFactor(document, c.inputExcess(document))
}

func (c *curve) itemFactor(document *Document, inputExcess float64) float64 {
	exponent := c.InputExponent*inputExcess + c.TypeSlope[document.typeSlot]*document.sizeRank
	return c.TypeFactor[document.typeSlot] * approximateExponential(clamp(exponent, -maxLogItemFactor, maxLogItemFactor))
}

// inputExcess is 0 for an unknown input, which is thus taken to be typical.
func (c *curve) inputExcess(document *Document) float64 {
	if document.inputLog == 0 || c.MeanInputLog == 0 {
		return 0
	}
	return clamp(document.inputLog-c.MeanInputLog, -maxInputExcess, maxInputExcess)
}

func (c *curve) observeInput(document *Document) {
	if c.MeanInputLog == 0 {
		c.MeanInputLog = document.inputLog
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
	for slot, factor := range c.TypeFactor {
		valid = valid && factor >= 1.0/maxTypeFactor && factor <= maxTypeFactor && math.Abs(c.TypeSlope[slot]) <= maxTypeSlope
	}
	return valid
}

// applyStep adds step to the padding, the input exponent, the type slopes and the logarithm of every other parameter.
func (c *curve) applyStep(step *vector) {
	c.Setup = clamp(c.Setup*exponential(step[setupIndex]), minCost, maxCost)
	c.Padding = clamp(c.Padding+step[paddingIndex], 0, 1)
	c.InputExponent = clamp(c.InputExponent+step[inputIndex], 0, maxInputExponent)
	for knot, cost := range c.SizeCost {
		c.SizeCost[knot] = clamp(cost*exponential(step[firstKnotIndex+knot]), minCost, maxCost)
	}
	for slot := range uint8(typeSlotCount) {
		if index := getTypeIndex(slot); step[index] != 0 {
			c.TypeFactor[slot] = clamp(c.TypeFactor[slot]*exponential(step[index]), 1.0/maxTypeFactor, maxTypeFactor)
			c.TypeSlope[slot] = clamp(c.TypeSlope[slot]+step[index+1], -maxTypeSlope, maxTypeSlope)
		}
	}
}

// approximateExponential is within 3% of math.Exp from -2 to 2, increases above -8, and is several times faster.
func approximateExponential(x float64) float64 {
	root := 1 + x/8 + x*x/128
	root *= root
	root *= root
	return root * root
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

// evaluation is the prediction for one batch if all its items have their usual mode.
type evaluation struct {
	runTime float64
	// itemCosts has an element for each document, with its padding.
	itemCosts []float64
	// itemVariance is what the items add to the squared coefficient of variation of runTime.
	itemVariance float64
	// modeCount is the expected number of items in a costly mode, which add modeTime with modeVariance.
	modeCount, modeTime, modeVariance float64
	// factors has the ratio of each item cost to its padded size cost.
	factors []float64
	largest *Document
}

func (c *curve) evaluate(documents []Document, classes []costClass, result *evaluation) {
	largest := &documents[0]
	for i := range documents {
		if documents[i].sizeRank > largest.sizeRank {
			largest = &documents[i]
		}
	}
	count, largestCost := len(documents), c.sizeCost(largest)
	itemCosts, factors := slices.Grow(result.itemCosts[:0], count)[:count], slices.Grow(result.factors[:0], count)[:count]
	*result = evaluation{itemCosts: itemCosts, factors: factors, largest: largest}
	var itemSum, varianceSum float64
	for i := range documents {
		document := &documents[i]
		class, ownCost := &classes[document.class], c.sizeCost(document)
		factor := c.itemFactor(document, c.inputExcess(document)) * float64(class.Factor)
		cost := factor * (ownCost + c.Padding*(largestCost-ownCost))
		itemCosts[i], factors[i] = cost, factor
		itemSum += cost
		varianceSum += cost * cost * float64(class.ItemVariance)
		if class.ModeProbability > 0 {
			result.modeCount += float64(class.ModeProbability)
			result.modeTime += float64(class.ModeProbability * class.ModeCost)
			result.modeVariance += class.computeModeVariance()
		}
	}
	result.runTime = c.Setup + itemSum
	result.itemVariance = varianceSum / (result.runTime * result.runTime)
}

// computeGradient returns the derivative of the logarithm of batch.runTime by the filter's parameters.
func (c *curve) computeGradient(documents []Document, batch *evaluation) (gradient vector) {
	knots, largestCost, inverse := gradient[firstKnotIndex:firstTypeIndex], c.sizeCost(batch.largest), 1/batch.runTime
	var factorSum float64
	for i := range documents {
		document := &documents[i]
		cost, factor, typeIndex := batch.itemCosts[i]*inverse, batch.factors[i]*inverse, getTypeIndex(document.typeSlot)
		factorSum += factor
		gradient[typeIndex] += cost
		gradient[typeIndex+1] += cost * document.sizeRank
		gradient[inputIndex] += cost * c.inputExcess(document)
		gradient[paddingIndex] += factor * (largestCost - c.sizeCost(document))
		document.addInterpolationWeights(knots, factor*(1-c.Padding))
	}
	batch.largest.addInterpolationWeights(knots, factorSum*c.Padding)
	for knot, cost := range c.SizeCost {
		knots[knot] *= cost
	}
	gradient[setupIndex] = c.Setup * inverse
	return gradient
}

func (d *Document) addInterpolationWeights(knots []float64, scale float64) {
	upper := scale * d.weight
	knots[d.knot] += scale - upper
	knots[d.knot+1] += upper
}

// countLearnedSlots returns the first type slot from which all have their prior factor.
func (c *curve) countLearnedSlots() uint8 {
	count := uint8(typeSlotCount)
	for count > 0 && c.TypeFactor[count-1] == 1 {
		count--
	}
	return count
}
