package worker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// runBatches returns when the worker has left its dispatcher, or ctx is cancelled.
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

// waitForBatch takes the next batch from the queue. It joins a new dispatcher on the
// way, since nothing runs here, and returns nil when no batch can follow.
func (s *session) waitForBatch() *queuedBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; ; s.changed.Wait() {
		switch current := s.dispatcher; {
		case current != nil && len(current.queue) > 0:
			batch := current.queue[0]
			if current.queue = slices.Delete(current.queue, 0, 1); s.lastHost != batch.host {
				s.lastHost = batch.host
				s.updateLocked()
			}
			return &batch
		case s.isLeaving && (current == nil || !current.hasJoined || current.isDrained):
			return nil
		case current != nil && !current.hasJoined:
			current.hasJoined = true
			s.reportStateLocked()
			_ = current.host.link.Send(&wire.FromWorker{ReadyEpoch: current.epoch})
			s.Logger.Info("joined the stage's dispatcher", "address", current.host.address, "epoch", current.epoch)
		}
	}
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
	// the result is sent keeps the dispatcher from retrying on this worker.
	if result.HasItemInDoubt() {
		if err := checkReadiness(ctx, s.Executor); err != nil {
			s.markUnavailable(err, nil)
		}
	}
	result.Epoch, result.Id = batch.Epoch, batch.Id
	result.RunUs, result.WaitUs = runTime.Microseconds(), startTime.Sub(batch.arrivalTime).Microseconds()
	// Without a link to the next stage, the outputs go there through this stage's dispatcher.
	if next := s.findNextLink(); next != nil {
		if transfer := batch.TakeForwarded(result); transfer != nil {
			s.send(next, &wire.FromWorker{Transfer: transfer})
		}
	}
	s.send(batch.host.link, &wire.FromWorker{Result: result})
}

func (s *session) send(link *transport.Link, message *wire.FromWorker) {
	if s.AsyncResults {
		_ = link.Send(message)
	} else {
		_ = link.Write(message)
	}
}

// flushResults cannot wait for long, because a stalled link closes itself.
func (s *session) flushResults(ctx context.Context) {
	s.mutex.Lock()
	hosts := slices.Clone(s.hosts)
	s.mutex.Unlock()
	for _, h := range hosts {
		_ = h.link.Flush(ctx)
	}
}
