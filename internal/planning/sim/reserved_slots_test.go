package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// newTwoStageConfig has slotCount slots that host the stages a and b. The stream x uses a, and y uses b.
func newTwoStageConfig(t *testing.T, slotCount int, costs [2]workload.Cost, streams ...workload.Stream) Config {
	config := newDemoConfig(t)
	w := config.Workload
	w.Stages, w.Streams, w.WarmupSeconds, w.DurationSeconds = nil, streams, 10, 40
	for index, name := range []string{"a", "b"} {
		w.Stages = append(w.Stages, workload.Stage{Name: name, Effect: "none", MaxBatch: 4, Cost: costs[index]})
		w.Streams[index].Route = []string{name}
	}
	config.Fleet, config.Layout = workload.Fleet{{{slotCount, 0}}}, workload.Layout{SlotCount: 4, HostsAllStages: true}
	return config
}

func TestBacklogOfAnotherStageLeavesAReservedStreamItsSlots(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		deadline                   time.Duration
		rate, itemMs               float64
		backlogRate, backlogItemMs float64
		backlogClass               string
	}{
		"long batches":            {300 * time.Millisecond, 5, 10, 5, 2000, ""},
		"long background batches": {300 * time.Millisecond, 5, 10, 40, 300, "background"},
		"short batches":           {3 * time.Second, 40, 75, 150, 50, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reserved, backlog := newPatternStream("x", test.deadline, newPulse(1, 0, 1e6)), newPatternStream("y", 5*time.Minute, newPulse(test.backlogRate, 0, 1e6))
			reserved.Rate, backlog.Class = test.rate, test.backlogClass
			config := newTwoStageConfig(t, 8, [2]workload.Cost{{ItemMs: test.itemMs}, {ItemMs: test.backlogItemMs}}, reserved, backlog)
			config.UnreservedStreams = []string{"y"}
			result := runAndCheck(t, config)
			require.GreaterOrEqual(t, result.Streams[0].OnTimeShare(), report.RequiredOnTime, "%+v", result.Streams[0].Counts)
			require.GreaterOrEqual(t, result.Streams[1].OnTimeShare(), report.RequiredOnTime, "%+v", result.Streams[1].Counts)
		})
	}
}

func TestReservationIsCheckedAgainstAllSlotsThatHostItsStage(t *testing.T) {
	t.Parallel()
	busy, quiet := newPatternStream("x", time.Second, newPulse(1, 0, 1e6)), newPatternStream("y", time.Second, newPulse(10, 0, 10))
	busy.Rate = 40
	config := newTwoStageConfig(t, 12, [2]workload.Cost{{ItemMs: 50}, {ItemMs: 50}}, busy, quiet)
	config.Workload.Stages[0].MaxBatch, config.Workload.Stages[1].MaxBatch = 1, 1
	simulated := newCluster(&config)
	checkRate := func(rate float64) error {
		chain := config.Workload.Chain(config.Policy)
		chain.Streams[1].ReservedRate = rate
		return simulated.cells[0].leader.core.CheckReservations(chain)
	}
	require.NoError(t, simulated.run(t.Context()))
	require.NoError(t, checkRate(160), "two and eight of twelve slots")
	require.Error(t, checkRate(220), "two and eleven of twelve slots")
}

// A third of the deadline of x is below the run time of every batch of y, and both are within their reservations.
func TestLongBatchesOfAReservedStreamKeepTheirSlots(t *testing.T) {
	t.Parallel()
	tight, long := newPatternStream("x", 300*time.Millisecond, newPulse(1, 0, 1e6)), newPatternStream("y", 3*time.Second, newPulse(1, 0, 1e6))
	tight.Rate, long.Rate = 400, 45
	config := newTwoStageConfig(t, 24, [2]workload.Cost{{ItemMs: 20}, {ItemMs: 250}}, tight, long)
	for _, stream := range runAndCheck(t, config).Streams {
		require.GreaterOrEqual(t, stream.OnTimeShare(), report.RequiredOnTime, "%+v", stream)
	}
}

// The stream y needs 1.4 of the two slots. The stream x has a reservation, and sends nothing after its first second.
func TestUnusedReservationKeepsNoSlotFromReservedRequests(t *testing.T) {
	t.Parallel()
	idle, long := newPatternStream("x", 300*time.Millisecond, newPulse(1, 0, 1)), newPatternStream("y", 10*time.Second, newPulse(1, 12, 1e6))
	idle.Rate, long.Rate = 5, 2.8
	config := newTwoStageConfig(t, 2, [2]workload.Cost{{ItemMs: 10}, {ItemMs: 500}}, idle, long)
	config.Workload.Stages[1].MaxBatch, config.Workload.DurationSeconds, config.Layout.SlotCount = 1, 100, 2
	result := runAndCheck(t, config).Streams[1]
	require.GreaterOrEqual(t, result.OnTimeShare(), report.RequiredOnTime, "%+v", result.Counts)
}
