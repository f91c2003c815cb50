package cell

import (
	"sync"
	"unsafe"

	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// maxLinkBacklogBytes is what a gateway's link may have queued before outcomes wait in an outcomeQueue instead.
	maxLinkBacklogBytes = 512 << 10
	// maxQueuedOutcomeBytes limits the memory of one outcomeQueue. Beyond it the link closes, as it does if its own
	// queue overflows. The gateway then repeats its calls within its lookup window, whose outcomes take a third of this.
	maxQueuedOutcomeBytes = 512 << 20
	// queuedReplyOverheadBytes is the memory of a queued reply without its outcome.
	queuedReplyOverheadBytes = 320
)

// outcomeClass selects a FIFO queue of an outcomeQueue.
type outcomeClass struct {
	stream int32
	// hasWaited means that the reply answers no lookup. A lookup has a timeout, so it must not follow a burst of such replies.
	hasWaited bool
}

// outcomeReply is a reply with an outcome.
type outcomeReply struct {
	reply *wire.Reply
	class outcomeClass
}

func estimateReplyBytes(reply *wire.Reply) int { return len(reply.Outcome) + recordOverheadBytes }

// outcomeQueue holds the outcomes that one gateway's link cannot take at once. They leave one
// message at a time, and the classes take turns, so that they delay no grant and no other stream.
type outcomeQueue struct {
	mutex sync.Mutex
	// replies is keyed by tag.
	replies map[uint64]*wire.Reply
	// tags has the FIFO queue of each class in order, which lists them by their turns. A removed reply keeps its element.
	tags  map[outcomeClass][]uint64
	order []outcomeClass
	// referenceCounts is keyed by an outcome's first byte. All waiters of a request share its outcome, so it counts once in sizeBytes.
	referenceCounts map[*byte]int
	sizeBytes       int
	// hasWriter is set from the push to an empty queue until takeMessage returns nil.
	hasWriter bool
}

func (q *outcomeQueue) isActive() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hasWriter
}

// push adds outcomes. If needsWriter, the caller must have takeMessage called until it returns nil.
func (q *outcomeQueue) push(outcomes []outcomeReply) (needsWriter, hasOverflowed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasWriter {
		q.replies, q.tags, q.referenceCounts = map[uint64]*wire.Reply{}, map[outcomeClass][]uint64{}, map[*byte]int{}
		q.hasWriter, needsWriter = true, true
	}
	wasWithinLimit := q.sizeBytes <= maxQueuedOutcomeBytes
	for _, outcome := range outcomes {
		reply, class := outcome.reply, outcome.class
		if q.replies[reply.Tag] != nil { // a call ends with its first outcome
			continue
		}
		if len(q.tags[class]) == 0 {
			q.order = append(q.order, class)
		}
		q.replies[reply.Tag], q.tags[class] = reply, append(q.tags[class], reply.Tag)
		buffer := unsafe.SliceData(reply.Outcome)
		if q.referenceCounts[buffer]++; q.referenceCounts[buffer] == 1 {
			q.sizeBytes += len(reply.Outcome)
		}
		q.sizeBytes += queuedReplyOverheadBytes
	}
	return needsWriter, wasWithinLimit && q.sizeBytes > maxQueuedOutcomeBytes
}

// removeReplies takes the tags of calls that have ended at the gateway.
func (q *outcomeQueue) removeReplies(tags []uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, tag := range tags {
		q.takeReplyLocked(tag)
	}
}

// takeReplyLocked returns nil unless a reply with tag is queued.
func (q *outcomeQueue) takeReplyLocked(tag uint64) *wire.Reply {
	reply := q.replies[tag]
	if reply == nil {
		return nil
	}
	delete(q.replies, tag)
	buffer := unsafe.SliceData(reply.Outcome)
	if q.referenceCounts[buffer]--; q.referenceCounts[buffer] == 0 {
		delete(q.referenceCounts, buffer)
		q.sizeBytes -= len(reply.Outcome)
	}
	q.sizeBytes -= queuedReplyOverheadBytes
	return reply
}

// takeMessage returns up to a full message of the class whose turn it is, or nil.
func (q *outcomeQueue) takeMessage() *wire.ToGateway {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var replies []*wire.Reply
	for len(replies) == 0 {
		if len(q.order) == 0 {
			q.replies, q.tags, q.referenceCounts, q.hasWriter = nil, nil, nil, false
			return nil
		}
		class := q.order[0]
		tags := q.tags[class]
		for sizeBytes := 0; len(tags) > 0 && sizeBytes < linger.FullMessageBytes; tags = tags[1:] {
			if reply := q.takeReplyLocked(tags[0]); reply != nil {
				replies, sizeBytes = append(replies, reply), sizeBytes+estimateReplyBytes(reply)
			}
		}
		if q.order = q.order[1:]; len(tags) > 0 {
			q.tags[class], q.order = tags, append(q.order, class)
		} else {
			delete(q.tags, class)
		}
	}
	return &wire.ToGateway{Replies: replies}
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
	needsWriter, hasOverflowed := g.outcomeQueue.push(g.outcomes)
	if hasOverflowed {
		l.node.logger.Warn("closing a gateway's link because its queued outcomes exceed limit_bytes", "gateway", g.peer.name, "limit_bytes", maxQueuedOutcomeBytes)
		_ = g.peer.link.Close()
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
