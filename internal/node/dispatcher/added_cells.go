package dispatcher

import (
	"sync"
	"sync/atomic"

	pb "example.com/vireo/api/vireov1"
)

// AddedCellStates holds what the leaders of added cells have announced about their own activation. A cell
// whose log has lost its end learns from this whether it has lost a fence. It is safe for concurrent use.
type AddedCellStates struct {
	// IsComplete is set in a log node once every running cell has had the time to reach it, or a member that has told it all.
	IsComplete atomic.Bool

	mutex sync.Mutex
	// active is the longest prefix of Chain.AddedCells that ends with a cell that has logged its own activation.
	active []*pb.AddedCell
	// heardCount is the length of the longest prefix whose last cell has announced anything.
	heardCount int
}

// recordLeader takes the list that was announced by the leader of the cell with the index addedIndex in Chain.AddedCells.
func (s *AddedCellStates) recordLeader(addedIndex int, announced []*pb.AddedCell) {
	if addedIndex >= 0 && addedIndex < len(announced) && announced[addedIndex].Active {
		s.RecordActiveCells(announced[:addedIndex+1])
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heardCount = max(s.heardCount, addedIndex+1)
}

// RecordReport takes a list that another host has sent. An empty one ends the report of a member with IsComplete.
func (s *AddedCellStates) RecordReport(active []*pb.AddedCell) {
	if len(active) == 0 {
		s.IsComplete.Store(true)
	}
	s.RecordActiveCells(active)
}

// RecordActiveCells takes the active cells that another host has heard of.
func (s *AddedCellStates) RecordActiveCells(active []*pb.AddedCell) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(active) > len(s.active) {
		s.active = active
	}
}

// GetActiveCells returns the cells that are known to be active. The others below heardCount were not when they were heard.
func (s *AddedCellStates) GetActiveCells() (active []*pb.AddedCell, heardCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.active, s.heardCount
}
