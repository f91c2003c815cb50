package cell

import (
	"fmt"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// This file starts queued requests in rounds. A round reads the heads of the queues beside the event loop, and the
// next one begins once the store has applied its starts.

// beginStarts returns the time at which it must be called again.
func (l *leader) beginStarts() (wakeAt time.Duration) {
	b := &l.background
	if waitingCount, _ := l.core.CountWaiting(); waitingCount == 0 {
		return dispatch.Never
	}
	if l.now < b.startAt {
		return b.startAt
	}
	l.measureSpareDisk()
	l.updateWaitingGroups()
	b.startAt = l.now + dispatch.StartInterval
	if limits := l.fitStartLimits(l.core.ListStartLimits(l.now, b.disk.isShort())); len(limits) > 0 {
		chain, minIndex, nextAt := l.chain, max(b.startedIndex, l.index.floor), b.startAt
		b.startAt = dispatch.Never
		l.node.tasks.Go(func() {
			round, err := l.readHeads(limits, chain, minIndex)
			if err == nil {
				l.post(func() { l.finishStarts(round, nextAt) })
			} else if l.ctx.Err() == nil {
				l.node.stop(fmt.Errorf("start background requests: %w", err))
			}
		})
	}
	return b.startAt
}

// startRound holds requests that a store at storedIndex or later had queued. Each has its stream.
type startRound struct {
	storedIndex uint64
	requests    []*request
}

func (l *leader) readHeads(limits []dispatch.StartLimit, chain *pb.Chain, minIndex uint64) (round startRound, _ error) {
	store := l.node.ledger
	if err := store.WaitUntilStored(l.ctx, minIndex); err != nil {
		return round, err
	}
	round.storedIndex = store.StoredIndex()
	var decoder wire.AcceptDecoder
	for _, limit := range limits {
		accepts, err := store.ReadQueue(chain.Streams[limit.Stream].Name, limit.Count, limit.Bytes)
		if err != nil {
			return round, err
		}
		for _, accept := range accepts {
			r, err := buildQueued(&decoder, accept)
			if err != nil {
				return round, err
			}
			r.Stream, round.requests = limit.Stream, append(round.requests, r)
		}
	}
	return round, nil
}

// finishStarts drops a round whose requests may have finished and left the index since they were read.
func (l *leader) finishStarts(round startRound, nextAt time.Duration) {
	if round.storedIndex < l.index.floor || len(round.requests) == 0 {
		l.background.startAt = nextAt
		return
	}
	for _, stored := range round.requests {
		if l.chain.Streams[stored.Stream].IsPaused() {
			continue
		}
		r := l.loadQueued(stored, stored.Stream)
		if !r.isQueued {
			continue
		}
		if !l.core.ClaimAcceptSpace(&r.Request) {
			nextAt = l.now + evictionDelay
			break
		}
		l.startQueued(r, nil)
	}
	l.carryOut(l.core.TakeOutput(l.now)) // puts the starts before the awaited entry
	l.awaitCommit(func() { l.background.startAt, l.background.startedIndex = nextAt, l.proposals.committedIndex })
}
