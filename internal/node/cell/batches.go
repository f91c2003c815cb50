package cell

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/prefetch"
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
	// adoptedID is the ID that the previous term gave the batch, or 0.
	adoptedID uint64
}

func getWorkerSession(scheduled *scheduler.Batch) *workerSession {
	return scheduled.Worker.Owner.(*workerSession) // addWorker sets every owner
}

func (d *dispatcher) startBatch(scheduled *scheduler.Batch) {
	s, b := getWorkerSession(scheduled), &batch{scheduled: scheduled}
	s.batches = append(s.batches, b)
	message := d.buildBatchMessage(scheduled)
	switch {
	case d.units[scheduled.Stage].Stage.Effect != pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE:
		s.peer.send(message)
	case d.withholdsIntents:
		b.state = batchWithheld
	default:
		b.state = batchAwaitingIntent
		b.intent = &wire.Intent{Stage: uint32(d.units[scheduled.Stage].First), WorkerIncarnation: s.hello.Incarnation}
		for _, item := range scheduled.Items {
			b.intent.Ids = append(b.intent.Ids, &getRequest(item.Request).id)
		}
		d.exposedBatches++
		d.reportIntent(b.intent, func() {
			if b.state == batchAwaitingIntent {
				b.state = batchSent
				s.peer.send(message)
				d.confirmDrain(s)
			}
		})
	}
}

func (d *dispatcher) reportIntent(intent *wire.Intent, onCommit func()) {
	d.report(func() { d.leader.logIntent(intent, onCommit) })
}

func (d *dispatcher) buildBatchMessage(scheduled *scheduler.Batch) batchMessage {
	prefetchItems(scheduled.Items)
	message := wire.NewBatch(d.leader.term, scheduled.ID, toDuration(d.units[scheduled.Stage].Stage.TimeoutUs), len(scheduled.Items))
	for index := range scheduled.Items {
		item := &scheduled.Items[index]
		r := getRequest(item.Request)
		message.AddItem(r.accept, r.input, item.Budget-item.QueueTime, item.Attempt)
	}
	return batchMessage{&wire.ToWorker{Batch: message}}
}

// batchMessage overlaps the cache misses of its encoding.
type batchMessage struct{ *wire.ToWorker }

func (m batchMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	for index, accept := range m.Batch.Accepts {
		prefetch.Slice(accept)
		prefetch.Slice(m.Batch.Inputs[index])
	}
	return m.ToWorker.MarshalToSizedBufferVT(buffer)
}

func (s *workerSession) findBatch(id uint64) int {
	return slices.IndexFunc(s.batches, func(b *batch) bool { return b.scheduled.ID == id })
}

// takeBatch closes a batch and returns it, or nil if the worker holds none with id.
func (d *dispatcher) takeBatch(s *workerSession, id uint64) *batch {
	index := s.findBatch(id)
	if index < 0 {
		return nil
	}
	b := s.batches[index]
	s.batches = slices.Delete(s.batches, index, index+1)
	b.state = batchClosed
	if b.intent != nil {
		d.exposedBatches--
	}
	return b
}

func (d *dispatcher) revokeBatch(scheduled *scheduler.Batch) {
	s := getWorkerSession(scheduled)
	switch index := s.findBatch(scheduled.ID); {
	case index < 0:
	case s.batches[index].state == batchSent:
		s.peer.send(&wire.ToWorker{RevokeBatch: scheduled.ID})
	default:
		d.confirmRevocation(s, scheduled.ID)
		d.confirmDrain(s)
	}
}

// confirmRevocation takes back a batch that provably never started.
func (d *dispatcher) confirmRevocation(s *workerSession, id uint64) {
	b := d.takeBatch(s, id)
	if b == nil {
		return
	}
	if b.intent != nil {
		d.reportIntent(&wire.Intent{
			Stage: b.intent.Stage, WorkerIncarnation: b.intent.WorkerIncarnation, Ids: b.intent.Ids, Revoked: true,
		}, func() {})
	}
	d.scheduler.Stage(b.scheduled.Stage).ConfirmRevocation(d.now, b.scheduled)
}

func (d *dispatcher) handleResult(s *workerSession, result *wire.BatchResult) {
	index := slices.IndexFunc(s.batches, func(b *batch) bool {
		if b.adoptedID != 0 {
			return result.Term == d.leader.term-1 && result.Id == b.adoptedID
		}
		return result.Term == d.leader.term && result.Id == b.scheduled.ID
	})
	if index < 0 {
		return
	}
	scheduled := s.batches[index].scheduled
	if !result.HasShape(len(scheduled.Items), d.units[scheduled.Stage].Count) {
		d.leader.node.logger.Error("a worker returned the wrong number of results",
			"worker", s.peer.name, "expected", len(scheduled.Items), "actual", len(result.Statuses))
		_ = s.peer.link.Close() // its reader then reports the worker as lost
		return
	}
	d.takeBatch(s, scheduled.ID)
	d.completeBatch(scheduled, result)
}

func (d *dispatcher) completeBatch(scheduled *scheduler.Batch, result *wire.BatchResult) {
	prefetchItems(scheduled.Items)
	runTime := toDuration(result.RunUs)
	costSample := max(runTime, 1)
	if result.HasItemInDoubt() {
		costSample = 0 // the handler did not finish
	}
	d.scheduler.Stage(scheduled.Stage).CompleteBatch(d.now, scheduled, costSample, toDuration(result.WaitUs))
	timing := pb.StageTiming{RunUs: toMicroseconds(runTime), BatchSize: uint32(len(scheduled.Items))}
	for index, status := range result.Statuses {
		item := &scheduled.Items[index]
		switch r := getRequest(item.Request); {
		case item.Superseded:
		case status == wire.ItemStatus_ITEM_STATUS_IN_DOUBT:
			r.lastError = result.GetItemError(index)
			d.scheduler.Stage(scheduled.Stage).MarkInDoubt(d.now, item.Request)
		case status == wire.ItemStatus_ITEM_STATUS_RETRYABLE:
			r.lastError = result.GetItemError(index)
			d.scheduler.Stage(scheduled.Stage).Retry(d.now, item.Request)
		default:
			timing.BudgetUs, timing.QueueUs, timing.Attempts = toMicroseconds(item.Budget), toMicroseconds(item.QueueTime), uint32(item.Attempt)
			r.timings = result.AppendItemTimings(r.timings, index, &timing)
			r.stageTime += item.QueueTime + runTime
			d.advance(r, result, index)
		}
	}
}
