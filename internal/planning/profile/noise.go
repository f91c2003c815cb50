package profile

import (
	"math"
	"slices"
	"strconv"

	"gonum.org/v1/gonum/stat"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/workload"
)

// A run is a stall if it exceeds the shortest run of its batch by this factor and this time.
const (
	stallFactor   = 2
	stallMarginMs = 5
)

// minItemTimeShare of the costliest stage's item time lets a stage limit the noise that all share.
const minItemTimeShare = 0.1

// repeatNoise accumulates the differences between the runs of batches.
type repeatNoise struct {
	// The ratio of these sums is the relative variance, weighted so that jitter on
	// very short batches does not set the noise of the long ones.
	variances, squaredMeans float64
	runCount, stallCount    float64
	totalStallMs            float64
}

// addObservations returns the batches with the mean time of their runs.
func (noise *repeatNoise) addObservations(observations []observation) []timedBatch {
	batches := make([]timedBatch, len(observations))
	for index, o := range observations {
		for _, d := range o.documents {
			batches[index].samples = append(batches[index].samples, d.Sample)
		}
		shortestMs := convertToMilliseconds(slices.Min(o.times))
		var timesMs []float64
		for _, duration := range o.times {
			noise.runCount++
			if timeMs := convertToMilliseconds(duration); timeMs > stallFactor*shortestMs+stallMarginMs {
				noise.stallCount++
				noise.totalStallMs += timeMs - shortestMs
			} else {
				timesMs = append(timesMs, timeMs)
			}
		}
		meanMs, variance := stat.MeanVariance(timesMs, nil)
		batches[index].timeMs = meanMs
		if len(timesMs) > 1 {
			noise.variances += variance
			noise.squaredMeans += meanMs * meanMs
		}
	}
	return batches
}

func (noise *repeatNoise) getVariance() float64 { return divide(noise.variances, noise.squaredMeans) }

// residual describes a document that ran alone. deviation and itemShare are fractions of the
// predicted time: the prediction's error, and the part that is not setup, which is itemMs.
type residual struct{ deviation, itemShare, itemMs float64 }

// stageResiduals holds one residual per document.
type stageResiduals map[*Sample]residual

// estimateVariance returns the log-normal variance of the item noise that two
// stages share, or of all of a stage's item noise if a and b are the same.
// measurementVariance is the part of each product that is not item noise.
func estimateVariance(pairs [][2]stageResiduals, measurementVariance float64) float64 {
	var products, weights float64
	for _, pair := range pairs {
		for sample, a := range pair[0] {
			if b, isShared := pair[1][sample]; isShared {
				products += a.deviation*b.deviation - measurementVariance
				weights += a.itemShare * b.itemShare
			}
		}
	}
	// A stage that is nearly all setup says little about its items; the added
	// weight shrinks its estimate toward 0.
	return math.Log1p(max(0, products/(weights+1)))
}

// fitProfile gives no cost to a stage without observations.
func fitProfile(stages []config.Stage, observations [][]observation) (*Profile, error) {
	profile := &Profile{Summaries: make([]Summary, len(stages))}
	profile.Stages = make([]workload.Stage, len(stages))
	var noise repeatNoise
	var pairs [][2]stageResiduals
	meanItemMs := make([]float64, len(stages))
	residuals, totalVariances := make([]stageResiduals, len(stages)), make([]float64, len(stages))
	for index, stage := range stages {
		profile.Stages[index].Name = stage.Name
		if len(observations[index]) == 0 {
			continue
		}
		fit := newCurveFit(noise.addObservations(observations[index]))
		cost, err := fit.findCurve()
		if err != nil {
			return nil, err
		}
		profile.Stages[index].Cost = cost
		residuals[index], profile.Summaries[index] = compareCurve(fit, cost)
		for _, r := range residuals[index] {
			meanItemMs[index] += r.itemMs / float64(len(residuals[index]))
		}
		// The residuals are those of single documents, each the mean of its runs.
		var singleNoise repeatNoise
		singleNoise.addObservations(slices.DeleteFunc(slices.Clone(observations[index]), func(o observation) bool { return len(o.documents) > 1 }))
		totalVariances[index] = estimateVariance([][2]stageResiduals{{residuals[index], residuals[index]}}, singleNoise.getVariance()/runCount)
		for _, earlier := range residuals[:index] {
			pairs = append(pairs, [2]stageResiduals{earlier, residuals[index]})
		}
	}
	requestVariance := estimateVariance(pairs, 0)
	for index, itemMs := range meanItemMs {
		// Stages cannot share more noise than any of them has. The estimate for one with little item time is too rough to count.
		if itemMs >= minItemTimeShare*slices.Max(meanItemMs) {
			requestVariance = min(requestVariance, totalVariances[index])
		}
	}
	for index := range profile.Stages {
		cost := &profile.Stages[index].Cost
		cost.ItemSigma = math.Sqrt(max(0, totalVariances[index]-requestVariance))
		roundCost(cost)
	}
	profile.Noise = workload.Noise{
		RequestSigma: roundValue(math.Sqrt(requestVariance)), BatchSigma: roundValue(math.Sqrt(noise.getVariance())),
		ReplicaSigma:     assumedReplicaSigma,
		StallProbability: roundValue(noise.stallCount / noise.runCount), StallMs: roundValue(divide(noise.totalStallMs, noise.stallCount)),
	}
	return profile, nil
}

func compareCurve(fit *curveFit, cost workload.Cost) (stageResiduals, Summary) {
	residuals, summary := stageResiduals{}, Summary{BatchCount: len(fit.batches)}
	var relativeErrors []float64
	samples := map[*Sample]bool{}
	for index, predicted := range fit.predictTimes(cost) {
		batch := fit.batches[index]
		deviation := batch.timeMs/predicted - 1
		relativeErrors = append(relativeErrors, math.Abs(deviation))
		summary.LargestBatch = max(summary.LargestBatch, len(batch.samples))
		for _, sample := range batch.samples {
			samples[sample] = true
		}
		if len(batch.samples) == 1 {
			residuals[batch.samples[0]] = residual{deviation: deviation, itemShare: 1 - cost.SetupMs/predicted, itemMs: predicted - cost.SetupMs}
		}
	}
	slices.Sort(relativeErrors)
	summary.SampleCount, summary.MedianError = len(samples), relativeErrors[len(relativeErrors)/2]
	return residuals, summary
}

func roundCost(cost *workload.Cost) {
	for _, value := range []*float64{&cost.SetupMs, &cost.ItemMs, &cost.SizeMs, &cost.SizeExponent, &cost.Padding, &cost.ItemSigma} {
		*value = roundValue(*value)
	}
	for name, factor := range cost.TypeFactor {
		cost.TypeFactor[name] = roundValue(factor)
	}
}

// roundValue keeps three significant digits.
func roundValue(value float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64) // the text is a number
	return rounded
}

// divide returns 0 for an empty sum.
func divide(sum, count float64) float64 {
	if count == 0 {
		return 0
	}
	return sum / count
}
