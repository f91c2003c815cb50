package replica

import (
	"fmt"
	"slices"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds the state of each slot, and the rules by which one slot affects the others.

// MaxSlotCount bounds the state that one hello makes a dispatcher allocate.
const MaxSlotCount = 256

// CheckSlotCount returns an error unless a worker may have slotCount slots.
func CheckSlotCount(slotCount int) error {
	if slotCount < 1 || slotCount > MaxSlotCount {
		return fmt.Errorf("the slot count is %d, expected 1 to %d", slotCount, MaxSlotCount)
	}
	return nil
}

// DivideSlots returns the slot counts of the fewest workers that have replicaCount slots in all, and at most
// maxSlotCount each. The counts differ by at most 1. A maxSlotCount of 0 means 1.
func DivideSlots(replicaCount, maxSlotCount int) []int {
	maxSlotCount = max(maxSlotCount, 1)
	slotCounts := make([]int, (replicaCount+maxSlotCount-1)/maxSlotCount)
	for index := range slotCounts {
		slotCounts[index] = (replicaCount + len(slotCounts) - 1 - index) / len(slotCounts)
	}
	return slotCounts
}

// slot runs one batch at a time.
type slot[Link comparable] struct {
	index int
	// shard is the host that the slot serves, or will join after its batches. It may be nil.
	shard     *host[Link]
	hasJoined bool
	// stage is the one that it serves there, as an index in the hello.
	stage int
	// epoch is that of the slot's last join.
	epoch uint64
	// No batch with a nonce up to fencedNonce is queued in epoch.
	fencedNonce uint64
	queue       []Batch[Link]
	// running is the result of the last StartBatch, or nil.
	running *wire.Batch
	// completedBatches counts all results, and failedBatches the last ones that had only lost attempts.
	completedBatches, failedBatches uint32
	// isLeaving is set with Session.isDraining or isUnavailable. An unavailable slot returns its batches instead of running them.
	isLeaving, isUnavailable bool
	unreadyStages            route.Set
	// A retired slot stays unavailable. delaysDrain means that the running batch began before another slot was retired.
	isRetired, delaysDrain bool
}

// isIdle reports whether the slot waits for a batch from its shard.
func (l *slot[Link]) isIdle() bool {
	return l.hasJoined && !l.isLeaving && l.running == nil && len(l.queue) == 0
}

func (l *slot[Link]) hasExclusiveBatch() bool {
	return l.running.GetIsExclusive() || slices.ContainsFunc(l.queue, func(batch Batch[Link]) bool { return batch.IsExclusive })
}

// findJoinedSlot returns the slot that serves h under epoch, or nil.
func (s *Session[Link]) findJoinedSlot(h *host[Link], epoch uint64) *slot[Link] {
	for _, l := range s.slots {
		if l.epoch == epoch && l.shard == h && l.hasJoined {
			return l
		}
	}
	return nil
}

// reserveMachine takes the other slots from their shards for an exclusive batch of owner, so that no batch waits at them meanwhile.
func (s *Session[Link]) reserveMachine(owner *slot[Link]) {
	for _, other := range s.slots {
		if other != owner {
			s.EndEpoch(other.index)
			s.revokeBatches(other, func(Batch[Link]) bool { return true })
		}
	}
}

// CanStart reports whether StartBatch would start a batch or join a shard, for a slot whose last StartBatch found none.
func (s *Session[Link]) CanStart(slotIndex int) bool {
	switch l := s.slots[slotIndex]; {
	case l.running != nil:
		return false
	case len(l.queue) > 0:
		return !l.queue[0].IsExclusive || !s.isRunning()
	default:
		return l.shard != nil && !l.hasJoined && !l.isLeaving && !slices.ContainsFunc(s.slots, (*slot[Link]).hasExclusiveBatch)
	}
}

func (s *Session[Link]) isRunning() bool {
	return slices.ContainsFunc(s.slots, func(l *slot[Link]) bool { return l.running != nil })
}

// MarkUnavailable takes a slot from its shard and returns its batches, beginning with those
// that StartBatch returned but that provably did not start.
func (s *Session[Link]) MarkUnavailable(slotIndex int, unstarted ...Batch[Link]) {
	s.disableSlot(s.slots[slotIndex], unstarted...)
	s.announceSlots(s.hosts...)
}

func (s *Session[Link]) disableSlot(l *slot[Link], unstarted ...Batch[Link]) {
	l.isUnavailable = true
	// The leave goes first, or the shard would send the batches straight back.
	s.leaveShard(l)
	s.returnUnstarted(unstarted)
	s.revokeBatches(l, func(Batch[Link]) bool { return true })
}

// MarkAvailable undoes MarkUnavailable, unless the slot is retired or the worker is draining.
func (s *Session[Link]) MarkAvailable(slotIndex int) {
	if l := s.slots[slotIndex]; l.isUnavailable && !l.isRetired && !s.isDraining {
		l.isUnavailable, l.isLeaving, l.hasJoined = false, false, false
		s.announceSlots(s.hosts...)
		s.followDirectories()
	}
}

// announceSlots tells hosts of a change of the slots' readiness or stages. A draining worker without an available slot closes its links instead.
func (s *Session[Link]) announceSlots(hosts ...*host[Link]) {
	var unavailable []uint32
	for _, l := range s.slots {
		if l.isUnavailable {
			unavailable = append(unavailable, uint32(l.index))
		}
	}
	if s.isDraining && len(unavailable) == len(s.slots) {
		return
	}
	status := &wire.SlotStatus{UnavailableSlots: unavailable, Stages: s.listSlotStages(), UnreadyStages: s.listUnreadyStages()}
	for _, h := range hosts {
		if !slices.Equal(status.UnavailableSlots, h.slotStatus.GetUnavailableSlots()) || !slices.Equal(status.Stages, h.slotStatus.GetStages()) ||
			!slices.Equal(status.UnreadyStages, h.slotStatus.GetUnreadyStages()) {
			h.slotStatus = status
			s.send(h, &wire.FromWorker{SlotStatus: status})
		}
	}
}

// ReportTimeout precedes AbandonSlot if the timeout of a member of batch is evidence against its documents.
func (s *Session[Link]) ReportTimeout(batch Batch[Link], member int) {
	s.send(batch.host, &wire.FromWorker{TimedOutBatch: batch.Id, TimedOutMember: uint32(member), FollowsTimeout: s.hasAbandonedSlot})
}

// AbandonSlot is called instead of FinishBatch if a handler does not return. It retires the slot, and awaits no release of it.
func (s *Session[Link]) AbandonSlot(slotIndex int) {
	abandoned := s.slots[slotIndex]
	if intent := abandoned.running.GetIntent(); intent != nil {
		s.intents.releaseBatches(intent.Nonce)
	}
	abandoned.isLeaving, abandoned.hasJoined, abandoned.running, abandoned.queue = true, false, nil, nil
	for _, h := range s.hosts {
		h.epochs[slotIndex] = 0
	}
	s.hasAbandonedSlot = true
	s.RetireSlot(slotIndex)
}

// RetireSlot follows a timeout whose handler may still be running. Only an exit stops that, so the worker drains. It
// first serves on until the batches that are running now have ended: one of those may hang too, and a drain would leave
// the other slots idle for its timeout. Once half of the slots are retired, it drains at once.
func (s *Session[Link]) RetireSlot(slotIndex int) {
	s.slots[slotIndex].isRetired = true
	s.disableSlot(s.slots[slotIndex])
	retiredCount := 0
	for _, l := range s.slots {
		if l.isRetired {
			retiredCount++
		}
	}
	for _, l := range s.slots {
		l.delaysDrain = l.running != nil && !l.isRetired && 2*retiredCount < len(s.slots)
	}
	s.drainUnlessDelayed()
	s.announceSlots(s.hosts...)
}

// drainUnlessDelayed returns the queued batches too, so that the process restarts sooner.
func (s *Session[Link]) drainUnlessDelayed() {
	if slices.ContainsFunc(s.slots, func(l *slot[Link]) bool { return l.delaysDrain }) {
		return
	}
	s.isDraining = true
	for _, l := range s.slots {
		s.disableSlot(l)
	}
}
