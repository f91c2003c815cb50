package cell

import "time"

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
