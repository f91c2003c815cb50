// Package histogram counts values in buckets, and finds their quantiles.
package histogram

import "math"

// A bucket is a float64's exponent and the top six bits of its mantissa, so
// that no bucket is wider than 1.6% of its values.
const (
	bucketShift = 52 - 6
	bucketOfOne = 1023 << 6
)

// FindBucket returns the logarithmic bucket of value.
func FindBucket(value int64) int {
	return int(math.Float64bits(float64(max(value, 1)))>>bucketShift) - bucketOfOne
}

// ComputeUpperLimit returns the least value above a bucket of FindBucket.
func ComputeUpperLimit(bucket int) float64 {
	return math.Float64frombits(uint64(bucket+1+bucketOfOne) << bucketShift)
}

// Counts holds a count per bucket, and grows as needed.
type Counts []int64

// Add adds count to bucket.
func (h *Counts) Add(bucket int, count int64) {
	if missing := bucket + 1 - len(*h); missing > 0 {
		*h = append(*h, make([]int64, missing)...)
	}
	(*h)[bucket] += count
}

// Sum returns the total of all buckets.
func (h Counts) Sum() int64 {
	var total int64
	for _, count := range h {
		total += count
	}
	return total
}

// FindQuantile returns the bucket that holds a quantile, or -1 if h is empty.
func (h Counts) FindQuantile(probability float64) int {
	remaining := int64(math.Ceil(probability * float64(h.Sum())))
	for bucket, count := range h {
		if remaining -= count; remaining <= 0 && count > 0 {
			return bucket
		}
	}
	return -1
}
