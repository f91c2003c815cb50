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

	stop      context.CancelCauseFunc
	startedAt time.Time
	// openFiles, inlineBytes and uploads bound the descriptors, the memory and the transfers.
	openFiles, inlineBytes, uploads *semaphore.Weighted
	lastWait                        atomic.Pointer[wait]
	// isReadingBacklog is set until the reads have reached an unfinished document. Until then they say nothing about the rate.
	isReadingBacklog atomic.Bool
}

type wait struct {
	at    time.Time
	cause *client.Error
}

// Run submits each document that is not known to be accepted, and then waits for all outcomes if waitsForOutcomes is set.
// It waits through refusals and outages. Once it is stopped, it still waits for the answers to the attempts in flight.
func (r *Runner) Run(ctx context.Context, waitsForOutcomes bool) error {
	r.openFiles, r.inlineBytes, r.uploads = semaphore.NewWeighted(maxOpenFiles), semaphore.NewWeighted(maxInlineBytes), semaphore.NewWeighted(uploadSlotCount)
	r.startedAt = time.Now()
	r.Store.ChangeStates(StateRejected, StatePending)
	r.Store.ChangeStates(StateExpired, StateAccepted)
	unsubmitted := r.Store.listIndexes(StatePending, StateSent, StateUnknown)
	accepted := newQueue(r.Store.listIndexes(StateAccepted), len(unsubmitted))
	return r.supervise(ctx, true, func(ctx context.Context) {
		var readers sync.WaitGroup
		if waitsForOutcomes {
			readers.Go(func() {
				r.readFinished(ctx)
				consumeQueue(ctx, accepted, func(index int) { r.resolveDocument(ctx, index, r.Cluster.Get) })
			})
		}
		consumeQueue(ctx, newClosedQueue(unsubmitted), func(index int) {
			if r.submitDocument(ctx, index); r.Store.getRecord(index).getState() == StateAccepted {
				accepted <- int32(index)
			}
		})
		close(accepted)
		readers.Wait()
	})
}

// Refresh reads the outcomes that are ready, and measures the rate of further ones for sampleTime. It submits nothing.
func (r *Runner) Refresh(ctx context.Context, sampleTime time.Duration) error {
	return r.supervise(ctx, false, func(ctx context.Context) {
		r.readFinished(ctx)
		ctx, cancel := context.WithTimeout(ctx, sampleTime)
		defer cancel()
		consumeQueue(ctx, newClosedQueue(r.Store.listIndexes(StateAccepted)), func(index int) { r.resolveDocument(ctx, index, r.Cluster.Get) })
	})
}

// Cancel cancels each document that may be accepted, and waits for its outcome. It starts with the last, because
// a request on disk ends at once. At the head, each call waits for the dispatchers while the leader starts the next requests.
func (r *Runner) Cancel(ctx context.Context) error {
	return r.supervise(ctx, false, func(ctx context.Context) {
		r.Store.ChangeStates(StatePending, StateCancelled)
		indexes := r.Store.listIndexes(StateSent, StateAccepted, StateUnknown)
		slices.Reverse(indexes)
		consumeQueue(ctx, newClosedQueue(indexes), func(index int) { r.resolveDocument(ctx, index, r.Cluster.Cancel) })
	})
}

// supervise runs work, whose context ends after a fatal error, and if obeysControl is set after a pause or a cancellation.
func (r *Runner) supervise(ctx context.Context, obeysControl bool, work func(context.Context)) error {
	ctx, r.stop = context.WithCancelCause(ctx)
	defer r.stop(nil)
	var rates estimator
	var publishedAt time.Time
	report := func(isLast bool) error {
		if r.isReadingBacklog.Load() {
			rates = nil
		}
		progress := rates.observe(time.Now(), r.Store.GetCounts())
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

// consumeQueue runs handle for each index, concurrently, until queue is closed or ctx has ended.
func consumeQueue(ctx context.Context, queue chan int32, handle func(index int)) {
	var workers sync.WaitGroup
	for range min(maxOpenCalls, cap(queue)) {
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

// readFinished reads the accepted documents in order, until maxOpenCalls of them are unfinished.
func (r *Runner) readFinished(ctx context.Context) {
	r.isReadingBacklog.Store(true)
	defer r.isReadingBacklog.Store(false)
	var unfinishedCount atomic.Int64
	consumeQueue(ctx, newClosedQueue(r.Store.listIndexes(StateAccepted)), func(index int) {
		if unfinishedCount.Load() < maxOpenCalls {
			request := r.newRead(index)
			request.NoWait = true
			if answer, _ := r.Cluster.Get(ctx, request); !r.recordRead(index, answer) {
				unfinishedCount.Add(1)
			}
		}
	})
}

func (r *Runner) newRead(index int) client.Request {
	return client.Request{Stream: r.Store.Settings.Stream, Key: r.Store.documents[index].Key, NoDownload: true}
}

// resolveDocument repeats call, which is Get or Cancel, until the document has an outcome or is absent.
func (r *Runner) resolveDocument(ctx context.Context, index int, call func(context.Context, client.Request) (client.Answer, error)) {
	if state := r.Store.getRecord(index).getState(); state != StateAccepted && state != StateSent && state != StateUnknown {
		return
	}
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		answer, _ := call(ctx, r.newRead(index))
		if r.recordRead(index, answer) {
			return
		}
		r.waitAfter(ctx, answer.Error, failureCount)
	}
}

// recordRead reports whether answer is the last word on its document.
func (r *Runner) recordRead(index int, answer client.Answer) bool {
	if getCode(answer) != pb.CodeNotFound {
		return r.recordOutcome(index, answer)
	}
	previous := r.Store.getRecord(index)
	switch previous.getState() {
	case StateAccepted:
		r.Store.setFailure(index, record(StateExpired), pb.CodeNotFound,
			"it was accepted, but its outcome has passed the stream's retention, or the cluster has been restored or replaced")
	case StateSent:
		r.Store.setFailure(index, newRecord(StateUnknown, previous.getFirstSentTime()), pb.CodeNotFound,
			"an interrupted attempt is not stored; it has not arrived, or it has run and passed the stream's retention")
	default:
	}
	return true
}

// recordOutcome reports whether answer is an outcome. It stops the run if the error would be the same for every document.
func (r *Runner) recordOutcome(index int, answer client.Answer) bool {
	switch code := getCode(answer); {
	case answer.Status == client.StatusSucceeded:
		r.Store.setRecord(index, record(StateSucceeded))
	case answer.Status == client.StatusFailed && code == pb.CodeCancelled:
		r.Store.setRecord(index, record(StateCancelled))
	case answer.Status == client.StatusFailed:
		r.Store.setFailure(index, record(StateFailed), code, answer.Error.Message)
	default:
		if isFatal(code) {
			r.stop(fmt.Errorf("stream %q: %w", r.Store.Settings.Stream, answer.Error))
		}
		return false
	}
	return true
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
