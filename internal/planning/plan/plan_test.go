package plan

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

func loadWorkload(t *testing.T, name string) *workload.Workload {
	t.Helper()
	w, err := workload.LoadBuiltin(name)
	require.NoError(t, err)
	return w
}

// loadSmallWorkload returns two stages and two streams of the demo.
func loadSmallWorkload(t *testing.T) *workload.Workload {
	t.Helper()
	w := loadWorkload(t, "demo")
	w.Stages, w.Streams, w.WarmupSeconds, w.DurationSeconds = w.Stages[1:3], w.Streams[:2], 2, 5
	return w
}

func TestSplitUsesEveryReplicaAndCoversEveryStage(t *testing.T) {
	for _, name := range []string{"reference", "throughput", "random-1", "random-2", "random-3"} {
		for _, policy := range []string{"deadline", "tiers", "silo"} {
			const replicas, cellCount = 1501, 2
			fleet, err := Split(loadWorkload(t, name), policy, replicas, cellCount)
			require.NoError(t, err)
			counts := slices.Concat(fleet[0]...) // by pool and stage
			for index, count := range slices.Concat(fleet[1]...) {
				counts[index] += count
			}
			if fleet.CountReplicas() != replicas || len(fleet) != cellCount || slices.Min(counts) < 1 {
				t.Errorf("%s under %s: fleet %v, expected %d replicas in %d cells and no empty stage", name, policy, fleet, replicas, cellCount)
			}
		}
	}
}

func TestSplitKeepsEachStageAboveItsLowerBound(t *testing.T) {
	w := loadWorkload(t, "reference")
	fleet, err := Split(w, "deadline", 580, 1)
	require.NoError(t, err)
	for stage, count := range fleet.CountPerStage() {
		if float64(count) < w.ComputeStageLowerBound(stage) {
			t.Errorf("stage %d has %d replicas, below its lower bound of %.1f", stage, count, w.ComputeStageLowerBound(stage))
		}
	}
}

func TestParseFleet(t *testing.T) {
	w := loadSmallWorkload(t)
	if fleet, err := ParseFleet(w, "tiers", "7, 9", 1); err != nil || !slices.Equal(fleet.CountPerStage(), []int{7, 9}) {
		t.Errorf("fleet = %v, error %v, expected 7 and 9 per stage", fleet, err)
	}
	for replicas, expected := range map[string]string{"1": "too few", "1,2,3": "has 3 counts", "4,x": `"x" is not an integer`, "0": "between 1 and"} {
		if _, err := ParseFleet(w, "deadline", replicas, 1); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("replicas %q: error %v, expected %q", replicas, err, expected)
		}
	}
}

func TestBracketFindsTheThreshold(t *testing.T) {
	for threshold := 6; threshold <= 400; threshold++ {
		sizes := bracket{failing: 5, current: 50, limit: 400, step: firstStep}
		for isClosed := false; !isClosed; {
			isClosed = sizes.advance(sizes.current >= threshold, 0)
		}
		if sizes.holding != threshold {
			t.Fatalf("found %d, expected %d", sizes.holding, threshold)
		}
	}
}

func TestMinimumHoldsAndOneReplicaFewerDoesNot(t *testing.T) {
	t.Parallel()
	search := Search{Config: sim.Config{Workload: loadSmallWorkload(t), Platform: sim.NewLocalPlatform()}, CellCount: 1, Seeds: []uint64{1, 2}}
	minimum, err := search.FindMinimum(t.Context())
	require.NoError(t, err)
	search.Config.Fleet, err = Split(search.Config.Workload, "", minimum[0].Replicas-1, 1)
	require.NoError(t, err)
	smaller, err := RunTrial(t.Context(), search.Config, search.Seeds)
	if err != nil || !minimum.Holds() || len(minimum) != 2 || smaller.Holds() {
		t.Errorf("minimum: %v; smaller: %v; error %v", minimum, smaller, err)
	}
}

