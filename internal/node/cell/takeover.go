package cell

import (
	"bytes"
	"context"
	"errors"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// This file runs on the apply goroutine, except for followLedger.

// standbyInterval bounds the changes that are left to apply when the term begins.
const standbyInterval = 2 * time.Millisecond

// standby keeps an inheritance current on a follower, from the beginning of the
// leader's handover, so that the follower can serve as soon as it is elected.
type standby struct {
	// term is the one that is being handed over.
	term uint64
	// cancel is nil once the standby has been stopped.
	cancel context.CancelFunc
	// result receives the inheritance, or nil if it is not current.
	result chan *inheritance
}

// followHandover starts or stops the standby after an entry of another node's term.
func (n *Node) followHandover(term uint64) {
	if term == n.standby.term {
		return
	}
	n.standby.stop()
	if n.ledger.GetHandover(term) == nil {
		return
	}
	clockOffset, isClockKnown := n.estimateClockOffset()
	if !isClockKnown {
		return // the entry is being replayed
	}
	ctx, cancel := context.WithTimeout(n.running, handoverTimeout)
	result, inherited := make(chan *inheritance, 1), &inheritance{node: n, clockOffset: clockOffset, clockLostTerm: n.ledger.ClockLostTerm()}
	n.standby = standby{term: term, cancel: cancel, result: result}
	n.tasks.Go(func() { result <- inherited.followLedger(ctx) })
}

// followLedger returns i if ctx is cancelled and i includes every entry applied before that.
func (i *inheritance) followLedger(ctx context.Context) *inheritance {
	for {
		cause := ctx.Err()
		if errors.Is(cause, context.DeadlineExceeded) || i.update(cause != nil) != nil {
			_, _, _ = i.node.ledger.TakeChanges(true) // a takeover starts afresh, and reports a lasting error
			return nil
		}
		if cause != nil {
			return i
		}
		select {
		case <-ctx.Done():
		case <-time.After(standbyInterval):
		}
	}
}

// stop returns the inheritance, or nil if there is no current one.
func (s *standby) stop() *inheritance {
	if s.cancel == nil {
		return nil
	}
	s.cancel()
	s.cancel = nil
	return <-s.result
}

// estimateClockOffset returns what converts the node's clock to the log clock.
func (n *Node) estimateClockOffset() (offset time.Duration, isKnown bool) {
	now := n.getTime()
	clock, isKnown := n.anchor.estimate(now)
	return max(clock, n.ledger.Clock()) - now, isKnown
}

// takeOver starts the leader with the requests of earlier terms.
func (l *leader) takeOver() error {
	n := l.node
	inherited := n.standby.stop()
	wasPrepared := inherited != nil && n.standby.term == l.term-1 && inherited.clockLostTerm == l.clockLostTerm
	if !wasPrepared {
		inherited = &inheritance{node: n, clockOffset: l.clockOffset, clockLostTerm: l.clockLostTerm}
		if err := inherited.update(true); err != nil {
			return err
		}
	}
	close(l.storeIsCurrent)
	var handover wire.Handover
	if err := handover.UnmarshalVTUnsafe(bytes.Clone(n.ledger.GetHandover(l.term - 1))); err != nil {
		return err
	}
	l.index.byDigest, l.unfinishedCount = inherited.byDigest, len(inherited.byID)
	n.logger.Info("leading the cell", "term", l.term, "unfinished_requests", l.unfinishedCount, "running_batches", len(handover.Batches),
		"was_prepared", wasPrepared, "rebuild_time", n.getTime()-l.startedAt)
	l.start(inherited, &handover)
	return nil
}
