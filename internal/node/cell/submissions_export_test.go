package cell

import "context"

// AnswersReadOfEndedTerm reports whether a leader answers a read whose barrier fails before its event loop has ended.
func (n *Node) AnswersReadOfEndedTerm() bool {
	l := &leader{node: n, term: n.leader.Load().term - 1, ctx: context.Background()}
	l.confirmReads([]unconfirmedRead{{}})
	return len(l.queued) > 0
}
