// Package steering chooses, for each batch, the shard of a stage that it goes to. Every leader and
// every dispatcher has its own Table, and judges the shards by its own links, so no node has to
// decide whose fault a slow or broken link is.
//
// Only the shards of the highest rank get traffic, and among them those that answer. Each gets
// the share
//
//	weight = (workers + 1) * exp(-(delay + penalty) / (deadline / toleranceDivisor))
//
// A shard that is 4 ms slower than its sibling thus gets a quarter of the batches with a
// deadline of 150 ms, and nearly half of those with 2 s. The penalty integrates the difference in delay, so
// tight batches gather at a shard that stays slightly faster, slowly enough for the workers to follow.
// Delays vary more on a slow network, so for shared slots the divisor and the penalty's time grow with the round trip.
package steering

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

const (
	never = scheduler.Never

	toleranceDivisor  = 40
	minorShardDivisor = 8
	// In each penaltyTime, a shard's penalty grows by the amount by which its delay exceeds the preferred shard's, up to maxPenalty.
	penaltyTime, maxPenalty = 250 * time.Millisecond, 14 * time.Millisecond
	// The tolerance and penaltyTime are at least these multiples of the round trip. Otherwise its noise
	// moves traffic several times faster than slots that run long batches can follow; see journal/path-trace.md.
	toleranceRoundTrips, penaltyRoundTrips = 4, 250
)

// Shard is one host's part in a stage.
type Shard struct {
	*Peer
	// Rank and Zone are those of wire.Shard.
	Rank uint32
	Zone string
	// penalty is 0 for the preferred shard of a stage.
	penalty time.Duration
}

type stageShards struct {
	id     uint32
	shards []Shard
	// phases spread each class of deadlines evenly over the shards. Each advances by the golden ratio.
	phases [64]float64
}

// Table holds the shards of all stages. It is not safe for concurrent use.
type Table struct {
	// IsClosing means that the table's own host takes no items.
	IsClosing bool

	// self is the host that owns the table. It needs no link.
	self        *Peer
	peers       []*Peer
	stages      []*stageShards
	weights     []float64
	listedCount int
	// penalizedAt is when the penalties were last updated.
	penalizedAt time.Duration
}

// NewTable returns a table without shards. ownAddress is empty for a leader.
func NewTable(ownAddress string) *Table { return &Table{self: &Peer{Address: ownAddress}} }

// IsSelf reports whether peer is the host that owns the table.
func (t *Table) IsSelf(peer *Peer) bool { return peer == t.self }

// GetPeer creates the peer if needed.
func (t *Table) GetPeer(address string) *Peer {
	if address == t.self.Address {
		return t.self
	}
	for _, peer := range t.peers {
		if peer.Address == address {
			return peer
		}
	}
	added := &Peer{Address: address, pingInterval: slowPingInterval}
	t.peers = append(t.peers, added)
	return added
}

// FindPeerByLink returns nil if no peer has link.
func (t *Table) FindPeerByLink(link uint64) *Peer {
	for _, peer := range t.peers {
		if peer.Link == link {
			return peer
		}
	}
	return nil
}

// CountListedHosts returns the number of hosts in the roster.
func (t *Table) CountListedHosts() int { return t.listedCount }

// SetRoster replaces the shards. roster may be nil.
func (t *Table) SetRoster(roster *wire.Roster) {
	previous := Table{stages: t.stages}
	t.stages = nil
	isListed := map[*Peer]bool{}
	for _, listed := range roster.GetShards() {
		peer, stage := t.GetPeer(listed.Address), t.getStage(listed.Stage)
		isListed[peer], peer.pingInterval = true, slowPingInterval
		stage.shards = append(stage.shards, Shard{Peer: peer, Rank: listed.Rank, Zone: listed.Zone})
	}
	t.listedCount = len(isListed)
	t.peers = slices.DeleteFunc(t.peers, func(peer *Peer) bool { return peer.Link == 0 && !isListed[peer] })
	for _, stage := range t.stages {
		shards := stage.shards
		slices.SortStableFunc(shards, func(a, b Shard) int { return int(b.Rank) - int(a.Rank) })
		stage.copyPenalties(previous.ListShards(stage.id))
		for index := 1; index < len(shards) && shards[index].Rank == shards[0].Rank; index++ {
			shards[0].pingInterval, shards[index].pingInterval = fastPingInterval, fastPingInterval
		}
	}
}

