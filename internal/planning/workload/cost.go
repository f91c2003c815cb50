package workload

import (
	"math"
	"math/rand/v2"
	"slices"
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
	// Slowdown multiplies the batch time. It is 1 except during a FaultSlow.
	Slowdown float64

	workload *Workload
	// unitNames maps the first stage of each unit to the unit's name.
	unitNames map[string]string
	members   []memberCost
	noise     *Noise
	// speedFactor belongs to the machine, so all members share it.
	speedFactor float64
	random      *rand.Rand
}

// memberCost is the cost of one of a replica's stages.
type memberCost struct {
	*Cost
	stage  int
	events eventSchedule
}

// NewReplica returns the cost model of one replica of the unit with index unit.
// replicaIndex must be unique in that unit.
func (w *Workload) NewReplica(unit, replicaIndex int) *Replica {
	units := w.ListUnits()
	source := units[unit]
	counter := uint64(source.First)<<32 | uint64(replicaIndex)
	r := &Replica{
		Slowdown:    1,
		workload:    w,
		unitNames:   make(map[string]string, len(units)),
		noise:       &w.Noise,
		speedFactor: math.Exp(computeLogNoise(w.Noise.ReplicaSigma, drawNormal(w.Seed, drawReplicaNoise, counter))),
		random:      rand.New(rand.NewPCG(w.Seed, hashDraw(w.Seed, drawBatchNoise, counter))),
	}
	for _, other := range units {
		r.unitNames[other.Stages[0].Name] = other.Name
	}
	for member := range source.Stages {
		stage := &source.Stages[member]
		r.members = append(r.members, memberCost{Cost: &stage.Cost, stage: source.First + member, events: w.selectEvents(EventCost, stage.Name)})
	}
	return r
}

// ItemResult is what a unit does with a document. The zero value is an ordinary output.
type ItemResult struct {
	Poison  PoisonMode
	IsFinal bool
	// SkipTo is the name of a later unit.
	SkipTo string
	// PartCount is 0 unless the unit splits the document.
	PartCount int
}

// FindItemResult follows a document through the unit's stages.
func (r *Replica) FindItemResult(document Document) ItemResult {
	poisonStage, poison := r.workload.FindPoisonStage(document.id)
	for index := range r.members {
		stage := r.members[index].stage
		if stage == poisonStage {
			return ItemResult{Poison: poison}
		}
		if skip := r.workload.FindSkip(stage, document.id, document.documentType); skip != nil {
			return ItemResult{IsFinal: skip.IsFinal, SkipTo: r.unitNames[skip.SkipTo]}
		}
		if count := r.workload.CountParts(stage, document.id, document.documentType); count > 0 {
			return ItemResult{PartCount: count}
		}
	}
	return ItemResult{}
}

// DrawBatchCost returns the true time of a batch that starts at the given instant and
// passes through each of the unit's stages in turn. A document that skips leaves the batch.
func (r *Replica) DrawBatchCost(at time.Duration, documents []Document) (total BatchCost) {
	for member := 0; member < len(r.members) && len(documents) > 0; member++ {
		cost := r.DrawMemberCost(member, at+total.Total(), documents)
		total = BatchCost{total.Setup + cost.Setup, total.Items + cost.Items, total.Padding + cost.Padding, total.Stall + cost.Stall}
		if stage := r.members[member].stage; member+1 < len(r.members) && len(r.workload.Stages[stage].Skips) > 0 {
			documents = slices.DeleteFunc(slices.Clone(documents), func(document Document) bool {
				return r.workload.FindSkip(stage, document.id, document.documentType) != nil
			})
		}
	}
	return total
}

// DrawMemberCost is DrawBatchCost for the unit's stage with index member alone.
func (r *Replica) DrawMemberCost(member int, at time.Duration, documents []Document) BatchCost {
	curve := &r.members[member]
	var weightSum, weightedSizeSum, maxSize, recordedMs float64
	for i := range documents {
		document := &documents[i]
		size := math.Exp(curve.SizeExponent * document.logSize)
		itemNoise := computeLogNoise(curve.ItemSigma, drawNormal(r.workload.Seed, drawItemNoise+drawPurpose(curve.stage), document.id^document.partSalt))
		weight := curve.lookupTypeFactor(document.documentType) * math.Exp(document.logNoise+itemNoise) * r.workload.drawModeFactor(curve.Cost, document)
		weightSum += weight
		weightedSizeSum += weight * size
		maxSize = max(maxSize, size)
		if document.stageMs != nil {
			recordedMs += weight * document.stageMs[curve.stage]
		}
	}
	factor, _ := curve.events.evaluate(at)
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
