package report

import (
	"math"
	"time"
)

// A bucket is a float64's exponent and the top six bits of its mantissa, so
// that no bucket is wider than 1.6% of its values.
const (
	bucketShift = 52 - 6
	bucketOfOne = 1023 << 6
)

func findBucket(value int64) int {
	return int(math.Float64bits(float64(max(value, 1)))>>bucketShift) - bucketOfOne
}

func computeUpperLimit(bucket int) float64 {
	return math.Float64frombits(uint64(bucket+1+bucketOfOne) << bucketShift)
}

// histogram holds a count per bucket, and grows as needed.
type histogram []int64

func (h *histogram) add(bucket int, count int64) {
	if missing := bucket + 1 - len(*h); missing > 0 {
		*h = append(*h, make([]int64, missing)...)
	}
	(*h)[bucket] += count
}

func (h histogram) sum() int64 {
	var total int64
	for _, count := range h {
		total += count
	}
	return total
}

// findQuantile returns the bucket that holds a quantile, or -1 if h is empty.
func (h histogram) findQuantile(probability float64) int {
	remaining := int64(math.Ceil(probability * float64(h.sum())))
	for bucket, count := range h {
		if remaining -= count; remaining <= 0 && count > 0 {
			return bucket
		}
	}
	return -1
}

// Latencies is a distribution of times. Its quantiles are rounded up.
type Latencies struct {
	microseconds histogram
	maximum      time.Duration
}

// Add counts one time.
func (l *Latencies) Add(latency time.Duration) {
	l.microseconds.add(findBucket(latency.Microseconds()), 1)
	l.maximum = max(l.maximum, latency)
}

// Summarize returns the quantiles of the distribution.
func (l *Latencies) Summarize() Quantiles {
	maximumMs := float64(l.maximum) / float64(time.Millisecond)
	quantileMs := func(probability float64) float64 {
		return min(maximumMs, computeUpperLimit(l.microseconds.findQuantile(probability))/1000)
	}
	return Quantiles{P50: quantileMs(0.5), P99: quantileMs(0.99), P999: quantileMs(0.999), Max: maximumMs}
}

// sizeRanks counts one stream's offered and on-time requests by document size.
type sizeRanks struct {
	offered, onTime histogram
}

// countBetween counts the requests between two quantiles of size. A bucket
// that a limit divides, such as that of clipped sizes, counts in proportion.
func (s *sizeRanks) countBetween(lowQuantile, highQuantile float64) (onTime, offered float64) {
	total := float64(s.offered.sum())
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
