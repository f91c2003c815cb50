package cell

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/prefetch"
	"example.com/vireo/internal/scheduler"
	"example.com/vireo/internal/wire"
)

type batchState uint8

const (
	batchSent           batchState = iota
	batchAwaitingIntent            // at_most_once: its intent is proposed
	batchWithheld                  // at_most_once: left for the next leader
	batchClosed                    // answered, revoked or lost
)

// batch is a scheduler's batch on its way to a worker and back.
type batch struct {
	scheduled *scheduler.Batch
	state     batchState
	intent    *wire.Intent // nil unless one was proposed
}

// dispatch carries out the scheduler's decisions, and returns the time at which
// it must be called again.
func (l *leader) dispatch() (wakeAt time.Duration) {
	decisions := l.scheduler.Schedule(l.now)
	for _, scheduled := range decisions.Batches {
		l.startBatch(scheduled)
	}
	for _, retried := range decisions.Retried {
		l.logRetry(getRequest(retried))
	}
	for _, failure := range decisions.Failures {
		l.fail(failure)
	}
	wakeAt = decisions.WakeAt
	for _, scheduled := range decisions.Revocations {
		l.revokeBatch(scheduled)
		wakeAt = l.now // an unsent batch has gone back to its queue
	}
	return wakeAt
}

func getWorkerSession(scheduled *scheduler.Batch) *workerSession {
	return scheduled.Worker.Owner.(*workerSession) //nolint:forcetypeassert // addWorker sets every owner
}

func (l *leader) startBatch(scheduled *scheduler.Batch) {
	s, b := getWorkerSession(scheduled), &batch{scheduled: scheduled}
	s.batches = append(s.batches, b)
	message := l.buildBatchMessage(scheduled)
	switch {
	case l.chain.Stages[scheduled.Stage].Effect != pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE:
		l.send(s.peer, message)
	case l.isHandingOver:
		b.state = batchWithheld
	default:
		b.state = batchAwaitingIntent
		b.intent = &wire.Intent{Stage: uint32(scheduled.Stage), WorkerIncarnation: s.hello.Incarnation}
		for _, item := range message.Batch.Items {
			b.intent.Ids = append(b.intent.Ids, item.Id)
		}
		l.exposedBatches++
		entry := l.awaitCommit(func() {
			if b.state == batchAwaitingIntent {
				b.state = batchSent
				l.send(s.peer, message)
				l.confirmDrain(s)
			}
		})
		entry.Intents = append(entry.Intents, b.intent)
	}
}

func (l *leader) buildBatchMessage(scheduled *scheduler.Batch) *wire.ToWorker {
	prefetchItems(scheduled.Items)
	storage, items := make([]wire.Item, len(scheduled.Items)), make([]*wire.Item, len(scheduled.Items))
	for index := range scheduled.Items {
		source, item := &scheduled.Items[index], &storage[index]
		r := getRequest(source.Request)
		item.Id, item.Request, item.Input = r.id, r.content, r.input
		item.BudgetUs, item.Attempt = (source.Budget - source.QueueTime).Microseconds(), uint32(source.Attempt)
		items[index] = item
	}
	return &wire.ToWorker{Batch: &wire.Batch{
		Term: l.term, Id: scheduled.ID, TimeoutUs: l.chain.Stages[scheduled.Stage].TimeoutUs, Items: items,
	}}
}

func (s *workerSession) findBatch(id uint64) int {
	return slices.IndexFunc(s.batches, func(b *batch) bool { return b.scheduled.ID == id })
}

// takeBatch closes a batch and returns it, or nil if the worker holds none with id.
func (l *leader) takeBatch(s *workerSession, id uint64) *batch {
	index := s.findBatch(id)
	if index < 0 {
		return nil
	}
	b := s.batches[index]
	s.batches = slices.Delete(s.batches, index, index+1)
	b.state = batchClosed
	if b.intent != nil {
		l.exposedBatches--
	}
	return b
}

func (l *leader) revokeBatch(scheduled *scheduler.Batch) {
	s := getWorkerSession(scheduled)
	switch index := s.findBatch(scheduled.ID); {
	case index < 0:
	case s.batches[index].state == batchSent:
		l.send(s.peer, &wire.ToWorker{RevokeBatch: scheduled.ID})
	default:
		l.confirmRevocation(s, scheduled.ID)
		l.confirmDrain(s)
	}
}

// confirmRevocation takes back a batch that provably never started.
func (l *leader) confirmRevocation(s *workerSession, id uint64) {
	b := l.takeBatch(s, id)
	if b == nil {
		return
	}
	if b.intent != nil {
		entry := l.proposals.open(l.now, 0).entry
		entry.Intents = append(entry.Intents, &wire.Intent{
			Stage: b.intent.Stage, WorkerIncarnation: b.intent.WorkerIncarnation, Ids: b.intent.Ids, Revoked: true,
		})
	}
	l.scheduler.ConfirmRevocation(l.now, b.scheduled)
}

func (l *leader) handleResult(s *workerSession, result *wire.BatchResult) {
	index := s.findBatch(result.Id)
	if result.Term != l.term || index < 0 {
		return
	}
	scheduled := s.batches[index].scheduled
	if len(result.Items) != len(scheduled.Items) {
		l.node.logger.Error("a worker returned the wrong number of results",
			"worker", s.peer.name, "expected", len(scheduled.Items), "actual", len(result.Items))
		_ = s.peer.link.Close() // its reader then reports the worker as lost
		return
	}
	l.takeBatch(s, result.Id)
	prefetchItems(scheduled.Items)
	for _, itemResult := range result.Items {
		prefetch.Object(itemResult)
	}
	runTime := max(toDuration(result.RunUs), 1) // 0 would mean "not measured"
	l.scheduler.Complete(l.now, scheduled, runTime, toDuration(result.WaitUs))
	for index, itemResult := range result.Items {
		item := &scheduled.Items[index]
		if item.Superseded {
			continue
		}
		r := getRequest(item.Request)
		switch {
		case itemResult.InDoubt:
			r.lastError = itemResult.Error
			l.scheduler.Lose(l.now, item.Request)
		case itemResult.Error != nil && itemResult.Retryable:
			r.lastError = itemResult.Error
			l.scheduler.Retry(l.now, item.Request)
		default:
			r.recordTiming(item, runTime, len(scheduled.Items))
			l.advance(r, itemResult)
		}
	}
}
