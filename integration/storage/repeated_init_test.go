//go:build linux

package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

func TestCellThatIsInitializedAgainGetsTheSinkOfADisabledFeed(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	_, err := c.admin.OutcomeFeed(0, routedStreamName).RegisterSink(c.newContext(), sinkName)
	require.NoError(t, err)
	grownFile = editClusterFile(t, grownFile, "outcome_feed: true", "outcome_feed: false")
	initializeCell := func() {
		output := provision.Layout(t.TempDir())
		runCommand(t, c.binary, c.addAdminFlags("cell", "init", "--config", grownFile, "--output-dir", string(output))...)
		c.startPreparedCell(output)
	}
	initializeCell()
	topology, err := config.LoadNode(c.layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	testwait.Until(t, "the cell is registered, and the feed is disabled", func() bool {
		_, err := control.UpdateChain(c.newContext(), c.admin.Admin(), false, func(chain *pb.Chain) error {
			chain.AddedCells, chain.Streams[1].OutcomeFeed = []*pb.AddedCell{{Addresses: topology.Cells[1].ListAddresses()}}, false
			return nil
		})
		return err == nil
	})
	c.stop("log-1-")
	c.removeData("log-1-1", "log-1-2", "log-1-3")
	initializeCell()
	c.repeatAdminCommand("cell", "add", "--config", grownFile)

	added, err := pb.NewFeedClient(c.admin.Conn()).GetFeedStatus(c.newContext(), &pb.GetFeedStatusRequest{Cell: 1, Stream: routedStreamName})
	require.NoError(t, err)
	require.NotNil(t, added.FindSink(sinkName))
}
