package workload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutputBytesReplacesPayloadBytes(t *testing.T) {
	w, err := LoadBuiltin("wide")
	require.NoError(t, err)
	require.Equal(t, []int{8192, 256}, []int{w.GetOutputBytes(0), w.GetOutputBytes(5)})
	w.Stages[0].OutputBytes = new(-1)
	require.ErrorContains(t, w.Validate(), "output_bytes must be between 0 and 262144")
}

func TestThrottleNeedsAShareAndADispatcherNeedsAStage(t *testing.T) {
	w, err := LoadBuiltin("gray")
	require.NoError(t, err)
	w.Faults[0].Factor, w.Faults[1].Target = 1, "dispatcher:*"
	require.ErrorContains(t, w.Validate(), "factor of a throttle must be above 0 and below 1")
	require.ErrorContains(t, w.Validate(), "must name a stage, as dispatcher:STAGE")
}
