package scheduler

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
)

// A stage's span is the stage itself and the later stages through which its batches continue on their worker. The
// Planner chooses it. The queue plans each batch for the whole span, so Request.cost, stagePlan.setup and maxBatch
// cover all of it. The costs and the counters belong to each later stage's own Stage in the same process,
// which learns from these batches and reports them in its own Summary.

// span has the derived values of a Stage and its later stages.
type span struct {
	later []*Stage
	// laterSet has their indexes.
	laterSet route.Set
	// shares has each member's part of a typical batch, beginning with the first stage. They sum to 1.
	shares []float64
	// batchVariance is predictor.Profile.BatchVariance for all members together.
	batchVariance float64
	maxRunTime    time.Duration
}

// ListPlannedStages returns the stages through which the last Plan lets batches continue, in order.
func (s *Stage) ListPlannedStages() []int { return s.plan.laterStages }

// SetLaterStages makes batches continue through later, as far as their worker hosts those stages.
func (s *Stage) SetLaterStages(now time.Duration, later []*Stage) {
	if slices.Equal(later, s.span.later) {
		return
	}
	s.span.later, s.span.laterSet = slices.Clone(later), 0
	for _, stage := range later {
		s.span.laterSet |= 1 << stage.index
	}
	s.updateLimits()
	s.updateBatchCost()
	var queued []*Request
	for _, pool := range s.pools {
		queued = append(queued, pool.queue.TakeAll()...)
		for _, worker := range pool.workers {
			worker.updateSpanFactor()
		}
	}
	for _, request := range queued {
		s.recordDequeue(request)
		s.predictCost(request)
		s.pushRequest(now, request)
	}
}

func (s *Stage) updateLimits() {
	s.stageLimits = newStageLimits(s.chain.GetStages()[s.index])
	for _, later := range s.span.later {
		s.maxBatch = min(s.maxBatch, newStageLimits(s.chain.GetStages()[later.index]).maxBatch)
	}
}

func (s *Stage) getMember(member int) *Stage {
	if member == 0 {
		return s
	}
	return s.span.later[member-1]
}

// updateBatchCost follows the cost models of the span.
func (s *Stage) updateBatchCost() {
	span, total := &s.span, 0.0
	s.plan.setup, span.shares = 0, span.shares[:0]
	for member := range 1 + len(span.later) {
		stage := s.getMember(member)
		s.plan.setup += stage.profile().SetupCost()
		// A typical batch has a quarter of the most items.
		runTime := float64(max(stage.profile().SetupCost()+stage.meanItemCost.value()*time.Duration(s.maxBatch)/4, 1))
		span.shares, total = append(span.shares, runTime), total+runTime
	}
	s.plan.batchCost = s.plan.setup + s.estimateOverhead()
	span.batchVariance, span.maxRunTime = 0, Never
	for member := range span.shares {
		stage, share := s.getMember(member), span.shares[member]/total
		span.shares[member] = share
		span.batchVariance += share * share * stage.profile().BatchVariance()
		span.maxRunTime = time.Duration(min(float64(span.maxRunTime), float64(ComputeMaxRunTime(stage.timeout, stage.profile().SetupCost()))/share))
	}
}

// ComputeMaxRunTime returns the longest batch to plan. Its items could take twice as long as predicted before it exceeds timeout.
func ComputeMaxRunTime(timeout, setup time.Duration) time.Duration { return (timeout + setup) / 2 }

func (s *Stage) estimateOverhead() time.Duration {
	return estimateBatchOverhead(s.medianLatency.value(), s.overrun.value())
}

// sumMeanItemCosts returns the mean of Request.cost.
func (s *Stage) sumMeanItemCosts() time.Duration {
	sum := s.meanItemCost.value()
	for _, later := range s.span.later {
		sum += later.meanItemCost.value()
	}
	return sum
}

func (s *Stage) describeDocument(request *Request) predictor.Document {
	return s.model.DescribeDocument(request.Stream, request.SizeBytes, request.Type)
}

// addLaterCosts extends the prediction of request to the span. Its sizeCost then includes each member's padding share.
func (s *Stage) addLaterCosts(request *Request) {
	request.sizeCost = scaleDuration(request.sizeCost, s.profile().Padding())
	request.laterCount = uint8(s.order.LimitSpan(s.findUsualRoute(request), s.index, s.span.laterSet).Len())
	for _, later := range s.span.later[request.laterCount:] {
		request.unusedSetup += later.profile().SetupCost()
	}
	request.timeoutShare = s.computeTimeoutShare(request.ownCost)
	for _, later := range s.span.later[:request.laterCount] {
		prediction := later.profile().PredictItem(later.describeDocument(request))
		request.cost += prediction.Mean
		request.timeoutShare = max(request.timeoutShare, later.computeTimeoutShare(prediction.Mean))
		request.sizeCost += scaleDuration(prediction.SizeCost, later.profile().Padding())
		request.costVariance += prediction.Variance
		request.modeCost = max(request.modeCost, prediction.ModeCost)
	}
}

// computeTimeoutShare returns the part that itemCost takes of the item time of the stage's longest batch.
func (s *Stage) computeTimeoutShare(itemCost time.Duration) float32 {
	setup := s.profile().SetupCost()
	return float32(itemCost) / float32(max(ComputeMaxRunTime(s.timeout, setup)-setup, 1))
}

// getSetup returns the setup cost of a batch with request.
func (p *stagePlan) getSetup(request *Request) time.Duration {
	return max(p.setup-request.unusedSetup, 0)
}

