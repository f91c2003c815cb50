package timeline

import (
	"slices"
	"time"
)

// latencyBounds are the inclusive upper limits of a latency histogram's buckets. They
// include the usual deadlines, so that the share within one is exact.
var latencyBounds = [...]time.Duration{
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 75 * time.Millisecond, 100 * time.Millisecond,
	150 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond, 750 * time.Millisecond,
	time.Second, 1500 * time.Millisecond, 2 * time.Second, 5 * time.Second, 10 * time.Second, time.Minute,
}

// StreamTotals holds a stream's sums since its Recorder was created, for metrics.
type StreamTotals struct {
	// WorkUs is the finished requests' share of their batches' run time, by stage.
	WorkUs []uint64
	// LatencySeconds and latencyCounts cover the successes. The last bucket has no upper limit.
	LatencySeconds float64
	latencyCounts  [len(latencyBounds) + 1]uint64
}

func (t *StreamTotals) observeLatency(latency time.Duration) {
	bucket, _ := slices.BinarySearch(latencyBounds[:], latency)
	t.latencyCounts[bucket]++
	t.LatencySeconds += latency.Seconds()
}

// CountLatencies returns the number of successes, and how many took at most each number of seconds.
func (t *StreamTotals) CountLatencies() (count uint64, cumulativeCounts map[float64]uint64) {
	cumulativeCounts = map[float64]uint64{}
	for bucket, bound := range latencyBounds {
		count += t.latencyCounts[bucket]
		cumulativeCounts[bound.Seconds()] = count
	}
	return count + t.latencyCounts[len(latencyBounds)], cumulativeCounts
}

// CopyTotals returns the totals of streamCount streams, each with stageCount stages.
func (r *Recorder) CopyTotals(streamCount, stageCount int) []StreamTotals {
	totals := make([]StreamTotals, streamCount)
	copy(totals, r.totals)
	for index := range totals {
		totals[index].WorkUs = grow(slices.Clone(totals[index].WorkUs), stageCount)
	}
	return totals
}
