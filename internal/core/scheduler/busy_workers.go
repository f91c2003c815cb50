package scheduler

import (
	"math"
	"time"
)

// BusyWorkers has busyBucketsPerDoubling buckets for each doubling of the remaining time, from minBusyTime to about 50 minutes.
const busyBucketCount, busyBucketsPerDoubling, minBusyTime = 32, 2, time.Second / 16

// BusyWorkers is a histogram of the time until a stage's usable workers are expected to finish their batches.
type BusyWorkers [busyBucketCount]uint32

// computeBusyBucket returns the position of remaining among the buckets, in which bucket i starts at i.
func computeBusyBucket(remaining time.Duration) float64 {
	return busyBucketsPerDoubling * math.Log2(float64(remaining)/float64(minBusyTime))
}

// Add counts a worker that is busy for remaining, unless that is below minBusyTime.
func (b *BusyWorkers) Add(remaining time.Duration) {
	if remaining >= minBusyTime {
		b[min(int(computeBusyBucket(remaining)), busyBucketCount-1)]++
	}
}

func (b *BusyWorkers) addAll(other *BusyWorkers) {
	for bucket, count := range other {
		b[bucket] += count
	}
}

// CountBeyond returns the workers in the buckets that start at duration or later.
func (b *BusyWorkers) CountBeyond(duration time.Duration) (count int) {
	for _, bucketCount := range b[min(int(math.Ceil(computeBusyBucket(max(duration, minBusyTime)))), busyBucketCount):] {
		count += int(bucketCount)
	}
	return count
}

// countBusyWorkers adds the likely error to each predicted end. For a long batch, that can exceed a tight deadline.
func (p *Pool) countBusyWorkers(now time.Duration, busy *BusyWorkers) {
	for _, worker := range p.workers {
		if worker.freeAt != Never {
			busy.Add(worker.freeAt + scaleDuration(worker.startDeviation(), errorDeviations) - now)
		}
	}
}
