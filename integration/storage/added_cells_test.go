package storage

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/sys/testwait"
)

// expiryDelay is longer than a leader needs to announce that its moved keys have expired.
const expiryDelay = 1500 * time.Millisecond

// findMovingKey returns a key with prefix that a second cell takes from the first.
func findMovingKey(prefix string) string {
	fence := slot.Fence{OriginalCellCount: 1, CellCount: 2}
	for index := 0; ; index++ {
		if key := prefix + strconv.Itoa(index); fence.Excludes(slot.Hash(selectStream(key), key)) {
			return key
		}
	}
}

// startGrowingCluster returns a cluster of one cell, and a cluster file with a second one.
func startGrowingCluster(t *testing.T, retention string) (c *cluster, grownFile string) {
	binary, layout, addresses := clustertest.BuildBinary(t), provision.Layout(t.TempDir()), reserveAddresses(t, 6)
	firstFile := editClusterFile(t, writeClusterFile(t, addresses[:3]), "87600h", retention)
	runCommand(t, binary, "init", "--config", firstFile, "--output-dir", string(layout))
	c = startCluster(t, binary, layout, startStageService(t))
	expectFailure(t, "expected the cluster's 1 and one new cell", binary, c.addAdminFlags("cell", "add", "--config", firstFile)...)
	reorderedFile := writeClusterFile(t, slices.Concat(addresses[3:], addresses[:3]))
	expectFailure(t, "list the new cell last", binary, c.addAdminFlags("cell", "add", "--config", reorderedFile)...)
	return c, editClusterFile(t, writeClusterFile(t, addresses), "87600h", retention)
}

func (c *cluster) installTopology(sourceDirectory string, roles ...pki.Role) {
	content, err := os.ReadFile(filepath.Join(sourceDirectory, config.TopologyFileName))
	require.NoError(c.t, err)
	for _, role := range roles {
		require.NoError(c.t, os.WriteFile(filepath.Join(c.layout.GetRoleDirectory(role), config.TopologyFileName), content, 0o600))
	}
}

// startPreparedCell takes the output of "vireo cell init".
func (c *cluster) startPreparedCell(output provision.Layout) {
	c.installTopology(string(output), pki.RoleLog, pki.RoleWorker) // the gateway's stays outdated
	for _, name := range []string{"log-1-1", "log-1-2", "log-1-3"} {
		require.NoError(c.t, os.Rename(output.GetDataDirectory(name), c.layout.GetDataDirectory(name)))
		c.startNode(pki.RoleLog, name, "--data-dir", c.layout.GetDataDirectory(name))
	}
}

// addCell follows the operations guide.
func (c *cluster) addCell(grownFile string) {
	output, add := provision.Layout(c.t.TempDir()), c.addAdminFlags("cell", "add", "--config", grownFile)
	runCommand(c.t, c.binary, c.addAdminFlags("cell", "init", "--config", grownFile, "--output-dir", string(output))...)
	testwait.Until(c.t, "the command names a new log node that is not running", func() bool {
		text, err := exec.CommandContext(c.t.Context(), c.binary, add...).CombinedOutput()
		require.Error(c.t, err)
		return strings.Contains(string(text), "must be running")
	})
	c.startPreparedCell(output)
	testwait.Until(c.t, "the cell is added", func() bool { return exec.CommandContext(c.t.Context(), c.binary, add...).Run() == nil })
	require.Contains(c.t, runCommand(c.t, c.binary, add...), "Cell 1 is active")
	expectFailure(c.t, "one new cell", c.binary, c.addAdminFlags("cell", "init", "--config", grownFile, "--output-dir", c.t.TempDir())...)
}

func (c *cluster) holdsMovedKeys() (holds bool) {
	testwait.Until(c.t, "cell 0 has a leader", func() bool {
		status, err := c.admin.Admin().GetStatus(c.newContext(), &pb.GetStatusRequest{})
		holds = status.GetHoldsMovedKeys()
		return err == nil
	})
	return holds
}

func (c *cluster) takeBackup() (directory string) {
	directory = c.t.TempDir()
	runCommand(c.t, c.binary, c.addAdminFlags("backup", "--output-dir", directory)...)
	return directory
}

// replaceFirstCell gives the backup in target the copy of cell 0 from source.
func replaceFirstCell(t *testing.T, target, source string) {
	older, err := backup.Open(source)
	require.NoError(t, err)
	mixed, err := backup.Open(target)
	require.NoError(t, err)
	mixed.Cells[0] = older.Cells[0]
	require.NoError(t, report.WriteJSON(filepath.Join(target, "manifest.json"), mixed.Manifest))
	require.NoError(t, os.RemoveAll(filepath.Join(target, "cell-0")))
	require.NoError(t, os.Rename(filepath.Join(source, "cell-0"), filepath.Join(target, "cell-0")))
}

