// Package impairment decides, from measured round trips, which peers of a node are slow or flapping. Leaders apply
// it to hosts, hosts to workers, and clients to gateways. The measurements are in journal/slow-zones.md.
//
// A round trip is slow from slowFactor times the median of the peers, plus slowMargin. Silence is a round trip
// that has not ended. Each peer has a leaky bucket of slow time, which drains at 1/holdFactor of the rate of the
// clock. The peer is impaired from minSlowTime in the bucket until that is empty. One outage of 1 s
// thus counts for 4 s more, and a peer that is slow for over a fifth of the time stays impaired.
//
// Most peers are never impaired: the observer is then the likely cause.
package impairment

import (
	"slices"
	"time"
)

// ReviewInterval is the longest time between two calls of Group.Review that keeps the reaction prompt.
const ReviewInterval = 25 * time.Millisecond

const (
	slowFactor, slowMargin  = 3, 12 * time.Millisecond
	minSlowTime             = 150 * time.Millisecond
	holdFactor, maxHoldTime = 5, 20 * time.Second
	// The time between two slow round trips counts as slow, up to maxSampleGap.
	maxSampleGap = 500 * time.Millisecond
)

// Meter is the state of one peer. The zero value has no measurement.
type Meter struct {
	// pending is the longest round trip since the last review, and last that of the latest review that had one.
	pending, last time.Duration
	// wasSlow and reviewedAt describe last. The bucket was last filled at slowAt, and is empty from emptyAt on.
	wasSlow                     bool
	reviewedAt, slowAt, emptyAt time.Duration
	// peakExcess is the result of GetExcess at slowAt.
	peakExcess time.Duration
	isImpaired bool
}

// Record takes a round trip that has just ended.
func (m *Meter) Record(roundTrip time.Duration) { m.pending = max(m.pending, roundTrip, 1) }

// RecordSilence takes the time for which the peer has owed an answer. That is only a lower bound of the round trip.
func (m *Meter) RecordSilence(waitTime time.Duration) {
	if waitTime > m.last {
		m.Record(waitTime)
	}
}

// RecordOutage takes one that has ended, and that the caller could not measure.
func (m *Meter) RecordOutage(now, duration time.Duration) {
	*m = Meter{reviewedAt: now, slowAt: now, emptyAt: now + (holdFactor-1)*duration, peakExcess: duration, isImpaired: true}
}

// IsImpaired returns the result of the last review.
func (m *Meter) IsImpaired() bool { return m.isImpaired }

// IsSuspect reports whether the peer is impaired or its last round trip was slow, so that it needs further measurements.
func (m *Meter) IsSuspect() bool { return m.isImpaired || m.wasSlow }

// GetHoldTime returns the time until the bucket is empty.
func (m *Meter) GetHoldTime(now time.Duration) time.Duration { return max(m.emptyAt-now, 0) }

// GetExcess returns the delay to expect beyond the median, which is 0 unless the peer is impaired.
// It falls linearly from the recent peak, so a peer returns to loose work first.
func (m *Meter) GetExcess(now time.Duration) time.Duration {
	if !m.isImpaired || now >= m.emptyAt {
		return 0
	}
	return time.Duration(float64(m.peakExcess) * float64(m.emptyAt-now) / float64(m.emptyAt-m.slowAt))
}

func (m *Meter) addSlowRoundTrip(now, median time.Duration) {
	slowTime := m.last - median
	if m.wasSlow {
		slowTime = max(slowTime, maxSampleGap)
	}
	slowTime = min(slowTime, now-m.reviewedAt)
	m.peakExcess = max(m.GetExcess(now), m.last-median)
	m.slowAt, m.emptyAt = now, min(max(m.emptyAt, now-slowTime)+holdFactor*slowTime, now+maxHoldTime)
	m.isImpaired = m.isImpaired || m.emptyAt-now >= (holdFactor-1)*minSlowTime
}

// Group compares the peers of one observer. The zero value is ready.
type Group struct {
	// resumedAt is the end of the observer's last stall.
	reviewedAt, resumedAt time.Duration
	// median is that of the last review, or 0.
	median     time.Duration
	roundTrips []time.Duration
}

// IsSlow is false before the first review with a round trip.
func (g *Group) IsSlow(roundTrip time.Duration) bool {
	return g.median > 0 && roundTrip >= slowFactor*g.median+slowMargin
}

// Review updates meters from their new round trips. A gap of minSlowTime between two calls counts as a stall of
// the caller, and the round trips that began before its end are discarded.
func (g *Group) Review(now time.Duration, meters []*Meter) {
	if now-g.reviewedAt >= minSlowTime {
		g.resumedAt = now
	}
	g.reviewedAt, g.roundTrips = now, g.roundTrips[:0]
	for _, m := range meters {
		if m.pending > now-g.resumedAt {
			m.pending = 0
		} else if m.pending > 0 {
			m.last = m.pending
		}
		if m.last > 0 {
			g.roundTrips = append(g.roundTrips, m.last)
		}
	}
	if len(g.roundTrips) > 0 {
		slices.Sort(g.roundTrips)
		g.median = g.roundTrips[(len(g.roundTrips)-1)/2]
	}
	impairedCount := 0
	for _, m := range meters {
		g.reviewMeter(now, m)
		if m.isImpaired {
			impairedCount++
		}
	}
	if 2*impairedCount > len(g.roundTrips) {
		for _, m := range meters {
			*m = Meter{last: m.last, reviewedAt: m.reviewedAt}
		}
	}
}

func (g *Group) reviewMeter(now time.Duration, m *Meter) {
	m.isImpaired = m.isImpaired && now < m.emptyAt
	if m.pending == 0 {
		return
	}
	isSlow := g.IsSlow(m.last)
	if isSlow {
		m.addSlowRoundTrip(now, g.median)
	}
	m.pending, m.wasSlow, m.reviewedAt = 0, isSlow, now
}
