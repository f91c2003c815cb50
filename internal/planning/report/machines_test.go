package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func TestStagesDivideTheSlotsOfMachinesByTheirWork(t *testing.T) {
	w, err := workload.LoadBuiltin("demo")
	require.NoError(t, err)
	collector := NewCollector(w)
	collector.SetLayout(workload.Layout{SlotCount: 4, HostsAllStages: true})
	for stage, busySlots := range []int64{1, 1, 4, 0, 0, 0} {
		collector.stages[stage].busyMicros = busySlots * w.Duration().Microseconds()
	}
	report := collector.BuildReport("", workload.Fleet{{{2, 2, 2, 2, 1, 1}}})
	require.Equal(t, []int{2, 1, 7, 0, 0, 0}, report.ReplicasPerStage)
	require.InDelta(t, 0.6, report.Stages[1].Utilization, 1e-9)
	require.Contains(t, report.formatTitle(), "10 replicas on 3 machines")
}
