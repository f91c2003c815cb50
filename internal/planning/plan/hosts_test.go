package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func TestLocalCellCountFollowsTheRate(t *testing.T) {
	for name, expectedCount := range map[string]int{"demo": 1, "reference": 1, "throughput": 1, "large": 2} {
		w, err := workload.Load(name)
		require.NoError(t, err)
		require.Equal(t, expectedCount, ChooseLocalCellCount(w), name)
	}
}
