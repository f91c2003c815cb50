package client

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallTableMatchesAMap(t *testing.T) {
	var table callTable
	expected, random := map[uint64]*call{}, rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		tag := random.Uint64N(4 * callsPerPage)
		require.Same(t, expected[tag], table.find(tag))
		if expected[tag] == nil && random.IntN(8) == 0 {
			expected[tag] = &call{attemptCount: int(tag)}
			table.add(tag, expected[tag])
		} else {
			delete(expected, tag)
			table.remove(tag)
		}
		require.Equal(t, len(expected), table.count)
	}
	require.Equal(t, expected, maps.Collect(table.listCalls()))
	for tag := range table.listCalls() {
		table.remove(tag)
	}
	require.Empty(t, table.pages)
}
