package raftlog

import (
	"slices"
	"time"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

const (
	probeTicks = 10
	// A round trip is the median of roundTripSampleCount probes, so a backlog of under half a second does not move it.
	roundTripSampleCount = 11
	// probeTimeout without a probe makes a link's round trip unknown.
	probeTimeout = time.Second
	// paddedProbePeriod is the number of probes per one that has probePadding.
	paddedProbePeriod = 10
)

// probePadding exceeds a jumbo frame. On a path that drops full-size packets, it stalls the link even if
// the entries are small. A leader that can serve no other traffic then fails to commit, and resigns.
var probePadding = make([]byte, 9216)

// roundTripMeter measures one link's round trip, including the time behind queued entries.
type roundTripMeter struct {
	// origin is the zero of the clock in this side's probes.
	origin     time.Time
	receivedAt time.Time
	// incomingDelayUs is nil until the first probe arrives.
	incomingDelayUs *int64
	samples         [roundTripSampleCount]time.Duration
	sampleCount     int
	sentCount       int
}

func (m *roundTripMeter) buildProbe(now time.Time) *logpb.Probe {
	probe := &logpb.Probe{SentUs: now.Sub(m.origin).Microseconds(), ReverseDelayUs: m.incomingDelayUs}
	if m.sentCount++; m.sentCount%paddedProbePeriod == 0 {
		probe.Padding = probePadding
	}
	return probe
}

func (m *roundTripMeter) recordProbe(now time.Time, probe *logpb.Probe) {
	delayUs := now.Sub(m.origin).Microseconds() - probe.SentUs
	m.receivedAt, m.incomingDelayUs = now, &delayUs
	if probe.ReverseDelayUs != nil {
		m.samples[m.sampleCount%roundTripSampleCount] = time.Duration(max(delayUs+*probe.ReverseDelayUs, 1)) * time.Microsecond
		m.sampleCount++
	}
}

func (m *roundTripMeter) getMedian(now time.Time) (roundTrip time.Duration, isKnown bool) {
	sorted := m.samples
	slices.Sort(sorted[:])
	return sorted[roundTripSampleCount/2], m.sampleCount >= roundTripSampleCount && now.Sub(m.receivedAt) < probeTimeout
}
