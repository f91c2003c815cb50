package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

const entriesPerSecond = int(time.Second / report.TimelineStep)

// findPeakQueue returns the longest queue of stage in the seconds [from, to).
func findPeakQueue(result *report.Report, stage, from, to int) (peak int) {
	for _, entry := range result.Timeline[from*entriesPerSecond : to*entriesPerSecond] {
		peak = max(peak, entry.Queued[stage])
	}
	return peak
}

func TestFloodOfOneStreamLeavesTheOthersOnTimeFromItsStart(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	t.Run("overload", func(t *testing.T) {
		t.Parallel()
		w := loadWorkload(t, "overload")
		w.WarmupSeconds, w.DurationSeconds = 4, 8
		expectIsolatedFlood(t, Config{Workload: w, Fleet: workload.Fleet{{{35, 46, 62, 47, 44, 36}}}, Platform: NewLocalPlatform()}, 0, 10)
	})
	t.Run("demo", func(t *testing.T) {
		t.Parallel()
		for seed := range uint64(8) {
			config := newDemoConfig(t)
			config.Workload.Seed += seed
			t.Run(fmt.Sprint("seed-", config.Workload.Seed), func(t *testing.T) { expectIsolatedFlood(t, config, 1, 20) })
		}
	})
}

// expectIsolatedFlood multiplies the rate of team-02 by factor from startSeconds on. The
// other streams are summed by deadline, because a few seconds of a small one are too few requests.
func expectIsolatedFlood(t *testing.T, config Config, startSeconds, factor float64) {
	const flooded = "team-02"
	config.Workload.Events = []workload.Event{{Kind: workload.EventRate, Target: flooded, Window: workload.Window{AtSeconds: startSeconds}, Factor: factor}}
	countsByDeadline := map[float64]report.Counts{}
	for _, stream := range runAndCheck(t, config).Streams {
		if stream.Name != flooded {
			stream.Add(countsByDeadline[stream.DeadlineMs])
			countsByDeadline[stream.DeadlineMs] = stream.Counts
		} else if stream.Refused == 0 || stream.OnTime == 0 {
			t.Errorf("%s has %+v, expected both refusals and progress", flooded, stream.Counts)
		}
	}
	for deadlineMs, counts := range countsByDeadline {
		if counts.OnTimeShare() < 0.99 {
			t.Errorf("the other streams with a deadline of %g ms have %+v", deadlineMs, counts)
		}
	}
}

func TestSlowStageCausesRefusalsAndNoGrowingQueue(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for stage, description := range newDemoConfig(t).Workload.Stages {
		config := newDemoConfig(t)
		config.Workload.DurationSeconds = 20
		config.Workload.Events = []workload.Event{{Kind: workload.EventCost, Target: description.Name, Window: workload.Window{AtSeconds: 1}, Factor: 10}}
		result := runAndCheck(t, config)
		early, late := findPeakQueue(result, stage, 0, 10), findPeakQueue(result, stage, 10, 20)
		if result.Refused == 0 || result.Failed > 0 || late > early {
			t.Errorf("slow stage %s: counts %+v, and its queue peaked at %d and later at %d", description.Name, result.Counts, early, late)
		}
	}
}

func TestCrashOfOneReplicaIn200CausesNoHerd(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const extractStage, crashSecond = 2, 1
	sumQueue := func(faults ...workload.Fault) (sum float64) {
		w := loadWorkload(t, "herd")
		w.WarmupSeconds, w.DurationSeconds, w.Faults = 2, crashSecond+1, faults
		result := runAndCheck(t, Config{Workload: w, Fleet: workload.Fleet{{{100, 140, 200, 135, 130, 125}}}, Platform: NewLocalPlatform()})
		for _, entry := range result.Timeline[crashSecond*entriesPerSecond:] {
			sum += entry.MeanQueued[extractStage]
		}
		return sum
	}
	normal := sumQueue()
	afterCrash := sumQueue(workload.Fault{Kind: workload.FaultKill, Target: "worker:extract", Window: workload.Window{AtSeconds: crashSecond}})
	if normal == 0 || afterCrash > 1.2*normal {
		t.Errorf("the mean queues of the second after the crash sum to %.0f, and to %.0f without it", afterCrash, normal)
	}
}

// The surge fits its own deadline for seconds, but its long batches occupy the workers of small pools.
func TestSurgeOfALooseStreamCostsTightStreamsFewDeadlines(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	var tightCounts report.Counts
	for seed := range uint64(6) {
		w := loadWorkload(t, "demo")
		w.Seed, w.DurationSeconds = seed+1, 10
		w.Events = []workload.Event{{Kind: workload.EventRate, Target: "team-01", Window: workload.Window{AtSeconds: 2}, Factor: 4}}
		result := runAndCheck(t, Config{Workload: w, Fleet: workload.Fleet{{{4, 5, 7, 5, 5, 4}}}, Platform: NewLocalPlatform()})
		tightCounts.Add(result.Streams[w.FindStream("team-02")].Counts)
		tightCounts.Add(result.Streams[w.FindStream("team-04")].Counts)
	}
	if tightCounts.OnTimeShare() < 0.97 {
		t.Errorf("the 150 ms streams have %+v, expected 97%% on time", tightCounts)
	}
}

// This fleet just holds the workload without admission, by running larger batches at its bottleneck.
func TestFleetWithABottleneckIsNotRefusedWhatItCanServe(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	result := runAndCheck(t, Config{Workload: workload.Generate(229), Fleet: workload.Fleet{{{6, 30, 14}}}, Platform: NewLocalPlatform()})
	if !result.Holds {
		t.Errorf("the fleet does not hold: worst stream %+v", result.FindWorstStream().Counts)
	}
}
