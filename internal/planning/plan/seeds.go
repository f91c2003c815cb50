package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

const (
	// firstPlanningSeed starts the planner's own seeds, so that a plan is not
	// fitted to the run that it is for.
	firstPlanningSeed = 1 << 32
	// candidatesPerSeed seeds are compared for each one that is simulated.
	candidatesPerSeed = 20
	// Each of those is the most typical of hostCandidatesPerSeed.
	hostCandidatesPerSeed = 10
	// A candidate's traffic is thinned to sampledRequests, which keeps its bursts.
	sampledRequests = 50_000
	// Work above sustainableLoad times the mean accumulates as a backlog.
	sustainableLoad = 1.03
)

// selectSeeds returns the count planning seeds whose bursts coincide most, worst
// first. Those coincidences decide a fleet, and a few short runs would miss them.
func selectSeeds(config sim.Config, cellCount, count int) ([]uint64, error) {
	if err := validateRunCount(count); err != nil {
		return nil, err
	}
	w, seeds := config.Workload, listTypicalSeeds(config, cellCount, count*candidatesPerSeed)
	if !slices.ContainsFunc(w.Streams, func(stream workload.Stream) bool { return stream.Burst != nil }) {
		return seeds[:count], nil
	}
	sample := w.Clone()
	share := min(sampledRequests/(w.ComputeTotalRate()*w.End().Seconds()), 1)
	for i := range sample.Streams {
		sample.Streams[i].Rate *= share
	}
	backlogs := map[uint64]float64{}
	for _, sample.Seed = range seeds {
		backlogs[sample.Seed] = computePeakBacklog(sample)
	}
	slices.SortStableFunc(seeds, func(a, b uint64) int { return cmp.Compare(backlogs[b], backlogs[a]) })
	return seeds[:count], nil
}

// listTypicalSeeds returns the count planning seeds whose hosts are nearest to the median. No number of replicas makes
// up for a leader's long slow period. A few of those dominate the mean, so a short run that reaches it has one.
func listTypicalSeeds(config sim.Config, cellCount, count int) (seeds []uint64) {
	config.Workload = config.Workload.Clone()
	contentions := map[uint64]float64{}
	for offset := range uint64(count * hostCandidatesPerSeed) {
		seed := firstPlanningSeed + offset
		config.Workload.Seed = seed
		seeds, contentions[seed] = append(seeds, seed), config.ComputeContention(cellCount)
	}
	median := slices.Sorted(maps.Values(contentions))[len(seeds)/2]
	slices.SortStableFunc(seeds, func(a, b uint64) int {
		return cmp.Compare(math.Abs(contentions[a]-median), math.Abs(contentions[b]-median))
	})
	return seeds[:count]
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
