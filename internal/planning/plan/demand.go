package plan

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"example.com/vireo/internal/planning/workload"
)

const (
	// typicalRunShare is the share of its deadline that a request spends in
	// batches when a fleet has a little room to spare.
	typicalRunShare = 0.6
	// staffingFactor is the spare capacity of a stage, in square roots of its
	// load. Small stages need relatively more to keep the same waiting time.
	staffingFactor = 0.5
	// minPeakFactor and maxPeakFactor bound the rate that a fleet is taken to be sized for, over the mean.
	minPeakFactor, maxPeakFactor = 1.02, 100
	// burstDeviations is how far above its mean a pool's rate is taken to peak.
	burstDeviations = 3
	// The deadline policy leaves groupedPaddingShare of the padding, by grouping
	// documents by size, and runs smaller batches at the last stage, whose errors
	// no later stage can make up for.
	groupedPaddingShare, lastStageSetupFactor = 0.7, 1.1
	// batchOverheadMs is what a batch costs its worker beyond the setup: the
	// platform's own time, and the idle time before the next batch arrives.
	batchOverheadMs = 0.6
	// minItemMs gives free stages a share of the replicas too.
	minItemMs = 0.005
)

// poolModel estimates the replicas that each stage of one pool needs.
type poolModel struct {
	workload         *workload.Workload
	streams          []streamModel
	isDeadlinePolicy bool
}

type streamModel struct {
	*workload.Stream
	// These are indexed by stage. itemMs is the mean time of one visit.
	visitShares, itemMs, typeFactors []float64
	// route holds the indexes of the stages that the stream's requests can reach.
	route []int
}

func (p *poolModel) addStream(index int) {
	model := streamModel{Stream: &p.workload.Streams[index]}
	model.visitShares, model.itemMs = make([]float64, len(p.workload.Stages)), make([]float64, len(p.workload.Stages))
	stageLoads := p.workload.ComputeStageLoads(model.Stream)
	for i := range p.workload.Stages {
		if load := stageLoads[i]; load.VisitShare > 0 {
			model.visitShares[i], model.itemMs[i] = load.VisitShare, max(load.ItemMs/load.VisitShare, minItemMs)
			model.route = append(model.route, i)
		}
	}
	for i := range p.workload.Stages {
		model.typeFactors = append(model.typeFactors, p.workload.Stages[i].Cost.ComputeMeanTypeFactor(model.Stream))
	}
	p.streams = append(p.streams, model)
}

// listMinimumReplicas returns 1 for each stage that a stream of the pool uses, and 0 for the others.
func (p *poolModel) listMinimumReplicas() []int {
	minima := make([]int, len(p.workload.Stages))
	for stage := range p.workload.Stages {
		if slices.ContainsFunc(p.streams, func(stream streamModel) bool { return stream.UsesStage(p.workload.Stages[stage].Name) }) {
			minima[stage] = 1
		}
	}
	return minima
}

func (p *poolModel) countUsedStages() int { return sumCounts(p.listMinimumReplicas()) }

// extractWorkload returns the workload with only the pool's streams.
func (p *poolModel) extractWorkload() *workload.Workload {
	extracted := p.workload.Clone()
	extracted.Streams = nil
	for _, stream := range p.streams {
		extracted.Streams = append(extracted.Streams, *stream.Stream)
	}
	return extracted
}

// estimateReplicas returns the pool's size at its peak rate.
func (p *poolModel) estimateReplicas() float64 {
	return floats.Sum(p.computeDemand(typicalRunShare, p.estimatePeakFactor()))
}

// fitDemand returns the demand of each stage under the conditions that just use
// up the given replicas. A large fleet is taken to be meant for peaks above the
// mean rate, and a small one to run longer batches than is typical.
func (p *poolModel) fitDemand(replicas float64) []float64 {
	computeDemand := func(room float64) []float64 {
		if room < 0 {
			return p.computeDemand(typicalRunShare-room*(1-typicalRunShare), minPeakFactor)
		}
		return p.computeDemand(typicalRunShare, minPeakFactor*math.Pow(maxPeakFactor/minPeakFactor, room))
	}
	low, high := -1.0, 1.0
	for range 14 {
		if middle := (low + high) / 2; floats.Sum(computeDemand(middle)) < replicas {
			low = middle
		} else {
			high = middle
		}
	}
	return computeDemand(high)
}

