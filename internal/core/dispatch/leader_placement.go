package dispatch

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file is the coordinator's choice of a host and a standby for each stage.
//
//	cost(host, stage) = penalty(host) * (1 + role + stageCost * other stages) - neighbourBonus * neighbours
//
// A stage moves at once if its host is lost, and otherwise only to its standby, once
// that has been cheaper for long enough and has links to the stage's workers.

const (
	// The costs of a host's other work, relative to an idle dedicated one.
	followerCost, leaderCost, stageCost = 2, 9, 2
	// collectorCost is that of a standby that collects another stage's reports.
	collectorCost = 1
	// neighbourBonus prefers adjacent stages on one host, which saves messages.
	neighbourBonus = 0.05
	// minGain is the difference in cost that justifies a move or another standby.
	minGain = 0.25

	// A change is made once its gain, summed over time, has reached its cost: a move costs
	// a slow second or two, and a standby a handshake with each of the workers of two stages.
	// Gains count up to maxGain, so that no change takes less than a few probes.
	moveCost, standbyCost = 2 * time.Second, 1500 * time.Millisecond
	maxGain               = 4
	// For residenceTime after a move, a stage leaves only a host that is lost.
	residenceTime = 3 * time.Second
	// joinTime is how long the hosts take to greet a new leader.
	joinTime = 100 * time.Millisecond
	// After a long pause a leader's links have timed out, and it has probably been replaced. The hosts get redialTime.
	redialTime = 1500 * time.Millisecond
	// A leader whose records have waited for maxCommitStall may be cut off, and moves nothing.
	maxCommitStall = 100 * time.Millisecond
	// readyWorkerShare of a stage's workers must have a link to a standby before a planned move.
	readyWorkerShare = 0.9
)

// stageHistory is the coordinator's memory of one stage.
type stageHistory struct {
	residentUntil time.Duration
	// moveGain and standbyGain sum, while they last, the gains of a move and of another standby.
	moveGain, standbyGain time.Duration
}

func (l *Leader) getHistory(stage uint32) *stageHistory {
	if l.histories[stage] == nil {
		l.histories[stage] = &stageHistory{}
	}
	return l.histories[stage]
}

// accumulateGain adds one tick of gain to sum, or clears it if the gain is too small.
func accumulateGain(sum *time.Duration, gain float64) time.Duration {
	if *sum += time.Duration(min(gain, maxGain) * float64(scheduler.ExchangeInterval)); gain < minGain {
		*sum = 0
	}
	return *sum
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
	l.reclaimStages(now)
	for _, placement := range l.placements {
		l.updateStandby(now, placement)
	}
	l.considerMove(now)
}

// canTakeStages accepts a nil host.
func (h *host) canTakeStages() bool { return h.isResponsive() && !h.status.IsLeaving }

func (l *Leader) computeCost(h *host, stage uint32) float64 {
	load, bonus := 1.0, 0.0
	switch {
	case h.status.IsLeader:
		load += leaderCost
	case !h.IsDedicated:
		load += followerCost
	}
	index, _ := l.table.FindUnit(stage)
	penalty := max(h.rating.penalty, h.rating.loadedPenalty, 1)
	for _, placement := range l.placements {
		switch {
		case placement.Stage == stage:
			if placement.Address == h.Address {
				penalty = max(h.rating.penalty, 1)
			}
		case placement.StandbyCollects && placement.StandbyAddress == h.Address:
			load += collectorCost
		case placement.Address == h.Address:
			load += stageCost
			if otherIndex, _ := l.table.FindUnit(placement.Stage); otherIndex == index-1 || otherIndex == index+1 {
				bonus += neighbourBonus
			}
		}
	}
	return penalty*load - bonus
}

// findCheapestHost returns nil if no host but the one at excludedAddress can take stage.
func (l *Leader) findCheapestHost(stage uint32, excludedAddress string) (cheapest *host) {
	leastCost := math.Inf(1)
	for _, h := range l.hosts {
		if !h.canTakeStages() || h.Address == excludedAddress {
			continue
		}
		// Ties go to the host that is standby for the fewest stages, which spreads the workers' links.
		const tieBreak = 1e-3
		cost := l.computeCost(h, stage)
		for _, placement := range l.placements {
			if placement.StandbyAddress == h.Address {
				cost += tieBreak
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
		source.rating.rememberPenalty(now)
	}
	l.assign(now, placement.Stage, target, placement.Address)
	l.histories[placement.Stage] = &stageHistory{residentUntil: now + residenceTime}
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
	standby, best := l.findHost(placement.StandbyAddress), l.findCheapestHost(placement.Stage, placement.Address)
	history := l.getHistory(placement.Stage)
	if !standby.canTakeStages() || best == nil {
		standby, history.standbyGain = best, 0
	} else if gain := l.computeCost(standby, placement.Stage) - l.computeCost(best, placement.Stage); accumulateGain(&history.standbyGain, gain) >= standbyCost {
		standby.rating.rememberPenalty(now)
		standby, history.standbyGain, history.moveGain = best, 0, 0
	}
	var address string
	if standby != nil {
		address = standby.Address
	}
	if collects := l.canCollect(placement.Stage, standby); address != placement.StandbyAddress || collects != placement.StandbyCollects {
		l.mergePlacements(now, placements{{
			Stage: placement.Stage, Version: l.drawVersion(), Epoch: placement.Epoch, HostName: placement.HostName, Address: placement.Address,
			StandbyAddress: address, StandbyCollects: collects,
		}})
	}
}

// canCollect reports whether standby, which may be nil, should take the reports of stage.
func (l *Leader) canCollect(stage uint32, standby *host) bool {
	index, found := l.table.FindUnit(stage)
	return found && CanCollect(l.table.Fused.Stages, index) && standby != nil && standby.IsDedicated &&
		!slices.ContainsFunc(l.placements, func(other *wire.Placement) bool {
			return other.Address == standby.Address || (other.Stage != stage && other.StandbyCollects && other.StandbyAddress == standby.Address)
		})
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

// considerMove makes the move with the highest gain among those that are due. The gains
// of the others are then summed anew, since they may be for the same host.
func (l *Leader) considerMove(now time.Duration) {
	var best *wire.Placement
	var bestGain float64
	for _, placement := range l.placements {
		gain, history := l.computeGain(placement), l.getHistory(placement.Stage)
		if accumulateGain(&history.moveGain, gain) >= moveCost && now >= history.residentUntil && gain > bestGain {
			best, bestGain = placement, gain
		}
	}
	if best == nil {
		return
	}
	for _, history := range l.histories {
		history.moveGain = 0
	}
	l.move(now, best, l.findHost(best.StandbyAddress), cmp.Or(l.findHost(best.Address).rating.cause, "the new host has less other work"))
}
