package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCellsNameAllTheirPartitionsOrNone(t *testing.T) {
	cells, err := DivideCells(make([]Cell, 5), 0, 0)
	require.NoError(t, err)
	require.Equal(t, []int{0, 0, 0, 1, 1}, ListPartitions(cells))

	cells, err = DivideCells([]Cell{{Partition: new(0)}, {Partition: new(1)}, {Partition: new(0)}}, 0, 0)
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 0}, ListPartitions(cells))
	_, err = DivideCells(cells, 3, 0)
	require.ErrorContains(t, err, "the cells name 2 partitions")

	_, err = DivideCells([]Cell{{}, {Partition: new(1)}}, 0, 0)
	require.ErrorContains(t, err, "cells[0].partition is required")
	_, err = DivideCells([]Cell{{Partition: new(0)}, {Partition: new(0)}, {Partition: new(2)}}, 0, 0)
	require.ErrorContains(t, err, "cells[2].partition is 2, expected that of an earlier cell, or 1 for a new one")
}
