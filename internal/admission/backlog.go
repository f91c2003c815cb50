package admission

import (
	"math/bits"
	"time"
)

// Ticket identifies a tracked request to Controller.Release.
type Ticket struct {
	bucket *dueBucket
	work   float64
	bytes  int
}

// backlog is a histogram of unfinished work by due time. A due time is rounded
// to between 1/32 and 1/16 of its distance, so the bucket count does not depend
// on the range of deadlines.
type backlog struct {
	buckets      map[time.Duration]*dueBucket
	requestCount int
}

type dueBucket struct {
	dueAt        time.Duration
	work         float64
	requestCount int
}

func (b *backlog) add(now, dueAt time.Duration, work float64) Ticket {
	distance := max(dueAt-now, 64*time.Millisecond)
	dueAt &^= 1<<(bits.Len64(uint64(distance))-5) - 1
	bucket := b.buckets[dueAt]
	if bucket == nil {
		bucket = &dueBucket{dueAt: dueAt}
		b.buckets[dueAt] = bucket
	}
	bucket.work += work
	bucket.requestCount++
	b.requestCount++
	return Ticket{bucket: bucket, work: work}
}

func (b *backlog) remove(ticket Ticket) {
	b.requestCount--
	ticket.bucket.work -= ticket.work
	ticket.bucket.requestCount--
	if ticket.bucket.requestCount == 0 {
		delete(b.buckets, ticket.bucket.dueAt)
	}
}

// sumWorkDue returns, for each of the ascending horizons, the work due within
// it. Overdue work yields to requests that can still be on time, so it is
// spread evenly up to the last horizon.
func (b *backlog) sumWorkDue(now time.Duration, horizons []float64) []float64 {
	// Integer sums do not depend on the map's iteration order.
	sums := make([]time.Duration, len(horizons))
	for _, bucket := range b.buckets {
		distance := (bucket.dueAt - now).Seconds()
		for index, horizon := range horizons {
			if distance < 0 {
				sums[index] += time.Duration(bucket.work * horizon / horizons[len(horizons)-1] * 1e9)
			} else if distance <= horizon {
				sums[index] += time.Duration(bucket.work * 1e9)
			}
		}
	}
	work := make([]float64, len(horizons))
	for index, sum := range sums {
		work[index] = sum.Seconds()
	}
	return work
}
