package worker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// runBatches returns when the worker has left its dispatcher, or ctx is cancelled.
func (s *session) runBatches(ctx context.Context) {
	for ctx.Err() == nil {
		batch, found := s.waitForBatch()
		if !found {
			s.flushResults(ctx)
			return
		}
		s.runBatch(ctx, batch)
	}
}

// waitForBatch finds none only when no batch can follow.
func (s *session) waitForBatch() (batch queuedBatch, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; ; s.changed.Wait() {
		batch, found = s.core.StartBatch()
		if s.carryOutLocked(); found || s.core.HasLeft() {
			return batch, found
		}
	}
}

func (s *session) runBatch(ctx context.Context, batch queuedBatch) {
	timeout := time.Duration(batch.TimeoutUs) * time.Microsecond
	batchContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stopWatchdog := context.AfterFunc(batchContext, func() {
		s.stop(fmt.Errorf("%w: %d items ran longer than %s", ErrBatchTimeout, len(batch.Accepts), timeout))
	})
	startedAt := time.Since(s.startTime)
	result, err := s.Executor.ExecuteBatch(batchContext, batch.Batch, s.startTime.Add(batch.ArrivedAt))
	finishedAt := time.Since(s.startTime)
	if !stopWatchdog() {
		<-ctx.Done()
		return
	}
	if err != nil {
		s.markUnavailable(err, batch)
		return
	}

	// An attempt in doubt suggests that the executor has died. Checking before
	// the result is sent keeps the dispatcher from retrying on this worker.
	if result.HasItemInDoubt() {
		if err := checkReadiness(ctx, s.Executor); err != nil {
			s.markUnavailable(err)
		}
	}
	s.sendResult(finishedAt, startedAt, batch, result)
}

// sendResult writes outside the lock, since a write can block.
func (s *session) sendResult(finishedAt, startedAt time.Duration, batch queuedBatch, result *wire.BatchResult) {
	s.mutex.Lock()
	s.core.FinishBatch(finishedAt, startedAt, batch, result)
	sends := slices.Clone(s.core.TakeSends())
	s.mutex.Unlock()
	for _, send := range sends {
		if s.AsyncResults {
			_ = send.Link.Send(send.Message)
		} else {
			_ = send.Link.Write(send.Message)
		}
	}
}

func (s *session) markUnavailable(cause error, unstarted ...queuedBatch) {
	s.Logger.Warn("the handler is unavailable; returning queued batches", "error", cause)
	s.update(func() { s.core.MarkUnavailable(unstarted...) })
}

// flushResults cannot wait for long, because a stalled link closes itself.
func (s *session) flushResults(ctx context.Context) {
	s.mutex.Lock()
	links := slices.Collect(maps.Keys(s.links))
	s.mutex.Unlock()
	for _, link := range links {
		_ = link.Flush(ctx)
	}
}
