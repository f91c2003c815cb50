package profile

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/optimize"

	"example.com/vireo/internal/planning/workload"
)

// The first parameters of the search; one log type factor per extra type follows.
// Each is transformed so that any real value gives a valid curve.
const (
	parameterSetup = iota
	parameterItem
	parameterSize
	parameterExponent
	parameterPadding
	fixedParameterCount
)

const (
	maxTypeCount    = 8
	maxSizeExponent = 2
	// priorWeight holds a parameter that the samples do not determine, such as the
	// exponent when all sizes are equal, at its neutral value.
	priorWeight = 0.005
	// The simplex method can collapse early, so it restarts from its own result.
	searchCount = 3
	// minPaddingScore is the likelihood ratio statistic that shows padding: about four standard errors.
	minPaddingScore = 16
)

// timedBatch is an observation with one time, from which stalls are excluded.
type timedBatch struct {
	samples []*Sample
	timeMs  float64
}

// curveFit evaluates candidate curves with the workload format's own model.
type curveFit struct {
	batches   []timedBatch
	documents [][]workload.Document
	// extraTypes have a factor relative to baseType, which is the most frequent.
	baseType   string
	extraTypes []string
	// The scales make the search start near the answer, whatever the units.
	timeScaleMs, sizeScale float64
	// maxPadding is 0 or 1.
	maxPadding float64
}

func newCurveFit(batches []timedBatch) *curveFit {
	fit := &curveFit{batches: batches, timeScaleMs: math.Inf(1)}
	typeCounts, sampleCount := map[string]int{}, 0.0
	for _, batch := range batches {
		var documents []workload.Document
		for _, sample := range batch.samples {
			documents = append(documents, new(workload.Workload).NewDocument(0, sample.SizeBytes, sample.Type))
			typeCounts[sample.Type]++
			fit.sizeScale += float64(max(sample.SizeBytes, 1)) / (100 << 10)
			sampleCount++
		}
		fit.documents = append(fit.documents, documents)
		fit.timeScaleMs = min(fit.timeScaleMs, batch.timeMs)
	}
	fit.sizeScale /= sampleCount
	types := slices.SortedFunc(maps.Keys(typeCounts), func(a, b string) int {
		return cmp.Or(typeCounts[b]-typeCounts[a], cmp.Compare(a, b))
	})
	fit.baseType, fit.extraTypes = types[0], types[1:min(len(types), maxTypeCount)]
	return fit
}

func (fit *curveFit) convertParameters(parameters []float64) workload.Cost {
	const paddingOffset = -3 // most stages do not pad
	exponent := maxSizeExponent * computeLogistic(parameters[parameterExponent])
	cost := workload.Cost{
		SetupMs:      fit.timeScaleMs / 2 * math.Exp(parameters[parameterSetup]),
		ItemMs:       fit.timeScaleMs / 4 * math.Exp(parameters[parameterItem]),
		SizeMs:       fit.timeScaleMs / 4 * math.Exp(parameters[parameterSize]) / math.Pow(fit.sizeScale, exponent),
		SizeExponent: exponent,
		Padding:      fit.maxPadding * computeLogistic(parameters[parameterPadding]+paddingOffset),
		TypeFactor:   map[string]float64{fit.baseType: 1},
	}
	for index, name := range fit.extraTypes {
		cost.TypeFactor[name] = math.Exp(parameters[fixedParameterCount+index])
	}
	return cost
}

func computeLogistic(x float64) float64 { return 1 / (1 + math.Exp(-x)) }

// predictTimes returns each batch's time without noise, in milliseconds.
func (fit *curveFit) predictTimes(cost workload.Cost) []float64 {
	cost.ItemSigma = 0
	replica := (&workload.Workload{Stages: []workload.Stage{{Cost: cost}}}).NewReplica(0, 0)
	times := make([]float64, len(fit.batches))
	for index, documents := range fit.documents {
		times[index] = convertToMilliseconds(max(replica.DrawBatchCost(0, documents).Total(), time.Nanosecond))
	}
	return times
}

// computeLoss is the gamma deviance. It weighs relative errors, like least
// squares on logarithms, but its minimum is at the mean time and not the median,
// and the mean is what sizes a fleet.
func (fit *curveFit) computeLoss(parameters []float64) (loss float64) {
	for index, predicted := range fit.predictTimes(fit.convertParameters(parameters)) {
		ratio := fit.batches[index].timeMs / predicted
		loss += ratio - math.Log(ratio) - 1
	}
	for _, parameter := range parameters {
		loss += priorWeight * parameter * parameter
	}
	return loss
}

// findCurve returns a curve whose ItemSigma is 0. It has padding only if the batches clearly show that:
// where sizes differ widely, even a little would dominate the batches that were too large to measure.
func (fit *curveFit) findCurve() (workload.Cost, error) {
	fit.maxPadding = 0
	plain, plainLoss, plainErr := fit.minimizeLoss()
	fit.maxPadding = 1
	padded, paddedLoss, paddedErr := fit.minimizeLoss()
	if float64(len(fit.batches))*(plainLoss-paddedLoss) > minPaddingScore*paddedLoss {
		return padded, cmp.Or(plainErr, paddedErr)
	}
	return plain, cmp.Or(plainErr, paddedErr)
}

func (fit *curveFit) minimizeLoss() (_ workload.Cost, loss float64, _ error) {
	parameters := make([]float64, fixedParameterCount+len(fit.extraTypes))
	for range searchCount {
		settings := &optimize.Settings{FuncEvaluations: 2000, Converger: &optimize.FunctionConverge{Absolute: 1e-4, Iterations: 50}}
		result, err := optimize.Minimize(optimize.Problem{Func: fit.computeLoss}, parameters, settings, &optimize.NelderMead{SimplexSize: 1})
		if err != nil {
			return workload.Cost{}, 0, fmt.Errorf("fit the cost curve: %w", err)
		}
		parameters = result.X
	}
	return fit.convertParameters(parameters), fit.computeLoss(parameters), nil
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
