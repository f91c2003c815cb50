package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func TestChosenMachinesAreASmallShareOfTheirPartition(t *testing.T) {
	for _, test := range []struct {
		replicaCount, partitionCount int
		policy                       string
		expectedSlotCount            int
	}{{79, 0, "deadline", 0}, {80, 0, "deadline", 2}, {640, 0, "", 16}, {4000, 1, "deadline", 16}, {800, 2, "deadline", 10}, {800, 0, "fifo", 0}} {
		expected := workload.Layout{SlotCount: test.expectedSlotCount, HostsAllStages: test.expectedSlotCount > 0}
		require.Equal(t, expected, ChooseLayout(workload.Fleet{{{test.replicaCount - 1, 1}}}, test.policy, test.partitionCount), "%+v", test)
	}
}

func TestPlanSizesMachinesThatHostAllStages(t *testing.T) {
	t.Parallel()
	w, options := loadWorkload(t, "demo"), NewOptions()
	options.Policies, options.RunCount, options.RequestsPerRun = options.Policies[:1], 1, 5000
	options.Layout = workload.Layout{SlotCount: 2, HostsAllStages: true}
	plan, err := Build(t.Context(), w, options)
	require.NoError(t, err)
	require.Equal(t, (plan.Replicas+1)/2, plan.worstRun.Machines)
	require.Regexp(t, `--replicas \d+ --machine-cores 2$`, plan.formatUsage())
}
