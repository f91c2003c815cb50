package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrafficTotalDoesNotDependOnMapOrder(t *testing.T) {
	traffic := map[string]Traffic{"dispatch": {1, 1, 1, 1}, "gateway": {2, 2, 2, 2}, "raft": {3, 3, 3, 3}}
	expected := divideTraffic(traffic, 10)
	for range 200 {
		require.Equal(t, expected, divideTraffic(traffic, 10))
	}
}
