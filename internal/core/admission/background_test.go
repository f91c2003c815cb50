package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestGatewayRelaysTheStartUsagesOfOtherCells(t *testing.T) {
	c := newTestCluster(newTestChain(100), 5, 1, testWorkers)
	gates := c.gates[0]
	backlog := []*wire.StartUsage{{CellCount: 1, BacklogCount: 1}}
	gates[0].grant.StartUsages, gates[1].grant.StartUsages, gates[2].grant.StartUsages = backlog, backlog, backlog
	gates[2].grantBase.createdAt -= 2 * grantLifetime
	gates[4].grant.StartUsages = []*wire.StartUsage{{CellCount: 1, Rate: 7}, {Stream: 1, CellCount: 1, Rate: 9}}

	sums := gates[0].NextDemand(c.now).OtherStartUsages
	require.Len(t, sums, 1)
	require.Equal(t, []float32{3, 1, 7}, []float32{float32(sums[0].CellCount), float32(sums[0].BacklogCount), sums[0].Rate})
	require.Empty(t, gates[4].NextDemand(c.now).OtherStartUsages, "the cell has no backlog")
}