func (s *stageShards) copyPenalties(previous []Shard) {
	for index := range s.shards {
		for _, known := range previous {
			if known.Peer == s.shards[index].Peer {
				s.shards[index].penalty = known.penalty
			}
		}
	}
}

// updatePenalties covers the shards of the highest rank.
func (s *stageShards) updatePenalties(elapsed, roundTrip time.Duration) {
	least, count := never, 0
	for ; count < len(s.shards) && s.shards[count].Rank == s.shards[0].Rank; count++ {
		shard := &s.shards[count]
		shard.penalty += time.Duration(float64(shard.estimateDelay(s.id)) * float64(elapsed) / float64(max(penaltyTime, penaltyRoundTrips*roundTrip)))
		least = min(least, shard.penalty)
	}
	for index := range count {
		s.shards[index].penalty = min(s.shards[index].penalty-least, maxPenalty)
	}
}

func (t *Table) getStage(id uint32) *stageShards {
	for _, stage := range t.stages {
		if stage.id == id {
			return stage
		}
	}
	added := &stageShards{id: id}
	t.stages = append(t.stages, added)
	return added
}

// ListShards returns the shards of stage, by descending rank. The caller must not modify them.
func (t *Table) ListShards(stage uint32) []Shard { return t.getStage(stage).shards }

// FindZone returns "" unless stage has a shard at address whose zone is known.
func (t *Table) FindZone(stage uint32, address string) string {
	for _, shard := range t.ListShards(stage) {
		if shard.Address == address {
			return shard.Zone
		}
	}
	return ""
}

// IsReachable reports whether items that are sent to shard now are expected to run there.
func (t *Table) IsReachable(shard Shard) bool {
	return shard.Rank > 0 && (shard.Peer == t.self && !t.IsClosing || shard.IsResponsive())
}

// IsOutranked reports whether stage has a shard of a higher rank than the table's own host.
func (t *Table) IsOutranked(stage uint32) bool {
	shards := t.ListShards(stage)
	isFirstSelf := func(shard Shard) bool { return shard.Peer == t.self && shard.Rank == shards[0].Rank }
	return len(shards) > 0 && shards[0].Rank > 0 && !slices.ContainsFunc(shards, isFirstSelf)
}

// IsAvoided reports whether the table's own host is a shard of stage with rank 0, and the best other one is reachable.
func (t *Table) IsAvoided(stage uint32) bool {
	shards := t.ListShards(stage)
	return slices.ContainsFunc(shards, func(shard Shard) bool { return shard.Peer == t.self && shard.Rank == 0 }) && t.IsReachable(shards[0])
}

// Select returns the reachable shard for a batch whose tightest request has the whole
// deadline given, or nil if there is none.
func (t *Table) Select(stageID uint32, deadline time.Duration) *Peer {
	peer := t.selectPeer(stageID, deadline)
	if peer != nil {
		peer.RequestPing(false)
		peer.requestPingWithin(deadline / toleranceDivisor)
	}
	return peer
}

// PingSiblings follows the other shards of a stage of which the table's own host has ownWorkerCount workers. One with few
// workers has none to give or to lose, and itself pings while it gets items.
func (t *Table) PingSiblings(stage uint32, ownWorkerCount int) {
	for _, shard := range t.ListShards(stage) {
		if minorShardDivisor*int(shard.GetLoad(stage).GetWorkers()+1) >= ownWorkerCount {
			shard.requestPingWithin(siblingPingInterval - fastPingInterval)
		} else {
			shard.requestPingWithin(slowPingInterval)
		}
	}
}

