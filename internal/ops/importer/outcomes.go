package importer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

// Beside the calls that wait, probeCount other documents are read in each probeInterval.
const probeCount, probeInterval = 256, time.Second

// waitForOutcomes waits for the documents of queue in its order, which is usually the cluster's.
func (r *Runner) waitForOutcomes(ctx context.Context, queue chan int32) {
	r.readFinished(ctx)
	isAwaited := make([]atomic.Bool, len(r.Store.documents))
	probeContext, stopProbes := context.WithCancel(ctx)
	var probes sync.WaitGroup
	probes.Go(func() { r.readOutOfOrder(probeContext, isAwaited) })
	consumeQueue(ctx, maxOpenCalls, queue, func(index int) {
		isAwaited[index].Store(true)
		r.resolveDocument(ctx, index, r.Cluster.Get)
	})
	stopProbes()
	probes.Wait()
}

// readOutOfOrder reads the outcomes that would expire before their turn, because their documents have overtaken the awaited ones.
// It probes the documents in random order, and reads all of them for as long as it finds outcomes.
func (r *Runner) readOutOfOrder(ctx context.Context, isAwaited []atomic.Bool) {
	order, position := rand.Perm(len(isAwaited)), 0
	for limit := probeCount; ctx.Err() == nil; {
		if limit == probeCount {
			sleep(ctx, probeInterval)
		}
		var indexes []int32
		for visitCount := 0; visitCount < len(order) && len(indexes) < limit; visitCount++ {
			position = (position + 1) % len(order)
			if index := order[position]; !isAwaited[index].Load() && r.Store.getRecord(index).State == StateAccepted {
				indexes = append(indexes, int32(index))
			}
		}
		var hasFinished atomic.Bool
		consumeQueue(ctx, probeCount, newClosedQueue(indexes), func(index int) {
			if r.readDocument(ctx, index) {
				hasFinished.Store(true)
			}
		})
		if limit = probeCount; hasFinished.Load() {
			limit = MaxDocumentCount
			sleep(ctx, probeInterval)
		}
	}
}

// readFinished reads the accepted documents in order, until maxOpenCalls of them are unfinished.
func (r *Runner) readFinished(ctx context.Context) {
	r.isReadingBacklog.Store(true)
	defer r.isReadingBacklog.Store(false)
	defer r.hasReadBacklog.Store(true)
	var unfinishedCount atomic.Int64
	consumeQueue(ctx, maxOpenCalls, newClosedQueue(r.Store.listIndexes(StateAccepted)), func(index int) {
		if unfinishedCount.Load() < maxOpenCalls && !r.readDocument(ctx, index) {
			unfinishedCount.Add(1)
		}
	})
}

// readDocument does not wait, and returns as recordRead does.
func (r *Runner) readDocument(ctx context.Context, index int) bool {
	request := r.newRead(index)
	request.NoWait = true
	answer, _ := r.Cluster.Get(ctx, request)
	return r.recordRead(index, answer)
}

// waitForStatus repeats a read through outages, until the cluster tells whether the document's request is absent, unfinished or finished.
// Any other answer means that ctx has ended, or that the read is invalid.
func (r *Runner) waitForStatus(ctx context.Context, index int) client.Answer {
	request := r.newRead(index)
	request.NoWait = true
	for failureCount := 0; ; failureCount++ {
		answer, _ := r.Cluster.Get(ctx, request)
		r.stopIfFatal(answer)
		if ctx.Err() != nil || answer.Status != client.StatusUnknown && answer.Status != client.StatusRefused {
			return answer
		}
		r.waitAfter(ctx, answer.Error, failureCount)
	}
}

func (r *Runner) newRead(index int) client.Request {
	return client.Request{Stream: r.Store.Settings.Stream, Key: r.Store.documents[index].Key, RequestID: r.Store.getRecord(index).getRequestID(), NoDownload: true}
}

// resolveDocument repeats call, which is Get or Cancel, until an accepted document has an outcome or is absent.
func (r *Runner) resolveDocument(ctx context.Context, index int, call func(context.Context, client.Request) (client.Answer, error)) {
	for failureCount := 0; ctx.Err() == nil && r.Store.getRecord(index).State == StateAccepted; failureCount++ {
		answer, _ := call(ctx, r.newRead(index))
		if !r.recordRead(index, answer) {
			r.waitAfter(ctx, answer.Error, failureCount)
		}
	}
}

// recordRead reports whether answer is the last word on its document.
func (r *Runner) recordRead(index int, answer client.Answer) bool {
	if getCode(answer) != pb.CodeNotFound {
		return r.recordOutcome(index, answer)
	}
	if r.Store.getRecord(index).State == StateAccepted {
		r.Store.setFailure(index, StateExpired, pb.CodeNotFound,
			"it was accepted, but its outcome has passed the stream's retention, or the cluster has been restored")
	}
	return true
}

// recordOutcome reports whether answer is an outcome.
func (r *Runner) recordOutcome(index int, answer client.Answer) bool {
	r.Store.editRecord(index, func(stored *record) {
		stored.setRequestID(answer.RequestID)
		stored.IsLate = stored.IsLate || answer.Status == client.StatusSucceeded && answer.CompletedLate
	})
	switch code := getCode(answer); {
	case answer.Status == client.StatusSucceeded:
		r.Store.setState(index, StateSucceeded)
	case answer.Status == client.StatusFailed && code == pb.CodeCancelled:
		r.Store.setState(index, StateCancelled)
	case answer.Status == client.StatusFailed:
		r.Store.setFailure(index, StateFailed, code, answer.Error.Message)
	default:
		r.stopIfFatal(answer)
		return false
	}
	return true
}

// stopIfFatal stops the run if the error of answer would be the same for every document.
func (r *Runner) stopIfFatal(answer client.Answer) {
	if isFatal(getCode(answer)) {
		r.stop(fmt.Errorf("stream %q: %w", r.Store.Settings.Stream, answer.Error))
	}
}
