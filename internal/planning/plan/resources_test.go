package plan

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

func TestDispatchersStartOnlyIfFollowersAreTooFew(t *testing.T) {
	for _, test := range []struct {
		name                     string
		cellCount, expectedCount int
	}{{"demo", 1, 0}, {"reference", 1, 7}, {"reference", 2, 0}, {"wide", 2, 7}} {
		require.Equal(t, test.expectedCount, ChooseLocalDispatcherCount(loadWorkload(t, test.name), test.cellCount, 64), "%+v", test)
	}
	for coreCount, expectedCount := range map[int]int{2: 2, 16: 2, 32: 4} {
		require.Equal(t, expectedCount, ChooseLocalDispatcherCount(loadWorkload(t, "reference"), 1, coreCount))
	}
}

func TestPlatformFollowsRatesPayloadsAndEffects(t *testing.T) {
	keep := func(*workload.Workload) {}
	for _, test := range []struct {
		name, workloadName string
		change             func(*workload.Workload)
		cellCount          int
		machineBytes       float64
		// expectedCounts is cells, cells of five, dispatchers and gateways.
		expectedCounts [4]int
	}{
		{"followers dispatch a small load", "demo", keep, 1, 60e6, [4]int{1, 1, 0, 2}},
		{"too few cells", "reference", keep, 1, 60e6, [4]int{4, 6, 12, 3}},
		{"further cells are kept", "reference", keep, 8, 60e6, [4]int{8, 8, 12, 3}},
		{"a fast network leaves the event loops", "reference", keep, 1, 1e9, [4]int{1, 1, 12, 3}},
		{
			"no checkpoint without an external effect", "reference", func(w *workload.Workload) { w.Stages[5].Effect = "none" },
			4, 60e6, [4]int{4, 4, 12, 3},
		},
		{
			"an at_most_once stage has a checkpoint too", "reference", func(w *workload.Workload) { w.Stages[5].Effect = "at_most_once" },
			4, 60e6, [4]int{4, 6, 12, 3},
		},
		{
			"a large output needs more shards", "reference", func(w *workload.Workload) { w.Stages[2].OutputBytes = new(8192) },
			4, 60e6, [4]int{4, 6, 60, 3},
		},
		{
			"large payloads need cells at a low rate", "demo", func(w *workload.Workload) { w.PayloadBytes = 16 << 10 },
			1, 60e6, [4]int{5, 7, 12, 2},
		},
		{
			"a high rate needs more shards", "reference", func(w *workload.Workload) { w.Streams[0].Rate += 200_000 },
			5, 1e9, [4]int{5, 5, 18, 13},
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := loadWorkload(t, test.workloadName)
			test.change(w)
			r := estimateResources(w, &Options{CellCount: test.cellCount, MachineBytesPerSecond: test.machineBytes})
			require.Equal(t, test.expectedCounts, [4]int{r.Cells, r.CellsOfFive, r.Dispatchers, r.Gateways})
		})
	}
}

func TestPlatformIsSizedForThePeakAndTheDiskForTheMean(t *testing.T) {
	steady, peaked := loadWorkload(t, "reference"), loadWorkload(t, "reference")
	peaked.DurationSeconds = 390
	for index := range peaked.Streams {
		peaked.Streams[index].RateSeries = &workload.RateSeries{StepSeconds: 100, Factors: []float64{0.5, 0.5, 2.5, 0.5}}
	}
	expected := estimateResources(steady, new(NewOptions()))
	actual := estimateResources(peaked, new(NewOptions()))
	require.InEpsilon(t, 2.5*expected.DispatcherBytesPerSecond*float64(expected.Dispatchers),
		actual.DispatcherBytesPerSecond*float64(actual.Dispatchers), 0.01)
	require.InEpsilon(t, expected.LogDiskBytes, actual.LogDiskBytes, 0.01)
}

func TestTrafficFollowsRoutes(t *testing.T) {
	w := loadWorkload(t, "demo")
	w.Streams = w.Streams[:1]
	full := computeTraffic(w)
	w.Streams[0].Route = []string{"scan", "redact"}
	routed := computeTraffic(w)
	require.Zero(t, routed.stages[0].items)
	require.InEpsilon(t, full.stages[0].dispatchedBytes, routed.stages[1].dispatchedBytes, 1e-9, "a route's first stage has no input")
	require.InEpsilon(t, full.loggedBytes*2/3, routed.loggedBytes, 1e-9, "the route has no checkpoint")
}

func TestPlanRefusesAnInvalidBandwidth(t *testing.T) {
	for _, machineBytes := range []float64{0, 60, math.NaN(), math.Inf(1)} {
		options := NewOptions()
		options.MachineBytesPerSecond = machineBytes
		_, err := Build(t.Context(), loadSmallWorkload(t), options)
		require.ErrorContains(t, err, "machine bytes per second")
	}
}

func TestMachinesOfTheReferenceHaveTheMeasuredSizes(t *testing.T) {
	expected := []Machines{{"log", 12, 8, 22}, {"dispatcher", 12, 6, 16}, {"gateway", 3, 6, 8}}
	require.Equal(t, expected, estimateResources(loadWorkload(t, "reference"), new(NewOptions())).Machines)
}

func TestPlanSimulatesThePlatformThatItPrints(t *testing.T) {
	t.Parallel()
	w, options := loadWorkload(t, "demo"), NewOptions()
	options.Policies, options.RunCount, options.RequestsPerRun = options.Policies[:1], 1, 1000
	w.Stages, w.Streams, w.DurationSeconds = w.Stages[4:], w.Streams[1:2], 30
	w.Streams[0].Rate, w.Streams[0].DeadlineMs = 3, 1500
	w.PayloadBytes, options.MachineBytesPerSecond, options.Platform = 48<<10, 1e6, sim.NewSharedPlatform()
	plan, err := Build(t.Context(), w, options)
	require.NoError(t, err)
	require.Equal(t, "Use this fleet with --replicas 1,1 --cells 2", plan.formatUsage())
	require.Equal(t, plan.Resources.Cells, plan.worstRun.Cells)
}
