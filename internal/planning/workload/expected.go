package workload

import (
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"
)

// ComputeMeanRate returns the stream's long-run requests per second, without events.
func (s *Stream) ComputeMeanRate() float64 {
	if s.RateSeries == nil {
		return s.Rate
	}
	return s.Rate * stat.Mean(s.RateSeries.Factors, nil)
}

// ComputeTotalRate returns the mean requests per second of all streams.
func (w *Workload) ComputeTotalRate() float64 {
	total := 0.0
	for i := range w.Streams {
		total += w.Streams[i].ComputeMeanRate()
	}
	return total
}

// ComputeMeanSizeTerm returns the expectation of (size / 100 KiB) ^ exponent.
func (d SizeDistribution) ComputeMeanSizeTerm(exponent float64) float64 {
	clipped := math.Pow(d.Max/referenceSizeKiB, exponent)
	median := math.Pow(d.Median/referenceSizeKiB, exponent)
	if d.Sigma == 0 {
		return min(median, clipped)
	}
	clipPoint := math.Log(d.Max/d.Median) / d.Sigma
	shift := exponent * d.Sigma
	return median*math.Exp(shift*shift/2)*distuv.UnitNormal.CDF(clipPoint-shift) + clipped*distuv.UnitNormal.Survival(clipPoint)
}

// ComputeSizeTermQuantile returns a quantile of (size / 100 KiB) ^ exponent.
func (d SizeDistribution) ComputeSizeTermQuantile(exponent, probability float64) float64 {
	return math.Pow(min(d.Max, d.Median*math.Exp(d.Sigma*distuv.UnitNormal.Quantile(probability)))/referenceSizeKiB, exponent)
}

// ComputeMeanTypeFactor returns the expected type factor of a stream's documents.
func (c *Cost) ComputeMeanTypeFactor(stream *Stream) float64 {
	mean := 0.0
	// A fixed order keeps the floating-point sum reproducible.
	for _, name := range slices.Sorted(maps.Keys(stream.Types)) {
		mean += stream.Types[name] * c.lookupTypeFactor(name)
	}
	return mean
}

// ComputeMeanItemMs returns the expected cost of one of a stream's documents, without
// setup and padding.
func (c *Cost) ComputeMeanItemMs(stream *Stream) float64 {
	if len(stream.Recorded) > 0 {
		return c.computeRecordedMeanItemMs(stream.Recorded)
	}
	return (c.ItemMs + c.SizeMs*stream.SizeKiB.ComputeMeanSizeTerm(c.SizeExponent)) * c.ComputeMeanTypeFactor(stream)
}

// ComputeStageLowerBound returns the replicas that a stage's offered work occupies
// with full batches and no padding.
func (w *Workload) ComputeStageLowerBound(stageIndex int) float64 {
	stage := &w.Stages[stageIndex]
	replicas := 0.0
	for i := range w.Streams {
		stream := &w.Streams[i]
		if !stream.UsesStage(stage.Name) {
			continue
		}
		itemMs := stage.Cost.ComputeMeanItemMs(stream) + w.Documents.computeMeanItemMs(stream, stageIndex)
		replicas += stream.ComputeMeanRate() * (stage.Cost.SetupMs/float64(stage.MaxBatch) + itemMs) / 1000
	}
	return replicas
}

// ComputeLowerBound returns the sum of the stages' lower bounds, rounded down.
// No scheduler can use fewer replicas.
func (w *Workload) ComputeLowerBound() int {
	if w.IsRecorded() {
		return int(w.computeRecordedLowerBound())
	}
	replicas := 0.0
	for stage := range w.Stages {
		replicas += w.ComputeStageLowerBound(stage)
	}
	return int(replicas)
}
