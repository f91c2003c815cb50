package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// These bound the time that one simulation takes.
	variedRequestCount                 = 40_000
	maxVariedRate                      = 6000
	minVariedSeconds, maxVariedSeconds = 12, 240
	// maxVariedBatchMs keeps a batch of one large document well below StageTimeout.
	maxVariedBatchMs = 3000
	stepSeriesLength = 24
)

// GenerateVaried returns a workload from a much wider range than Generate: stages of
// microseconds to seconds, 1 to 4,000 streams, fleets from a few replicas, silence, steps,
// spikes of up to 40 times the mean rate, heavy-tailed sizes, stalls, failing documents, routes,
// skips, costs with two modes, large payloads, an unused reservation and a lost worker.
func GenerateVaried(seed uint64) *Workload {
	g := generator{rand.New(rand.NewPCG(seed, 1))}
	scaleMs := g.drawLogUniform(0.02, 100)
	w := &Workload{
		Name: fmt.Sprint("varied-", seed), Seed: seed, PayloadBytes: int(g.drawLogUniform(64, 8192)),
		Noise: Noise{
			RequestSigma: g.drawUniform(0, 0.5), BatchSigma: g.drawUniform(0, 0.1), ReplicaSigma: g.drawUniform(0, 0.1),
			StallProbability: g.drawLogUniform(0.0001, 0.03), StallMs: min(scaleMs*g.drawLogUniform(5, 60), maxVariedBatchMs),
		},
	}
	for index := range int(g.drawLogUniform(1, 13)) {
		stage := g.drawStage(index, scaleMs*g.drawLogUniform(0.3, 1.5))
		stage.MaxBatch, stage.Cost.SetupMs = 1<<g.IntN(8), min(stage.Cost.SetupMs, maxVariedBatchMs/2)
		w.Stages = append(w.Stages, stage)
	}
	g.addVariedStreams(w)
	// The second feature has no effect. Without its draws, every seed with a recorded result would give another workload.
	for _, addFeature := range []func(*Workload){g.addRoutes, func(*Workload) { g.IntN(3) }, g.addSkip, g.addCostMode} {
		if g.isDrawn(0.3) {
			addFeature(w)
		}
	}
	longestSeconds := slices.MaxFunc(w.Streams, func(a, b Stream) int { return cmp.Compare(a.DeadlineMs, b.DeadlineMs) }).DeadlineMs / 1000
	g.scaleVariedRates(w, longestSeconds)
	for index := range w.Streams {
		g.varyArrivals(w, &w.Streams[index], max(1, longestSeconds/2))
	}
	if g.isDrawn(0.15) {
		g.addPoison(w)
	}
	if g.isDrawn(0.2) {
		g.enlargePayloads(w, longestSeconds)
	}
	if g.isDrawn(0.2) {
		g.addSilentStream(w)
	}
	if g.isDrawn(0.2) {
		window := Window{AtSeconds: w.DurationSeconds * g.drawUniform(0.1, 0.7), ForSeconds: w.DurationSeconds / 4}
		w.Faults = []Fault{{Kind: FaultKill, Target: "worker:" + AnyTarget, Window: window}}
	}
	return w
}

func (g generator) isDrawn(probability float64) bool { return g.Float64() < probability }

func (g generator) addVariedStreams(w *Workload) {
	streamCount := int(g.drawLogUniform(1, 30))
	if g.isDrawn(0.2) {
		streamCount = int(g.drawLogUniform(30, 4001))
	}
	deadlineSpread, skew, hasHeavyTails := g.drawLogUniform(1, 20), g.drawUniform(0, 1.3), g.isDrawn(0.3)
	for index := range streamCount {
		stream := g.drawStream(index)
		if size := &stream.SizeKiB; hasHeavyTails {
			size.Sigma, size.Max = g.drawUniform(1, 1.7), size.Median*g.drawLogUniform(30, 300)
		}
		for w.estimateLargestBatchMs(&stream) > maxVariedBatchMs && stream.SizeKiB.Max > 2*stream.SizeKiB.Median {
			stream.SizeKiB.Max /= 2
		}
		stream.Rate = math.Pow(float64(index+1), -skew)
		stream.DeadlineMs = math.Ceil(w.estimateSlowRequestMs(&stream) * g.drawUniform(1.3, 2.5) * g.drawLogUniform(1, deadlineSpread))
		stream.DeadlineMs = min(stream.DeadlineMs, max(1000*maxVariedSeconds/12, 2*w.estimateSlowRequestMs(&stream)))
		w.Streams = append(w.Streams, stream)
	}
}