// getPadding returns the factor on differences in Request.sizeCost.
func (s *Stage) getPadding() float64 {
	if len(s.span.later) > 0 {
		return 1
	}
	return s.profile().Padding()
}

// laterReplica is a Worker as one of its later stages sees it.
type laterReplica struct {
	stage   *Stage
	profile *predictor.Profile
	replica predictor.Replica
	// failedCount counts the last batches in which no item succeeded at the stage. None enters it before suspendedUntil.
	failedCount    int
	suspendedUntil time.Duration
}

func (w *Worker) findLaterReplica(stage *Stage) *laterReplica {
	for _, known := range w.laterReplicas {
		if known.stage == stage {
			return known
		}
	}
	return nil
}

// getLaterReplica returns nil if the worker cannot run stage.
func (w *Worker) getLaterReplica(stage *Stage) *laterReplica {
	if !w.Stages.Contains(stage.index) {
		return nil
	}
	known := w.findLaterReplica(stage)
	if known == nil {
		known = &laterReplica{stage: stage, profile: stage.model.ProfileOf(w.Machine.Versions[stage.index]), suspendedUntil: -Never}
		w.laterReplicas = append(w.laterReplicas, known)
		stage.addReplica(known.profile, &known.replica)
	}
	return known
}

// restoreLaterReplicas continues from the same slot's previous epoch.
func (w *Worker) restoreLaterReplicas(previous *Worker) {
	for _, known := range previous.laterReplicas {
		if !slices.Contains(w.pool.stage.span.later, known.stage) {
			continue
		}
		if restored := w.getLaterReplica(known.stage); restored != nil {
			restored.replica, restored.failedCount, restored.suspendedUntil = known.replica, known.failedCount, known.suspendedUntil
		}
	}
	w.updateSpanFactor()
}

func (w *Worker) updateSpanFactor() {
	span := &w.pool.stage.span
	w.spanFactor = 1
	for index, later := range span.later {
		if known := w.findLaterReplica(later); known != nil {
			w.spanFactor += span.shares[1+index] * (known.replica.Slowdown()/w.replica.Slowdown() - 1)
		}
	}
}

// laterMember is a later stage's part in one batch.
type laterMember struct {
	*laterReplica
	// documents has an element for each item.
	documents  []predictor.Document
	prediction predictor.Prediction
}

// stageByStageAttempts is the number of lost or overdue attempts from which a request runs one stage at a time, so
// that a further loss shows the stage at which it happens.
const stageByStageAttempts = 2

// RunsStageByStage reports whether no batch with the request continues.
func (r *Request) RunsStageByStage() bool {
	return r.LostAttempts+int(r.hedgeCount) >= stageByStageAttempts
}

// CountCarriedAttempts returns the LostAttempts with which a request that has passed this stage enters the one at index next.
func (s *Stage) CountCarriedAttempts(request *Request, next int) int {
	if request.RunsStageByStage() && len(s.span.later) > 0 && s.span.later[0].index == next {
		return stageByStageAttempts
	}
	return 0
}

// addLaterMembers decides how far batch continues. Its Items are not set yet.
func (s *Stage) addLaterMembers(now time.Duration, batch *Batch, requests []*Request) {
	// A request that was queued before the span changed can have more.
	stages := s.span.later[:min(int(requests[0].laterCount), len(s.span.later))]
	if len(stages) == 0 || slices.ContainsFunc(requests, (*Request).RunsStageByStage) {
		return
	}
	documents := make([]predictor.Document, 0, len(stages)*len(requests))
	batch.later = make([]laterMember, 0, len(stages))
	for _, stage := range stages {
		known := batch.Worker.getLaterReplica(stage)
		if known == nil || now < known.suspendedUntil {
			break
		}
		for _, request := range requests {
			documents = append(documents, stage.describeDocument(request))
		}
		member := laterMember{laterReplica: known, documents: documents[len(documents)-len(requests):]}
		member.prediction = known.profile.PredictBatch(member.documents, &known.replica)
		batch.later = append(batch.later, member)
	}
	batch.sumMembers()
}

// sumMembers derives the values of the whole batch from those of its members.
func (b *Batch) sumMembers() {
	startAt, variance := b.expectedAt-b.Predicted, math.Pow(float64(b.firstPrediction.Deviation), 2)
	b.Predicted, b.timeout = b.firstPrediction.Mean, b.Worker.pool.stage.timeout
	for _, member := range b.later {
		b.Predicted += member.prediction.Mean
		b.timeout += member.stage.timeout
		b.isPredicted = b.isPredicted && member.profile.IsWarm()
		variance += math.Pow(float64(member.prediction.Deviation), 2)
	}
	b.expectedAt, b.deviation = startAt+b.Predicted, time.Duration(math.Sqrt(variance))
}

// CountMembers returns the number of stages that the batch passes.
func (b *Batch) CountMembers() int { return 1 + len(b.later) }

// GetMemberStage returns the index in the chain of a member's stage.
func (b *Batch) GetMemberStage(member int) int {
	if member == 0 {
		return b.Stage
	}
	return b.later[member-1].stage.index
}

// PredictMember returns a member's part of Predicted.
func (b *Batch) PredictMember(member int) time.Duration {
	if member == 0 {
		return b.firstPrediction.Mean
	}
	return b.later[member-1].prediction.Mean
}

// LimitMembers ends a batch that has not been sent after memberCount members.
func (s *Stage) LimitMembers(now time.Duration, batch *Batch, memberCount int) {
	batch.later = batch.later[:memberCount-1]
	batch.sumMembers()
	s.updateWorker(now, batch.Worker)
}
