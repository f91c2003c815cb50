package plan

import (
	"fmt"
	"math"
	"strings"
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

// loadSlowWorkload returns the demo with slow stages and few requests, which is quick to simulate.
func loadSlowWorkload(t *testing.T) *workload.Workload {
	t.Helper()
	return loadWorkload(t, "demo").ScaleTime(4)
}

func sizeResources(t *testing.T, w *workload.Workload, layout workload.Layout, options Options) Resources {
	t.Helper()
	platform, err := sizePlatform(t.Context(), w, layout, &options)
	require.NoError(t, err)
	return platform.buildResources(w)
}

func TestPlatformGrowsOnlyInTheRoleThatIsOverALimit(t *testing.T) {
	for _, test := range []struct {
		name   string
		change func(*Options)
		// isExpanded is for cells, dispatchers and gateways.
		isExpanded [3]bool
	}{
		{"measured costs", func(*Options) {}, [3]bool{}},
		{"a minimum of cells", func(o *Options) { o.CellCount = 2 }, [3]bool{true, false, false}},
		{"slow leaders", func(o *Options) { o.Platform.Costs.Leader.ItemMicros = 600 }, [3]bool{true, false, false}},
		{"slow dispatchers", func(o *Options) { o.Platform.Costs.Dispatcher.ItemMicros = 400 }, [3]bool{false, true, false}},
		{"slow gateways", func(o *Options) { o.Platform.Costs.Gateway.ItemMicros = 10_000 }, [3]bool{false, false, true}},
		{"a slow network", func(o *Options) { o.MachineBytesPerSecond = 1e6 }, [3]bool{true, false, false}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			options := NewOptions()
			test.change(&options)
			r := sizeResources(t, loadSlowWorkload(t), workload.Layout{}, options)
			require.Equal(t, test.isExpanded, [3]bool{r.Cells > 1, r.Dispatchers > 0, r.Gateways > minGatewayCount}, "%+v", r)
			require.LessOrEqual(t, max(r.LeaderBytesPerSecond, r.DispatcherBytesPerSecond), 1.02*options.MachineBytesPerSecond)
			require.LessOrEqual(t, r.Cells, 3)
			require.GreaterOrEqual(t, float64(r.Cores), coreHeadroom*(r.LogCores+r.DispatcherCores+r.GatewayCores))
		})
	}
}

func TestCellsBeyondTheSimulatedOnesAreExtrapolated(t *testing.T) {
	t.Parallel()
	w, options := loadSmallWorkload(t), NewOptions()
	w.Stages, w.Streams, w.WarmupSeconds, w.DurationSeconds = w.Stages[:1], w.Streams[1:], 0.2, 0.5
	w.PayloadBytes, options.MachineBytesPerSecond = 64<<10, 4e6
	r := sizeResources(t, w, workload.Layout{}, options)
	require.Greater(t, r.Cells, maxSimulatedCells)
	require.InEpsilon(t, options.MachineBytesPerSecond, r.LeaderBytesPerSecond, 0.1)
	require.Greater(t, r.CellsOfFive, r.Cells)
}

func TestMachinesThatHostAllStagesNeedLessDispatching(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t, "demo")
	single := sizeResources(t, w, workload.Layout{SlotCount: 4}, NewOptions())
	shared := sizeResources(t, w, workload.Layout{SlotCount: 4, HostsAllStages: true}, NewOptions())
	require.Less(t, shared.DispatcherCores, single.DispatcherCores)
}

func TestPlatformIsSizedForThePeakAndTheDiskForTheMean(t *testing.T) {
	t.Parallel()
	steady, peaked := loadSlowWorkload(t), loadSlowWorkload(t)
	peaked.DurationSeconds = 390
	for index := range peaked.Streams {
		peaked.Streams[index].RateSeries = &workload.RateSeries{StepSeconds: 100, Factors: []float64{0.5, 0.5, 2.5, 0.5}}
	}
	expected, actual := sizeResources(t, steady, workload.Layout{}, NewOptions()), sizeResources(t, peaked, workload.Layout{}, NewOptions())
	require.InEpsilon(t, 2.5*expected.LeaderBytesPerSecond, actual.LeaderBytesPerSecond, 0.05)
	require.InEpsilon(t, 2.5*expected.DispatcherBytesPerSecond, actual.DispatcherBytesPerSecond, 0.05)
	require.InEpsilon(t, expected.LogDiskBytes, actual.LogDiskBytes, 0.01)
}

