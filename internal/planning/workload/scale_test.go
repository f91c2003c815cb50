package workload

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScaleTimeKeepsTheOfferedWork(t *testing.T) {
	original, err := LoadBuiltin("demo")
	require.NoError(t, err)
	scaled := original.ScaleTime(3)
	for stage := range original.Stages {
		if actual, expected := scaled.ComputeStageLowerBound(stage), original.ComputeStageLowerBound(stage); math.Abs(actual-expected) > 1e-9 {
			t.Errorf("stage %d needs %g replicas, expected %g", stage, actual, expected)
		}
	}
	if actual, expected := scaled.Streams[0].Deadline(), 3*original.Streams[0].Deadline(); actual != expected {
		t.Errorf("deadline = %v, expected %v", actual, expected)
	}
}
