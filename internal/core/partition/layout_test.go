package partition

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDivideCells(t *testing.T) {
	for name, test := range map[string]struct {
		cellCount, partitionCount, slotCount int
		expected                             []int
	}{
		"four cells stay together":     {4, 0, 0, []int{0, 0, 0, 0}},
		"an unknown fleet":             {6, 0, 0, []int{0, 0, 0, 1, 1, 1}},
		"a small fleet stays one pool": {6, 0, 600, []int{0, 0, 0, 0, 0, 0}},
		"the fleet limits the count":   {9, 0, 800, []int{0, 0, 0, 0, 0, 1, 1, 1, 1}},
		"an explicit count":            {3, 3, 10, []int{0, 1, 2}},
	} {
		actual, err := DivideCells(test.cellCount, test.partitionCount, test.slotCount)
		require.NoError(t, err, name)
		require.Equal(t, test.expected, actual, name)
	}
	_, err := DivideCells(2, 3, 0)
	require.ErrorContains(t, err, "expected 1 to the cell count of 2")
}

func TestChooseForNewCell(t *testing.T) {
	require.Equal(t, 0, ChooseForNewCell([]int{0, 0, 0}, 5000))
	require.Equal(t, 1, ChooseForNewCell([]int{0, 0, 0, 0}, 5000))
	require.Equal(t, 0, ChooseForNewCell([]int{0, 0, 0, 0}, 400), "the fleet is too small for two partitions")
	require.Equal(t, 1, ChooseForNewCell([]int{0, 0, 0, 0, 1}, 5000))
}

func TestConsecutiveNamesTakeThePartitionsInTurn(t *testing.T) {
	require.Equal(t, []int{2, 0, 1}, []int{ChooseByName("dispatcher-8", 3), ChooseByName("dispatcher-09", 3), ChooseByName("d10", 3)})
	require.Less(t, ChooseByName("alpha", 3), 3)
}
