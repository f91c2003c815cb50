package replica

import (
	"slices"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// Followers report their health with each heartbeat's response. A leader asks for a
// transfer while a follower is measurably better; see journal/leader-health.md.

const (
	// inferiorTicks is how long one follower must have been better without a break.
	inferiorTicks = 30
	// A leader is slow from minStallRatio on, if a follower stalls stallFactor times less.
	minStallRatio = 0.1
	stallFactor   = 4
	// A node that was slow as a leader keeps reporting that for minPenaltyTicks, and
	// twice as long after each recurrence, up to maxPenaltyTicks.
	minPenaltyTicks = 60 * 100
	maxPenaltyTicks = 32 * minPenaltyTicks
)

// Health is what a node measures about itself.
type Health struct {
	// ClientCount is the number of gateways that are connected to the node.
	ClientCount   int
	IsStorageFull bool
	// StallRatio is the share of the recent time in which the process could not run.
	StallRatio float64
}

type healthState struct {
	measured Health
	// The load of leading may be what slows a node, and it would look fast again as a
	// follower. It therefore reports at least penaltyRatio for penaltyTicks from penaltyTick.
	penaltyRatio              float64
	penaltyTick, penaltyTicks int64
}

// SetHealth replaces the node's measurements.
func (r *Replica) SetHealth(measured Health) { r.health.measured = measured }

func (r *Replica) buildHealth() *logpb.Health {
	h := &r.health
	stallRatio := h.measured.StallRatio
	if r.leadership == nil && r.ticks < h.penaltyTick+h.penaltyTicks {
		stallRatio = max(stallRatio, h.penaltyRatio)
	}
	return &logpb.Health{
		UptimeTicks: r.ticks, ClientCount: uint32(h.measured.ClientCount), IsStorageFull: h.measured.IsStorageFull, StallRatio: float32(stallRatio),
	}
}

// The reasons for a transfer.
const (
	reasonReplaced    = "this node is being replaced"
	reasonUnreachable = "another member reaches more gateways"
	reasonStorageFull = "this node's storage is full"
	reasonSlow        = "this node's machine is slow"
)

// findDeficit returns the respect in which other is measurably better than own, or "".
// other is then no worse in any earlier respect, so transfers cannot form a cycle.
func findDeficit(own, other *logpb.Health) string {
	switch {
	case own == nil || other == nil || other.ClientCount < own.ClientCount:
		return ""
	case other.ClientCount > 2*own.ClientCount:
		return reasonUnreachable
	case other.IsStorageFull && !own.IsStorageFull:
		return ""
	case own.IsStorageFull && !other.IsStorageFull:
		return reasonStorageFull
	case own.StallRatio >= minStallRatio && own.StallRatio >= stallFactor*other.StallRatio:
		return reasonSlow
	default:
		return ""
	}
}

// watchHealth counts how long each possible successor has been better than this leader.
func (r *Replica) watchHealth() {
	own, ids := r.buildHealth(), r.listPossibleSuccessors()
	for id, follower := range r.leadership.followers {
		follower.advantage = findDeficit(own, follower.health)
		if follower.advantageTicks++; follower.advantage == "" || !slices.Contains(ids, id) || !r.isCaughtUp(id) {
			follower.advantageTicks = 0
		}
	}
}

// listBetterSuccessors returns the voters that have been better for inferiorTicks, and
// have warmed up.
func (r *Replica) listBetterSuccessors() []uint64 {
	return slices.DeleteFunc(r.listPossibleSuccessors(), func(id uint64) bool {
		follower := r.leadership.followers[id]
		return follower.advantageTicks < inferiorTicks || follower.health.GetUptimeTicks() < warmUpTicks
	})
}

// penalizeSlowness starts a penalty at the stall ratio that ends this leadership.
func (r *Replica) penalizeSlowness() {
	h := &r.health
	if r.ticks-h.penaltyTick > 2*maxPenaltyTicks {
		h.penaltyTicks = 0
	}
	h.penaltyRatio, h.penaltyTick = h.measured.StallRatio, r.ticks
	h.penaltyTicks = min(max(2*h.penaltyTicks, minPenaltyTicks), maxPenaltyTicks)
}

// IsStorageFull reports whether this node leads, and full storage leaves no quorum of
// active voters with room. A minority that fills up stops, and the others carry on.
func (r *Replica) IsStorageFull() bool {
	if r.leadership == nil {
		return false
	}
	var voterCount, fullCount, roomCount int
	for _, member := range r.membership.Members {
		if member.VoterId == 0 {
			continue
		}
		voterCount++
		isFull := r.health.measured.IsStorageFull
		if member.VoterId != r.id {
			follower := r.leadership.followers[member.VoterId]
			isFull = follower != nil && follower.health.GetIsStorageFull()
		}
		if isFull {
			fullCount++
		} else if r.isActive(member.VoterId) {
			roomCount++
		}
	}
	return fullCount > 0 && roomCount <= voterCount/2
}
