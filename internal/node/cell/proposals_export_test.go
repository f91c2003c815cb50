package cell

import (
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// MeasureAcceptLinger gives a new leader, which does not run, one accept with a deadline of a minute every 100 µs
// for a second. It returns the longest time from an accept to its proposal, and the longest that admission saw.
func (n *Node) MeasureAcceptLinger(waitForOutcome bool, payloadBytes int) (maxWait, maxCommitDelay time.Duration) {
	const step = 100 * time.Microsecond
	l := newLeader(n, math.MaxUint32)
	defer l.cancel()
	acceptedAt := map[*request]time.Duration{}
	route := l.publishedTable.Load().GetRoute(l.chain.Streams[0].Name)
	for sequence := range uint64(time.Second / step) {
		l.now += step
		accept := &wire.Accept{Id: &pb.RequestID{Term: l.term, Sequence: sequence}, Request: &pb.Request{Payload: make([]byte, payloadBytes)}}
		r := newRequest(accept, wire.EncodeAccept(accept), route)
		r.waiters = append(r.waiters, waiter{waitForOutcome: waitForOutcome})
		r.assignStream(0, l.now+time.Minute, 0)
		acceptedAt[r] = l.now
		l.core.Accept(l.now, &r.Request)
		l.carryOut(l.core.TakeOutput(l.now))
		maxCommitDelay = max(maxCommitDelay, l.proposals.getCommitDelay(l.now))
		for l.propose(); len(l.proposals.encodeQueue) > 0; l.proposals.takeOldest(sequence + 1) {
			for _, record := range (<-l.proposals.encodeQueue).records {
				maxWait = max(maxWait, l.now-acceptedAt[getRequest(record.Request)])
			}
		}
	}
	return maxWait, maxCommitDelay
}
