//go:build linux

package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/sys/testwait"
)

func (c *cluster) fetchChain(cell uint32) (chain *pb.Chain) {
	testwait.Until(c.t, "the cell has a leader", func() bool {
		chain, _ = c.admin.Admin().GetChain(c.newContext(), &pb.GetChainRequest{Cell: cell})
		return chain != nil
	})
	return chain
}

// restoreBackup replaces c by a cluster from backupDirectory, and returns the command's output too.
func (c *cluster) restoreBackup(backupDirectory, clusterFile string) (restored *cluster, output string) {
	c.kill()
	layout := provision.Layout(c.t.TempDir())
	output = runCommand(c.t, c.binary, "restore", "--backup", backupDirectory, "--config", clusterFile, "--output-dir", string(layout))
	return startCluster(c.t, c.binary, layout, c.stages), output
}

func TestRestoredCellsShareOneChainWithoutTheTokensOfTheBackup(t *testing.T) {
	t.Parallel()
	binary, layout, clusterFile := clustertest.BuildBinary(t), provision.Layout(t.TempDir()), writeClusterFile(t, reserveAddresses(t, 6))
	runCommand(t, binary, "init", "--config", clusterFile, "--output-dir", string(layout))
	c := startCluster(t, binary, layout, startStageService(t))
	earlyBackup := c.takeBackup()
	clusterFile = editClusterFile(t, clusterFile, "streams:\n", "streams:\n  - {name: search, deadline: 1m}\n")
	runCommand(t, binary, c.addAdminFlags("config", "apply", clusterFile)...)
	runCommand(t, binary, c.addAdminFlags("token", "create", "leaked", "--admin")...)
	mixedBackup := c.takeBackup()
	replaceFirstCell(t, mixedBackup, earlyBackup)

	c, output := c.restoreBackup(mixedBackup, editClusterFile(t, clusterFile, "streams:\n", "streams:\n  - {name: archive, deadline: 1m}\n"))
	first, second := c.fetchChain(0), c.fetchChain(1)
	require.True(t, proto.Equal(first, second), "cell 0 has %v, and cell 1 has %v", first, second)
	require.Len(t, first.Tokens, 2, "expected only the new admin and client tokens")
	require.Contains(t, output, "leaked")
}

func TestCellThatIsAddedAgainAfterARestoreReusesNoFeedOffset(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	backupDirectory, key := c.takeBackup(), findMovingKey("new")
	c.addCell(grownFile)
	c.submit(key, true)
	lostEffects, addresses := c.readFeed(c.admin.Feed(1)), reserveAddresses(t, 6)

	c, _ = c.restoreBackup(backupDirectory, writeClusterFile(t, addresses[:3]))
	c.addCell(writeClusterFile(t, addresses))
	c.submit(key, true)
	require.Greater(t, c.readFeed(c.admin.Feed(1))[0].Offset, lostEffects[len(lostEffects)-1].Offset)
}
