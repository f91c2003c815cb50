package cell

import (
	"sync"

	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/bytebudget"
)

const (
	// maxLinkBacklogBytes is what a gateway's link may have queued before outcomes wait in an outcomeQueue instead.
	maxLinkBacklogBytes = 512 << 10
	// maxQueuedOutcomeBytes is for all streams at one gateway. One stream's share holds a full lookup window and maxUnrequestedBytes.
	maxQueuedOutcomeBytes = 256 << 20
	// Once all streams together have maxUnrequestedBytes, the outcomes of waiters are dropped in each stream that has a full message.
	// The gateway then reads them within its lookup window, whose replies need the remaining room.
	maxUnrequestedBytes = 32 << 20
)

// outcomeReply is a reply with an outcome.
type outcomeReply struct {
	reply  *wire.Reply
	stream int32
	// hasWaited means that the reply answers no lookup, so that no window limits it.
	hasWaited bool
}

func estimateReplyBytes(reply *wire.Reply) int { return len(reply.Outcome) + recordOverheadBytes }

// outcomeQueue holds the outcomes that one gateway's link cannot take at once. They leave one
// message at a time, and the streams take turns, so that they delay no grant and no other stream.
type outcomeQueue struct {
	mutex sync.Mutex
	// streams has each stream with a reply, and order lists them by their turns.
	streams   map[int32]*streamOutcomes
	order     []int32
	sizeBytes int64
	// hasWriter is set from the push to an empty queue until takeMessage returns nil.
	hasWriter bool
}

type streamOutcomes struct {
	replies   []*wire.Reply
	sizeBytes int64
}

func (q *outcomeQueue) isActive() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hasWriter
}

// push returns the tags of the outcomes beyond their streams' limits. If needsWriter, the caller must have takeMessage called until it returns nil.
func (q *outcomeQueue) push(outcomes []outcomeReply) (droppedTags []uint64, needsWriter bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasWriter {
		q.streams, q.hasWriter, needsWriter = map[int32]*streamOutcomes{}, true, true
	}
	for _, outcome := range outcomes {
		s := q.streams[outcome.stream]
		if s == nil {
			s = &streamOutcomes{}
		}
		isFullForWaiters := q.sizeBytes >= maxUnrequestedBytes && s.sizeBytes >= linger.FullMessageBytes
		if !bytebudget.IsWithinShare(s.sizeBytes, maxQueuedOutcomeBytes-q.sizeBytes) || outcome.hasWaited && isFullForWaiters {
			droppedTags = append(droppedTags, outcome.reply.Tag)
			continue
		}
		if len(s.replies) == 0 {
			q.streams[outcome.stream], q.order = s, append(q.order, outcome.stream)
		}
		sizeBytes := int64(estimateReplyBytes(outcome.reply))
		s.replies, s.sizeBytes, q.sizeBytes = append(s.replies, outcome.reply), s.sizeBytes+sizeBytes, q.sizeBytes+sizeBytes
	}
	return droppedTags, needsWriter
}

// takeMessage returns up to a full message of the stream whose turn it is, or nil.
func (q *outcomeQueue) takeMessage() *wire.ToGateway {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.order) == 0 {
		q.hasWriter = false
		return nil
	}
	stream, message, sizeBytes := q.order[0], &wire.ToGateway{}, int64(0)
	s := q.streams[stream]
	for len(s.replies) > 0 && sizeBytes < linger.FullMessageBytes {
		message.Replies, sizeBytes = append(message.Replies, s.replies[0]), sizeBytes+int64(estimateReplyBytes(s.replies[0]))
		s.replies[0], s.replies = nil, s.replies[1:]
	}
	s.sizeBytes, q.sizeBytes, q.order = s.sizeBytes-sizeBytes, q.sizeBytes-sizeBytes, q.order[1:]
	if len(s.replies) > 0 {
		q.order = append(q.order, stream)
	} else {
		delete(q.streams, stream)
	}
	return message
}

// isLinkCongested reports whether the outcomes among g.replies must take its outcomeQueue.
func (g *gatewaySession) isLinkCongested() bool {
	return g.peer.link.GetQueuedBytes() > maxLinkBacklogBytes || g.outcomeQueue.isActive()
}

// queueOutcomes sends the other replies of g first, so that an accept precedes its outcome.
func (l *leader) queueOutcomes(g *gatewaySession) {
	var others []*wire.Reply
	for _, reply := range g.replies {
		if reply.Outcome == nil {
			others = append(others, reply)
		}
	}
	if len(others) > 0 {
		l.send(g.peer, &wire.ToGateway{Replies: others})
	}
	droppedTags, needsWriter := g.outcomeQueue.push(g.outcomes)
	if len(droppedTags) > 0 {
		l.send(g.peer, &wire.ToGateway{DroppedTags: droppedTags})
	}
	if needsWriter {
		l.node.tasks.Go(func() { l.writeOutcomes(g) })
	}
}

// writeOutcomes ends with the term, since the gateway then asks the successor, and its tags are valid there too.
func (l *leader) writeOutcomes(g *gatewaySession) {
	for message := g.outcomeQueue.takeMessage(); message != nil; message = g.outcomeQueue.takeMessage() {
		if l.ctx.Err() == nil {
			_ = g.peer.link.Write(message) // an error closes the link, which its reader reports
		}
	}
}
