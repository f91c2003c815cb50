package cell

import (
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// CommitSinkChange proposes change while the leader takes marginShare of the margin to be free.
func (n *Node) CommitSinkChange(change *wire.SinkChange, marginShare float64) error {
	l := n.leader.Load()
	l.post(func() {
		l.disk.updateAt = dispatch.Never
		l.core.SetDiskSpace(int64(marginShare*float64(n.ledger.GetDiskMarginBytes())), 0)
	})
	_, err := (&feedService{node: n}).commitChanges(l.ctx, ledger.EffectFeed, change)
	return err
}

// SetComparableDiskFull overrides the leader's result of isComparableDiskFull.
func (n *Node) SetComparableDiskFull() {
	l := n.leader.Load()
	l.post(func() { l.disk.updateAt, l.disk.isFull = dispatch.Never, true })
}
