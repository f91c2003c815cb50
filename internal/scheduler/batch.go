package scheduler

import (
	"time"

	"example.com/vireo/internal/predictor"
)

// maxBatchBytes bounds the sum of Request.Bytes in a batch of several items.
const maxBatchBytes = 16 << 20

// Batch is one dispatch to one worker.
type Batch struct {
	// ID is unique for one Scheduler and never 0.
	ID     uint64
	Stage  int
	Worker *Worker
	// Items is reused, and set to nil, by the first Schedule after Complete.
	Items     []Item
	Predicted time.Duration
	Owner     any

	deviation time.Duration
	sentAt    time.Duration
	// expectedAt is the predicted time of the call of Complete.
	expectedAt time.Duration
	escalation escalation
	hedgeAt    time.Duration
	// isReleased means that the batch no longer counts as a live attempt.
	isReleased  bool
	hasSuspects bool
}

// Item is one request's part in a batch.
type Item struct {
	Request *Request
	// QueueTime runs from Enqueue to the dispatch, and Budget from Enqueue to
	// the end of the stage budget.
	Budget, QueueTime time.Duration
	// Attempt is 1 for the first dispatch to the stage.
	Attempt int
	// Superseded is set by Complete if another attempt or a failure came first.
	// The caller drops the item's result.
	Superseded bool

	// A superseded request may be reused by the caller, so the item keeps what
	// it needs of it.
	visit    uint64
	document predictor.Document
}

// isCurrent reports whether the item can still end its request's visit.
func (i *Item) isCurrent() bool { return i.Request.visit == i.visit }

// batchBuilder collects the requests of the next batch of one worker and
// enforces the limits that hold under every policy.
type batchBuilder struct {
	worker *Worker
	// resultBase is the predicted time of Complete for a batch that takes no
	// time: it includes the worker's current batch and the dispatch latency.
	resultBase time.Duration
	// startDeviation is the standard deviation of resultBase.
	startDeviation time.Duration
	maxCount       int
	requests       []*Request

	bytes                        int
	setup, itemSum               time.Duration
	sizeCostSum, largestSizeCost time.Duration
	profile                      *predictor.Profile
	padding, slowdown            float64
	documents                    []predictor.Document
}

func (b *batchBuilder) begin(now time.Duration, worker *Worker) {
	stage := worker.pool.stage
	profile := stage.profile()
	clear(b.requests)
	*b = batchBuilder{
		worker: worker, resultBase: now + stage.dispatchLatency.value(), maxCount: worker.health.limitBatchSize(stage.maxBatch),
		requests: b.requests[:0], documents: b.documents[:0],
		profile: profile, setup: profile.SetupCost(), padding: profile.Padding(), slowdown: worker.slowdown(),
	}
	if worker.health.isStraggler && worker.set == &worker.pool.idle {
		b.maxCount = 1
	}
	if count := len(worker.batches); count > 0 {
		b.resultBase = max(b.resultBase, worker.batches[count-1].expectedAt) + worker.batches[count-1].deviation/2
		b.startDeviation = worker.batches[count-1].deviation
	}
}

// reset empties the batch.
func (b *batchBuilder) reset() {
	clear(b.requests)
	b.requests, b.documents = b.requests[:0], b.documents[:0]
	b.bytes, b.itemSum, b.sizeCostSum, b.largestSizeCost = 0, 0, 0, 0
}

// hasRoomFor reports whether request fits the count and byte limits. An empty
// batch has room for any request.
func (b *batchBuilder) hasRoomFor(request *Request) bool {
	return len(b.requests) == 0 || (len(b.requests) < b.maxCount && b.bytes+request.Bytes <= maxBatchBytes)
}

// predictWith returns the run time of the batch on its worker if request were added.
func (b *batchBuilder) predictWith(request *Request) time.Duration {
	sizeCost := b.profile.SizeCost(request.document)
	padded := max(b.largestSizeCost, sizeCost)*time.Duration(len(b.requests)+1) - b.sizeCostSum - sizeCost
	return scaleDuration(b.setup+b.itemSum+request.cost+scaleDuration(padded, b.padding), b.slowdown)
}

// predictPadding returns the part of the run time that is padding.
func (b *batchBuilder) predictPadding() time.Duration {
	return scaleDuration(b.largestSizeCost*time.Duration(len(b.requests))-b.sizeCostSum, b.padding)
}

func (b *batchBuilder) add(request *Request) {
	sizeCost := b.profile.SizeCost(request.document)
	b.requests = append(b.requests, request)
	b.documents = append(b.documents, request.document)
	b.bytes += request.Bytes
	b.itemSum += request.cost
	b.sizeCostSum += sizeCost
	b.largestSizeCost = max(b.largestSizeCost, sizeCost)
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
