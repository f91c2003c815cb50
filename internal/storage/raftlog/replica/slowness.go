package replica

import (
	"slices"
	"time"
)

// A node's slowness estimates, in milliseconds, the delay that its machine and its links add to
// a request if it leads. The numbers are from journal/leader-health.md.
const (
	stallWeight = 100
	// stealWeight applies to the square of the ratio: short waits for a CPU are harmless until they build a queue.
	stealWeight = 200
	// Only a leader's round trip includes a backlog of entries, which would follow the leadership.
	roundTripWeight = 0.5
	// A transfer pays only if the leader's slowness is at least slownessFactor times the follower's, plus slownessMargin.
	// The factor allows for the load of leading, which the follower's measurement lacks.
	slownessFactor = 3
	slownessMargin = 6

	ticksPerSecond = int64(time.Second / TickInterval)
	// A follower reports its highest stalls and round trip of the present and the previous window.
	// Steal counts with its present value, which predicts the next seconds better than a peak.
	peakWindowTicks = 5 * ticksPerSecond
	minPenaltyTicks = 60 * ticksPerSecond
	// Steal depends less on the load of leading, and changes by the minute.
	minStealPenaltyTicks = 10 * ticksPerSecond
	maxPenaltyTicks      = 32 * minPenaltyTicks
	// baselineTicks into a term, the slowness reflects the load of leading.
	baselineTicks = 2 * ticksPerSecond
	// An idle cell commits two entries a second.
	minLoadedEntriesPerSecond = 8
)

func isMuchSlower(own, other float32) bool { return own >= slownessFactor*other+slownessMargin }

// countExcessMultiples returns how many further times own holds the threshold of isMuchSlower.
func countExcessMultiples(own, other float32) int64 {
	return max(int64(own/(slownessFactor*other+slownessMargin))-1, 0)
}

// slownessHistory keeps a follower from looking better than it would be as the leader.
type slownessHistory struct {
	// peaks has the maximum of the window that ends at windowEndTick, and that of the one before.
	peaks         [2]float32
	windowEndTick int64
	// penalty is the slowness that ended the node's last term. The load of leading may have caused it.
	penalty                        float32
	penaltyStartTick, penaltyTicks int64
}

func (h *slownessHistory) recordDelay(tick int64, delay float32) {
	if tick >= h.windowEndTick {
		h.peaks, h.windowEndTick = [2]float32{0, h.peaks[0]}, tick+peakWindowTicks
	}
	if tick >= warmUpTicks {
		h.peaks[0] = max(h.peaks[0], delay)
	}
}

// predictSlowness returns the slowness that this follower would have as the leader.
func (r *Replica) predictSlowness() float32 {
	h := &r.health.history
	slowness := max(r.computeDelayTerm(), h.peaks[0], h.peaks[1]) + r.computeStealTerm()
	if r.ticks < h.penaltyStartTick+h.penaltyTicks {
		return max(slowness, h.penalty)
	}
	return slowness
}

// computeSlowness uses the last measurements only.
func (r *Replica) computeSlowness() float32 { return r.computeDelayTerm() + r.computeStealTerm() }

func (r *Replica) computeDelayTerm() float32 {
	return float32(stallWeight*r.health.measured.StallRatio + roundTripWeight*float64(r.computeQuorumRoundTrip())/float64(time.Millisecond))
}

func (r *Replica) computeStealTerm() float32 {
	// An idle machine's steal is the delay of a few wake-ups, and changes by the second.
	if r.leadership != nil && !r.leadership.isLoaded {
		return 0
	}
	ratio := r.health.measured.StealRatio
	return float32(stealWeight * ratio * ratio)
}

// penalizeSlowness starts a penalty that lasts twice as long as the previous one. There is none
// if this node was fast earlier in the term: leading is then not what slows it.
func (r *Replica) penalizeSlowness() {
	h, l := &r.health.history, r.leadership
	slowness := r.computeSlowness()
	if r.ticks > l.startTick+baselineTicks && isMuchSlower(slowness, l.baselineSlowness) {
		return
	}
	if r.ticks-h.penaltyStartTick > 2*maxPenaltyTicks {
		h.penaltyTicks = 0
	}
	minTicks := minPenaltyTicks
	if 2*r.computeStealTerm() > slowness {
		minTicks = minStealPenaltyTicks
	}
	h.penalty, h.penaltyStartTick = slowness, r.ticks
	h.penaltyTicks = min(max(2*h.penaltyTicks, minTicks), maxPenaltyTicks)
}

func (r *Replica) sampleLoad() {
	if l := r.leadership; (r.ticks-l.startTick)%ticksPerSecond == 0 {
		l.earlierCommit = l.sampledCommit
		l.isLoaded, l.sampledCommit = r.commit >= l.sampledCommit+minLoadedEntriesPerSecond, r.commit
	}
}

// computeQuorumRoundTrip returns the part of a commit's time that depends on which member
// leads, or 0 if too few voters answer.
func (r *Replica) computeQuorumRoundTrip() time.Duration {
	roundTrips := make([]time.Duration, 0, 8)
	voterCount := 0
	for _, member := range r.membership.GetMembers() {
		if member.VoterId == 0 {
			continue
		}
		voterCount++
		if roundTrip, isKnown := r.health.measured.RoundTrips[member.Name]; isKnown || member.VoterId == r.id {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	if len(roundTrips) <= voterCount/2 {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[voterCount/2]
}
