package cell

import (
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// maxLingeringBytes ends the wait of loose records, so that an urgent one is never sent behind more of them.
	maxLingeringBytes = 384 << 10
	// maxEntryBytes closes an entry; its last record may take it past this.
	maxEntryBytes = 1 << 20
	// recordOverheadBytes is an upper estimate of a record without its payloads.
	recordOverheadBytes = 256
	// encodeQueueLength bounds the entries that wait to be encoded. The bytes in
	// them are bounded by admission's byte budget.
	encodeQueueLength = 4096
	maxSpareProposals = 16
)

// proposal is a log entry with the work that waits for its commit.
type proposal struct {
	// entry holds what is not in records.
	entry *wire.LogEntry
	// dueAt is when its records have waited for others as long as they may.
	dueAt, proposedAt time.Duration
	bytes             int

	records  []dispatch.Record
	onCommit []func()
	// queued holds the requests of entry.QueuedAccepts.
	queued []*request
}

// proposals queues a term's entries. They commit in order and without gaps, so
// each commit belongs to the oldest one.
type proposals struct {
	uncommitted []*proposal
	// proposedCount is how many of uncommitted are closed and proposed.
	proposedCount int
	window        linger.Window
	encodeQueue   chan *proposal
	flushRequests chan struct{}
	// The holder of encoderMutex receives from encodeQueue, and owns encoder.
	encoderMutex sync.Mutex
	encoder      entryEncoder
	// committedIndex is the log index of the last proposal that committed.
	committedIndex uint64
	// totalBytes is the size of all proposals of the term.
	totalBytes int64
	// spare holds committed proposals, whose slices are reused.
	spare []*proposal
}

func newProposals() proposals {
	return proposals{encodeQueue: make(chan *proposal, encodeQueueLength), flushRequests: make(chan struct{}, 1)}
}

// open returns the proposal that takes an urgent record with the given payload size.
func (p *proposals) open(now time.Duration, payloadBytes int) *proposal {
	return p.openWithin(now, payloadBytes, 0)
}

// openWithin is open for a record that may wait until interval has passed since the previous entry.
func (p *proposals) openWithin(now time.Duration, payloadBytes int, interval time.Duration) *proposal {
	if len(p.uncommitted) == p.proposedCount || p.uncommitted[len(p.uncommitted)-1].bytes >= maxEntryBytes {
		opened := p.takeSpare()
		opened.entry, opened.dueAt = &wire.LogEntry{}, linger.Never
		p.uncommitted = append(p.uncommitted, opened)
	}
	last := p.uncommitted[len(p.uncommitted)-1]
	last.bytes += payloadBytes + recordOverheadBytes
	p.totalBytes += int64(payloadBytes + recordOverheadBytes)
	if last.bytes >= maxLingeringBytes {
		interval = 0
	}
	p.window.AddInterval(interval)
	last.dueAt = min(last.dueAt, max(now, p.window.GetDueTime(dispatch.MinEntryInterval)))
	return last
}

func (p *proposals) takeSpare() *proposal {
	last := len(p.spare) - 1
	if last < 0 {
		return &proposal{}
	}
	taken := p.spare[last]
	p.spare = slices.Delete(p.spare, last, last+1)
	return taken
}

// release keeps a committed proposal for reuse.
func (p *proposals) release(committed *proposal) {
	if len(p.spare) < maxSpareProposals {
		*committed = proposal{records: truncate(committed.records)}
		p.spare = append(p.spare, committed)
	}
}

// truncate empties values without keeping their targets alive.
func truncate[T any](values []T) []T { return slices.Delete(values, 0, len(values)) }

// getCommitDelay omits the time for which the oldest proposal has lingered.
func (p *proposals) getCommitDelay(now time.Duration) time.Duration {
	if len(p.uncommitted) == 0 {
		return 0
	}
	return max(now-p.uncommitted[0].dueAt, 0)
}

// isAwaitingFirstCommit holds back all records until checkCommitDelay has a delay to compare theirs with.
func (p *proposals) isAwaitingFirstCommit() bool { return p.committedIndex == 0 && p.proposedCount > 0 }

// propose closes the open entries if they are due, and returns the time at which
// it must be called again.
func (l *leader) propose() (wakeAt time.Duration) {
	p := &l.proposals
	l.checkCommitDelay()
	for p.proposedCount < len(p.uncommitted) && !l.isResigning && !p.isAwaitingFirstCommit() {
		next := p.uncommitted[p.proposedCount]
		if next.bytes < maxEntryBytes && l.now < next.dueAt {
			return next.dueAt
		}
		if next.bytes < maxEntryBytes && len(p.encodeQueue) > 0 {
			return l.now + dispatch.MinEntryInterval // closing it would only add an entry to the encoder's backlog
		}
		next.proposedAt = l.now
		next.entry.ClockUs = (l.now + l.clockOffset).Microseconds()
		select {
		case p.encodeQueue <- next:
			p.proposedCount, l.hasProposed = p.proposedCount+1, true
			p.window.MarkSent(l.now)
		default:
			return l.now + dispatch.MinEntryInterval
		}
	}
	return dispatch.Never
}

// encodeProposals serves flushProposalsLater until the term ends.
func (l *leader) encodeProposals() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-l.proposals.flushRequests:
			l.flushProposals()
		}
	}
}

func (l *leader) flushProposalsLater() {
	select {
	case l.proposals.flushRequests <- struct{}{}:
	default:
	}
}

// flushProposals passes the closed entries to the log. It runs beside the event loop.
func (l *leader) flushProposals() {
	p := &l.proposals
	// The holder of the mutex looks at the queue again after unlocking it.
	for len(p.encodeQueue) > 0 && p.encoderMutex.TryLock() {
		for len(p.encodeQueue) > 0 {
			data, err := p.encoder.encode(<-p.encodeQueue)
			if err != nil {
				l.node.stop(err)
				return // with the mutex, since a later entry would leave a gap
			}
			l.node.log.Propose(l.term, data)
		}
		p.encoderMutex.Unlock()
	}
}

// takeOldest removes and returns the proposal that has committed at index.
func (p *proposals) takeOldest(index uint64) *proposal {
	committed := p.uncommitted[0]
	p.committedIndex = index
	p.uncommitted[0], p.uncommitted, p.proposedCount = nil, p.uncommitted[1:], p.proposedCount-1
	return committed
}

// awaitCommit returns the open entry. callback runs on the event loop once that
// entry, and so every record that the core has handed over, has committed.
func (l *leader) awaitCommit(callback func()) *wire.LogEntry {
	open := l.proposals.open(l.now, 0)
	open.onCommit = append(open.onCommit, callback)
	return open.entry
}

// awaitRecords is awaitCommit for the records of this pass too, which could otherwise overflow into a later entry.
func (l *leader) awaitRecords(callback func()) *wire.LogEntry {
	l.carryOut(l.core.TakeOutput(l.now))
	return l.awaitCommit(callback)
}
