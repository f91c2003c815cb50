package report

import (
	"time"

	"example.com/vireo/internal/core/histogram"
)

// Latencies is a distribution of times. Its quantiles are rounded up.
type Latencies struct {
	microseconds histogram.Counts
	maximum      time.Duration
}

// Add counts one time.
func (l *Latencies) Add(latency time.Duration) {
	l.microseconds.Add(histogram.FindBucket(latency.Microseconds()), 1)
	l.maximum = max(l.maximum, latency)
}

// Summarize returns the quantiles of the distribution.
func (l *Latencies) Summarize() Quantiles {
	maximumMs := float64(l.maximum) / float64(time.Millisecond)
	quantileMs := func(probability float64) float64 {
		return min(maximumMs, histogram.ComputeUpperLimit(l.microseconds.FindQuantile(probability))/1000)
	}
	return Quantiles{P50: quantileMs(0.5), P99: quantileMs(0.99), P999: quantileMs(0.999), Max: maximumMs}
}

// sizeRanks counts one stream's offered and on-time requests by document size.
type sizeRanks struct {
	offered, onTime histogram.Counts
}

// countBetween counts the requests between two quantiles of size. A bucket
// that a limit divides, such as that of clipped sizes, counts in proportion.
func (s *sizeRanks) countBetween(lowQuantile, highQuantile float64) (onTime, offered float64) {
	total := float64(s.offered.Sum())
	rank := 0.0
	for bucket, count := range s.offered {
		overlap := min(rank+float64(count), highQuantile*total) - max(rank, lowQuantile*total)
		rank += float64(count)
		if overlap <= 0 {
			continue
		}
		offered += overlap
		if bucket < len(s.onTime) {
			onTime += overlap * (float64(s.onTime[bucket]) / float64(count))
		}
	}
	return onTime, offered
}
