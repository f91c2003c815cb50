package replica

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

const (
	ticksPerSecond  = int64(time.Second / TickInterval)
	maxPenaltyTicks = 32 * 60 * ticksPerSecond
	// baselineTicks into a term, every metric reflects the load of leading.
	baselineTicks = 5 * ticksPerSecond
	// peakTicks is how long a follower reports a value that it has risen to.
	peakTicks = 10 * ticksPerSecond
	// An idle cell commits two entries a second.
	minLoadedEntriesPerSecond = 8
)

// slownessMetric is a field of logpb.Health that rises as a node becomes slower.
type slownessMetric struct {
	name, reason string
	getField     func(*logpb.Health) *float32
	// isWorse requires a difference that is beyond the noise, and worth a transfer.
	isWorse func(own, other float32) bool
	// minPenaltyTicks is long for a metric that the load of leading is likely to raise.
	minPenaltyTicks int64
	// weight is the metric's factor in sumSlowness. The least measurable differences count 10, 5 and 2.4.
	weight float32
}

// slownessMetrics are ordered by the delay that a measurable difference causes, largest first.
var slownessMetrics = [...]*slownessMetric{
	{
		name: "stall_ratio", weight: 100, reason: "this node's machine is slow", minPenaltyTicks: 60 * ticksPerSecond,
		getField: func(health *logpb.Health) *float32 { return &health.StallRatio },
		isWorse:  func(own, other float32) bool { return own >= 4*other+0.1 },
	},
	{
		name: "quorum_round_trip_ms", weight: 1, reason: "another member would commit faster", minPenaltyTicks: 60 * ticksPerSecond,
		getField: func(health *logpb.Health) *float32 { return &health.QuorumRoundTripMs },
		isWorse:  func(own, other float32) bool { return other > 0 && own >= 2*other+5 },
	},
	{
		name: "steal_ratio", weight: 40, reason: "this node's hypervisor withholds CPU time", minPenaltyTicks: 10 * ticksPerSecond,
		getField: func(health *logpb.Health) *float32 { return &health.StealRatio },
		isWorse:  func(own, other float32) bool { return own >= 1.5*other+0.06 },
	},
}

// findSlowness returns the reason why own is slower than other, or "". The first metric in
// which they differ measurably decides. That order is not transitive, so other must also have the lower sum.
func findSlowness(own, other *logpb.Health) string {
	if sumSlowness(other) >= sumSlowness(own) {
		return ""
	}
	for _, metric := range slownessMetrics {
		ownValue, otherValue := *metric.getField(own), *metric.getField(other)
		if metric.isWorse(ownValue, otherValue) {
			return metric.reason
		}
		if metric.isWorse(otherValue, ownValue) {
			break
		}
	}
	return ""
}

func sumSlowness(health *logpb.Health) (sum float32) {
	for _, metric := range slownessMetrics {
		sum += metric.weight * *metric.getField(health)
	}
	return sum
}

// findMetric returns nil if reason is not a result of findSlowness.
func findMetric(reason string) *slownessMetric {
	for _, metric := range slownessMetrics {
		if metric.reason == reason {
			return metric
		}
	}
	return nil
}

func (r *Replica) sampleLoad() {
	if l := r.leadership; (r.ticks-l.startTick)%ticksPerSecond == 0 {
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

// peak makes a follower report the top of a metric that fluctuates. Otherwise each of
// several equally starved members would look better than the leader now and then.
type peak struct {
	// trough is the least value since the last measurable rise.
	value, trough float32
	endTick       int64
}

func (p *peak) observeValue(tick int64, metric *slownessMetric, value float32) {
	if tick >= p.endTick {
		p.value = value
	}
	switch {
	case tick < warmUpTicks:
		p.trough = value
	case metric.isWorse(value, max(p.trough, math.SmallestNonzeroFloat32)): // a round trip of 0 would count as unknown
		*p = peak{value: p.value / 2, trough: value, endTick: tick + peakTicks}
	}
	p.value, p.trough = max(p.value, value), min(p.trough, value)
}

// penalty makes a follower keep reporting the value that ended its leadership. The load of
// leading may be what slowed it, and it would look fast again without that load.
type penalty struct {
	metric                   *slownessMetric
	value                    float32
	startTick, durationTicks int64
}

func (p *penalty) apply(tick int64, health *logpb.Health) {
	if tick < p.startTick+p.durationTicks {
		field := p.metric.getField(health)
		*field = max(*field, p.value)
	}
}

// penalizeSlowness starts a penalty that lasts twice as long as the previous one, unless
// this node was fast earlier in the term: leading is then not what slows it.
func (r *Replica) penalizeSlowness(metric *slownessMetric) {
	previous, baseline := r.health.penalty, r.leadership.baselineHealth
	next := penalty{metric: metric, value: *metric.getField(r.buildHealth()), startTick: r.ticks, durationTicks: metric.minPenaltyTicks}
	wasFast := baseline != nil && metric.isWorse(next.value, *metric.getField(baseline))
	if !wasFast && r.ticks-previous.startTick <= 2*maxPenaltyTicks {
		next.durationTicks = min(max(2*previous.durationTicks, next.durationTicks), maxPenaltyTicks)
	}
	r.health.penalty = next
}