func TestImpossibleDeadlineNamesItsStream(t *testing.T) {
	t.Parallel()
	w := loadSmallWorkload(t)
	w.Streams[1].DeadlineMs = 5
	if _, err := Compare(t.Context(), w); !errors.Is(err, ErrInfeasible) || !strings.Contains(err.Error(), w.Streams[1].Name) {
		t.Errorf("error %v, expected ErrInfeasible for stream %s", err, w.Streams[1].Name)
	}
}

func TestPlanIgnoresSeedEventsAndFaults(t *testing.T) {
	t.Parallel()
	options := NewOptions()
	options.Policies, options.RunCount = []string{"deadline"}, 1
	build := func(w *workload.Workload) *Plan {
		plan, err := Build(t.Context(), w, options)
		require.NoError(t, err)
		return plan
	}
	plain, changed := build(loadSmallWorkload(t)), loadSmallWorkload(t)
	changed.Seed = 99
	changed.Events = []workload.Event{{Kind: workload.EventCost, Target: workload.AnyTarget, Factor: 3}}
	changed.Faults = []workload.Fault{{Kind: workload.FaultKill, Target: "worker:*", Count: 3}}
	if other := build(changed); !reflect.DeepEqual(plain, other) {
		t.Errorf("replicas %v became %v", plain.ReplicasPerStage, other.ReplicasPerStage)
	}
	options.Spare = 0.01
	if spared := build(changed); spared.Replicas != plain.Replicas+2 {
		t.Errorf("with spares: %d replicas, expected one more per stage than %d", spared.Replicas, plain.Replicas)
	}
	options.Spare, options.Drift = 0, 1
	if drifted := build(changed); drifted.Replicas <= plain.Replicas {
		t.Errorf("with drift: %d replicas, expected more than %d", drifted.Replicas, plain.Replicas)
	}
}

func TestSelectPeakKeepsTheBusiestPart(t *testing.T) {
	w := loadSmallWorkload(t)
	w.DurationSeconds = 600
	w.Streams[0].Burst, w.Streams[1].Burst = nil, nil
	w.Streams[0].RateSeries = &workload.RateSeries{StepSeconds: 100, Factors: []float64{1, 1, 1, 5, 1, 1, 1}}
	peak := selectPeak(w, chooseRunSeconds(w, 1000))
	count := countRequests(&peak.Streams[0], peak.WarmupSeconds, peak.End().Seconds())
	if expected := 5 * w.Streams[0].Rate * peak.DurationSeconds; peak.DurationSeconds > 20 || math.Abs(count-expected) > 0.01*expected {
		t.Errorf("%g requests in %g s, expected %g in a short run", count, peak.DurationSeconds, expected)
	}
}

func TestSmallFleetsGetALargerSamplingDrift(t *testing.T) {
	options := NewOptions()
	small, err := computeSamplingDrift(loadWorkload(t, "demo"), &options)
	require.NoError(t, err)
	large, err := computeSamplingDrift(loadWorkload(t, "reference"), &options)
	require.NoError(t, err)
	require.Greater(t, small, 3*minSamplingDrift)
	require.InDelta(t, minSamplingDrift, large, 1e-9)
}

func TestPlanHostsAllStagesIfTheirTripsExceedADeadline(t *testing.T) {
	t.Parallel()
	w, options := loadWorkload(t, "demo"), NewOptions()
	w.Stages, w.Streams, w.WarmupSeconds, w.DurationSeconds = w.Stages[:5], w.Streams[1:2], 2, 3
	w.Streams[0].Rate, w.Streams[0].DeadlineMs = 20, 200
	options.Policies, options.RunCount = options.Policies[:1], 1
	options.Platform.RoundTrip, options.Platform.Jitter = 24*time.Millisecond, 0
	plan, err := Build(t.Context(), w, options)
	require.NoError(t, err)
	require.True(t, plan.Layout.HostsAllStages)
	require.Contains(t, plan.SingleStage.Problem, ErrInfeasible.Error())
}
