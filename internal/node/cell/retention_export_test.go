package cell

import (
	"math"
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// ResignsAfter lets the leader see a proposal that has waited for delay, in a term whose shortest commit took minCommitDelay.
func (n *Node) ResignsAfter(minCommitDelay, delay time.Duration) bool {
	l, isResigning := n.leader.Load(), make(chan bool, 1)
	l.post(func() {
		p := &l.proposals
		uncommitted, proposedCount := p.uncommitted, p.proposedCount
		p.uncommitted, p.proposedCount, l.minCommitDelay = []*proposal{{proposedAt: l.now - delay}}, 1, minCommitDelay
		l.checkCommitDelay()
		p.uncommitted, p.proposedCount = uncommitted, proposedCount
		isResigning <- l.isResigning
	})
	return <-isResigning
}

// ListPeriodicClockLags returns the lags in the entry that the leader logs at each modelInterval.
func (n *Node) ListPeriodicClockLags() ([]*wire.ClockLag, error) {
	l := n.leader.Load()
	return call(l.ctx, l, func(finish func([]*wire.ClockLag, error)) {
		l.awaitCommit(func() { // after the first entry of the term
			l.logModel()
			finish(l.proposals.open(l.now, 0).entry.ClockLags, nil)
		})
	})
}

// CountRecordsBeforeFirstCommit gives a new leader, which does not run, a record, and returns how many it proposes without a commit.
func (n *Node) CountRecordsBeforeFirstCommit() (recordCount int) {
	l := newLeader(n, math.MaxUint32)
	defer l.cancel()
	l.logRecord(dispatch.Record{Kind: dispatch.RecordAccept, Request: &dispatch.Request{}})
	for range 3 {
		l.now += time.Second
		for l.propose(); len(l.proposals.encodeQueue) > 0; {
			recordCount += len((<-l.proposals.encodeQueue).records)
		}
	}
	return recordCount
}