func (t *Table) selectPeer(stageID uint32, deadline time.Duration) *Peer {
	stage := t.getStage(stageID)
	first := slices.IndexFunc(stage.shards, t.IsReachable)
	if first < 0 {
		return nil
	}
	end := first
	for ; end < len(stage.shards) && stage.shards[end].Rank == stage.shards[first].Rank; end++ {
		stage.shards[end].requestPingWithin(slowPingInterval)
	}
	candidates := stage.shards[first:end]
	if len(candidates) == 1 {
		return candidates[0].Peer
	}
	deadline = max(deadline, time.Millisecond)
	phase := &stage.phases[bits.Len64(uint64(deadline))]
	_, *phase = math.Modf(*phase + math.Phi)
	tolerance := max(deadline/toleranceDivisor, toleranceRoundTrips*t.findDampingRoundTrip(stageID, candidates))
	position := *phase * t.computeWeights(stageID, candidates, tolerance)
	for index, weight := range t.weights {
		if position < weight {
			return candidates[index].Peer
		}
		position -= weight
	}
	return candidates[0].Peer
}

// findDampingRoundTrip returns the shortest usual round trip of the reachable shards of the first one's rank. It is 0 unless
// the stage shares its slots: workers of one stage run short batches, and follow the traffic at once.
func (t *Table) findDampingRoundTrip(stage uint32, shards []Shard) time.Duration {
	least, sharesSlots := never, false
	for _, shard := range shards {
		if shard.Rank == shards[0].Rank && t.IsReachable(shard) {
			least = min(least, shard.usualRoundTrip)
			sharesSlots = sharesSlots || shard.GetLoad(stage).GetAssignedWorkers() > 0
		}
	}
	if !sharesSlots {
		return 0
	}
	return least
}

// computeWeights sets t.weights, and returns their sum.
func (t *Table) computeWeights(stage uint32, candidates []Shard, tolerance time.Duration) (sum float64) {
	t.weights = t.weights[:0]
	for _, shard := range candidates {
		delay := math.Inf(1)
		if t.IsReachable(shard) {
			delay = float64(shard.estimateDelay(stage) + shard.penalty)
		}
		t.weights = append(t.weights, delay)
	}
	least := slices.Min(t.weights)
	for index, delay := range t.weights {
		load := candidates[index].GetLoad(stage)
		t.weights[index] = (float64(load.GetWorkers()+1) - float64(load.GetImpairedWorkers())) * math.Exp((least-delay)/float64(tolerance))
		sum += t.weights[index]
	}
	return sum
}

// estimateDelay returns the time from a batch's departure to the start of its next one. That takes a trip
// to the shard, which is judged by the sender's own link, and one from there to a worker.
func (p *Peer) estimateDelay(stage uint32) time.Duration {
	load := p.GetLoad(stage)
	trips := (p.roundTrip + wire.FromMicroseconds(load.GetWorkerRoundTripUs())) / 2
	return trips + max(p.waitTime-p.roundTrip, 0) + wire.FromMicroseconds(load.GetCongestionUs())
}

// Poll calls ping for each peer that is due for one, and divert for each that has just become
// silent. It returns the time of the next call.
func (t *Table) Poll(now time.Duration, ping, divert func(*Peer)) (wakeAt time.Duration) {
	if elapsed := now - t.penalizedAt; elapsed >= fastPingInterval {
		t.penalizedAt = now
		for _, stage := range t.stages {
			stage.updatePenalties(min(elapsed, slowPingInterval), t.findDampingRoundTrip(stage.id, stage.shards))
		}
	}
	wakeAt = never
	for _, peer := range t.peers {
		isPingDue, hasFallenSilent := peer.poll(now)
		if isPingDue {
			ping(peer)
		}
		if hasFallenSilent {
			divert(peer)
			wakeAt = now
		}
		wakeAt = min(wakeAt, peer.getWakeTime())
	}
	return wakeAt
}
