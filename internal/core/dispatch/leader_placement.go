package dispatch

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// This file is the coordinator's choice of a host and a standby for each stage.
//
//	cost(host, stage) = penalty(host) * (1 + role + stageCost * other stages) - neighbourBonus * neighbours
//
// A stage moves at once if its host is lost, and otherwise only to its standby, once
// that has been cheaper for moveDelay and has links to the stage's workers.

const (
	// The costs of a host's other work, relative to an idle dedicated one.
	followerCost, leaderCost, stageCost = 0.4, 2.2, 0.5
	// neighbourBonus prefers adjacent stages on one host, which saves messages.
	neighbourBonus = 0.05
	// minGain is the difference in cost that justifies a move or another standby.
	minGain = 0.25

	// A host is slow if its round trip is slowRatio times that of the other dispatchers,
	// after roundTripFloor is added to both. Its penalty is the square of that ratio.
	slowRatio      = 1.5
	roundTripFloor = 2 * time.Millisecond
	// minRoundTripSamples keep the delays of a start from counting.
	minRoundTripSamples = 16
	// A host that some nodes cannot reach for isolationDelay has isolationPenalty.
	isolationDelay   = 500 * time.Millisecond
	isolationPenalty = 100
	// A host without stages looks better than it is, so it keeps the penalty that it had
	// under load for penaltyLifetime.
	penaltyLifetime = 15 * time.Second

	moveDelay = 200 * time.Millisecond
	// joinTime is how long the hosts take to greet a new leader.
	joinTime = 100 * time.Millisecond
	// After a long pause a leader's links have timed out, and it has probably been replaced. The hosts get redialTime.
	redialTime = 1500 * time.Millisecond
	// A leader whose records have waited for maxCommitStall may be cut off, and moves nothing.
	maxCommitStall = 100 * time.Millisecond
	// readyWorkerShare of a stage's workers must have a link to a standby before a planned move.
	readyWorkerShare = 0.9
)

// hostRating is what the coordinator has concluded about a host.
type hostRating struct {
	// penalty is at least 1, and cause explains a higher one.
	penalty float64
	cause   string
	// A host without stages has at least loadedPenalty until loadedUntil.
	loadedPenalty float64
	loadedUntil   time.Duration
	// isolatedAt is when the present signs of isolation began, if isIsolated is set.
	isIsolated bool
	isolatedAt time.Duration
}

// placer is the planned move that is being considered. One is made at a time.
type placer struct {
	// placement is nil if there is none.
	placement *wire.Placement
	dueAt     time.Duration
}

func (l *Leader) placeStages(now time.Duration) {
	if now < l.joinedAt || (l.uncommittedCount > 0 && now-l.committedAt > maxCommitStall) {
		return
	}
	l.rateHosts(now)
	l.placeNewStages(now)
	for _, placement := range l.placements {
		l.replaceLostHost(now, placement)
	}
	for _, placement := range l.placements {
		l.updateStandby(now, placement)
	}
	l.considerMove(now)
}

// canTakeStages accepts a nil host.
func (h *host) canTakeStages() bool { return h.isResponsive() && !h.status.IsLeaving }

func (l *Leader) rateHosts(now time.Duration) {
	for _, h := range l.hosts {
		rating := &h.rating
		rating.penalty, rating.cause = 1, ""
		if !h.isResponsive() {
			continue
		}
		reference := l.findReferenceRoundTrip(h)
		if ratio := float64(h.roundTrip+roundTripFloor) / float64(reference+roundTripFloor); ratio > slowRatio && h.sampleCount >= minRoundTripSamples {
			rating.penalty = ratio * ratio
			rating.cause = fmt.Sprintf("its round trip was %.1f ms against %.1f ms", 1e3*h.roundTrip.Seconds(), 1e3*reference.Seconds())
		}
		cause := l.findIsolation(h)
		if cause != "" && !rating.isIsolated {
			rating.isolatedAt = now
		}
		if rating.isIsolated = cause != ""; rating.isIsolated && now-rating.isolatedAt >= isolationDelay {
			rating.penalty, rating.cause = isolationPenalty, cause
		}
		if l.placements.countStages(h.Address) == 0 && now < rating.loadedUntil {
			rating.penalty = max(rating.penalty, rating.loadedPenalty)
		}
	}
}