// The stage takes no batches, so the replicas that it needs are known: 1,200 are busy.
func TestPlanOfOnePartitionHoldsForAllOfThem(t *testing.T) {
	t.Parallel()
	w, options := loadSmallWorkload(t), NewOptions()
	w.Stages = []workload.Stage{{Name: "s", Effect: "none", MaxBatch: 1, Cost: workload.Cost{ItemMs: 1000}}}
	w.Streams, w.WarmupSeconds, w.DurationSeconds = w.Streams[:1], 5, 10
	w.Streams[0].Rate, w.Streams[0].DeadlineMs, w.Streams[0].Burst = 1200, 3000, nil
	options.Policies, options.RunCount, options.Tolerance, options.MachineCores = options.Policies[:1], 1, 0.05, 16
	plan, err := Build(t.Context(), w, options)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("--replicas %d --machine-cores 16 --cells 2 --partitions 2", 16*plan.Machines), plan.Flags)
	require.InDelta(t, 1400, plan.Replicas, 200)
	require.Zero(t, plan.Machines%2)
	fleet, err := Split(w, plan.Policy, plan.Replicas, plan.Cells)
	require.NoError(t, err)
	result, err := sim.Run(t.Context(), sim.Config{Workload: w, Fleet: fleet, Layout: plan.Layout, PartitionCount: 2, Platform: options.Platform})
	require.NoError(t, err)
	require.True(t, result.Holds, "%+v", result.Counts)
}

func TestPlanCountsTheCoresOfBothLayoutsAndTheBaselines(t *testing.T) {
	t.Parallel()
	options := NewOptions()
	options.Policies, options.RunCount, options.TunesBaseline, options.MachineCores = []string{"deadline", "silo"}, 1, false, 4
	plan, err := Build(t.Context(), loadSmallWorkload(t), options)
	require.NoError(t, err)
	require.Equal(t, 4*plan.Machines, plan.Replicas)
	require.Equal(t, plan.Machines, plan.worstRun.Machines)
	require.Regexp(t, `^--replicas \d+ --machine-cores 4$`, plan.Flags)
	require.Equal(t, plan.Replicas, sumCounts(plan.ReplicasPerStage))
	require.Regexp(t, `^--replicas \d+,\d+ --slots 4$`, plan.SingleStage.Flags)
	var text strings.Builder
	require.NoError(t, plan.WriteText(&text))
	for _, sizing := range []Sizing{plan.Sizing, *plan.SingleStage, plan.Baselines[0]} {
		require.Equal(t, divideUp(sizing.Replicas, 4), sizing.Machines)
		require.Equal(t, 4*sizing.Machines+10, sizing.TotalCores, "three log nodes and two gateways have two cores each")
		require.Regexp(t, fmt.Sprintf(`%s [a-z ]+ %d +%d +5 +10 +%d\n`, sizing.Policy, sizing.Replicas, sizing.Machines, sizing.TotalCores), text.String())
	}
	page := plan.BuildPage()
	require.Contains(t, page.Headline, fmt.Sprintf("%d cores.", plan.TotalCores))
	require.Equal(t, plan.listTotalRows(), page.Sections[0].Tables[0].Rows)
}

func TestPlanRefusesAnInvalidBandwidth(t *testing.T) {
	for _, machineBytes := range []float64{0, 60, math.NaN(), math.Inf(1)} {
		options := NewOptions()
		options.MachineBytesPerSecond = machineBytes
		_, err := Build(t.Context(), loadSmallWorkload(t), options)
		require.ErrorContains(t, err, "machine bytes per second")
	}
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
	require.Equal(t, "--replicas 1,1 --cells 2 --partitions 1", plan.Flags)
	require.Equal(t, plan.Resources.Cells, plan.worstRun.Cells)
}
