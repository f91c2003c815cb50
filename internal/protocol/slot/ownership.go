package slot

import "slices"

// A slot has a sequence of owners with ascending indexes: an original cell, and then each added cell that takes it.
// No record moves. A call visits the owners in order, and passes one only if that cell has logged a Fence
// that excludes the slot and does not hold the key. Both facts are permanent, so no two cells hold a key at once.

// Fence is what one cell's log says about its slots.
type Fence struct {
	Cell int
	// The cluster was created with OriginalCellCount cells. The log holds the activation of the others below CellCount.
	OriginalCellCount, CellCount int
}

// FindNextOwner returns the cell that has taken the digest's slot from f.Cell, if one has.
func (f Fence) FindNextOwner(digest Digest) (cell int, exists bool) {
	for cell := max(f.Cell+1, f.OriginalCellCount); cell < f.CellCount; cell++ {
		if isTakenBy(digest.Slot(), cell) {
			return cell, true
		}
	}
	return 0, false
}

// Excludes reports whether f.Cell must not accept the digest as a new key.
func (f Fence) Excludes(digest Digest) bool {
	_, exists := f.FindNextOwner(digest)
	return exists
}

// isTakenBy holds for 1 in addedCell+1 slots, independently for each cell. The hash is SplitMix64's finalizer.
func isTakenBy(slot uint16, addedCell int) bool {
	hash := uint64(addedCell)<<16 | uint64(slot)
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return (hash^hash>>31)%uint64(addedCell+1) == 0
}

// CellState is what a cell has logged. Neither count ever falls.
type CellState struct {
	// CellCount is that of its Fence.
	CellCount int
	// The cell holds no request in the slots that went to the cells below ExpiredCellCount.
	ExpiredCellCount int
}

// Ownership is what a gateway has heard from each cell about that cell. It is immutable.
// An outdated one only makes a call visit more cells.
type Ownership struct {
	originalCellCount int
	states            []CellState
}

// NewOwnership returns the ownership in a cluster that was just created with cellCount cells.
func NewOwnership(cellCount int) Ownership { return Ownership{originalCellCount: cellCount} }

func (o Ownership) getState(cell int) CellState {
	if cell < len(o.states) {
		return o.states[cell]
	}
	return CellState{}
}

// MergeState returns the ownership after cell has announced state.
func (o Ownership) MergeState(cell int, state CellState) (merged Ownership, hasChanged bool) {
	known := o.getState(cell)
	state = CellState{max(state.CellCount, known.CellCount), max(state.ExpiredCellCount, known.ExpiredCellCount)}
	if state == known {
		return o, false
	}
	o.states = slices.Concat(o.states, make([]CellState, max(cell+1-len(o.states), 0)))
	o.states[cell] = state
	return o, true
}

// Path is the part of a slot's owners that a call has yet to visit.
type Path struct {
	// First is the first that may hold the key, and Owner the one that accepts new keys.
	First, Owner int
}

// FindPath returns the path of a new call.
func (o Ownership) FindPath(digest Digest) Path {
	return o.findPathFrom(digest.FindCell(o.originalCellCount), digest)
}

// FindPathAfter returns the path of a call once cell has answered that its key has moved.
// Unless the fence of cell has been merged, the path is cell itself.
func (o Ownership) FindPathAfter(cell int, digest Digest) Path {
	if next, exists := o.findNextOwner(cell, digest); exists {
		return o.findPathFrom(next, digest)
	}
	return Path{cell, cell}
}

func (o Ownership) findNextOwner(cell int, digest Digest) (next int, exists bool) {
	return Fence{cell, o.originalCellCount, o.getState(cell).CellCount}.FindNextOwner(digest)
}

func (o Ownership) findPathFrom(cell int, digest Digest) Path {
	next, exists := o.findNextOwner(cell, digest)
	if !exists {
		return Path{cell, cell}
	}
	path := o.findPathFrom(next, digest)
	if next >= o.getState(cell).ExpiredCellCount {
		path.First = cell
	}
	return path
}
