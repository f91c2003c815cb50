package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

const (
	// maxOpenCalls applies to submissions and to reads, each.
	maxOpenCalls = 2048
	// controlInterval is how often a run saves, reads its Control and reports.
	controlInterval        = 200 * time.Millisecond
	publishInterval        = time.Second
	minBackoff, maxBackoff = 20 * time.Millisecond, 2 * time.Second
	// waitCauseLifetime exceeds maxBackoff, so that a lasting cause is shown without gaps.
	waitCauseLifetime = 3 * time.Second
)

// ErrStopped means that the Control or the context has ended a run.
var ErrStopped = errors.New("the import is stopped")

// ErrUnidentifiedRequests means that Cancel has cancelled every request that it can attribute to the import, and that others may remain.
var ErrUnidentifiedRequests = errors.New("unfinished requests have the keys of unknown documents whose files are gone or changed")

// Cluster is the part of a client.Client that an import uses.
type Cluster interface {
	Submit(context.Context, client.Request) (client.Answer, error)
	Get(context.Context, client.Request) (client.Answer, error)
	Cancel(context.Context, client.Request) (client.Answer, error)
}

// Runner moves the documents of Store through their states. Use it for one call.
type Runner struct {
	Store   *Store
	Cluster Cluster
	// Report is called every controlInterval, and once at the end.
	Report func(Progress)
	// Run submits the documents in ResubmittedStates as new requests.
	ResubmittedStates []State

	stop      context.CancelCauseFunc
	startedAt time.Time
	// openFiles, inlineBytes and uploads bound the descriptors, the memory and the transfers.
	openFiles, inlineBytes, uploads *semaphore.Weighted
	// repeatedUploads admits the one document that repeats an upload, which takes all of transfers during an attempt.
	repeatedUploads *semaphore.Weighted
	transfers       *transferWindow
	lastWait        atomic.Pointer[wait]
	// isReadingBacklog is set until the reads have reached an unfinished document. Until then they say nothing about the rate.
	isReadingBacklog atomic.Bool
	// hasReadBacklog is set from the end of those reads until the next report.
	hasReadBacklog atomic.Bool
	// listedStamps has the stamp that each unsubmitted file had at least settleTime before the first submission.
	listedStamps []uint64
	// isLookupOnly means that no attempt may add a request.
	isLookupOnly bool
	// unidentifiedCount counts the unfinished requests that such a lookup could not compare with their documents.
	unidentifiedCount atomic.Int64
}

type wait struct {
	at    time.Time
	cause *client.Error
}

// Run submits each document that is not known to be accepted, and then waits for all outcomes if waitsForOutcomes is set.
// At the end it compares the documents with the source.
// It waits through refusals and outages. Once it is stopped, it still waits for the answers to the attempts in flight.
func (r *Runner) Run(ctx context.Context, waitsForOutcomes bool) error {
	return r.supervise(ctx, true, func(ctx context.Context) {
		if err := r.Store.copyMovedRecords(ctx); err != nil {
			r.stop(err)
			return
		}
		r.selectRepetitions(ctx)
		unsubmitted := r.Store.listIndexes(StatePending, StateSent, StateUnknown)
		accepted := newQueue(r.Store.listIndexes(StateAccepted), len(unsubmitted))
		var readers sync.WaitGroup
		if waitsForOutcomes {
			readers.Go(func() { r.waitForOutcomes(ctx, accepted) })
		}
		r.submitDocuments(ctx, unsubmitted, func(index int) { accepted <- int32(index) })
		close(accepted)
		readers.Wait()
		r.markChangedDocuments(ctx)
	})
}

// selectRepetitions changes the states of the documents that this run submits or reads again.
func (r *Runner) selectRepetitions(ctx context.Context) {
	for _, state := range r.ResubmittedStates {
		r.resubmitDocuments(ctx, state)
	}
	r.Store.ChangeStates(StateRejected, StatePending)
	r.Store.ChangeStates(StateConflict, StatePending)
	// Without its ID, a request that has been absent could not be told from a later one with its key.
	for _, index := range r.Store.selectIndexes(func(stored record) bool { return stored.State == StateExpired && stored.getRequestID() != nil }) {
		r.Store.setState(int(index), StateAccepted)
	}
}

// Refresh reads the outcomes that are ready, and measures the rate of further ones for sampleTime. It submits nothing.
func (r *Runner) Refresh(ctx context.Context, sampleTime time.Duration) error {
	return r.supervise(ctx, false, func(ctx context.Context) {
		r.readFinished(ctx)
		ctx, cancel := context.WithTimeout(ctx, sampleTime)
		defer cancel()
		consumeQueue(ctx, maxOpenCalls, newClosedQueue(r.Store.listIndexes(StateAccepted)), func(index int) { r.resolveDocument(ctx, index, r.Cluster.Get) })
	})
}

