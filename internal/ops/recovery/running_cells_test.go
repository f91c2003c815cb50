package recovery

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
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

func TestFormerSpareIsEvidenceOfTheHistoryOfItsCell(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(pki.RoleLog)
	require.NoError(t, err)
	identity := &wire.LogNodeIdentity{Name: "spare", Cell: 1, HistoryId: 7}
	mux, err := transport.ListenAsNode(identity, "", "127.0.0.1:0", credentials, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer mux.Close()
	mux.Listener(transport.ChannelTransfer)
	topology := config.Topology{Cells: make([]config.Cell, 2), Spares: []config.Member{{Name: "spare", Address: mux.Addr().String()}}}
	checkCell := func(cell int) error {
		return checkHistory(t.Context(), transport.Dialer{Credentials: credentials}.RestrictToCell(uint32(cell)), topology, cell)
	}
	require.ErrorContains(t, checkCell(1), `log node "spare" has history 7`)
	require.NoError(t, checkCell(0))
	topology.HistoryIDs = map[int]uint64{1: 7}
	require.NoError(t, checkCell(1))
}
