package linger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStretchGrowsWithTheRootOfTheCellCountUpToAPartition(t *testing.T) {
	for cellCount, expected := range map[int]float64{0: 1, 1: 1, 2: 1.41, 4: 2, 16: 2} {
		require.InDelta(t, expected, Stretch(time.Second, cellCount).Seconds(), 0.01, "%d cells", cellCount)
		require.Zero(t, Stretch(0, cellCount))
		require.Positive(t, Stretch(Never, cellCount))
	}
}
