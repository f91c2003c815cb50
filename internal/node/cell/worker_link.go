package cell

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// workerSession is one worker link as one leader sees it.
type workerSession struct {
	leader *leader
	peer   *peer
	hello  *wire.WorkerHello

	// The remaining fields belong to the dispatcher's loop.
	scheduled *scheduler.Worker // nil once the link has closed
	batches   []*batch          // dispatched and not answered, oldest first
	// isDraining is set from the worker's drain until the drained reply.
	isDraining bool
	hasDrained bool
}

// serveWorker reads a worker's link until it closes.
func (n *Node) serveWorker(link *transport.Link) error {
	var first wire.FromWorker
	if err := link.Receive(&first); err != nil {
		return err
	}
	hello := first.GetHello()
	if int(hello.GetCell()) != n.identity.Cell {
		reason := fmt.Sprintf("worker %q expects cell %d, but log node %q holds cell %d", hello.GetName(), hello.GetCell(), n.name, n.identity.Cell)
		return n.reject(link, &wire.ToWorker{Rejection: reason}, reason)
	}
	worker := n.peers.add(link, hello.GetName(), false)
	defer n.peers.remove(worker)
	var session *workerSession
	defer func() { session.postIfJoined((*dispatcher).removeWorker) }()
	for hasDrained := false; ; {
		message := &wire.FromWorker{}
		if err := link.Receive(message); err != nil {
			return err
		}
		l := n.leader.Load()
		if session != nil && session.leader != l {
			session = nil // its term has ended
		}
		switch {
		case message.Result != nil:
			session.postIfJoined(func(d *dispatcher, s *workerSession) { d.handleResult(s, message.Result) })
		case message.RevokedBatch != 0:
			session.postIfJoined(func(d *dispatcher, s *workerSession) { d.confirmRevocation(s, message.RevokedBatch) })
		case message.Drain:
			hasDrained = true
			if session == nil {
				worker.send(&wire.ToWorker{Drained: true})
			}
			session.postIfJoined((*dispatcher).drainWorker)
		case l != nil && message.ReadyTerm == l.term && session == nil && !hasDrained:
			stage, err := route.FindWorkerUnit(l.publishedChain.Load(), hello.GetStage(), hello.GetMembers())
			if err != nil {
				return n.reject(link, &wire.ToWorker{Rejection: err.Error()}, err.Error())
			}
			session = &workerSession{leader: l, peer: worker, hello: hello}
			session.postIfJoined(func(d *dispatcher, s *workerSession) { d.addWorker(s, stage, message.Held) })
		}
	}
}

// postIfJoined runs event on the session's dispatcher; a nil session has none.
func (s *workerSession) postIfJoined(event func(*dispatcher, *workerSession)) {
	if s != nil {
		d := s.leader.dispatcher
		d.post(func() { event(d, s) })
	}
}

func (d *dispatcher) addWorker(s *workerSession, stage int, _ *wire.HeldBatches) {
	s.scheduled = d.scheduler.Stage(stage).AddWorker(d.now, scheduler.WorkerOptions{Pool: int(s.hello.Pool), Version: s.hello.Version, Owner: s})
	d.workers[s] = struct{}{}
	d.reportWorkerEvent(s, pb.EventKind_EVENT_KIND_DEPLOY, "joined")
}

func (d *dispatcher) removeWorker(s *workerSession) {
	for len(s.batches) > 0 {
		d.takeBatch(s, s.batches[0].scheduled.ID)
	}
	d.scheduler.Stage(s.scheduled.Stage).RemoveWorker(d.now, s.scheduled)
	s.scheduled = nil
	delete(d.workers, s)
	if !s.hasDrained {
		d.reportWorkerEvent(s, pb.EventKind_EVENT_KIND_WORKER_LOST, "was lost")
	}
}

func (d *dispatcher) drainWorker(s *workerSession) {
	d.scheduler.Stage(s.scheduled.Stage).DrainWorker(d.now, s.scheduled)
	s.isDraining, s.hasDrained = true, true
	d.reportWorkerEvent(s, pb.EventKind_EVENT_KIND_DEPLOY, "drained")
	d.confirmDrain(s)
}

// confirmDrain answers a drain once no batch still waits for its intent.
func (d *dispatcher) confirmDrain(s *workerSession) {
	if s.isDraining && !slices.ContainsFunc(s.batches, func(b *batch) bool { return b.state == batchAwaitingIntent }) {
		s.isDraining = false
		s.peer.send(&wire.ToWorker{Drained: true})
	}
}
