package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMachinesNeedDispatchersOnlyWhereBatchesEnd(t *testing.T) {
	w := loadWorkload(t, "reference")
	require.Equal(t, 2, CountDispatchersForMachines(w))
	require.Len(t, w.ListGroups(), len(w.Stages), "the workload's groups are unchanged")

	w.PayloadBytes = 8 << 10
	require.Equal(t, 5, CountDispatchersForMachines(w), "two visits of 8 KiB at 60,000 requests/s")
}
