package admission

import (
	"math"
	"time"
)

// A moving mean covers the last meanSampleCount samples, or as many requests if they arrive singly.
const meanSampleCount = 32

// movingMean is a mean per request. It decays by samples instead of time, so silence does not erase it.
type movingMean struct{ sum, count float64 }

// add takes the sum over count requests.
func (m *movingMean) add(sum, count float64) {
	kept := computeKeptShare(count)
	m.sum, m.count = kept*m.sum+sum, kept*m.count+count
}

func (m movingMean) getValue(fallback float64) float64 {
	if m.count == 0 {
		return fallback
	}
	return m.sum / m.count
}

// computeKeptShare returns the weight that earlier requests keep after a sample of count requests.
func computeKeptShare(count float64) float64 { return 1 - min(count, 1)/meanSampleCount }

// computeDecay returns the weight that a sample keeps after elapsed. Both times are in seconds.
func computeDecay(elapsed, timeConstant float64) float64 { return math.Exp(-elapsed / timeConstant) }

func convertToSeconds(microseconds int64) float64 {
	return (time.Duration(microseconds) * time.Microsecond).Seconds()
}
