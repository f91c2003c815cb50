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

// ComputeMeanTypeFactor returns the expected factor of the types and modes of a stream's documents.
func (c *Cost) ComputeMeanTypeFactor(stream *Stream) float64 {
	mean := 0.0
	// A fixed order keeps the floating-point sum reproducible.
	for _, name := range slices.Sorted(maps.Keys(stream.Types)) {
		mean += stream.Types[name] * c.computeMeanFactor(documentClass{stream.Name, name})
	}
	return mean
}

// StageLoad is what one request of a stream is expected to bring to a stage.
type StageLoad struct {
	// VisitShare is the probability that the request reaches the stage, times its mean number of parts there.
	VisitShare float64
	// ItemMs excludes setup and padding, and counts 0 for a request that does not reach the stage.
	ItemMs float64
}

// ComputeStageLoads returns a stream's load on each stage.
func (w *Workload) ComputeStageLoads(stream *Stream) []StageLoad {
	if len(stream.Recorded) > 0 {
		return w.computeRecordedLoads(stream)
	}
	loads := make([]StageLoad, len(w.Stages))
	for _, name := range slices.Sorted(maps.Keys(stream.Types)) {
		visitShares, documents := w.computeVisitShares(stream, name), w.Documents.selectForStream(stream, name)
		for index := range loads {
			cost, share := &w.Stages[index].Cost, stream.Types[name]*visitShares[index]
			visitFactor, sizeFactor := w.computePartFactors(index, stream, name)
			itemMs := visitFactor*cost.ItemMs + sizeFactor*cost.SizeMs*stream.SizeKiB.ComputeMeanSizeTerm(cost.SizeExponent) + documents.computeMeanItemMs(index)
			loads[index].VisitShare += share * visitFactor
			loads[index].ItemMs += share * itemMs * cost.computeMeanFactor(documentClass{stream.Name, name})
		}
	}
	return loads
}

// computeMinimumMs returns the time that load takes of the stage, with full batches and no padding.
func (s *Stage) computeMinimumMs(load StageLoad) float64 {
	return load.VisitShare*s.Cost.SetupMs/float64(s.MaxBatch) + load.ItemMs
}

// ComputeStageLowerBound returns the replicas that a stage's offered work occupies
// with full batches and no padding.
func (w *Workload) ComputeStageLowerBound(stageIndex int) float64 {
	replicas := 0.0
	for i := range w.Streams {
		stream := &w.Streams[i]
		replicas += stream.ComputeMeanRate() * w.Stages[stageIndex].computeMinimumMs(w.ComputeStageLoads(stream)[stageIndex]) / 1000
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
	for index := range w.Streams {
		stream := &w.Streams[index]
		if stream.IsBestEffort() {
			continue
		}
		for stage, load := range w.ComputeStageLoads(stream) {
			replicas += stream.ComputeMeanRate() * w.Stages[stage].computeMinimumMs(load) / 1000
		}
	}
	return int(replicas)
}
