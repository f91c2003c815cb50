package workload

import (
	"fmt"
	"math"
	"math/rand/v2"

	pb "example.com/vireo/api/vireov1"
)

const (
	// generatedRequestCount sets the duration of a generated workload, within limits.
	generatedRequestCount = 200_000
	maxGeneratedRate      = 20_000
)

// generator draws the parameters of a workload.
type generator struct{ *rand.Rand }

// Generate returns a random but plausible workload, for testing a scheduler on
// cases that it was not tuned for: 1 to 12 stages, any bottleneck, up to a few
// hundred replicas per stage, and deadlines from barely feasible to loose.
func Generate(seed uint64) *Workload {
	g := generator{rand.New(rand.NewPCG(seed, 0))}
	w := &Workload{
		Name: fmt.Sprint("random-", seed), Seed: seed, PayloadBytes: int(g.drawLogUniform(64, 16384)),
		Noise: Noise{
			RequestSigma: g.drawUniform(0, 0.5), BatchSigma: g.drawUniform(0, 0.1), ReplicaSigma: g.drawUniform(0, 0.1),
			StallProbability: g.drawUniform(0, 0.003),
		},
	}
	scaleMs := g.drawLogUniform(0.4, 6)
	w.Noise.StallMs = scaleMs * g.drawUniform(5, 40)
	for index := range 1 + g.IntN(pb.MaxStageCount) {
		w.Stages = append(w.Stages, g.drawStage(index, scaleMs))
	}
	deadlineSpread, skew := g.drawLogUniform(1, 30), g.drawUniform(0, 1.3)
	for index := range int(g.drawLogUniform(1, 30)) {
		stream := g.drawStream(index)
		stream.Rate = math.Pow(float64(index+1), -skew)
		stream.DeadlineMs = math.Ceil(w.estimateSlowRequestMs(&stream) * g.drawUniform(1.2, 2.5) * g.drawLogUniform(1, deadlineSpread))
		w.Streams = append(w.Streams, stream)
	}
	w.scaleRates(g.drawLogUniform(3, 300))
	return w
}

func (g generator) drawUniform(low, high float64) float64 { return low + (high-low)*g.Float64() }

func (g generator) drawLogUniform(low, high float64) float64 {
	return math.Exp(g.drawUniform(math.Log(low), math.Log(high)))
}

func (g generator) drawStage(index int, scaleMs float64) Stage {
	effects := []string{"none", "none", "none", "transactional", "transactional", "idempotent", "at_most_once"}
	itemMs := scaleMs * g.drawLogUniform(0.3, 4)
	sizeShare := g.drawUniform(0, 0.9)
	stage := Stage{
		Name: fmt.Sprint("stage-", index+1), Effect: effects[g.IntN(len(effects))], MaxBatch: 4 << g.IntN(6),
		Cost: Cost{
			SetupMs: itemMs * g.drawLogUniform(0.5, 30), ItemMs: itemMs * (1 - sizeShare), SizeMs: itemMs * sizeShare,
			SizeExponent: g.drawUniform(0.4, 1.2), ItemSigma: g.drawUniform(0, 0.6),
			TypeFactor: map[string]float64{"office": g.drawLogUniform(0.6, 1.5), "scan": g.drawLogUniform(0.8, 3)},
		},
	}
	if g.IntN(4) == 0 {
		stage.Cost.Padding = g.drawUniform(0.2, 1)
	}
	return stage
}

func (g generator) drawStream(index int) Stream {
	median, officeShare, scanShare := g.drawLogUniform(30, 200), g.drawUniform(0, 0.5), g.drawUniform(0, 0.4)
	stream := Stream{
		Name:    fmt.Sprint("team-", index+1),
		SizeKiB: SizeDistribution{Median: median, Sigma: g.drawUniform(0.2, 1.1), Max: median * g.drawLogUniform(5, 50)},
		Types:   map[string]float64{"pdf": 1 - officeShare - scanShare, "office": officeShare, "scan": scanShare},
	}
	if g.IntN(4) > 0 {
		stream.Burst = &Burst{Factor: g.drawUniform(1.2, 3.5), OnSeconds: g.drawUniform(0.5, 2), OffSeconds: g.drawUniform(4, 12)}
	}
	return stream
}

// estimateSlowRequestMs returns the time that an unusually large and difficult
// document takes alone. A deadline below it could not be held by any fleet.
func (w *Workload) estimateSlowRequestMs(stream *Stream) float64 {
	const platformMs, platformMsPerStage = 20, 3
	totalMs := 0.0
	for i := range w.Stages {
		cost := &w.Stages[i].Cost
		itemMs := (cost.ItemMs + cost.SizeMs*stream.SizeKiB.ComputeSizeTermQuantile(cost.SizeExponent, 0.997)) * cost.ComputeMeanTypeFactor(stream)
		totalMs += platformMsPerStage + cost.SetupMs + itemMs*math.Exp(1.5*math.Hypot(w.Noise.RequestSigma, cost.ItemSigma))
	}
	return max(totalMs, platformMs+w.Noise.StallMs)
}

// scaleRates loads the busiest stage with bottleneckReplicas of work, if the
// total rate allows, and chooses a duration to match.
func (w *Workload) scaleRates(bottleneckReplicas float64) {
	busiest, longestDeadline := 0.0, 0.0
	for stage := range w.Stages {
		busiest = max(busiest, w.ComputeStageLowerBound(stage))
	}
	factor := min(bottleneckReplicas/busiest, maxGeneratedRate/w.ComputeTotalRate())
	for i := range w.Streams {
		w.Streams[i].Rate *= factor
		longestDeadline = max(longestDeadline, w.Streams[i].Deadline().Seconds())
	}
	w.WarmupSeconds = math.Ceil(max(5, longestDeadline, generatedRequestCount/8/w.ComputeTotalRate()))
	w.DurationSeconds = math.Ceil(max(15, 5*longestDeadline, generatedRequestCount/w.ComputeTotalRate()))
}
