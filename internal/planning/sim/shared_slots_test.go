package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// newMachineConfig puts slotCount slots on machines that host all stages of the demo.
func newMachineConfig(t *testing.T, slotCount int) Config {
	t.Helper()
	config := newDemoConfig(t)
	config.Fleet, config.Layout = workload.Fleet{{{slotCount, 0, 0, 0, 0, 0}}}, workload.Layout{SlotCount: 4, HostsAllStages: true}
	return config
}

func scaleRates(w *workload.Workload, factor float64) {
	for index := range w.Streams {
		w.Streams[index].Rate *= factor
	}
}

// No division of 24 single-stage workers holds the demo.
func TestBatchesContinueToTheCheckpoint(t *testing.T) {
	t.Parallel()
	config := newMachineConfig(t, 24)
	simulated := newCluster(&config)
	require.NoError(t, simulated.run(t.Context()))
	require.True(t, simulated.collector.BuildReport("", config.Fleet).Holds)
	statuses, sharedSlots := simulated.listStageStatus(), 0.0
	for index, status := range statuses {
		require.EqualValues(t, 24, status.Workers, status.Name)
		require.InEpsilon(t, statuses[0].Items, status.Items, 0.02, status.Name)
		require.Positive(t, status.BusyUs, status.Name)
		hasQueue := status.QueueUs > statuses[0].QueueUs/20
		require.Equal(t, index == 0 || status.Name == "index", hasQueue, status.Name)
		sharedSlots += status.WorkerShare
	}
	require.InDelta(t, 24, sharedSlots, 0.01)
}

func TestFewerSlotsThanStagesServeALightLoad(t *testing.T) {
	t.Parallel()
	for _, slotCount := range []int{1, 2, 4} {
		config := newMachineConfig(t, slotCount)
		scaleRates(config.Workload, 0.002*float64(slotCount))
		config.Workload.DurationSeconds = 60
		for index := range config.Workload.Streams {
			config.Workload.Streams[index].DeadlineMs = 500
		}
		result := runAndCheck(t, config)
		require.True(t, result.Holds, "%d slots: %+v", slotCount, result.Counts)
	}
}

func TestAdmissionCountsSharedSlotsOnce(t *testing.T) {
	t.Parallel()
	config := newMachineConfig(t, 24)
	scaleRates(config.Workload, 3)
	result := runAndCheck(t, config)
	require.Less(t, result.Late, result.Accepted/100, "%+v", result.Counts)
	require.Greater(t, result.OnTime, result.Offered/3, "%+v", result.Counts)
}

func TestMixedFleetHolds(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const all, early, late = route.Set(0b111111), route.Set(0b000111), route.Set(0b111100)
	for name, test := range map[string]struct {
		singleCounts []int
		machines     []route.Set
	}{
		"mostly machines":              {[]int{2, 0, 3, 0, 0, 1}, []route.Set{all, all, all, all, all, early}},
		"mostly single stages":         {[]int{3, 4, 2, 4, 4, 2}, []route.Set{all, all, late}},
		"overlapping sets":             {[]int{1, 0, 0, 0, 0, 0}, []route.Set{early, early, early, late, late, late, late}},
		"no machine has the one stage": {[]int{0, 0, 8, 0, 0, 0}, []route.Set{all &^ 4, all &^ 4, all &^ 4, all &^ 4, all &^ 4, all &^ 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newDemoConfig(t)
			config.Fleet = workload.Fleet{{test.singleCounts}}
			simulated := newCluster(&config)
			for index, stages := range test.machines {
				simulated.addWorker(workload.Placement{Stage: stages.First(), Index: 100 + 4*index, SlotCount: 4, Group: stages})
			}
			require.NoError(t, simulated.run(t.Context()))
			result := simulated.collector.BuildReport("", config.Fleet)
			require.True(t, result.Holds, "%+v", result.FindWorstStream())
		})
	}
}

func TestSharedSlotsIsolateStreams(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, slotCount := range map[string]int{"slow-route-in-class": 26, "flood-on-another-route": 19} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, err := workload.Load("testdata/" + name + ".json")
			require.NoError(t, err)
			counts := make([]int, len(w.Stages))
			counts[0] = slotCount
			config := Config{Workload: w, Fleet: workload.Fleet{{counts}}, Layout: workload.Layout{SlotCount: 4, HostsAllStages: true}, Platform: NewLocalPlatform()}
			web := runAndCheck(t, config).Streams[w.FindStream("web")]
			require.GreaterOrEqual(t, web.OnTimeShare(), report.RequiredOnTime, "%+v", web.Counts)
		})
	}
}

func TestDocumentsThatCrashALaterStageGetNoOtherStreamRefused(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const poisonStream = 2
	config := newMachineConfig(t, 212)
	w := loadWorkload(t, "reference")
	scaleRates(w, 0.25)
	w.WarmupSeconds, w.DurationSeconds, config.Workload = 5, 20, w
	w.Streams[poisonStream].Poison = &workload.Poison{Probability: 0.002, Stage: "extract", Mode: workload.PoisonCrash}
	for index, stream := range runAndCheck(t, config).Streams {
		if index != poisonStream {
			require.GreaterOrEqual(t, stream.OnTimeShare(), report.RequiredOnTime, "%+v", stream)
			require.Zero(t, stream.Failed)
		}
	}
}

func TestMachinesFollowTheSumOfDesiredReplicas(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	config := newMachineConfig(t, 48)
	config.Workload.DurationSeconds, config.Autoscaler.Interval = 40, 2*time.Second
	simulated := newCluster(&config)
	require.NoError(t, simulated.run(t.Context()))
	require.True(t, simulated.collector.BuildReport("", config.Fleet).Holds)
	require.InDelta(t, 28, countSlots(simulated.workers), 4)
}
