package transport

import (
	"context"
	"errors"
	"fmt"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/tick"
)

// ErrOtherHistory reports a log node from before or after a forced recovery that the caller's topology names.
var ErrOtherHistory = errors.New("another history of the cell")

// checkLogNode accepts a nil node, which is a dedicated dispatcher.
func (dialer Dialer) checkLogNode(node *wire.LogNodeIdentity) error {
	if node == nil {
		return nil
	}
	if dialer.cell != nil && node.Cell != *dialer.cell {
		return fmt.Errorf("log node %q belongs to cell %d, expected cell %d", node.Name, node.Cell, *dialer.cell)
	}
	if dialer.LoadHistoryID == nil {
		return nil
	}
	if expected := dialer.LoadHistoryID(int(node.Cell)); node.HistoryId != expected {
		return fmt.Errorf("%w: log node %q has history %d, and history_ids in the local topology.json has %d for cell %d. "+
			"Give every node the topology.json that the last recovery wrote, and empty the log nodes that it gave up",
			ErrOtherHistory, node.Name, node.HistoryId, expected, node.Cell)
	}
	return nil
}

// watchHistory returns a context that also ends once the topology names another history than that of node, which may be nil.
func (dialer Dialer) watchHistory(ctx context.Context, node *wire.LogNodeIdentity) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if node != nil && dialer.LoadHistoryID != nil {
		go func() {
			for sleepUnlessCancelled(ctx, tick.ComputeDelay()) {
				if dialer.checkLogNode(node) != nil {
					cancel()
				}
			}
		}()
	}
	return ctx, cancel
}
