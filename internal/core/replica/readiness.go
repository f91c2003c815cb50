package replica

import (
	"slices"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds the readiness of each stage of a slot. A route.Set holds indexes in the hello's stages here.

// GetReadyStages returns the stages that a slot can run.
func (s *Session[Link]) GetReadyStages(slotIndex int) route.Set {
	return route.NewFullSet(s.hello.CountStages()) &^ s.slots[slotIndex].unreadyStages
}

// MarkStagesUnready is MarkUnavailable for only the batches that start at one of stages. The slot moves to a
// stage that is ready. It is unavailable if there is none.
func (s *Session[Link]) MarkStagesUnready(slotIndex int, stages route.Set, unstarted ...Batch[Link]) {
	l := s.slots[slotIndex]
	l.unreadyStages |= stages
	if s.GetReadyStages(slotIndex) == 0 {
		s.MarkUnavailable(slotIndex, unstarted...)
		return
	}
	s.followReadiness(l)
	s.returnUnstarted(unstarted)
	s.revokeBatches(l, func(batch Batch[Link]) bool { return !l.canRun(batch.Batch) })
}

// MarkStageReady undoes MarkStagesUnready for one stage.
func (s *Session[Link]) MarkStageReady(slotIndex, stage int) {
	l := s.slots[slotIndex]
	l.unreadyStages &^= 1 << stage
	s.followReadiness(l)
	s.MarkAvailable(slotIndex)
}

func (l *slot[Link]) canRun(batch *wire.Batch) bool {
	return !l.isUnavailable && !l.unreadyStages.Contains(int(batch.Stage))
}

// followReadiness begins a new epoch, since a shard decides at a join through which stages a slot's batches may continue.
func (s *Session[Link]) followReadiness(l *slot[Link]) {
	s.EndEpoch(l.index)
	if l.unreadyStages.Contains(l.stage) {
		l.stage = s.GetReadyStages(l.index).First()
		s.changeShard(l, s.findBestShard(l.stage))
	}
	s.announceSlots(s.hosts...)
}

// listUnreadyStages returns nil unless an available slot has such a stage.
func (s *Session[Link]) listUnreadyStages() []uint32 {
	if !slices.ContainsFunc(s.slots, func(l *slot[Link]) bool { return l.unreadyStages != 0 && !l.isUnavailable }) {
		return nil
	}
	masks := make([]uint32, len(s.slots))
	for index, l := range s.slots {
		masks[index] = uint32(l.unreadyStages)
	}
	return masks
}

// lacksStage reports whether some stage is ready in no slot.
func (s *Session[Link]) lacksStage() bool {
	lacking := s.slots[0].unreadyStages
	for index := 1; index < len(s.slots) && lacking != 0; index++ {
		lacking &= s.slots[index].unreadyStages
	}
	return lacking != 0
}
