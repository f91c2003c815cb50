package dispatch

import (
	"math"
	"time"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// This file keeps shared slots for reserved requests. A stage that lacks slots for them goes before one that does not. And since
// batches are not preempted, a stage with long batches leaves some slots to the stages whose reserved deadlines those would exceed.

// reservedDemand is part of stageDemand. wire.ShardLoad explains its fields.
type reservedDemand struct {
	// joined leaves out the slots that are on their way, and may first have to finish a long batch.
	joined                                float64
	reservedNeed                          float64
	reservedDeadlineUs, blockedDeadlineUs int64
}

func (r *reservedDemand) addReservedLoad(load *wire.ShardLoad) {
	r.joined += float64(load.Workers)
	r.reservedNeed += float64(load.ReservedNeed)
	r.reservedDeadlineUs = max(r.reservedDeadlineUs, load.ReservedDeadlineUs)
	r.blockedDeadlineUs = max(r.blockedDeadlineUs, load.BlockedDeadlineUs)
}

// lacksReservedSlots reports whether the reserved requests would queue with slotChange further slots.
// reservedNeed is a mean over seconds, so needed bounds it after a burst.
func (s *stageDemand) lacksReservedSlots(slotChange float64) bool {
	return s.computeNeedPerSlot(min(s.reservedNeed, s.needed), slotChange) > 1
}

// blocks reports whether a reserved request of other cannot wait for a batch of s, and depends on shared slots.
func (s *stageDemand) blocks(other *stageDemand) bool {
	if s == other || other.reservedDeadlineUs == 0 || other.reservedDeadlineUs >= s.blockedDeadlineUs {
		return false
	}
	ownSlotCount := len(other.pool.slots)
	for _, group := range other.pool.slotGroups {
		ownSlotCount -= group.SlotCount
	}
	return float64(ownSlotCount) < countUnblockedSlots(other.reservedNeed)
}

// countUnblockedSlots returns the slots that stay off long batches for a reserved need, like the workers of one stage.
func countUnblockedSlots(needed float64) float64 { return max(math.Ceil(needed+math.Sqrt(needed)), 1) }

// countSpareUnblockedSlots returns how many further slots blocking may take from the stages that it blocks, or a negative
// number if it must return some. Those stages pass slots between them, so they need one reserve together.
// That is one slot while the reserved requests of blocking need all that it has, and none if the others then have no reserved traffic.
func countSpareUnblockedSlots(demands []*stageDemand, blocking *stageDemand) float64 {
	var slots, needed float64
	for _, demand := range demands {
		if blocking.blocks(demand) {
			slots += min(demand.joined, demand.slots, float64(demand.pool.assignedCount)) - demand.impaired
			needed += demand.reservedNeed
		}
	}
	if blocking.lacksReservedSlots(-1) {
		if needed == 0 {
			return slots
		}
		needed = 0
	}
	return slots - countUnblockedSlots(needed)
}

// listProtectedStages returns the stages from which stage may claim no slot, because of its long batches.
func (d *Dispatcher) listProtectedStages(now time.Duration, stage *hostedStage) (stages route.Set) {
	demands := d.listDemands(now, stage.pool)
	if countSpareUnblockedSlots(demands, demands[0]) >= 1 {
		return 0
	}
	for _, other := range demands {
		if demands[0].blocks(other) {
			stages |= 1 << other.pool.index
		}
	}
	return stages
}

// hasRunningBatch leaves out failing slots. A stage without such a batch makes no progress, so no slot is protected from it.
func (s *hostedStage) hasRunningBatch() bool {
	for _, worker := range s.pool.links {
		for session := range worker.listSessions {
			if session.stage == s && len(session.batches) > 0 && !session.scheduled.HasFailed() {
				return true
			}
		}
	}
	return false
}
