package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// The second stage is four times slower for 0.4 s of every second, and the loose stream sends four times its reservation.
// The tight stream stays within its own.
func TestFloodDuringRecurringSlowdownsLeavesAReservedStreamItsShare(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	var counts report.Counts
	newStream := func(name string, rate, deadlineMs float64) workload.Stream {
		return workload.Stream{
			Name: name, Rate: rate, DeadlineMs: deadlineMs, SizeKiB: workload.SizeDistribution{Median: 60, Max: 60}, Types: map[string]float64{"pdf": 1},
		}
	}
	for seed := range uint64(4) {
		w := &workload.Workload{
			Seed: seed + 1, WarmupSeconds: 6, DurationSeconds: 30,
			Stages: []workload.Stage{
				{Name: "first", Effect: "none", MaxBatch: 8, Cost: workload.Cost{SetupMs: 2, ItemMs: 2}},
				{Name: "second", Effect: "none", MaxBatch: 8, Cost: workload.Cost{SetupMs: 5, ItemMs: 20}},
			},
			Streams: []workload.Stream{newStream("tight", 200, 600), newStream("loose", 300, 2000)},
			Events:  []workload.Event{{Kind: workload.EventRate, Target: "loose", Window: workload.Window{AtSeconds: 2}, Factor: 4}},
		}
		for second := 2.0; second < w.DurationSeconds; second++ {
			window := workload.Window{AtSeconds: second, ForSeconds: 0.4}
			w.Events = append(w.Events, workload.Event{Kind: workload.EventCost, Target: "second", Window: window, Factor: 4})
		}
		result := runAndCheck(t, Config{Workload: w, Fleet: workload.Fleet{{{2, 16}}}, Platform: NewLocalPlatform()})
		counts.Add(result.Streams[w.FindStream("tight")].Counts)
	}
	t.Logf("%.3f on time", counts.OnTimeShare())
	require.Greater(t, counts.OnTimeShare(), 0.45)
}
