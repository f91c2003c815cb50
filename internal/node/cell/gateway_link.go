package cell

import (
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/core/nodelist"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// Store lookups that need the disk, and messages of over maxDirectSubmissions, run beside a
// link's reader, so that they delay neither other submissions nor the link's credit.
const (
	lookupGoroutines     = 4
	lookupQueueLength    = 64
	maxDirectSubmissions = 32
)

// gatewaySession is one gateway link as one leader sees it.
type gatewaySession struct {
	leader *leader
	peer   *peer
	// isDraining belongs to the link's reader.
	isDraining bool
	// The replies that wait, an estimate of their size, and their window belong to the event loop.
	replies    []*wire.Reply
	replyBytes int
	window     linger.Window
	use        linger.LinkUse
	// outcomes lists those of replies that have one.
	outcomes     []outcomeReply
	outcomeQueue outcomeQueue
	// isReplied means that the session is in leader.repliedGateways.
	isReplied bool
	// joinedRequests holds, by tag, the request of each waiter that did not create it. It belongs
	// to the event loop, and is nil once the link has ended.
	joinedRequests map[uint64]*request
}

// serveGateway reads a gateway's link until it closes.
func (n *Node) serveGateway(link *transport.Link) error {
	var first wire.FromGateway
	if err := link.Receive(&first); err != nil {
		return err
	}
	hello := first.GetHello()
	if int(hello.GetCell()) != n.identity.Cell || int(hello.GetCellCount()) != n.identity.OriginalCellCount {
		reason := fmt.Sprintf("gateway %q expects cell %d of %d, but log node %q holds cell %d of %d",
			hello.GetName(), hello.GetCell(), hello.GetCellCount(), n.name, n.identity.Cell, n.identity.OriginalCellCount)
		return n.reject(link, &wire.ToGateway{Rejection: reason}, reason)
	}
	n.raiseUnseenAdditionCount(hello.GetUnseenAdditionCount())
	connectedAt := n.getTime()
	gateway := n.peers.add(link, hello)
	defer n.peers.remove(gateway)
	lookups := make(chan *submissionBatch, lookupQueueLength)
	defer close(lookups)
	for range lookupGoroutines {
		n.tasks.Go(func() {
			for batch := range lookups {
				batch.gateway.leader.receiveSubmissions(batch)
			}
		})
	}
	backgroundSlots := semaphore.NewWeighted(lookupGoroutines)
	session := &gatewaySession{}
	defer func() { session.close() }()
	var gatewayClock delayEstimator
	for {
		decoder := &wire.FromGatewayDecoder{}
		if err := link.Receive(decoder); err != nil {
			return err
		}
		message, receivedAt := &decoder.Message, n.getTime()
		delay := gatewayClock.measureDelay(receivedAt, wire.FromMicroseconds(message.ClockUs))
		l := n.leader.Load()
		if l == nil || l.term != message.Term {
			continue
		}
		if session.leader != l {
			session = &gatewaySession{leader: l, peer: gateway, joinedRequests: map[uint64]*request{}}
		}
		if len(message.AbandonedTags) > 0 {
			session.abandonCalls(message.AbandonedTags)
		}
		if message.Demand != nil {
			gateway.isDraining.Store(message.IsDraining)
			if message.IsDraining && !session.isDraining {
				session.isDraining = true
				l.post(func() { l.recordDrain(nodelist.RoleGateway, gateway.name) })
			}
			gateway.silentAt.Store(int64(receivedAt + gatewaySilenceTimeout))
			l.post(func() { l.grantCredit(gateway, message.Demand) })
		}
		if len(message.PartitionLoads) > 0 {
			l.post(func() { l.core.ObservePartitionLoads(l.now, message.PartitionLoads) })
		}
		if len(message.Refusals) > 0 {
			l.post(func() { l.recordRefusals(message.Refusals) })
		}
		if len(message.Submissions) > 0 {
			batch := &submissionBatch{gateway: session, sentAt: receivedAt - delay, delay: delay, submissions: message.Submissions}
			// The gateway sends nothing to a term before this link has announced it.
			batch.minSentClock = max(wire.FromMicroseconds(message.MinLogClockUs), max(connectedAt, l.startedAt)+l.clockOffset)
			l.divertBackground(batch, backgroundSlots)
			if len(batch.submissions) <= maxDirectSubmissions && l.lookUpKeysInMemory(batch) {
				l.receiveSubmissions(batch)
			} else {
				lookups <- batch
			}
		}
	}
}

// lookUpKeysInMemory sets the records of batch if it can tell without waiting that there are none.
func (l *leader) lookUpKeysInMemory(batch *submissionBatch) (isComplete bool) {
	select {
	case <-l.storeIsCurrent:
	default:
		return false
	}
	digests := make([]slot.Digest, 0, maxDirectSubmissions)
	for _, submission := range batch.submissions {
		digests = append(digests, slot.Hash(submission.Request.GetStream(), submission.Request.GetKey()))
	}
	storedIndex := l.node.ledger.StoredIndex()
	if !l.node.ledger.AreKeysAbsent(digests) || slices.ContainsFunc(batch.submissions, l.hasQueue) {
		return false
	}
	batch.storedIndex, batch.records = storedIndex, make([]*ledger.Record, len(digests))
	return true
}

func (l *leader) grantCredit(gateway *peer, demand *wire.Demand) {
	state := admission.State{CommitDelay: l.proposals.getCommitDelay(l.now), StorageFull: l.isStorageFull(), MemoryBytes: l.node.memoryLimitBytes}
	grant := l.core.GrantCredit(l.now, gateway.id, demand, state)
	grant.BackgroundBytes = l.computeBackgroundCredit(grant.GatewayCount, state.CommitDelay)
	l.send(gateway, &wire.ToGateway{
		Grant: grant, LogClockUs: (l.now + l.clockOffset).Microseconds(),
		CommittedIndex: l.node.ledger.StoredIndex(), ExpiredCellCount: l.movedKeys.Load().GetExpiredCellCount(),
	})
}