// findReferenceRoundTrip returns the lower median over the other hosts that have stages,
// or over all others if none has. The leader's own host is no reference for a network.
func (l *Leader) findReferenceRoundTrip(h *host) time.Duration {
	var loaded, all []time.Duration
	for _, other := range l.hosts {
		if other != h && other.isResponsive() && other.Name != l.config.Name {
			if all = append(all, other.roundTrip); l.placements.countStages(other.Address) > 0 {
				loaded = append(loaded, other.roundTrip)
			}
		}
	}
	if len(loaded) > 0 {
		all = loaded
	}
	if len(all) == 0 {
		return h.roundTrip
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
}

// findIsolation returns the sign that some nodes cannot reach h, or "".
func (l *Leader) findIsolation(h *host) string {
	for _, other := range l.hosts {
		switch {
		case !other.isResponsive():
		case other.status.CellCount > h.status.CellCount:
			return "a cell's leader could not reach it"
		case slices.Contains(other.status.BlockedAddresses, h.Address):
			return other.Name + " could not reach it"
		}
	}
	for _, placement := range l.placements {
		standby := l.findHost(placement.StandbyAddress)
		if placement.Address == h.Address && standby.isResponsive() && 2*h.countLinkedWorkers(placement.Stage) < standby.countLinkedWorkers(placement.Stage) {
			return "most workers could not reach it"
		}
	}
	return ""
}

func (l *Leader) computeCost(h *host, stage uint32) float64 {
	load, bonus := 1.0, 0.0
	switch {
	case h.status.IsLeader:
		load += leaderCost
	case !h.IsDedicated:
		load += followerCost
	}
	index, _ := l.table.FindUnit(stage)
	for _, placement := range l.placements {
		if placement.Address == h.Address && placement.Stage != stage {
			load += stageCost
			if otherIndex, _ := l.table.FindUnit(placement.Stage); otherIndex == index-1 || otherIndex == index+1 {
				bonus += neighbourBonus
			}
		}
	}
	return max(h.rating.penalty, 1)*load - bonus
}

// findCheapestHost returns nil if no host but the one at excludedAddress can take stage.
func (l *Leader) findCheapestHost(stage uint32, excludedAddress string) (cheapest *host) {
	leastCost := math.Inf(1)
	for _, h := range l.hosts {
		if !h.canTakeStages() || h.Address == excludedAddress {
			continue
		}
		// Ties go to the host that is standby for the fewest stages, which spreads the workers' links.
		const standbyCost = 1e-3
		cost := l.computeCost(h, stage)
		for _, placement := range l.placements {
			if placement.StandbyAddress == h.Address {
				cost += standbyCost
			}
		}
		if cost < leastCost {
			cheapest, leastCost = h, cost
		}
	}
	return cheapest
}

// placeNewStages gives each host a run of adjacent stages.
func (l *Leader) placeNewStages(now time.Duration) {
	var stages []uint32
	var hosts []*host
	previous := l.placements
	for index := range l.table.Units {
		stage := l.table.GetUnitID(index)
		if l.placements.find(stage) != nil {
			continue
		}
		if h := l.findCheapestHost(stage, ""); h != nil {
			stages, hosts = append(stages, stage), append(hosts, h)
			l.placements.merge(placements{{Stage: stage, Address: h.Address}}) // for the costs of the next stages only
		}
	}
	l.placements = previous
	slices.SortStableFunc(hosts, func(a, b *host) int { return cmp.Compare(a.Name, b.Name) })
	for index, stage := range stages {
		l.assign(now, stage, hosts[index], "")
	}
}

func (l *Leader) drawVersion() uint64 {
	version := l.config.MinVersion
	for _, placement := range l.placements {
		version = max(version, placement.Version)
	}
	return version + 1
}

func (l *Leader) assign(now time.Duration, stage uint32, h *host, standbyAddress string) {
	version := l.drawVersion()
	l.mergePlacements(now, placements{{
		Stage: stage, Version: version, Epoch: version, HostName: h.Name, Address: h.Address, StandbyAddress: standbyAddress,
	}})
}

// move keeps the former host as the standby for now, since the workers have links to it.
func (l *Leader) move(now time.Duration, placement *wire.Placement, target *host, cause string) {
	if source := l.findHost(placement.Address); source != nil {
		source.rating.loadedPenalty, source.rating.loadedUntil = source.rating.penalty, now+penaltyLifetime
	}
	l.assign(now, placement.Stage, target, placement.Address)
	index, _ := l.table.FindUnit(placement.Stage)
	l.pending.Events = append(l.pending.Events, Event{pb.EventKind_EVENT_KIND_MOVE, fmt.Sprintf(
		"stage %s moved from %s to %s: %s", l.table.Units[index].Stage.Name, placement.HostName, target.Name, cause)})
}

func (l *Leader) replaceLostHost(now time.Duration, placement *wire.Placement) {
	current, cause := l.findHost(placement.Address), "it is stopping"
	switch {
	case current.canTakeStages(), current != nil && current.status == nil && !current.isSilent:
		return
	case current == nil:
		cause = "its link closed"
	case current.isSilent:
		cause = "it stopped answering"
	}
	target := l.findHost(placement.StandbyAddress)
	if !target.canTakeStages() {
		target = l.findCheapestHost(placement.Stage, placement.Address)
	}
	if target != nil {
		l.move(now, placement, target, cause)
	}
}

func (l *Leader) updateStandby(now time.Duration, placement *wire.Placement) {
	current, best := l.findHost(placement.StandbyAddress), l.findCheapestHost(placement.Stage, placement.Address)
	if current.canTakeStages() && (best == nil || l.computeCost(current, placement.Stage)-l.computeCost(best, placement.Stage) < minGain) {
		return
	}
	var address string
	if best != nil {
		address = best.Address
	}
	if address != placement.StandbyAddress {
		l.mergePlacements(now, placements{{
			Stage: placement.Stage, Version: l.drawVersion(), Epoch: placement.Epoch, HostName: placement.HostName, Address: placement.Address,
			StandbyAddress: address,
		}})
	}
}

// computeGain returns what moving a stage to its standby saves, or 0 if that is not ready.
func (l *Leader) computeGain(placement *wire.Placement) float64 {
	current, standby := l.findHost(placement.Address), l.findHost(placement.StandbyAddress)
	if !current.isResponsive() || !standby.canTakeStages() ||
		float64(standby.countLinkedWorkers(placement.Stage)) < readyWorkerShare*float64(current.countLinkedWorkers(placement.Stage)) {
		return 0
	}
	return l.computeCost(current, placement.Stage) - l.computeCost(standby, placement.Stage)
}

func (l *Leader) considerMove(now time.Duration) {
	var best *wire.Placement
	bestGain := minGain
	for _, placement := range l.placements {
		if gain := l.computeGain(placement); gain > bestGain {
			best, bestGain = placement, gain
		}
	}
	switch {
	case best == nil || best.Address != l.placer.placement.GetAddress():
		l.placer = placer{best, now + moveDelay}
	case now >= l.placer.dueAt:
		l.placer = placer{}
		l.move(now, best, l.findHost(best.StandbyAddress), cmp.Or(l.findHost(best.Address).rating.cause, "the new host has less other work"))
	}
}
