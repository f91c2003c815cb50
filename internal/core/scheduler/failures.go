package scheduler

import (
	"slices"
	"time"
)

// A batch that fails entirely does not say whether its worker or one of its
// documents is at fault. Each is therefore tested against the other kind's
// healthy members: the worker on new requests, and the documents
// on workers whose last batch succeeded.
const (
	// After toleratedFailures batches in a row, a worker backs off exponentially.
	// Fewer happen by chance while many documents are bad.
	toleratedFailures = 6
	minFailureBackoff = 10 * time.Millisecond
	maxFailureBackoff = time.Second
	// At an at_most_once stage, each test of a broken worker fails a request.
	maxAtMostOnceBackoff = 16 * time.Second
	// A test that uses no attempt costs a request only its turn on a healthy worker. Without one, the tests
	// are also the only way past a run of documents that every worker declines.
	maxLastWorkerBackoff = 100 * time.Millisecond
)

// workerFailures follows the batches of one worker that failed entirely.
type workerFailures struct {
	// streak counts those with isWorkerTest since the last success, and hasFailed covers every kind.
	streak         int
	hasFailed      bool
	suspendedUntil time.Duration
	// streakStream is that of all requests in the streak, if streak is not 0.
	streakStream optionalStream

	// The remaining fields describe the last completed batch. It counts as a
	// success until the caller has reported all its unreportedItems as failed.
	batch           *Batch
	unreportedItems int
	previousStreak  int
	hadFailed       bool
	// previousMachineStreak is the element of Machine.failureStreakOfStage before the batch.
	previousMachineStreak int
	// hasRequeuedItem means that the batch has failed without cost to a request.
	hasRequeuedItem bool
}

// isHealthy reports whether the worker's last batch had any success.
func (f *workerFailures) isHealthy() bool { return !f.hasFailed }

// isBroken reports whether the worker has been backing off.
func (f *workerFailures) isBroken() bool { return f.streak > toleratedFailures }

// observeResult takes a batch of which currentItems, at least 1, are not superseded.
func (f *workerFailures) observeResult(batch *Batch, currentItems int) {
	*f = workerFailures{batch: batch, unreportedItems: currentItems, previousStreak: f.streak, hadFailed: f.hasFailed, streakStream: f.streakStream}
}

// isWorkerInDoubt reports whether the last batch was a test of the worker, and not of its requests.
func (f *workerFailures) isWorkerInDoubt() bool {
	return f.hadFailed && f.batch.kind != batchIsolated
}

// recordItemFailure counts one item of the last completed batch of worker as failed.
func (s *Stage) recordItemFailure(now time.Duration, worker *Worker) {
	failures := &worker.failures
	failures.unreportedItems--
	if failures.unreportedItems != 0 {
		return
	}
	failures.streak, failures.hasFailed = failures.previousStreak, true
	s.extendMachineStreak(worker)
	if failures.batch.isWorkerTest {
		failures.extendStreak()
	}
	if excess := failures.streak - toleratedFailures; excess > 0 && failures.batch.isWorkerTest {
		limit := maxFailureBackoff
		if s.isAtMostOnce() && !failures.hasRequeuedItem {
			limit = maxAtMostOnceBackoff
		}
		if failures.hasRequeuedItem && !worker.pool.hasOtherHealthyWorker(worker) {
			limit = maxLastWorkerBackoff
		}
		failures.suspendedUntil, worker.health.rampStep = now+min(minFailureBackoff<<min(excess-1, fullRamp), limit), 0
		if failures.streakStream.isKnown {
			worker.pool.limitSuspensions(now, failures.streakStream.index)
		}
	}
	s.updateWorker(now, worker)
	worker.pool.requestDispatch()
}

func (p *Pool) hasOtherHealthyWorker(worker *Worker) bool {
	return p.healthyWorkers > 1 || p.healthyWorkers == 1 && !worker.isHealthy
}

// optionalStream is the index of one stream, or the zero value for several or unknown ones.
type optionalStream struct {
	index   int
	isKnown bool
}

func newOptionalStream(index int) optionalStream { return optionalStream{index, true} }

// extendStreak counts the last batch.
func (f *workerFailures) extendStreak() {
	items := f.batch.Items
	stream := newOptionalStream(items[0].Request.Stream)
	if f.streak > 0 && f.streakStream != stream || slices.ContainsFunc(items, func(item Item) bool { return item.Request.Stream != stream.index }) {
		stream = optionalStream{}
	}
	f.streak, f.streakStream = f.streak+1, stream
}