// computeDemand returns the replicas of each stage if every request spends
// runShare of its deadline in batches, at rateFactor times the mean rate.
func (p *poolModel) computeDemand(runShare, rateFactor float64) []float64 {
	stages := p.workload.Stages
	demand := make([]float64, len(stages))
	for _, stream := range p.streams {
		batchSizes := stream.chooseBatchSizes(stages, runShare*stream.DeadlineMs)
		for _, i := range stream.route {
			batchSize := batchSizes[i]
			setupMs, paddingMs := getSetupMs(&stages[i])/batchSize, stream.estimatePaddingMs(&stages[i].Cost, stream.typeFactors[i], batchSize)
			if p.isDeadlinePolicy {
				paddingMs *= groupedPaddingShare
				if i == slices.Max(stream.route) {
					setupMs *= lastStageSetupFactor
				}
			}
			costMs := setupMs + stream.itemMs[i] + paddingMs
			demand[i] += rateFactor * stream.ComputeMeanRate() * stream.visitShares[i] * costMs / 1000
		}
	}
	for i, load := range demand {
		demand[i] += staffingFactor * math.Sqrt(load)
	}
	return demand
}

func getSetupMs(stage *workload.Stage) float64 { return stage.Cost.SetupMs + batchOverheadMs }

// chooseBatchSizes minimizes the setup cost per request, given the total time
// of its batches. The optimum makes each size proportional to sqrt(setup / item).
func (s *streamModel) chooseBatchSizes(stages []workload.Stage, runMs float64) []float64 {
	weightSum := 0.0
	for _, i := range s.route {
		runMs -= getSetupMs(&stages[i])
		weightSum += math.Sqrt(getSetupMs(&stages[i]) * s.itemMs[i])
	}
	sizes := make([]float64, len(stages))
	for _, i := range s.route {
		sizes[i] = min(max(runMs/weightSum*math.Sqrt(getSetupMs(&stages[i])/s.itemMs[i]), 1), float64(stages[i].MaxBatch))
	}
	return sizes
}

// estimatePaddingMs returns the padding per document in a batch of random sizes.
func (s *streamModel) estimatePaddingMs(cost *workload.Cost, typeFactor, batchSize float64) float64 {
	if cost.Padding == 0 {
		return 0
	}
	// Blom's approximation of the expected largest of batchSize samples.
	largest := s.SizeKiB.ComputeSizeTermQuantile(cost.SizeExponent, (batchSize-0.375)/(batchSize+0.25))
	return cost.SizeMs * cost.Padding * typeFactor * max(largest-s.SizeKiB.ComputeMeanSizeTerm(cost.SizeExponent), 0)
}

// estimatePeakFactor returns the pool's peak work over its mean work. Bursts
// have independent phases, while rate series run in step.
func (p *poolModel) estimatePeakFactor() float64 {
	var mean, seriesPeak, burstVariance, burstLimit float64
	for _, stream := range p.streams {
		work := stream.ComputeMeanRate() * floats.Dot(stream.visitShares, stream.itemMs)
		mean += work
		if series := stream.RateSeries; series != nil && work > 0 {
			work *= slices.Max(series.Factors) / stat.Mean(series.Factors, nil)
		}
		seriesPeak += work
		if burst := stream.Burst; burst != nil {
			above, below := work*(burst.Factor*burst.ComputeBaseFactor()-1), work*(1-burst.ComputeBaseFactor())
			burstVariance += above * below
			burstLimit += max(above, -below)
		}
	}
	if mean == 0 {
		return 1
	}
	if p.workload.IsRecorded() {
		peakReplicas, _ := findPeakLoad(p.extractWorkload())
		return max(1000*peakReplicas/mean, 1)
	}
	return (seriesPeak + min(burstDeviations*math.Sqrt(burstVariance), burstLimit)) / mean
}
