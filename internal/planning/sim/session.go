package sim

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/planning/workload"
)

// session is the connection between one worker and one leader.
type session struct {
	worker             *worker
	leader             *leader
	toWorker, toLeader link
	// scheduled is nil before the leader has the worker's hello, and after it has seen the connection close.
	scheduled *scheduler.Worker
	// awaitingIntent holds the at_most_once batches whose intent has not committed.
	awaitingIntent []*scheduler.Batch
}

// task is the worker's copy of a batch, whose requests may end in the meantime.
type task struct {
	batch      *scheduler.Batch
	documents  []workload.Document
	receivedAt time.Duration
	// poison holds each item's mode, and is nil if no item is poison.
	poison []workload.PoisonMode
}

func getSession(batch *scheduler.Batch) *session {
	return batch.Worker.Owner.(*session) // newSession sets every owner
}

func newSession(w *worker, l *leader) *session {
	s := &session{worker: w, leader: l, toWorker: w.cell.newLink(), toLeader: w.cell.newLink()}
	l.receive(&s.toLeader, func() {
		s.scheduled = l.scheduler.Stage(w.placement.Stage).AddWorker(w.cell.getNodeTime(), scheduler.WorkerOptions{Pool: w.placement.Pool, Owner: s})
	})
	return s
}

// close lets the leader see the end of the connection, after the messages in flight.
func (s *session) close() {
	s.leader.receive(&s.toLeader, s.removeWorker)
}

func (s *session) removeWorker() {
	if s.scheduled != nil {
		s.leader.scheduler.Stage(s.scheduled.Stage).RemoveWorker(s.worker.cell.getNodeTime(), s.scheduled)
		s.scheduled, s.awaitingIntent = nil, nil
	}
}

func (s *session) startBatch(batch *scheduler.Batch) {
	t := s.worker.newTask(batch)
	if s.leader.getEffect(batch.Stage) != pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE {
		s.sendTask(t)
		return
	}
	s.awaitingIntent = append(s.awaitingIntent, batch)
	entry := s.leader.getOpenEntry()
	entry.onCommit = append(entry.onCommit, func() {
		if s.takeAwaitingIntent(batch) {
			setIntent(batch, true)
			s.sendTask(t)
		}
	})
}

func (s *session) takeAwaitingIntent(batch *scheduler.Batch) bool {
	index := slices.Index(s.awaitingIntent, batch)
	if index >= 0 {
		s.awaitingIntent = slices.Delete(s.awaitingIntent, index, index+1)
	}
	return index >= 0
}

func setIntent(batch *scheduler.Batch, hasIntent bool) {
	for i := range batch.Items {
		if r := getRequest(batch.Items[i].Request); r.stage == batch.Stage {
			r.logged.hasIntent = hasIntent
		}
	}
}

func (s *session) sendTask(t *task) {
	s.toWorker.send(func() {
		if s.worker.session == s {
			s.worker.receiveTask(t)
		}
	})
}

func (s *session) revokeBatch(batch *scheduler.Batch) {
	isUnsent := s.takeAwaitingIntent(batch)
	s.toWorker.send(func() {
		if s.worker.session != s || (!isUnsent && !s.worker.dropTask(batch)) {
			return
		}
		s.sendToLeader(func() {
			if s.leader.getEffect(batch.Stage) == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE {
				setIntent(batch, false)
			}
			s.leader.scheduler.Stage(batch.Stage).ConfirmRevocation(s.worker.cell.getNodeTime(), batch)
		})
	})
}

// sendToLeader drops the message if the leader has closed the connection by then.
func (s *session) sendToLeader(handle func()) {
	s.leader.receive(&s.toLeader, func() {
		if s.scheduled != nil {
			handle()
		}
	})
}

func (s *session) sendResult(t *task, runTime, waitTime time.Duration) {
	s.sendToLeader(func() {
		prefetchRequests(t.batch)
		s.leader.scheduler.Stage(t.batch.Stage).CompleteBatch(s.worker.cell.getNodeTime(), t.batch, runTime, waitTime)
		for i := range t.batch.Items {
			switch item := &t.batch.Items[i]; {
			case item.Superseded:
			case t.poison != nil && t.poison[i] == workload.PoisonError:
				s.leader.fail(getRequest(item.Request))
			default:
				s.leader.advance(getRequest(item.Request))
			}
		}
	})
}
