package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
)

// A wrong partition would contradict the added cell's log, and no change of the chain could complete any more.
func TestPartitionOfAStoppedCellIsNotGuessed(t *testing.T) {
	for name, test := range map[string]struct {
		// The last cell is the added one. None has a member that answers.
		cells         []config.Cell
		expectedError string
	}{
		"a small cluster had only one default": {make([]config.Cell, 4), ""},
		"a fifth cell may have begun one":      {make([]config.Cell, 5), "cells[4].partition"},
		"there were several":                   {[]config.Cell{{}, {Partition: new(1)}, {}}, "cells[2].partition"},
		"the cluster file names it":            {[]config.Cell{{}, {Partition: new(1)}, {Partition: new(0)}}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			cells, err := FetchPartitions(t.Context(), nil, test.cells, len(test.cells)-1)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.cells, cells)
		})
	}
}