func (w *Workload) estimateLargestBatchMs(stream *Stream) (batchMs float64) {
	for index := range w.Stages {
		cost := &w.Stages[index].Cost
		batchMs = max(batchMs, cost.SetupMs+cost.ItemMs+cost.SizeMs*stream.SizeKiB.ComputeSizeTermQuantile(cost.SizeExponent, 1-1e-9))
	}
	return batchMs
}

// scaleVariedRates gives the busiest stage 1 to 100 replicas of work, as far as the run's length allows.
func (g generator) scaleVariedRates(w *Workload, longestSeconds float64) {
	busiest := 0.0
	for stage := range w.Stages {
		busiest = max(busiest, w.ComputeStageLowerBound(stage))
	}
	shortestRun, totalRate := max(minVariedSeconds, 12*longestSeconds), w.ComputeTotalRate()
	rate := min(totalRate*g.drawLogUniform(1, 100)/busiest, maxVariedRate, 2*variedRequestCount/shortestRun)
	for index := range w.Streams {
		w.Streams[index].Rate *= rate / totalRate
	}
	w.DurationSeconds = math.Ceil(max(shortestRun, min(variedRequestCount/rate, maxVariedSeconds)))
	w.WarmupSeconds = math.Ceil(max(3, w.DurationSeconds/6))
}

// varyArrivals stretches a stream's bursts by timeFactor, or replaces them by spikes or a step.
func (g generator) varyArrivals(w *Workload, stream *Stream, timeFactor float64) {
	switch choice := g.Float64(); {
	case choice < 0.2: // silence and spikes; the spike of a large stream is lower
		spikeFactor := min(g.drawLogUniform(4, 40), max(4, 2*w.ComputeTotalRate()/stream.Rate))
		onSeconds := min(timeFactor*g.drawLogUniform(0.1, 1), w.DurationSeconds/spikeFactor)
		stream.Burst = &Burst{Factor: maxFactor, OnSeconds: onSeconds, OffSeconds: onSeconds * (spikeFactor - 1)}
	case choice < 0.35:
		factors, level := make([]float64, stepSeriesLength), 1.0
		for step := range factors {
			if g.isDrawn(0.25) {
				level = max(g.drawUniform(-0.3, 2.2), 0)
			}
			factors[step] = level
		}
		stream.Burst, stream.RateSeries = nil, &RateSeries{StepSeconds: w.End().Seconds() / stepSeriesLength, Factors: factors}
	case stream.Burst != nil:
		stream.Burst.OnSeconds *= timeFactor
		stream.Burst.OffSeconds *= timeFactor
	}
}

// addPoison makes a few documents of the largest stream fail alone, or crash their whole batch.
func (g generator) addPoison(w *Workload) {
	const crashesPerRun = 2
	stream, stage := &w.Streams[0], &w.Stages[g.IntN(len(w.Stages))]
	stream.Poison = &Poison{Probability: g.drawLogUniform(0.0002, 0.002), Stage: stage.Name, Mode: PoisonError}
	// A crash must not fail the document's neighbours, nor outlast every deadline.
	if stage.Effect != "at_most_once" && stream.Deadline() > 2*MaxAttempts*RestartDelay {
		stream.Poison.Mode, stream.Poison.Probability = PoisonCrash, min(crashesPerRun/(stream.Rate*w.DurationSeconds), 0.002)
	}
}
