package dispatch

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file computes the penalty by which the coordinator avoids a slow, stalled or isolated host.

const (
	// A host is slow if its hop to the workers is slowHopRatio times that of the other
	// hosts, after delayFloor is added to both. Without a hop, its round trip to this
	// leader is compared, which is noisier. The penalty is the ratio to the power slowExponent.
	slowHopRatio, slowRoundTripRatio = 1.3, 1.5
	delayFloor                       = 2 * time.Millisecond
	slowExponent                     = 1.5
	// A host is stalled if its process cannot run for minStallRatio of the time, and stallContrast
	// times as much as most dispatchers. Unlike a delay, that shows on an idle host too.
	minStallRatio, stallContrast, stallPenalty = 0.2, 4, 20
	// Rarer stalls tell which idle host would be slow under load. They add up to 1 to its penalty,
	// at a mean ratio of maxIdleStallRatio over stallTimeConstant.
	maxIdleStallRatio, stallTimeConstant = 0.05, 4 * time.Second
	// A host that some nodes cannot reach for isolationDelay has isolationPenalty.
	isolationDelay   = 500 * time.Millisecond
	isolationPenalty = 100
	// A host looks better once a stage has left it, so for penaltyLifetime it is a target
	// only at the penalty that it had.
	penaltyLifetime = 20 * time.Second
)

// hostRating is what the coordinator has concluded about a host.
type hostRating struct {
	// penalty is at least 1, and cause explains a higher one.
	penalty float64
	cause   string
	// isStalled means that the penalty is for stalls. It needs no memory, since they show without load.
	isStalled bool
	// idlePenalty is the part of penalty that is for rare stalls, while the host is idle.
	idlePenalty float64
	// As a target, the host has at least loadedPenalty until loadedUntil.
	loadedPenalty float64
	loadedUntil   time.Duration
	// isolatedAt is when the present signs of isolation began, if isIsolated is set.
	isIsolated bool
	isolatedAt time.Duration
}

func (r *hostRating) rememberPenalty(now time.Duration) {
	if r.penalty > max(r.loadedPenalty, 1) && !r.isStalled {
		r.loadedPenalty, r.loadedUntil = r.penalty, now+penaltyLifetime
	}
}

func (l *Leader) rateHosts(now time.Duration) {
	for _, h := range l.hosts {
		rating := &h.rating
		rating.penalty, rating.cause = 1, ""
		if !h.isResponsive() {
			continue
		}
		isRated := l.rateDelay(h, "hop", slowHopRatio, func(rated *host) time.Duration { return wire.FromMicroseconds(rated.status.HopUs) })
		if !isRated {
			l.rateDelay(h, "round trip", slowRoundTripRatio, func(rated *host) time.Duration { return rated.roundTrip.get(now) })
		}
		rating.idlePenalty += (min(float64(h.status.StallRatio)/maxIdleStallRatio, 1) - rating.idlePenalty) * float64(scheduler.ExchangeInterval) / float64(stallTimeConstant)
		if h.IsDedicated && l.placements.countStages(h.Address) == 0 {
			rating.penalty += rating.idlePenalty
		}
		l.rateStalls(h)
		cause := l.findIsolation(h)
		if cause != "" && !rating.isIsolated {
			rating.isolatedAt = now
		}
		if rating.isIsolated = cause != ""; rating.isIsolated && now-rating.isolatedAt >= isolationDelay {
			rating.penalty, rating.cause = isolationPenalty, cause
		}
		if now >= rating.loadedUntil {
			rating.loadedPenalty = 0
		}
	}
}

// rateDelay compares a delay of h with the lower median of the other hosts', and reports
// whether both are known. The leader's own host is no reference for a network.
func (l *Leader) rateDelay(h *host, name string, slowRatio float64, getDelay func(*host) time.Duration) bool {
	var delays []time.Duration
	for _, other := range l.hosts {
		if other != h && other.isResponsive() && other.Name != l.config.Name && getDelay(other) > 0 {
			delays = append(delays, getDelay(other))
		}
	}
	if len(delays) == 0 || getDelay(h) == 0 {
		return false
	}
	slices.Sort(delays)
	delay, reference := getDelay(h), delays[(len(delays)-1)/2]
	if ratio := float64(delay+delayFloor) / float64(reference+delayFloor); ratio > slowRatio {
		h.rating.penalty = math.Pow(ratio, slowExponent)
		h.rating.cause = fmt.Sprintf("its %s took %.1f ms against %.1f ms elsewhere", name, 1e3*delay.Seconds(), 1e3*reference.Seconds())
	}
	return true
}

// rateStalls compares h only with hosts that have stages, since a busy machine stalls idle processes less.
func (l *Leader) rateStalls(h *host) {
	ratio, majority := h.status.StallRatio, 0
	for _, other := range l.hosts {
		switch {
		case other == h || !other.isResponsive() || !slices.ContainsFunc(l.placements, func(p *wire.Placement) bool { return p.Address == other.Address }):
		case ratio >= stallContrast*other.status.StallRatio:
			majority++
		default:
			majority--
		}
	}
	if h.rating.isStalled = ratio >= minStallRatio && majority > 0; h.rating.isStalled {
		h.rating.penalty, h.rating.cause = stallPenalty, fmt.Sprintf("it could not run for %.0f%% of the time", 100*ratio)
	}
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
