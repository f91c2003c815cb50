package dispatch

import "time"

const (
	// A sample counts as at most maxDelaySample, so that one pause does not look like a
	// slow machine. The mean follows with delayTimeConstant.
	maxDelaySample    = 20 * time.Millisecond
	delayTimeConstant = 400 * time.Millisecond
	maxSampleWeight   = 0.15
	// A mean counts from minDelaySamples on, which leaves out the delays of a start.
	minDelaySamples = 16
)

// delayMean is the recent mean of a network delay. The zero value has no samples.
type delayMean struct {
	mean, sampledAt time.Duration
	sampleCount     int
}

func (m *delayMean) add(now, sample time.Duration) {
	m.sampleCount++
	weight := max(min(float64(now-m.sampledAt)/float64(delayTimeConstant), maxSampleWeight), 1/float64(m.sampleCount))
	m.mean += time.Duration(weight * float64(min(max(sample, 0), maxDelaySample)-m.mean))
	m.sampledAt = now
}

// get returns 0 unless there are enough samples, and recent ones.
func (m *delayMean) get(now time.Duration) time.Duration {
	if m.sampleCount < minDelaySamples || now-m.sampledAt > delayTimeConstant {
		return 0
	}
	return max(m.mean, time.Microsecond)
}
