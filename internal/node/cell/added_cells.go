package cell

import (
	"context"
	"fmt"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// The fence is a part of the chain. A leader obeys it from the moment that it sees its commit, and announces it only then.
// Its index and the store hold every key that it or an earlier leader has accepted, and every later leader starts with the
// fence. So an excluded key that is in neither is absent for ever, and even a deposed leader may say so without a quorum.

const movedKeysPollInterval = 500 * time.Millisecond

func (i identity) getFence(chain *pb.Chain) slot.Fence {
	return slot.Fence{Cell: i.Cell, OriginalCellCount: i.OriginalCellCount, CellCount: i.countCells(chain)}
}

// getPossibleFence returns the widest fence that the cell may have logged, including entries that a forced recovery has lost.
func (l *leader) getPossibleFence() slot.Fence {
	fence := l.node.identity.getFence(l.chain)
	fence.CellCount = l.node.countPossibleCells(l.chain)
	return fence
}

// countPossibleCells includes the cells whose addition a forced recovery, or a return to former members, may have lost.
func (n *Node) countPossibleCells(chain *pb.Chain) int {
	return max(n.identity.countCells(chain), n.identity.OriginalCellCount+max(n.ledger.GetMinAddedCellCount(), int(n.unseenAdditionCount.Load())))
}

func (n *Node) raiseUnseenAdditionCount(count uint32) {
	for known := uint32(0); known < count && !n.unseenAdditionCount.CompareAndSwap(known, count); {
		known = n.unseenAdditionCount.Load()
	}
}

func (l *leader) describeLostFence() string {
	return fmt.Sprintf(`cell %d may have lost the addition of cell %d in a recovery; start that cell's log nodes, `+
		`and run "vireo cell add" again with a cluster file that ends with that cell`,
		l.node.identity.Cell, l.node.identity.countCells(l.chain))
}

// getLastGapEnd returns 0, or an offset that each restore and each forced recovery of the cell raises.
func (n *Node) getLastGapEnd() uint64 {
	gaps := n.ledger.GetFeedStatus(ledger.EffectFeed).Gaps
	if len(gaps) == 0 {
		return 0
	}
	return gaps[len(gaps)-1].EndOffset
}

// inspectNewCell tests the addresses of the cell that next adds, because they cannot be corrected later, and
// sets the partition that its log nodes name. The other cells copy what cell 0 has accepted.
func (n *Node) inspectNewCell(ctx context.Context, current, next *pb.Chain) error {
	if n.identity.Cell != 0 {
		return nil
	}
	for _, added := range next.AddedCells[min(len(current.AddedCells), len(next.AddedCells)):] {
		for _, address := range added.Addresses {
			greeting, err := n.dialer.FetchGreeting(ctx, address)
			if err != nil {
				return fmt.Errorf("the new cell's log node at %s must be running, but did not answer: %w", address, err)
			}
			added.Partition = greeting.LogNode.GetPartition()
		}
	}
	return nil
}

// trackMovedKeys logs when the requests behind the fence have finished, and when they have expired.
// Gateways then stop asking this cell for such keys. It runs beside the event loop until the term ends.
func (l *leader) trackMovedKeys() {
	for l.sleep(movedKeysPollInterval) == nil {
		logged, chain := l.movedKeys.Load(), l.publishedTable.Load().Chain
		fence := l.node.identity.getFence(chain)
		var err error
		if logged.GetExpiredCellCount() < logged.GetFinishedCellCount() && l.getTime()+l.clockOffset >= wire.FromMicroseconds(logged.ExpiryClockUs) {
			err = l.logExpiredKeys(logged)
		} else if hasCellFrom(fence, logged.GetFinishedCellCount()) {
			err = l.logFinishedKeys(logged, fence)
		}
		if err != nil && l.ctx.Err() == nil {
			l.node.stop(fmt.Errorf("track the keys that moved to added cells: %w", err))
		}
	}
}

// logFinishedKeys does nothing while a request that fence excludes is unfinished.
func (l *leader) logFinishedKeys(logged *wire.MovedKeys, fence slot.Fence) error {
	// Accepts that were proposed before the fence had committed can follow it in the log.
	if _, err := l.commitMovedKeys(logged, logged); err != nil {
		return err
	}
	expiry, isKnown, err := l.node.ledger.FindExpiry(fence)
	if !isKnown {
		return err
	}
	_, err = l.commitMovedKeys(logged, &wire.MovedKeys{
		FinishedCellCount: uint32(fence.CellCount), ExpiryClockUs: expiry.Microseconds(), ExpiredCellCount: logged.GetExpiredCellCount(),
	})
	return err
}

// logExpiredKeys expects that the log clock has reached the expiry. The entry carries that clock to all later leaders.
func (l *leader) logExpiredKeys(logged *wire.MovedKeys) error {
	isReplaced, err := l.commitMovedKeys(logged, &wire.MovedKeys{FinishedCellCount: logged.FinishedCellCount, ExpiredCellCount: logged.FinishedCellCount})
	if isReplaced {
		l.node.logger.Info("the keys that moved to added cells have expired here", "cell_count", logged.FinishedCellCount)
	}
	return err
}

// commitMovedKeys returns once the store has applied a new entry. That replaces previous by next,
// which may be nil, unless reopenMovedKeys has run since previous was read.
func (l *leader) commitMovedKeys(previous, next *wire.MovedKeys) (isReplaced bool, _ error) {
	index, err := call(l.ctx, l, func(finish func(uint64, error)) {
		entry := l.awaitRecords(func() { finish(l.proposals.committedIndex, nil) })
		if l.movedKeys.Load() == previous {
			entry.MovedKeys = next
		}
	})
	if err != nil {
		return false, err
	}
	if err := l.node.ledger.WaitUntilStored(l.ctx, index); err != nil {
		return false, err
	}
	return l.movedKeys.CompareAndSwap(previous, next), nil
}

// holdsMovedKeys reports whether gateways still ask this cell for keys that another one owns.
func (l *leader) holdsMovedKeys() bool {
	return hasCellFrom(l.node.identity.getFence(l.chain), l.movedKeys.Load().GetExpiredCellCount())
}

// hasCellFrom reports whether a cell with an index of at least minCell has taken slots from fence.Cell.
func hasCellFrom(fence slot.Fence, minCell uint32) bool {
	return fence.CellCount > max(fence.OriginalCellCount, fence.Cell+1, int(minCell))
}
