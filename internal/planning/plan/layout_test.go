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
