package cell

import (
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// CommitSinkChange proposes change while the leader takes marginShare of the margin to be free.
func (n *Node) CommitSinkChange(change *wire.SinkChange, marginShare float64) error {
	n.SetDiskSpace(int64(marginShare*float64(n.ledger.GetDiskMarginBytes())), 0)
	_, err := (&feedService{node: n}).commitChanges(n.leader.Load().ctx, ledger.EffectFeed, change)
	return err
}

// SetDiskSpace replaces the leader's measurements for the rest of its term.
func (n *Node) SetDiskSpace(freeBytes, marginBytes int64) {
	l := n.leader.Load()
	l.post(func() {
		l.disk.updateAt, l.disk.acceptBytes = dispatch.Never, freeBytes-marginBytes
		l.core.SetDiskSpace(freeBytes, marginBytes)
	})
}

// SetComparableDiskFull overrides the leader's result of isComparableDiskFull.
func (n *Node) SetComparableDiskFull() {
	l := n.leader.Load()
	l.post(func() { l.disk.updateAt, l.disk.isFull = dispatch.Never, true })
}
