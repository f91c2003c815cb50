package operations

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shirou/gopsutil/v4/net"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

// hasLinkToOtherCell reports whether a log node has dialled one of another cell.
func (o *operator) hasLinkToOtherCell() bool {
	nodes := o.ListNodes(localcluster.RoleLog)
	return slices.ContainsFunc(nodes, func(caller *localcluster.Node) bool {
		connections, err := net.ConnectionsPid("tcp", int32(caller.PID()))
		require.NoError(o.t, err)
		return slices.ContainsFunc(connections, func(connection net.ConnectionStat) bool {
			address := fmt.Sprintf("%s:%d", connection.Raddr.IP, connection.Raddr.Port)
			return slices.ContainsFunc(nodes, func(node *localcluster.Node) bool { return node.Cell != caller.Cell && node.Address == address })
		})
	})
}

func TestLogNodesInReserveTakeOverFromLostDispatchers(t *testing.T) {
	t.Parallel()
	options := clustertest.NewSimulationOptions(t, []byte(testWorkload), 1)
	options.CellCount, options.DispatcherCount, options.NoRestart = 2, 2, true
	o := startOperatorWithOptions(t, options)
	testwait.Until(t, "no log node has a link to another cell", func() bool { return !o.hasLinkToOtherCell() })
	o.submit("in-reserve")
	for _, node := range o.ListNodes(localcluster.RoleDispatcher) {
		require.NoError(t, node.Kill())
	}
	for index := range 16 { // some key belongs to each cell
		o.submit(fmt.Sprint("without-dispatchers-", index))
	}
	require.True(t, o.hasLinkToOtherCell())
}
