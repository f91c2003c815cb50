package admission

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// backlog is a histogram of the work that waits for a worker, by the time at
// which it must start. Its total follows the scheduler's queues, and it assumes
// that the most urgent work was served first.
//
// A start time is rounded to between 1/32 and 1/16 of its distance, so the
// bucket count does not depend on the range of deadlines.
type backlog struct {
	// buckets is sorted by startBy.
	buckets []bucket
}

type bucket struct {
	startBy time.Duration
	work    float64
}

func (b *backlog) add(now, startBy time.Duration, work float64) {
	distance := max(startBy-now, 64*time.Millisecond)
	startBy &^= 1<<(bits.Len64(uint64(distance))-5) - 1
	index, found := slices.BinarySearchFunc(b.buckets, startBy, func(existing bucket, target time.Duration) int {
		return cmp.Compare(existing.startBy, target)
	})
	if !found {
		b.buckets = slices.Insert(b.buckets, index, bucket{startBy: startBy})
	}
	b.buckets[index].work += work
}

// setTotal drops the most urgent work until queuedWork is left. Work beyond the
// histogram's has come back, by a retry or at a later stage, and counts as overdue.
func (b *backlog) setTotal(now time.Duration, queuedWork float64) {
	for index := len(b.buckets) - 1; index >= 0; index-- {
		if b.buckets[index].work >= queuedWork {
			b.buckets[index].work = queuedWork
			b.buckets = slices.Delete(b.buckets, 0, index)
			return
		}
		queuedWork -= b.buckets[index].work
	}
	if len(b.buckets) > 0 && b.buckets[0].startBy < now {
		b.buckets[0].work += queuedWork
	} else {
		b.add(now, now-1, queuedWork)
	}
}

// sumWorkDue returns, for each of the ascending horizons, the work that must
// start within it. Overdue work yields to requests that can still be on time,
// so it is spread evenly up to the last horizon.
func (b *backlog) sumWorkDue(now time.Duration, horizons []float64) []float64 {
	work := make([]float64, len(horizons))
	for _, bucket := range b.buckets {
		distance := (bucket.startBy - now).Seconds()
		for index, horizon := range horizons {
			if distance < 0 {
				work[index] += bucket.work * horizon / horizons[len(horizons)-1]
			} else if distance <= horizon {
				work[index] += bucket.work
			}
		}
	}
	return work
}
