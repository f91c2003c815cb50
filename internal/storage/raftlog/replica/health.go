package replica

import (
	"slices"
	"time"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// Followers report their health with each heartbeat's response. A leader asks for a
// transfer while a follower is measurably better; see journal/leader-health.md.

// inferiorTicks is how long one follower must have been better without a break. A tick of a leader with far longer stalls and round trips counts several times.
const inferiorTicks = 30

// Health is what a node measures about itself.
type Health struct {
	// ClientCount is the number of gateways that are connected to the node.
	ClientCount   int
	IsStorageFull bool
	// DiskSpace is nil or immutable.
	DiskSpace *logpb.DiskSpace
	// StallRatio is the share of the recent time in which the process could not run, and StealRatio
	// the share of the machine's recent demand for CPU that its hypervisor withheld.
	StallRatio, StealRatio float64
	// RoundTrips has the recent round trip to each member that answers, by name.
	RoundTrips map[string]time.Duration
}

type healthState struct {
	measured Health
	history  slownessHistory
}

// SetHealth replaces the node's measurements.
func (r *Replica) SetHealth(measured Health) {
	r.health.measured = measured
	r.health.history.recordDelay(r.ticks, r.computeDelayTerm())
}

func (r *Replica) buildHealth() *logpb.Health {
	measured := &r.health.measured
	health := &logpb.Health{
		UptimeTicks: r.ticks, ClientCount: uint32(measured.ClientCount), IsStorageFull: measured.IsStorageFull, DiskSpace: measured.DiskSpace,
		Slowness: r.computeSlowness(), HasRoundTrip: r.computeQuorumRoundTrip() > 0,
	}
	if r.leadership == nil {
		health.Slowness = r.predictSlowness()
	}
	return health
}

// The reasons for a transfer.
const (
	reasonReplaced    = "this node is being replaced"
	reasonUnreachable = "another member reaches more gateways"
	reasonStorageFull = "this node's storage is full"
	reasonSlow        = "this node's machine or network is slow"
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
	case isMuchSlower(own.Slowness, other.Slowness) && (other.HasRoundTrip || !own.HasRoundTrip):
		return reasonSlow
	default:
		return ""
	}
}

// watchHealth counts how long each possible successor has been better than this leader.
func (r *Replica) watchHealth() {
	r.sampleLoad()
	own, ids := r.buildHealth(), r.listPossibleSuccessors()
	if r.ticks == r.leadership.startTick+baselineTicks {
		r.leadership.baselineSlowness = own.Slowness
	}
	for id, follower := range r.leadership.followers {
		follower.advantage = findDeficit(own, follower.health)
		follower.advantageTicks++
		if follower.advantage == reasonSlow {
			follower.advantageTicks += countExcessMultiples(r.computeDelayTerm(), follower.health.Slowness)
		}
		if follower.advantage == "" || !slices.Contains(ids, id) || !r.isWithinLinkLag(id) {
			follower.advantageTicks = 0
		}
	}
}

// isBetterSuccessor holds for a voter that has been better for inferiorTicks, and has warmed up.
func (f *followerState) isBetterSuccessor() bool {
	return f.advantageTicks >= inferiorTicks && f.health.GetUptimeTicks() >= warmUpTicks
}

func (r *Replica) listBetterSuccessors() []uint64 {
	return slices.DeleteFunc(r.listPossibleSuccessors(), func(id uint64) bool { return !r.leadership.followers[id].isBetterSuccessor() })
}

// diskSpaceTicks is how long a silent voter's measurement counts. An overloaded one still gets the entries.
const diskSpaceTicks = 10 * ticksPerSecond

// DiskSpaces holds the last measurement of each voter that has reported one and is not stuck, by whether it is active.
type DiskSpaces struct{ Active, Silent []*logpb.DiskSpace }

// ListDiskSpaces includes other nodes only if this one leads.
func (r *Replica) ListDiskSpaces() (spaces DiskSpaces) {
	if own := r.health.measured.DiskSpace; own != nil {
		spaces.Active = append(spaces.Active, own)
	}
	if r.leadership == nil {
		return spaces
	}
	for _, member := range r.membership.Members {
		switch follower := r.leadership.followers[member.VoterId]; {
		case follower == nil || follower.health.GetDiskSpace() == nil:
		case r.isStuck(member.VoterId): // it answers heartbeats, but neither measures nor frees space
		case r.isActive(member.VoterId):
			spaces.Active = append(spaces.Active, follower.health.DiskSpace)
		case r.ticks-follower.contactTick < diskSpaceTicks:
			spaces.Silent = append(spaces.Silent, follower.health.DiskSpace)
		}
	}
	return spaces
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
