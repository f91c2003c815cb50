package dispatcher

import (
	"slices"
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
	// subscribers must not block.
	subscribers []*func(active []*pb.AddedCell)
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
		for _, report := range s.subscribers {
			(*report)(active)
		}
	}
}

// subscribe passes the active cells to report, if there are any, and again whenever they grow.
func (s *AddedCellStates) subscribe(report func(active []*pb.AddedCell)) (unsubscribe func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.subscribers = append(s.subscribers, &report); len(s.active) > 0 {
		report(s.active)
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index := slices.Index(s.subscribers, &report)
		s.subscribers = slices.Delete(s.subscribers, index, index+1)
	}
}

// GetActiveCells returns the cells that are known to be active. The others below heardCount were not when they were heard.
func (s *AddedCellStates) GetActiveCells() (active []*pb.AddedCell, heardCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.active, s.heardCount
}
