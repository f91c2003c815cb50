package plan

import (
	"cmp"
	"slices"

	"example.com/vireo/internal/planning/workload"
)

const (
	// firstPlanningSeed starts the planner's own seeds, so that a plan is not
	// fitted to the run that it is for.
	firstPlanningSeed = 1 << 32
	// candidatesPerSeed seeds are compared for each one that is simulated.
	candidatesPerSeed = 20
	// A candidate's traffic is thinned to sampledRequests, which keeps its bursts.
	sampledRequests = 50_000
	// Work above sustainableLoad times the mean accumulates as a backlog.
	sustainableLoad = 1.03
)

// selectSeeds returns the count planning seeds whose bursts coincide most, worst
// first. Those coincidences decide a fleet, and a few short runs would miss them.
func selectSeeds(w *workload.Workload, count int) ([]uint64, error) {
	seeds, err := ListSeeds(firstPlanningSeed, count)
	if err != nil || !slices.ContainsFunc(w.Streams, func(stream workload.Stream) bool { return stream.Burst != nil }) {
		return seeds, err
	}
	sample := w.Clone()
	share := min(sampledRequests/(w.ComputeTotalRate()*w.End().Seconds()), 1)
	for i := range sample.Streams {
		sample.Streams[i].Rate *= share
	}
	backlogs := map[uint64]float64{}
	seeds = nil
	for offset := range uint64(count * candidatesPerSeed) {
		sample.Seed = firstPlanningSeed + offset
		seeds, backlogs[sample.Seed] = append(seeds, sample.Seed), computePeakBacklog(sample)
	}
	slices.SortStableFunc(seeds, func(a, b uint64) int { return cmp.Compare(backlogs[b], backlogs[a]) })
	return seeds[:count], nil
}

// computePeakBacklog returns the most item work, in milliseconds, that waits
// after warm-up for a server that is slightly faster than the mean load.
func computePeakBacklog(w *workload.Workload) (peak float64) {
	itemMs := make([]float64, len(w.Streams))
	var servedMsPerSecond float64
	for i := range w.Streams {
		itemMs[i] = computeMeanChainItemMs(w, &w.Streams[i])
		servedMsPerSecond += sustainableLoad * itemMs[i] * w.Streams[i].ComputeMeanRate()
	}
	var backlog, previousSeconds float64
	arrivals := w.NewArrivals(0, 1)
	for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
		backlog = max(backlog-servedMsPerSecond*(arrival.At.Seconds()-previousSeconds), 0) + itemMs[arrival.Stream]
		previousSeconds = arrival.At.Seconds()
		if arrival.At >= w.Warmup() {
			peak = max(peak, backlog)
		}
	}
	return peak
}
