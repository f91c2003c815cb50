package sim

import (
	"slices"

	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/prefetch"
)

// worker is one replica. It runs its tasks one at a time, in order of arrival.
type worker struct {
	cell      *cell
	placement workload.Placement
	replica   *workload.Replica
	// session is nil while the worker has no connection to a leader.
	session *session
	// running is nil while the worker is idle.
	running *task
	waiting []*task
	// outageCount counts the faults that keep the worker from connecting.
	outageCount int
	// spareDocuments is the buffer of the last task that started.
	spareDocuments []workload.Document
}

func newWorker(c *cell, placement workload.Placement) *worker {
	return &worker{cell: c, placement: placement, replica: c.workload.NewReplica(placement.Stage, placement.Index)}
}

// connect joins the current leader, once any batch of an earlier session has ended.
func (w *worker) connect() {
	if w.session == nil && w.running == nil && w.outageCount == 0 && w.cell.leader != nil {
		w.session = newSession(w, w.cell.leader)
	}
}

func (w *worker) disconnect() {
	w.session, w.waiting = nil, nil
}

// exit ends the process. Each call must be matched by one of restart, or the worker stays down.
func (w *worker) exit() {
	if w.session != nil {
		w.session.close()
	}
	w.disconnect()
	w.running = nil
	w.outageCount++
}

func (w *worker) restart() {
	w.outageCount--
	w.connect()
}

func (w *worker) newTask(batch *scheduler.Batch) *task {
	t := &task{batch: batch, documents: slices.Grow(w.spareDocuments, len(batch.Items))}
	w.spareDocuments = nil
	for i := range batch.Items {
		prefetch.Object(&getRequest(batch.Items[i].Request).document)
	}
	for i := range batch.Items {
		r := getRequest(batch.Items[i].Request)
		t.documents = append(t.documents, r.document)
		if mode := w.cell.workload.FindPoison(r.arrival.ID, batch.Stage); mode != workload.PoisonNone {
			if t.poison == nil {
				t.poison = make([]workload.PoisonMode, len(batch.Items))
			}
			t.poison[i] = mode
		}
	}
	return t
}

func (w *worker) receiveTask(t *task) {
	t.receivedAt = w.cell.now
	w.waiting = append(w.waiting, t)
	w.startNextTask()
}

// dropTask reports whether the batch was waiting.
func (w *worker) dropTask(batch *scheduler.Batch) bool {
	count := len(w.waiting)
	w.waiting = slices.DeleteFunc(w.waiting, func(t *task) bool { return t.batch == batch })
	return len(w.waiting) < count
}

func (w *worker) startNextTask() {
	if w.running != nil || len(w.waiting) == 0 {
		return
	}
	c, s, t := w.cell, w.session, w.waiting[0]
	w.running, w.waiting = t, slices.Delete(w.waiting, 0, 1)
	cost := w.replica.DrawBatchCost(c.now, t.documents)
	c.collector.RecordTrueCost(c.now, w.placement.Stage, t.batch.Predicted, cost)
	c.collector.RecordBatchSize(c.now, w.placement.Stage, len(t.documents), len(t.documents))
	w.spareDocuments, t.documents = t.documents[:0], nil

	waitTime, runTime := c.now-t.receivedAt, cost.Total()+c.config.Platform.BatchOverhead
	isFatal := true
	switch {
	case slices.Contains(t.poison, workload.PoisonCrash):
		runTime = 0
	case slices.Contains(t.poison, workload.PoisonHang) || runTime > workload.StageTimeout:
		runTime = workload.StageTimeout
	default:
		isFatal = false
	}
	c.schedule(c.now+runTime, func() {
		switch {
		case w.running != t:
		case isFatal:
			w.exit()
			c.schedule(c.now+workload.RestartDelay, w.restart)
		default:
			w.running = nil
			s.sendResult(t, runTime, waitTime)
			w.connect()
			w.startNextTask()
		}
	})
}
