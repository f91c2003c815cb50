package predictor

import "math"

// The filter estimates the padding, the input exponent, the type slopes and the logarithms of the
// other parameters of a curve. Logarithms keep the costs positive without a
// constrained fit.
const (
	setupIndex     = 0
	paddingIndex   = 1
	inputIndex     = 2
	firstKnotIndex = 3
	firstTypeIndex = firstKnotIndex + knotCount
	parameterCount = firstTypeIndex + 2*typeSlotCount
)

// getTypeIndex returns the index of a type's factor. That of its slope follows.
func getTypeIndex(slot uint8) int { return firstTypeIndex + 2*int(slot) }

// Prior variances of the parameters.
const (
	scaleVariance     = 25   // all costs together
	setupVariance     = 3    // the setup against the item costs
	slopeVariance     = 0.1  // the change of log cost per knot
	bendVariance      = 0.3  // smooth deviations from that line
	bendLengthKnots   = 2    // the distance over which they correlate
	paddingVariance   = 0.05 // the padding share
	typeVariance      = 0.25 // each type's factor, and the input exponent
	typeSlopeVariance = 0.05 // each type's slope
	centerKnot        = 4    // 64 KiB
)

// scaleDrift is the variance added to the common scale per observation. A
// slowdown usually affects all costs alike, so the scale adapts within tens of
// batches while the shape of the curve averages over thousands.
const scaleDrift = 1e-5

type vector [parameterCount]float64

// covariance is the state of an extended Kalman filter besides the curve itself.
// It has rows only up to the last type in use, since every update takes time for each element.
type covariance []vector

// extendTo adds independent parameters until there are count.
func (c covariance) extendTo(count int) covariance {
	for len(c) < count {
		c = append(c, vector{})
		c.resetParameter(len(c) - 1)
	}
	return c
}

func isCostIndex(i int) bool { return i == setupIndex || (i >= firstKnotIndex && i < firstTypeIndex) }

// priorCovariance excludes the common scale. It ties neighbouring knots
// together, so that a size without observations follows the observed slope.
func priorCovariance(i, j int) float64 {
	switch {
	case i >= firstKnotIndex && i < firstTypeIndex && j >= firstKnotIndex && j < firstTypeIndex:
		x, y := float64(i-firstKnotIndex-centerKnot), float64(j-firstKnotIndex-centerKnot)
		distance := math.Sqrt(3) * math.Abs(x-y) / bendLengthKnots
		return slopeVariance*x*y + bendVariance*(1+distance)*math.Exp(-distance)
	case i != j:
		return 0
	case i == setupIndex:
		return setupVariance
	case i == paddingIndex:
		return paddingVariance
	case i > firstTypeIndex && (i-firstTypeIndex)%2 == 1:
		return typeSlopeVariance
	default:
		return typeVariance
	}
}

// blendWithPrior replaces the given share of the covariance by the prior. This
// forgets old observations without the unbounded growth that exponential
// forgetting causes for parameters that no batch exercises.
func (c covariance) blendWithPrior(share float64) {
	for i := range c {
		for j := range c {
			c[i][j] += share * (priorCovariance(i, j) - c[i][j])
		}
	}
}

func (c covariance) addScaleVariance(variance float64) {
	for i := range firstTypeIndex {
		if isCostIndex(i) {
			c[i][setupIndex] += variance
			for j := firstKnotIndex; j < firstTypeIndex; j++ {
				c[i][j] += variance
			}
		}
	}
}

// resetParameter makes parameter i independent, with its prior variance.
func (c covariance) resetParameter(i int) {
	for j := range c {
		c[i][j], c[j][i] = 0, 0
	}
	c[i][i] = priorCovariance(i, i)
}

// project returns the covariance of each parameter with a prediction that has
// the given gradient, and the variance of that prediction.
func (c covariance) project(gradient *vector) (cross vector, variance float64) {
	for i, derivative := range gradient[:len(c)] {
		if derivative == 0 {
			continue
		}
		row := c[i][:len(c)]
		for j := range row {
			cross[j] += derivative * row[j]
		}
	}
	for i, derivative := range gradient[:len(c)] {
		variance += derivative * cross[i]
	}
	return cross, max(variance, 0)
}

// condition removes the uncertainty that one observation resolves.
func (c covariance) condition(cross *vector, innovationVariance float64) {
	var scaled vector
	inverse := 1 / math.Sqrt(innovationVariance)
	for i, value := range cross[:len(c)] {
		scaled[i] = value * inverse
	}
	for i, factor := range scaled[:len(c)] {
		if factor == 0 {
			continue
		}
		row := c[i][:len(c)]
		for j := range row {
			row[j] -= factor * scaled[j]
		}
	}
}
