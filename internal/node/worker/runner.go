package worker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// runBatches returns when the worker has left its leader, or ctx is cancelled.
func (s *session) runBatches(ctx context.Context) {
	for ctx.Err() == nil {
		batch := s.waitForBatch()
		if batch == nil {
			s.flushResults(ctx)
			return
		}
		s.runBatch(ctx, batch)
	}
}

// waitForBatch takes the next batch from the queue. It joins a new leader on the
// way, since nothing runs here, and returns nil when no batch can follow.
func (s *session) waitForBatch() *queuedBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.running = nil; ; s.changed.Wait() {
		switch leader := s.leader; {
		case leader != nil && len(leader.queue) > 0:
			batch := leader.queue[0]
			leader.queue = slices.Delete(leader.queue, 0, 1)
			batch.startTime, s.running = time.Now(), &batch
			return &batch
		case s.isLeaving && (leader == nil || !leader.hasJoined || leader.isDrained):
			return nil
		case leader != nil && !leader.hasJoined:
			s.joinLocked(nil)
		}
	}
}

func (s *session) joinLocked(held *wire.HeldBatches) {
	s.leader.hasJoined = true
	s.reportStateLocked()
	_ = s.leader.link.Send(&wire.FromWorker{ReadyTerm: s.leader.term, Held: held})
	s.Logger.Info("joined the leader", "term", s.leader.term)
}

func (s *session) runBatch(ctx context.Context, batch *queuedBatch) {
	timeout := time.Duration(batch.TimeoutUs) * time.Microsecond
	batchContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stopWatchdog := context.AfterFunc(batchContext, func() {
		s.stop(fmt.Errorf("%w: %d items ran longer than %s", ErrBatchTimeout, len(batch.Accepts), timeout))
	})
	startTime := time.Now()
	result, err := s.Executor.ExecuteBatch(batchContext, batch.Batch, batch.arrivalTime)
	runTime := time.Since(startTime)
	if !stopWatchdog() {
		<-ctx.Done()
		return
	}
	if err != nil {
		s.markUnavailable(err, batch)
		return
	}

	// An attempt in doubt suggests that the executor has died. Checking before
	// the result is sent keeps the leader from retrying on this worker.
	if result.HasItemInDoubt() {
		if err := checkReadiness(ctx, s.Executor); err != nil {
			s.markUnavailable(err, nil)
		}
	}
	result.Term, result.Id = batch.Term, batch.Id
	result.RunUs, result.WaitUs = runTime.Microseconds(), startTime.Sub(batch.arrivalTime).Microseconds()
	switch link, message := s.routeResult(result), (&wire.FromWorker{Result: result}); {
	case link == nil:
	case s.AsyncResults:
		_ = link.Send(message)
	default:
		_ = link.Write(message)
	}
}

// flushResults cannot wait for long, because a stalled link closes itself.
func (s *session) flushResults(ctx context.Context) {
	s.mutex.Lock()
	leader := s.leader
	s.mutex.Unlock()
	if leader != nil {
		_ = leader.link.Flush(ctx)
	}
}
