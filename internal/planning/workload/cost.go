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
	// stageMs is nil unless the document is a RecordedDocument.
	stageMs []float64
	// partSalt is 0 unless the document is a part.
	partSalt uint64
}

// NewDocument derives a request's hidden difficulty from w.Seed and its ID.
func (w *Workload) NewDocument(id uint64, sizeBytes int64, documentType string) Document {
	return Document{
		id:           id,
		documentType: documentType,
		logSize:      math.Log(float64(max(sizeBytes, 1)) / (referenceSizeKiB * 1024)),
		logNoise:     computeLogNoise(w.Noise.RequestSigma, drawNormal(w.Seed, drawRequestNoise, id)),
		stageMs:      w.Documents.findStageMs(documentType, sizeBytes),
	}
}

// FindPoisonStage returns the index of the stage that a document breaks, and how, or
// -1 and PoisonNone. An ID that belongs to no stream is never poison.
func (w *Workload) FindPoisonStage(documentID uint64) (stage int, mode PoisonMode) {
	stream := GetStreamIndex(documentID)
	if stream >= len(w.Streams) {
		return -1, PoisonNone
	}
	poison := w.Streams[stream].Poison
	if poison == nil || drawUniform(w.Seed, drawPoison, documentID) >= poison.Probability {
		return -1, PoisonNone
	}
	return w.FindStage(poison.Stage), poison.Mode
}

// BatchCost is the true time of one batch, by cause.
type BatchCost struct {
	Setup, Items, Padding, Stall time.Duration
}

// Total returns the time for which the batch occupies its replica.
func (c BatchCost) Total() time.Duration { return c.Setup + c.Items + c.Padding + c.Stall }

// Replica is the true cost model of one replica. It is not safe for concurrent use.
type Replica struct {
	// Slowdown multiplies the batch time. It is 1 except during a FaultSlow, or on a simulated host with steal.
	Slowdown float64

	workload    *Workload
	stage       int
	cost        *Cost
	events      eventSchedule
	noise       *Noise
	speedFactor float64
	random      *rand.Rand
}

// NewReplica returns the cost model of one replica of the stage with that index. replicaIndex must be unique in the stage.
func (w *Workload) NewReplica(stage, replicaIndex int) *Replica {
	counter := uint64(stage)<<32 | uint64(replicaIndex)
	return &Replica{
		Slowdown:    1,
		workload:    w,
		stage:       stage,
		cost:        &w.Stages[stage].Cost,
		events:      w.selectEvents(EventCost, w.Stages[stage].Name),
		noise:       &w.Noise,
		speedFactor: math.Exp(computeLogNoise(w.Noise.ReplicaSigma, drawNormal(w.Seed, drawReplicaNoise, counter))),
		random:      rand.New(rand.NewPCG(w.Seed, hashDraw(w.Seed, drawBatchNoise, counter))),
	}
}

// ItemResult is what a stage does with a document. The zero value is an ordinary output.
type ItemResult struct {
	Poison  PoisonMode
	IsFinal bool
	// SkipTo is the name of a later stage.
	SkipTo string
	// PartCount is 0 unless the stage splits the document.
	PartCount int
}

// FindItemResult returns what the replica's stage does with document.
func (r *Replica) FindItemResult(document Document) ItemResult {
	if poisonStage, poison := r.workload.FindPoisonStage(document.id); poisonStage == r.stage {
		return ItemResult{Poison: poison}
	}
	if skip := r.workload.FindSkip(r.stage, document.id, document.documentType); skip != nil {
		return ItemResult{IsFinal: skip.IsFinal, SkipTo: skip.SkipTo}
	}
	return ItemResult{PartCount: r.workload.CountParts(r.stage, document.id, document.documentType)}
}

// DrawBatchCost returns the true time of a batch that starts at the given instant.
func (r *Replica) DrawBatchCost(at time.Duration, documents []Document) BatchCost {
	curve := r.cost
	var weightSum, weightedSizeSum, maxSize, recordedMs float64
	for i := range documents {
		document := &documents[i]
		size := math.Exp(curve.SizeExponent * document.logSize)
		itemNoise := computeLogNoise(curve.ItemSigma, drawNormal(r.workload.Seed, drawItemNoise+drawPurpose(r.stage), document.id^document.partSalt))
		weight := curve.lookupTypeFactor(document.documentType) * math.Exp(document.logNoise+itemNoise) * r.workload.drawModeFactor(curve, document)
		weightSum += weight
		weightedSizeSum += weight * size
		maxSize = max(maxSize, size)
		if document.stageMs != nil {
			recordedMs += weight * document.stageMs[r.stage]
		}
	}
	factor, _ := r.events.evaluate(at)
	factor *= r.Slowdown * r.speedFactor * math.Exp(computeLogNoise(r.noise.BatchSigma, r.random.NormFloat64()))
	cost := BatchCost{
		Setup:   fromMilliseconds(factor * curve.SetupMs),
		Items:   fromMilliseconds(factor * (curve.ItemMs*weightSum + curve.SizeMs*weightedSizeSum + recordedMs)),
		Padding: fromMilliseconds(factor * curve.SizeMs * curve.Padding * (maxSize*weightSum - weightedSizeSum)),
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
