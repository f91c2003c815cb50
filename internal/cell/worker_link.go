package cell

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/scheduler"
	"example.com/vireo/internal/transport"
	"example.com/vireo/internal/wire"
)

// workerSession is one worker link as one leader sees it.
type workerSession struct {
	leader *leader
	peer   *peer
	hello  *wire.WorkerHello

	// The remaining fields belong to the event loop.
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
		return reject(link, &wire.ToWorker{Rejection: reason}, reason)
	}
	worker := n.peers.add(link, hello.GetName(), false)
	defer n.peers.remove(worker)
	var session *workerSession
	defer func() { session.postIfJoined((*leader).removeWorker) }()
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
			session.postIfJoined(func(l *leader, s *workerSession) { l.handleResult(s, message.Result) })
		case message.RevokedBatch != 0:
			session.postIfJoined(func(l *leader, s *workerSession) { l.confirmRevocation(s, message.RevokedBatch) })
		case message.Drain:
			hasDrained = true
			if session == nil {
				worker.send(&wire.ToWorker{Drained: true})
			}
			session.postIfJoined((*leader).drainWorker)
		case l != nil && message.ReadyTerm == l.term && session == nil && !hasDrained:
			stage, err := findStage(l.publishedChain.Load(), hello.GetStage())
			if err != nil {
				return reject(link, &wire.ToWorker{Rejection: err.Error()}, err.Error())
			}
			session = &workerSession{leader: l, peer: worker, hello: hello}
			session.postIfJoined(func(l *leader, s *workerSession) { l.addWorker(s, stage) })
		}
	}
}

// postIfJoined runs event on the session's leader; a nil session has none.
func (s *workerSession) postIfJoined(event func(*leader, *workerSession)) {
	if s != nil {
		s.leader.post(func() { event(s.leader, s) })
	}
}

func findStage(chain *pb.Chain, name string) (int, error) {
	names := make([]string, len(chain.Stages))
	for index, stage := range chain.Stages {
		names[index] = stage.Name
	}
	if index := slices.Index(names, name); index >= 0 {
		return index, nil
	}
	return 0, fmt.Errorf("stage %q is not in the chain %q", name, names)
}

func (l *leader) addWorker(s *workerSession, stage int) {
	s.scheduled = l.scheduler.AddWorker(l.now, scheduler.WorkerOptions{Stage: stage, Pool: int(s.hello.Pool), Version: s.hello.Version, Owner: s})
	l.recordWorkerEvent(s, pb.EventKind_EVENT_KIND_DEPLOY, "joined")
}

func (l *leader) removeWorker(s *workerSession) {
	for len(s.batches) > 0 {
		l.takeBatch(s, s.batches[0].scheduled.ID)
	}
	l.scheduler.RemoveWorker(l.now, s.scheduled)
	s.scheduled = nil
	if !s.hasDrained {
		l.recordWorkerEvent(s, pb.EventKind_EVENT_KIND_WORKER_LOST, "was lost")
	}
}

func (l *leader) drainWorker(s *workerSession) {
	l.scheduler.DrainWorker(l.now, s.scheduled)
	s.isDraining, s.hasDrained = true, true
	l.recordWorkerEvent(s, pb.EventKind_EVENT_KIND_DEPLOY, "drained")
	l.confirmDrain(s)
}

// confirmDrain answers a drain once no batch still waits for its intent.
func (l *leader) confirmDrain(s *workerSession) {
	if s.isDraining && !slices.ContainsFunc(s.batches, func(b *batch) bool { return b.state == batchAwaitingIntent }) {
		s.isDraining = false
		l.send(s.peer, &wire.ToWorker{Drained: true})
	}
}
