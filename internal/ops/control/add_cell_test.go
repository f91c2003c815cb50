package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/feature"
)

// UpdateChain omits a cell until it is active, and its traffic begins with the first fence.
func TestNewCellHasEveryEarlierChangeAtTheFirstFence(t *testing.T) {
	const newCell = 2
	cells := newFakeCells(t)
	registered := cells.chains[0] // all cells share it
	registered.AddedCells = []*pb.AddedCell{{Addresses: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}}}
	registered.FeatureLevel = feature.ComputeLevel(registered, registered)
	_, err := UpdateChain(t.Context(), cells, false, RevokeToken("team"))
	require.NoError(t, err)
	require.Len(t, cells.chains[newCell].Tokens, 1)

	var chainsAtFence []*pb.Chain
	cells.intercept = func(request *pb.ApplyChainRequest, hasCommitted bool) error {
		if hasCommitted && request.Chain.AddedCells[0].Active && chainsAtFence == nil {
			chainsAtFence = slices.Clone(cells.chains)
		}
		return nil
	}
	addition := cellAddition{admin: cells, cell: newCell}
	require.NoError(t, addition.activateCell(t.Context()))
	require.Empty(t, chainsAtFence[newCell].Tokens)
}
