package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/trace"
	"example.com/vireo/internal/planning/workload"
)

// period is evenly spaced requests of one stream.
type period struct {
	stream                      string
	startSeconds, lengthSeconds float64
	count, sizeKiB              int
}

// readPeriods returns a trace through one stage that takes 100 ms per 100 KiB, without batches.
func readPeriods(t *testing.T, deadline time.Duration, periods ...period) *workload.Workload {
	t.Helper()
	var text strings.Builder
	text.WriteString("time,stream,size_kib\n")
	for _, p := range periods {
		for index := range p.count {
			fmt.Fprintf(&text, "%.6f,%s,%d\n", p.startSeconds+p.lengthSeconds*float64(index)/float64(p.count), p.stream, p.sizeKiB)
		}
	}
	profile := &workload.Profile{Stages: []workload.Stage{{Name: "s", Effect: "none", MaxBatch: 1, Cost: workload.Cost{SizeMs: 100, SizeExponent: 1}}}}
	replay, err := trace.Read("trace", strings.NewReader(text.String()), profile, trace.Options{Deadline: deadline})
	require.NoError(t, err)
	return replay.Workload
}

// requirePlanHolds returns the plan for w, whose fleet must hold all of w on another seed.
func requirePlanHolds(t *testing.T, w *workload.Workload, requestsPerRun float64) *Plan {
	t.Helper()
	options := NewOptions()
	options.Policies, options.RunCount, options.RequestsPerRun = []string{"deadline"}, 1, requestsPerRun
	options.AdmitAll = true // admission has tests of its own
	plan, err := Build(t.Context(), w, options)
	require.NoError(t, err)
	result, err := sim.Run(t.Context(), sim.Config{Workload: w, Policy: plan.Policy, Fleet: workload.Fleet{{plan.ReplicasPerStage}}, Platform: options.Platform, AdmitAll: true})
	require.NoError(t, err)
	require.True(t, result.Holds, "%d replicas: %+v", plan.Replicas, result.Counts)
	require.LessOrEqual(t, plan.LowerBound, plan.Replicas)
	return plan
}

// The mean load needs less than one replica, and the burst 20.
func TestPlanHoldsABurstFarAboveTheMean(t *testing.T) {
	t.Parallel()
	w := readPeriods(t, time.Second, period{"a", 0, 100, 100, 100}, period{"a", 50, 2, 600, 100})
	require.GreaterOrEqual(t, requirePlanHolds(t, w, 1e6).Replicas, 20)
}

func TestCutIsCentredOnTheBurstAndNotOnTheMostWork(t *testing.T) {
	w := readPeriods(t, time.Second, period{"a", 0, 100, 100, 100}, period{"a", 0, 40, 800, 100}, period{"a", 80, 1, 100, 100})
	peak := selectPeak(w, 10)
	require.InDelta(t, 110, len(peak.Streams[0].SelectRecorded(peak.Warmup(), peak.End())), 1)
}

// Stream a's burst is the highest load, but too short to need as many replicas as b's.
func TestFleetOfACutTraceHoldsTheWholeTrace(t *testing.T) {
	t.Parallel()
	w := readPeriods(t, time.Second, period{"a", 0, 100, 100, 100}, period{"a", 10, 0.01, 30, 100}, period{"b", 70, 20, 1100, 100})
	plan := requirePlanHolds(t, w, 1)
	require.InDelta(t, minRunDeadlines, plan.SearchedTraceSeconds, 0.001)
}

func TestLowerBoundIsNotAboveTheFleet(t *testing.T) {
	t.Parallel()
	for name, w := range map[string]*workload.Workload{
		"sizes that are not log-normal":   readPeriods(t, 8*time.Second, period{"a", 0, 10, 450, 100}, period{"a", 0.01, 10, 50, 0}, period{"a", 5, 1, 1, 3000}),
		"trace shorter than its deadline": readPeriods(t, 20*time.Second, period{"a", 0, 1, 200, 100}),
	} {
		t.Run(name, func(t *testing.T) { require.LessOrEqual(t, requirePlanHolds(t, w, 1e6).Replicas, 6) })
	}
	t.Run("workload shorter than its deadline", func(t *testing.T) {
		w := readPeriods(t, 20*time.Second, period{"a", 0, 1, 200, 100})
		w.Streams[0].Recorded, w.WarmupSeconds = nil, 0
		requirePlanHolds(t, w, 1e6)
	})
}
