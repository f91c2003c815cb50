package scheduler

import (
	"time"

	"example.com/vireo/internal/core/predictor"
)

// maxBatchBytes bounds the sum of Request.Bytes in a batch of several items.
const maxBatchBytes = 16 << 20

// Batch is one dispatch to one worker.
type Batch struct {
	// ID is unique for one Stage and never 0.
	ID     uint64
	Stage  int
	Worker *Worker
	// Items is reused, and set to nil, by the first Schedule after CompleteBatch.
	Items     []Item
	Predicted time.Duration
	Owner     any
	// EndsBackoff means that the delay for which the worker's service has asked applies only to streams that the batch lacks.
	EndsBackoff bool
	// IsDeferredRetry means that the items were deferred or declined before, so a further delay for them pauses no other request.
	IsDeferredRetry bool
	// The caller sets Results, with an element for each member, before it completes a batch that has several.
	Results []MemberResult

	// firstPrediction is for the batch's own stage, and later has its other members.
	firstPrediction predictor.Prediction
	later           []laterMember

	deviation time.Duration
	sentAt    time.Duration
	// expectedAt is the predicted time of the call of CompleteBatch.
	expectedAt time.Duration
	// timeout is the one that the worker was sent, whatever the chain says later.
	timeout time.Duration
	// isHeld means that the worker has not been sent the batch.
	isHeld     bool
	escalation escalation
	// hedgeAt is the time of the next hedges, or of their renewal.
	hedgeAt time.Duration
	// The batch became overdue at overdueAt. isWorkerResponsive means that its worker has answered a ping since.
	overdueAt          time.Duration
	isWorkerResponsive bool
	// isSilent means that the batch has waited too long for hedge credit to count on its worker.
	isSilent bool
	// The batch does not escalate before graceDeadline, which is 0 unless the caller has stalled.
	graceDeadline time.Duration
	// isReleased means that the batch no longer counts as a live attempt.
	isReleased bool
	isRevoked  bool
	// isPredicted means that Predicted comes from a warm profile.
	isPredicted bool
	// hasOnlyErrors is set by MarkOnlyErrors.
	hasOnlyErrors bool
	// hasSharedStall means that it was overdue for the same reason as an earlier batch.
	hasSharedStall bool
	kind           batchKind
	// isWorkerTest means that nothing suggests that the documents fail their batch.
	isWorkerTest bool
	// account counts the batch in its runningBatches, or is nil.
	account  *failureAccount
	evidence attemptEvidence
}

// IsLive reports whether the batch has been neither answered nor given up.
func (b *Batch) IsLive() bool { return !b.isReleased }

// batchKind names the queue that a batch came from.
type batchKind uint8

const (
	batchRegular batchKind = iota
	batchQuarantined
	batchIsolated
	// batchDeferred is the kind as which a failureAccount counts an isolated batch with IsDeferredRetry.
	batchDeferred
	batchKindCount
)

// Item is one request's part in a batch.
type Item struct {
	Request *Request
	// QueueTime runs from Enqueue to the dispatch, and Budget from Enqueue to
	// the end of the stage budget.
	Budget, QueueTime time.Duration
	// Attempt is 1 for the first dispatch to the stage.
	Attempt int
	// LaterCount is the number of later members that the item has entered. The caller sets it before CompleteBatch.
	LaterCount int
	// Superseded is set by CompleteBatch if another attempt or a failure came first.
	// The caller drops the item's result.
	Superseded bool
	isOmitted  bool

	// A superseded request may be reused by the caller, so the item keeps what
	// it needs of it.
	visit    visitID
	document predictor.Document
}

// Omit ends the request's visit without a result, as after a cancellation. Call it for each item
// that is left out when its batch is sent. Such an item is no evidence of the worker's health.
func (i *Item) Omit() {
	i.isOmitted = true
	if i.isCurrent() {
		i.Request.visit = visitID{}
	}
}

// isCurrent reports whether the item can still end its request's visit.
func (i *Item) isCurrent() bool { return i.Request.visit == i.visit }

// batchShape predicts the run time of a growing batch on one worker, and
// enforces the limits that hold under every policy.
type batchShape struct {
	maxCount          int
	setup             time.Duration
	padding, slowdown float64

	count, bytes                          int
	itemSum, sizeCostSum, largestSizeCost time.Duration
	batchKey                              string
	laterCount                            uint8
	isDeferredRetry                       bool
	// timeoutShare is the sum of Request.timeoutShare.
	timeoutShare float32

	// boundedStage is nil, or the at_most_once stage whose timeout limits runTimeBound.
	boundedStage *Stage
	runTimeBound time.Duration
}

// HasRoomFor reports whether request fits the count, byte and time limits, and has the key of the batch. An empty
// batch has room for any request.
func (s *batchShape) HasRoomFor(request *Request) bool {
	return s.count == 0 || (s.count < s.maxCount && s.bytes+request.Bytes <= maxBatchBytes && s.hasKeyOf(request) &&
		float64(s.timeoutShare+request.timeoutShare)*s.slowdown <= 1 &&
		(s.boundedStage == nil || s.boundedStage.fitsTimeout(request, s.count, s.runTimeBound)))
}