// Cancel cancels each document that may be accepted, and waits for its outcome. It starts with the last, because
// a request on disk ends at once. At the head, each call waits for the dispatchers while the leader starts the next requests.
func (r *Runner) Cancel(ctx context.Context) error {
	err := r.supervise(ctx, false, func(ctx context.Context) {
		r.Store.ChangeStates(StatePending, StateCancelled)
		// Only its content tells whether the request under the key of a document in doubt is this import's.
		r.isLookupOnly = true
		r.submitDocuments(ctx, r.Store.listIndexes(StateSent, StateUnknown), func(int) {})
		indexes := r.Store.listIndexes(StateAccepted)
		slices.Reverse(indexes)
		consumeQueue(ctx, maxOpenCalls, newClosedQueue(indexes), func(index int) { r.resolveDocument(ctx, index, r.Cluster.Cancel) })
	})
	if count := r.unidentifiedCount.Load(); err == nil && count > 0 {
		return fmt.Errorf("%d %w, so they may be another client's and are not cancelled; "+
			"restore those files and repeat the command, or cancel the keys yourself", count, ErrUnidentifiedRequests)
	}
	return err
}

// supervise runs work, whose context ends after a fatal error, and if obeysControl is set after a pause or a cancellation.
func (r *Runner) supervise(ctx context.Context, obeysControl bool, work func(context.Context)) error {
	ctx, r.stop = context.WithCancelCause(ctx)
	defer r.stop(nil)
	var rates estimator
	var publishedAt time.Time
	report := func(isLast bool) error {
		progress := r.Store.GetProgress()
		if r.isReadingBacklog.Load() || r.hasReadBacklog.Swap(false) {
			rates = nil
		} else {
			estimate := rates.observe(time.Now(), progress.Counts)
			progress.Rate, progress.Remaining = estimate.Rate, estimate.Remaining
		}
		if last := r.lastWait.Load(); last != nil && !isLast && time.Since(last.at) < waitCauseLifetime {
			progress.WaitCause = last.cause.Error()
		}
		err := r.Store.Save()
		if err == nil && (isLast || time.Since(publishedAt) >= publishInterval) {
			publishedAt, err = time.Now(), r.Store.writeJSON(progressFileName, progress)
		}
		r.Report(progress)
		return err
	}
	if err := report(false); err != nil {
		return err
	}
	done := make(chan struct{})
	go func() { work(ctx); close(done) }()
	for ticks := time.Tick(controlInterval); ; {
		select {
		case <-done:
			cause := context.Cause(ctx)
			if errors.Is(cause, context.Canceled) {
				cause = ErrStopped
			}
			return cmp.Or(report(true), cause)
		case <-ticks:
		}
		control, err := r.Store.ReadControl()
		if err := cmp.Or(err, report(false)); err != nil {
			r.stop(err)
		} else if obeysControl && (control.IsPaused || control.IsCancelled) {
			r.stop(ErrStopped)
		}
	}
}

// newQueue has room for extraCount further indexes.
func newQueue(indexes []int32, extraCount int) chan int32 {
	queue := make(chan int32, len(indexes)+extraCount)
	for _, index := range indexes {
		queue <- index
	}
	return queue
}

func newClosedQueue(indexes []int32) chan int32 {
	queue := newQueue(indexes, 0)
	close(queue)
	return queue
}

// consumeQueue runs handle for each index, workerCount at a time, until queue is closed or ctx has ended.
func consumeQueue(ctx context.Context, workerCount int, queue chan int32, handle func(index int)) {
	var workers sync.WaitGroup
	for range min(workerCount, cap(queue)) {
		workers.Go(func() {
			for index := range queue {
				if ctx.Err() != nil {
					return
				}
				handle(int(index))
			}
		})
	}
	workers.Wait()
}

func isFatal(code string) bool {
	return code == pb.CodeUnauthenticated || code == pb.CodeForbidden || code == pb.CodeUnknownStream || code == pb.CodeClockSkew
}

func getCode(answer client.Answer) string {
	if answer.Error == nil {
		return ""
	}
	return answer.Error.Code
}

// waitAfter publishes cause, unless it is nil, and backs off.
func (r *Runner) waitAfter(ctx context.Context, cause *client.Error, failureCount int) {
	if cause != nil {
		r.lastWait.Store(&wait{time.Now(), cause})
	}
	backoff := min(minBackoff<<min(failureCount, 16), maxBackoff)
	sleep(ctx, backoff/2+rand.N(backoff/2))
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
