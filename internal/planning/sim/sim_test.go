package sim

import (
	"context"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

func loadWorkload(tb testing.TB, name string) *workload.Workload {
	tb.Helper()
	w, err := workload.LoadBuiltin(name)
	require.NoError(tb, err)
	return w
}

// skipIfShort skips a long run of one cell, which has no concurrency for the race detector to check.
func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("long simulation")
	}
}

// newDemoConfig returns a short run of the demo on a fleet with room to spare.
func newDemoConfig(t *testing.T) Config {
	t.Helper()
	w := loadWorkload(t, "demo")
	w.WarmupSeconds, w.DurationSeconds = 2, 6
	return Config{Workload: w, Fleet: workload.Fleet{{{7, 8, 10, 8, 7, 7}}}, Platform: NewLocalPlatform()}
}

// runAndCheck also asserts that every offered request was counted exactly once.
func runAndCheck(t *testing.T, config Config) *report.Report {
	t.Helper()
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	var offered int64
	arrivals := config.Workload.NewArrivals(0, 1)
	for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
		if arrival.At >= config.Workload.Warmup() {
			offered++
		}
	}
	if result.Offered != offered || result.Accepted+result.Refused != offered {
		t.Errorf("counts %+v, expected %d requests", result.Counts, offered)
	}
	return result
}

func TestEveryPolicyHoldsWithRoomToSpare(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, policy := range []string{"deadline", "slack", "slack:routed_ms=20", "fifo", "priority", "tiers", "silo"} {
		config := newDemoConfig(t)
		stages := []int{40, 40, 40, 40, 40, 40}
		config.Policy, config.Fleet = policy, workload.Fleet{{stages, stages, stages, stages, stages, stages}}
		for i := range config.Workload.Streams {
			config.Workload.Streams[i].DeadlineMs *= 2
		}
		if result := runAndCheck(t, config); !result.Holds {
			t.Errorf("%s does not hold: %+v", policy, result.Counts)
		}
	}
}

func TestSeedReplaysARun(t *testing.T) {
	t.Parallel()
	config := newDemoConfig(t)
	config.Fleet = append(config.Fleet, config.Fleet[0])
	config.Workload.Faults = []workload.Fault{{Kind: workload.FaultKill, Target: "leader", Window: workload.Window{AtSeconds: 1}}}
	first := runAndCheck(t, config)
	if !reflect.DeepEqual(first, runAndCheck(t, config)) {
		t.Error("two runs of one seed differ")
	}
	config.Workload.Seed++
	if first.Counts == runAndCheck(t, config).Counts {
		t.Error("two seeds gave the same counts")
	}
}

func TestFleetBelowTheLowerBoundFails(t *testing.T) {
	config := newDemoConfig(t)
	config.Fleet = workload.Fleet{{{1, 2, 2, 2, 2, 2}}}
	if result := runAndCheck(t, config); result.Holds || result.Refused == 0 {
		t.Errorf("holds = %v with %+v, expected refusals", result.Holds, result.Counts)
	}
}

// An M/D/1 queue at utilization u waits u/(2(1-u)) service times on average.
func TestWaitingTimeMatchesQueueingTheory(t *testing.T) {
	w := &workload.Workload{
		DurationSeconds: 200,
		Stages:          []workload.Stage{{Name: "only", Effect: "none", MaxBatch: 1, Cost: workload.Cost{SetupMs: 5}}},
		Streams: []workload.Stream{{
			Name: "s", Rate: 120, DeadlineMs: 1e4, SizeKiB: workload.SizeDistribution{Median: 1, Max: 1}, Types: map[string]float64{"pdf": 1},
		}},
	}
	config := Config{Workload: w, Policy: "fifo", Fleet: workload.Fleet{{{1}}}, Platform: Platform{GatewayCount: 2}, AdmitAll: true}
	stage := runAndCheck(t, config).Stages[0]
	if stage.MeanQueueMs < 3.4 || stage.MeanQueueMs > 4.1 || stage.Utilization < 0.59 || stage.Utilization > 0.61 {
		t.Errorf("mean wait %.2f ms at utilization %.3f, expected 3.75 ms at 0.6", stage.MeanQueueMs, stage.Utilization)
	}
}

func TestEveryFaultIsSurvived(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, fault := range []workload.Fault{
		{Kind: workload.FaultKill, Target: "leader"},
		{Kind: workload.FaultKill, Target: "gateway"},
		{Kind: workload.FaultKill, Target: "worker:extract", Count: 2},
		{Kind: workload.FaultPause, Target: "worker:index", Count: 2},
		{Kind: workload.FaultPartition, Target: "worker:*", Count: 3},
		{Kind: workload.FaultSlow, Target: "worker:scan", Factor: 5},
	} {
		for _, forSeconds := range []float64{0, 1} {
			config := newDemoConfig(t)
			fault.Window = workload.Window{AtSeconds: 1, ForSeconds: forSeconds}
			config.Workload.Faults = []workload.Fault{fault}
			result := runAndCheck(t, config)
			var lastSecond report.Counts
			for _, entry := range result.Timeline[len(result.Timeline)-int(time.Second/report.TimelineStep):] {
				lastSecond.Add(entry.Counts)
			}
			if result.Failed > 0 || lastSecond.OnTimeShare() < 0.97 {
				t.Errorf("%+v: %d failed, and the last second has %+v", fault, result.Failed, lastSecond)
			}
		}
	}
}

func TestFailoverFailsNoAtMostOnceAttempt(t *testing.T) {
	config := newDemoConfig(t)
	config.Workload.Stages[4].Effect = "at_most_once"
	config.Workload.Faults = []workload.Fault{{Kind: workload.FaultKill, Target: "leader", Window: workload.Window{AtSeconds: 1}}}
	if result := runAndCheck(t, config); result.Failed > 0 || result.Refused == 0 {
		t.Errorf("leader killed: counts %+v, expected no failure, and refusals during the outage", result.Counts)
	}
	config.Workload.Faults[0].Target = "dispatcher:" + config.Workload.Stages[4].Name
	if result := runAndCheck(t, config); result.Failed > 0 {
		t.Errorf("dispatcher killed: counts %+v, expected no failure", result.Counts)
	}
}

func TestOnlyPoisonDocumentsFail(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, mode := range []workload.PoisonMode{workload.PoisonError, workload.PoisonCrash, workload.PoisonHang} {
		config := newDemoConfig(t)
		w := config.Workload
		config.AdmitAll, w.Streams[0].Poison = true, &workload.Poison{Probability: 0.0007, Stage: "extract", Mode: mode}
		var poisonCount int64
		arrivals := w.NewArrivals(0, 1)
		for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
			if _, poison := w.FindPoisonStage(arrival.ID); arrival.At >= w.Warmup() && poison == mode {
				poisonCount++
			}
		}
		if result := runAndCheck(t, config); poisonCount == 0 || result.Failed != poisonCount {
			t.Errorf("mode %s: %d requests failed, expected the %d poison documents", mode, result.Failed, poisonCount)
		}
	}
}

func TestCancellationEndsARun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, newDemoConfig(t)); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected context.Canceled", err)
	}
}

// BenchmarkReference simulates ten seconds of the reference workload.
func BenchmarkReference(b *testing.B) {
	w := loadWorkload(b, "reference")
	w.WarmupSeconds, w.DurationSeconds = 2, 8
	config := Config{Workload: w, Fleet: workload.Fleet{{{84, 107, 152, 112, 104, 81}}}, Platform: NewLocalPlatform()}
	for b.Loop() {
		if _, err := Run(b.Context(), config); err != nil {
			b.Fatal(err)
		}
	}
}
