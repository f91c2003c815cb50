package workload

import (
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"
)

// MeanRate returns the stream's long-run requests per second, without events.
func (s *Stream) MeanRate() float64 {
	if s.RateSeries == nil {
		return s.Rate
	}
	return s.Rate * stat.Mean(s.RateSeries.Factors, nil)
}

// TotalRate returns the mean requests per second of all streams.
func (w *Workload) TotalRate() float64 {
	total := 0.0
	for i := range w.Streams {
		total += w.Streams[i].MeanRate()
	}
	return total
}

// MeanSizeTerm returns the expectation of (size / 100 KiB) ^ exponent.
func (d SizeDistribution) MeanSizeTerm(exponent float64) float64 {
	clipped := math.Pow(d.Max/referenceSizeKiB, exponent)
	median := math.Pow(d.Median/referenceSizeKiB, exponent)
	if d.Sigma == 0 {
		return min(median, clipped)
	}
	clipPoint := math.Log(d.Max/d.Median) / d.Sigma
	shift := exponent * d.Sigma
	return median*math.Exp(shift*shift/2)*distuv.UnitNormal.CDF(clipPoint-shift) + clipped*distuv.UnitNormal.Survival(clipPoint)
}

// QuantileSizeTerm returns a quantile of (size / 100 KiB) ^ exponent.
func (d SizeDistribution) QuantileSizeTerm(exponent, probability float64) float64 {
	return math.Pow(min(d.Max, d.Median*math.Exp(d.Sigma*distuv.UnitNormal.Quantile(probability)))/referenceSizeKiB, exponent)
}

// MeanTypeFactor returns the expected type factor of a stream's documents.
func (c *Cost) MeanTypeFactor(stream *Stream) float64 {
	mean := 0.0
	// A fixed order keeps the floating-point sum reproducible.
	for _, name := range slices.Sorted(maps.Keys(stream.Types)) {
		mean += stream.Types[name] * c.lookupTypeFactor(name)
	}
	return mean
}

// MeanItemMs returns the expected cost of one of a stream's documents, without
// setup and padding.
func (c *Cost) MeanItemMs(stream *Stream) float64 {
	return (c.ItemMs + c.SizeMs*stream.SizeKiB.MeanSizeTerm(c.SizeExponent)) * c.MeanTypeFactor(stream)
}

// StageLowerBound returns the replicas that a stage's offered work occupies
// with full batches and no padding.
func (w *Workload) StageLowerBound(stageIndex int) float64 {
	stage := &w.Stages[stageIndex]
	replicas := 0.0
	for i := range w.Streams {
		stream := &w.Streams[i]
		replicas += stream.MeanRate() * (stage.Cost.SetupMs/float64(stage.MaxBatch) + stage.Cost.MeanItemMs(stream)) / 1000
	}
	return replicas
}

// LowerBound returns the sum of the stages' lower bounds, rounded down.
// No scheduler can use fewer replicas.
func (w *Workload) LowerBound() int {
	replicas := 0.0
	for stage := range w.Stages {
		replicas += w.StageLowerBound(stage)
	}
	return int(replicas)
}
