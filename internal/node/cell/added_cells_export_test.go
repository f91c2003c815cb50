package cell

const AddedCellConnectTimeout = addedCellConnectTimeout

// KnowsAddedCells reports whether the node would lead without holding keys back for an unknown cell.
func (n *Node) KnowsAddedCells() bool { return n.host.AddedCells.IsComplete.Load() }

// SetKnowsAddedCells begins or ends the wait that follows a start.
func (n *Node) SetKnowsAddedCells(isComplete bool) {
	n.hasWaitedForGateways.Store(isComplete)
	n.host.AddedCells.IsComplete.Store(isComplete)
}

// RecordEmptyMemberReport simulates a member that has waited, and has heard no added cell.
func (n *Node) RecordEmptyMemberReport() { n.host.AddedCells.RecordReport(nil) }
