package worker

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// heldResults are the results of term that wait for the leader of the next one.
// The queue's limit bounds them, since a leader that holds results sends no batch.
type heldResults struct {
	term    uint64
	results []*wire.BatchResult
	// startTime is that of the first held batch, or zero.
	startTime time.Time
}

// routeResult ends the running batch. It returns the link that takes result, or
// nil if the result is held.
func (s *session) routeResult(result *wire.BatchResult) *transport.Link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch, held := s.running, s.held
	s.running = nil
	if held == nil || held.term != batch.Term {
		return batch.link
	}
	held.startTime = cmp.Or(held.startTime, batch.startTime)
	held.results = append(held.results, proto.CloneOf(result)) // the handler may reuse its buffers
	return nil
}

// deliverHeldResultsLocked joins the successor of a leader that handed over,
// without waiting for the running batch. Any later leader runs the batches again.
func (s *session) deliverHeldResultsLocked() {
	held, leader, running := s.held, s.leader, s.running
	if held == nil || leader.term == held.term {
		return
	}
	s.held = nil
	if leader.term != held.term+1 || s.isLeaving || (running != nil && running.Term != held.term) {
		return
	}
	batches := &wire.HeldBatches{}
	for _, result := range held.results {
		batches.Ids = append(batches.Ids, result.Id)
	}
	if running != nil {
		batches.Ids, running.link = append(batches.Ids, running.Id), leader.link
		held.startTime = cmp.Or(held.startTime, running.startTime)
	}
	if len(batches.Ids) > 0 {
		batches.ElapsedUs = time.Since(held.startTime).Microseconds()
	}
	s.joinLocked(batches)
	for _, result := range held.results {
		_ = leader.link.Send(&wire.FromWorker{Result: result})
	}
}
