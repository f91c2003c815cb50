package admission

import "time"

const (
	// A period ends after minTransitSamples requests that were admitted over minTransitPeriod, so one pause cannot fill it.
	minTransitSamples = 8
	minTransitPeriod  = time.Second
	// maxTransitAge is how long a minimum is used without a new sample.
	maxTransitAge = 30 * time.Second
)

// transitMinimum is the least time that a stream's requests spent outside the stages, in the last complete period and since.
type transitMinimum struct {
	// value is 0 until a period has ended.
	value, periodValue     time.Duration
	periodStart, sampledAt time.Duration
	sampleCount            int
}

func (m *transitMinimum) addSample(now, addedAt, transitTime time.Duration) {
	if now-m.sampledAt > maxTransitAge {
		*m = transitMinimum{}
	}
	if m.sampleCount++; m.sampleCount == 1 {
		m.periodStart, m.periodValue = addedAt, transitTime
	}
	m.value, m.periodValue, m.sampledAt = min(m.value, transitTime), min(m.periodValue, transitTime), now
	if m.sampleCount >= minTransitSamples && addedAt-m.periodStart >= minTransitPeriod {
		m.value, m.sampleCount = m.periodValue, 0
	}
}

func (m *transitMinimum) getValue(now time.Duration) time.Duration {
	if now-m.sampledAt > maxTransitAge {
		return 0
	}
	return m.value
}