func (s *batchShape) hasKeyOf(request *Request) bool {
	return s.laterCount == request.laterCount && s.batchKey == request.BatchKey && s.isDeferredRetry == (request.declinedCount > 0)
}

// excludesByKey reports whether the batch could take more requests, but none with the key of request.
func (s *batchShape) excludesByKey(request *Request) bool {
	return !s.hasKeyOf(request) && s.count > 0 && s.count < s.maxCount
}

// PredictWith returns the run time of the batch if request were included.
func (s *batchShape) PredictWith(request *Request) time.Duration {
	padded := max(s.largestSizeCost, request.sizeCost)*time.Duration(s.count+1) - s.sizeCostSum - request.sizeCost
	return time.Duration((float64(max(s.setup-request.unusedSetup, 0)+s.itemSum+request.cost) + float64(padded)*s.padding) * s.slowdown)
}

// predictPadding returns the part of the run time that is padding.
func (s *batchShape) predictPadding() time.Duration {
	return scaleDuration(s.largestSizeCost*time.Duration(s.count)-s.sizeCostSum, s.padding)
}

func (s *batchShape) include(request *Request) {
	if s.count == 0 {
		s.batchKey, s.laterCount, s.isDeferredRetry = request.BatchKey, request.laterCount, request.declinedCount > 0
	}
	if s.boundedStage != nil {
		s.runTimeBound += s.boundedStage.getMeasuredBatch(request).itemTime
	}
	s.count++
	s.bytes += request.Bytes
	s.itemSum += request.cost
	s.timeoutShare += request.timeoutShare
	s.sizeCostSum += request.sizeCost
	s.largestSizeCost = max(s.largestSizeCost, request.sizeCost)
}

// BatchBuilder collects the requests of the next batch of one worker.
type BatchBuilder struct {
	batchShape
	worker *Worker
	// isStraggler means that the queue should give the worker only requests with time to spare.
	isStraggler bool
	// resultBase is the predicted time of CompleteBatch for a batch that takes no
	// time: it includes the worker's running batch and the dispatch latency.
	// startDeviation is its standard deviation.
	resultBase, startDeviation time.Duration
	requests                   []*Request
}

// Begin empties the builder and selects worker, which must be ready.
func (b *BatchBuilder) Begin(now time.Duration, worker *Worker) {
	stage := worker.pool.stage
	b.batchShape = batchShape{
		maxCount: stage.limitFirstBatches(worker.health.limitBatchSize(stage.maxBatch)),
		setup:    stage.plan.setup, padding: stage.getPadding(), slowdown: worker.slowdown(),
	}
	if stage.isAtMostOnce() {
		b.boundedStage = stage
	}
	b.worker, b.requests = worker, b.requests[:0]
	b.isStraggler = worker.set == &worker.pool.stragglers || worker.isDistant()
	if (worker.health.isStraggler && !b.isStraggler) || worker.failures.streak > 1 {
		b.maxCount = 1 // a probe, which may be late
	}
	b.resultBase, b.startDeviation = now+stage.medianLatency.value()+worker.linkDelay, worker.startDeviation()
	if len(worker.batches) > 0 {
		// The new batch starts later if the running one overruns, but not sooner if it ends early.
		b.resultBase = max(b.resultBase, worker.lastBatch().expectedAt) + b.startDeviation/2
	}
}

// Len returns the number of requests added.
func (b *BatchBuilder) Len() int { return b.count }

// LimitCount lowers the most requests of the batch to maxCount, and returns the resulting limit.
func (b *BatchBuilder) LimitCount(maxCount int) int {
	b.maxCount = min(b.maxCount, maxCount)
	return b.maxCount
}

// SetupCost returns the run time that the batch takes regardless of its items.
func (b *BatchBuilder) SetupCost() time.Duration { return b.setup }

// ResultBase returns the predicted time of CompleteBatch for a batch that takes no time.
func (b *BatchBuilder) ResultBase() time.Duration { return b.resultBase }

// Add appends request to the batch.
func (b *BatchBuilder) Add(request *Request) {
	b.include(request)
	b.requests = append(b.requests, request)
}

// itemBuffers reuses the item slices of completed batches.
type itemBuffers struct {
	// completed holds the batches that the caller may still be reading.
	completed []*Batch
	free      [][]Item
}

func (b *itemBuffers) recycle() {
	for _, batch := range b.completed {
		clear(batch.Items)
		b.free = append(b.free, batch.Items[:0])
		batch.Items = nil
	}
	clear(b.completed)
	b.completed = b.completed[:0]
}

// take returns an empty slice, which is nil if none is free.
func (b *itemBuffers) take() []Item {
	if len(b.free) == 0 {
		return nil
	}
	items := b.free[len(b.free)-1]
	b.free = b.free[:len(b.free)-1]
	return items
}