func TestKeysKeepTheirRequestsWhenACellIsAdded(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	_, err := c.admin.Feed(0).RegisterSink(c.newContext(), sinkName)
	require.NoError(t, err)
	finishedKey, unfinishedKey, cancelledKey, newKey := findMovingKey("finished"), findMovingKey("open"), findMovingKey("cancel"), findMovingKey("new")
	outcomes := c.submitAll([]string{finishedKey})
	earlyBackup := c.takeBackup()
	c.stages.setBlocked("index", true)
	unfinishedID, cancelledID := c.submit(unfinishedKey, false).RequestID, c.submit(cancelledKey, false).RequestID
	// Without this worker the requests would have been refused.
	worker := c.processes["index-0"]
	require.NoError(t, worker.Process.Kill())
	require.ErrorContains(t, worker.Wait(), "killed")
	delete(c.processes, "index-0")
	c.stages.setBlocked("index", false)
	c.addCell(grownFile)

	cancelled, _ := c.Cancel(c.newContext(), client.Request{Stream: streamName, Key: cancelledKey})
	require.Equal(t, outcome{RequestID: cancelledID, ErrorCode: pb.CodeCancelled}, describeAnswer(cancelled))
	c.startWorker("index", 1)
	require.Equal(t, unfinishedID, c.submit(unfinishedKey, true).RequestID, "the key was accepted twice")
	outcomes[newKey] = c.submit(newKey, true)
	require.True(t, strings.HasPrefix(outcomes[newKey].RequestID, "1-"), "the previous owner accepted a new key")
	conflicting, _ := c.Submit(c.newContext(), client.Request{Stream: streamName, Key: finishedKey, Payload: []byte("another"), Resend: true})
	require.Equal(t, pb.CodeConflict, describeAnswer(conflicting).ErrorCode, "other content is no conflict")
	feed, err := c.admin.Feed(1).GetStatus(c.newContext())
	require.NoError(t, err)
	require.NotNil(t, feed.FindSink(sinkName), "the new cell keeps no effects for the sink")
	require.EqualValues(t, 2, feed.EndOffset)
	time.Sleep(expiryDelay)
	keys := slices.Collect(maps.Keys(outcomes))
	require.Equal(t, outcomes, c.submitAll(keys), "the key was accepted twice")
	require.True(t, c.holdsMovedKeys())

	// A backup that overlaps the addition has cell 0 without its fence.
	lateBackup, restored := c.takeBackup(), provision.Layout(t.TempDir())
	replaceFirstCell(t, lateBackup, earlyBackup)
	restoredFile := writeClusterFile(t, reserveAddresses(t, 6))
	runCommand(t, c.binary, "restore", "--backup", lateBackup, "--config", restoredFile, "--output-dir", string(restored))
	for _, source := range []provision.Layout{c.layout, restored} {
		c.kill()
		c = startCluster(t, c.binary, source, c.stages)
		require.Equal(t, outcomes, c.submitAll(keys), "the key was accepted twice")
	}
}

func TestPreviousOwnerIsNotNeededOnceItsMovedKeysHaveExpired(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "1s")
	key := findMovingKey("open")
	c.stages.setBlocked("index", true)
	accepted := c.submit(key, false)
	c.addCell(grownFile)
	time.Sleep(expiryDelay)
	require.Equal(t, accepted, c.submit(key, false), "the key was accepted twice")

	c.stages.setBlocked("index", false)
	testwait.Until(t, "the moved keys expire", func() bool { return !c.holdsMovedKeys() })
	c.kill()
	c = startCluster(t, c.binary, c.layout, c.stages)
	require.False(t, c.holdsMovedKeys())
	c.submitAll(listKeys("any", 8, 1)) // the gateway has had a grant from each cell
	for _, name := range []string{"log-0-1", "log-0-2", "log-0-3"} {
		require.NoError(t, c.processes[name].Process.Kill())
	}
	require.True(t, strings.HasPrefix(c.submit(key, false).RequestID, "1-"))
}

func TestRepeatedAdditionRestoresALostFence(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	c.kill()
	oldData := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.CopyFS(oldData, os.DirFS(c.layout.GetDataDirectory(""))))
	c = startCluster(t, c.binary, c.layout, c.stages)
	c.addCell(grownFile)
	key := findMovingKey("new")
	expected := c.submit(key, true)
	c.kill()
	for _, name := range []string{"log-0-1", "log-0-2", "log-0-3"} {
		require.NoError(t, os.RemoveAll(c.layout.GetDataDirectory(name)))
		require.NoError(t, os.Rename(filepath.Join(oldData, name), c.layout.GetDataDirectory(name)))
	}
	c.installTopology(c.layout.GetRoleDirectory(pki.RoleLog), pki.RoleGateway)
	c = startCluster(t, c.binary, c.layout, c.stages)
	add := c.addAdminFlags("cell", "add", "--config", grownFile)
	testwait.Until(t, "the cell is added again", func() bool { return exec.CommandContext(t.Context(), c.binary, add...).Run() == nil })
	require.Equal(t, expected, c.submit(key, true))
}

func TestCellInitKeepsASpareThatOnlyTheTopologyLists(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	node, err := config.LoadNode(c.layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	node.Spares = []config.Member{{Name: "spare-1", Address: reserveAddresses(t, 1)[0], Zone: "b"}}
	require.NoError(t, c.layout.WriteTopology(node.Topology))
	output := t.TempDir()
	runCommand(t, c.binary, c.addAdminFlags("cell", "init", "--config", grownFile, "--output-dir", output)...)
	content, err := os.ReadFile(filepath.Join(output, config.TopologyFileName))
	require.NoError(t, err)
	written, err := config.ParseTopology(content)
	require.NoError(t, err)
	require.Equal(t, node.Spares, written.Spares)
}
