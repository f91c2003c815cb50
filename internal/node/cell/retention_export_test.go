package cell

import (
	"math"
	"time"

	"example.com/vireo/internal/core/dispatch"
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

// CountRecordsBeforeFirstCommit gives a new leader, which does not run, a record, and returns how many it proposes without a commit.
func (n *Node) CountRecordsBeforeFirstCommit() (recordCount int) {
	l := newLeader(n, math.MaxUint32)
	defer l.cancel()
	r := &request{}
	r.Owner = r
	l.logRecord(dispatch.Record{Kind: dispatch.RecordAccept, Request: &r.Request})
	for range 3 {
		l.now += time.Second
		for l.propose(); len(l.proposals.encodeQueue) > 0; {
			recordCount += len((<-l.proposals.encodeQueue).records)
		}
	}
	return recordCount
}
