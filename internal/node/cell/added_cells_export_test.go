package cell

const AddedCellConnectTimeout = addedCellConnectTimeout

// KnowsAddedCells reports whether the node would lead without holding keys back for an unknown cell.
func (n *Node) KnowsAddedCells() bool { return n.host.AddedCells.IsComplete.Load() }

// SetKnowsAddedCells begins or ends the wait that follows a start.
func (n *Node) SetKnowsAddedCells(isComplete bool) { n.host.AddedCells.IsComplete.Store(isComplete) }
