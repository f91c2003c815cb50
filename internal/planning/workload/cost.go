package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// referenceSizeKiB is the document size at which a cost curve's size term is SizeMs.
const referenceSizeKiB = 100

// Document holds the terms of a request's cost that all stages share.
type Document struct {
	id           uint64
	documentType string
	logSize      float64
	logNoise     float64
}

// NewDocument derives a request's hidden difficulty from w.Seed and its ID.
func (w *Workload) NewDocument(id uint64, sizeBytes int64, documentType string) Document {
	return Document{
		id:           id,
		documentType: documentType,
		logSize:      math.Log(float64(max(sizeBytes, 1)) / (referenceSizeKiB * 1024)),
		logNoise:     computeLogNoise(w.Noise.RequestSigma, drawNormal(w.Seed, drawRequestNoise, id)),
	}
}

// FindPoison returns what a document does to a stage. An ID that belongs to no
// stream is never poison.
func (w *Workload) FindPoison(documentID uint64, stage int) PoisonMode {
	stream := GetStreamIndex(documentID)
	if stream >= len(w.Streams) {
		return PoisonNone
	}
	poison := w.Streams[stream].Poison
	if poison == nil || poison.Stage != w.Stages[stage].Name || drawUniform(w.Seed, drawPoison, documentID) >= poison.Probability {
		return PoisonNone
	}
	return poison.Mode
}

// BatchCost is the true time of one batch, by cause.
type BatchCost struct {
	Setup, Items, Padding, Stall time.Duration
}

// Total returns the time for which the batch occupies its replica.
func (c BatchCost) Total() time.Duration { return c.Setup + c.Items + c.Padding + c.Stall }

// Replica is the true cost model of one replica. It is not safe for concurrent use.
type Replica struct {
	// Slowdown multiplies the batch time. It is 1 except during a FaultSlow.
	Slowdown float64

	seed        uint64
	stage       int
	cost        *Cost
	noise       *Noise
	costEvents  eventSchedule
	speedFactor float64
	random      *rand.Rand
}

// NewReplica returns the cost model of one replica; replicaIndex must be unique in its stage.
func (w *Workload) NewReplica(stage, replicaIndex int) *Replica {
	counter := uint64(stage)<<32 | uint64(replicaIndex)
	return &Replica{
		Slowdown:    1,
		seed:        w.Seed,
		stage:       stage,
		cost:        &w.Stages[stage].Cost,
		noise:       &w.Noise,
		costEvents:  w.selectEvents(EventCost, w.Stages[stage].Name),
		speedFactor: math.Exp(computeLogNoise(w.Noise.ReplicaSigma, drawNormal(w.Seed, drawReplicaNoise, counter))),
		random:      rand.New(rand.NewPCG(w.Seed, hashDraw(w.Seed, drawBatchNoise, counter))),
	}
}

// DrawBatchCost returns the true time of a batch that starts at the given instant.
func (r *Replica) DrawBatchCost(at time.Duration, documents []Document) BatchCost {
	var weightSum, weightedSizeSum, maxSize float64
	for i := range documents {
		document := &documents[i]
		size := math.Exp(r.cost.SizeExponent * document.logSize)
		itemNoise := computeLogNoise(r.cost.ItemSigma, drawNormal(r.seed, drawItemNoise+drawPurpose(r.stage), document.id))
		weight := r.cost.lookupTypeFactor(document.documentType) * math.Exp(document.logNoise+itemNoise)
		weightSum += weight
		weightedSizeSum += weight * size
		maxSize = max(maxSize, size)
	}
	factor, _ := r.costEvents.evaluate(at)
	factor *= r.Slowdown * r.speedFactor * math.Exp(computeLogNoise(r.noise.BatchSigma, r.random.NormFloat64()))
	cost := BatchCost{
		Setup:   fromMilliseconds(factor * r.cost.SetupMs),
		Items:   fromMilliseconds(factor * (r.cost.ItemMs*weightSum + r.cost.SizeMs*weightedSizeSum)),
		Padding: fromMilliseconds(factor * r.cost.SizeMs * r.cost.Padding * (maxSize*weightSum - weightedSizeSum)),
	}
	if r.random.Float64() < r.noise.StallProbability {
		cost.Stall = fromMilliseconds(r.Slowdown * r.noise.StallMs)
	}
	return cost
}

func (c *Cost) lookupTypeFactor(documentType string) float64 {
	if factor, ok := c.TypeFactor[documentType]; ok {
		return factor
	}
	return 1
}
