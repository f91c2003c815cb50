//go:build linux

package storage

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/sys/testwait"
)

// saveFirstCell restarts the cluster, and returns a function that gives the survivor and every role their present files again.
func (c *cluster) saveFirstCell() (restarted *cluster, rollBack func()) {
	c.kill()
	rollBackSurvivor, former := saveDirectory(c.t, c.layout.GetDataDirectory(survivorName)), c.copyRoleDirectories()
	return startCluster(c.t, c.binary, c.layout, c.stages), func() {
		rollBackSurvivor()
		c.installTopology(former.GetRoleDirectory(pki.RoleLog), pki.ListRoles()...)
	}
}

// repeatAdminCommand runs the command until it succeeds.
func (c *cluster) repeatAdminCommand(arguments ...string) {
	testwait.Until(c.t, strings.Join(arguments, " ")+" succeeds", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), 15*time.Second)
		defer cancel()
		output, err := exec.CommandContext(ctx, c.binary, c.addAdminFlags(arguments...)...).CombinedOutput()
		c.t.Log(string(output))
		return err == nil
	})
}

func TestBackupIncludesACellWhoseAdditionARecoveryHasLost(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	c, rollBack := c.saveFirstCell()
	c.addCell(grownFile)
	key := findMovingKey("new")
	expected := c.submit(key, true)
	c.kill()
	rollBack()
	c = c.recoverFirstCell(grownFile, 2)
	c.waitUntilKeyIsHeldBack(key)

	// A gateway whose topology lacks the added cell has no route to it.
	node, err := config.LoadNode(c.layout.GetRoleDirectory(pki.RoleGateway))
	require.NoError(t, err)
	node.Cells, node.AddedCellCount = node.Cells[:1], 0
	require.NoError(t, provision.WriteTopologyFile(c.layout.GetRoleDirectory(pki.RoleGateway), node.Topology))
	c.stop("gateway")
	c.startGateway()
	c.waitUntilKeyIsHeldBack(key)
	expectFailure(t, `run "vireo cell add" first`, c.binary, c.addAdminFlags("backup", "--output-dir", t.TempDir())...)
	testwait.Until(t, "a list of failures that would omit the added cell is refused", func() bool {
		_, err := pb.NewRecoveryClient(c.admin.Conn()).ListFailures(c.newContext(), &pb.ListFailuresRequest{Filter: &pb.FailureFilter{Stream: streamName}})
		require.Error(t, err)
		return strings.Contains(err.Error(), "cell 0 knows of 2 cells")
	})
	c.installTopology(c.layout.GetRoleDirectory(pki.RoleLog), pki.RoleGateway)
	c.stop("gateway")
	c.startGateway()
	c.waitUntilKeyIsHeldBack(key)

	directory := t.TempDir()
	c.repeatAdminCommand("backup", "--output-dir", directory)
	c, _ = c.restoreBackup(directory, writeClusterFile(t, reserveAddresses(t, 6)))
	require.Equal(t, expected, c.submit(key, true))
}

func TestRecoverRefusesATopologyWithAnEarlierHistoryOfARunningCell(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	c.addCell(grownFile)
	stale := c.copyRoleDirectories()
	c.stop("log-1-")
	runCommand(t, c.binary, c.listRecoverArguments("log-1-1", grownFile, 2)...)
	c.startLogNodes("log-1-1")
	c.submit(findMovingKey("new"), true)

	c.stop("log-0-")
	arguments := c.listRecoverArguments(survivorName, grownFile, 2)
	staleArguments := append(slices.Clone(arguments), "--cluster-dir", stale.GetRoleDirectory(pki.RoleLog))
	expectFailure(t, `log node "log-1-1" has history`, c.binary, staleArguments...)
	require.Contains(t, runCommand(t, c.binary, "recover", "--data-dir", c.layout.GetDataDirectory(survivorName)), "history 0,")
	runCommand(t, c.binary, arguments...)
}

func TestRecoverRefusesACellCountThatOmitsARunningCell(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	c, rollBack := c.saveFirstCell()
	c.addCell(grownFile)
	key := findMovingKey("new")
	expected := c.submit(key, true)
	c.stop("log-0-")
	c.stop("gateway")
	rollBack()

	expectFailure(t, `log node "log-1-`, c.binary, c.listRecoverArguments(survivorName, writeClusterFile(t, nil), 1)...)
	c.kill()
	c = c.recoverFirstCell(grownFile, 2)
	c.repeatAdminCommand("cell", "add", "--config", grownFile)
	require.Equal(t, expected, c.submit(key, true))
}

func TestRecoveredCellRepeatsTwoLostAdditions(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	c, rollBack := c.saveFirstCell()
	c.addCell(grownFile)
	node, err := config.LoadNode(c.layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	addresses := slices.Concat(node.Cells[0].ListAddresses(), node.Cells[1].ListAddresses(), reserveAddresses(t, 3))
	fullFile, output := editClusterFile(t, writeClusterFile(t, addresses), "87600h", "24h"), provision.Layout(t.TempDir())
	runCommand(t, c.binary, c.addAdminFlags("cell", "init", "--config", fullFile, "--output-dir", string(output))...)
	c.installTopology(string(output), pki.RoleLog, pki.RoleWorker)
	for _, name := range []string{"log-2-1", "log-2-2", "log-2-3"} {
		require.NoError(t, os.Rename(output.GetDataDirectory(name), c.layout.GetDataDirectory(name)))
		c.startLogNodes(name)
	}
	c.repeatAdminCommand("cell", "add", "--config", fullFile)
	keys := listKeys("key", 12, 1)
	require.True(t, slices.ContainsFunc(keys, func(key string) bool {
		return slot.Fence{Cell: 1, OriginalCellCount: 1, CellCount: 3}.Excludes(slot.Hash(streamName, key))
	}))
	expected := c.submitAll(keys)
	c.kill()
	rollBack()

	c = c.recoverFirstCell(fullFile, 3)
	c.waitUntilKeyIsHeldBack(findMovingKey("new"))
	require.Contains(t, c.readKey(findMovingKey("new")), "a cluster file that ends with that cell")
	c.repeatAdminCommand("cell", "add", "--config", grownFile)
	c.repeatAdminCommand("cell", "add", "--config", fullFile)
	c.repeatAdminCommand("config", "apply", fullFile)
	for key, actual := range c.submitAll(keys) {
		if !strings.HasPrefix(expected[key].RequestID, "0-") {
			require.Equal(t, expected[key], actual, key)
		}
	}
}

// The gateway runs throughout, and has seen a higher chain version than the survivor of cell 0 has.
func TestRevocationsHoldBeforeAndAfterARecoveryThatLosesChanges(t *testing.T) {
	t.Parallel()
	for _, cellCount := range []int{1, 2} {
		t.Run(fmt.Sprint(cellCount, " cells"), func(t *testing.T) {
			t.Parallel()
			binary, layout, file := clustertest.BuildBinary(t), provision.Layout(t.TempDir()), writeClusterFile(t, reserveAddresses(t, 3*cellCount))
			runCommand(t, binary, "init", "--config", file, "--output-dir", string(layout))
			c := startCluster(t, binary, layout, startStageService(t))
			earlier, later := c.createToken("earlier"), c.createToken("later")
			c.repeatAdminCommand("status", "--safe-to-stop", "log-0-2")
			c.stop(survivorName)
			for _, name := range []string{"first", "second", "third"} {
				c.createToken(name)
			}
			runCommand(t, binary, c.addAdminFlags("token", "revoke", "earlier")...)
			c.waitForReadStatus(earlier, http.StatusUnauthorized)
			c.stop("log-0-")
			runCommand(t, binary, c.listRecoverArguments(survivorName, file, cellCount)...)
			c.startLogNodes(survivorName)
			c.submitAll(listKeys("recovered", 1, cellCount))

			runCommand(t, binary, c.addAdminFlags("token", "revoke", "later")...)
			c.waitForReadStatus(c.createToken("replacement"), http.StatusNotFound)
			require.Equal(t, http.StatusUnauthorized, c.fetchReadStatus(later))
			if cellCount > 1 { // only cell 1 had this revocation
				require.Equal(t, http.StatusUnauthorized, c.fetchReadStatus(earlier))
			}
		})
	}
}

func (c *cluster) createToken(name string) string {
	output, err := exec.CommandContext(c.t.Context(), c.binary, c.addAdminFlags("token", "create", name, "--stream", streamName)...).Output()
	require.NoError(c.t, err)
	return strings.TrimSpace(string(output))
}

// fetchReadStatus returns the HTTP status of a read of an absent key.
func (c *cluster) fetchReadStatus(token string) int {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.url+"/v1/streams/"+streamName+"/requests/absent", http.NoBody)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func (c *cluster) waitForReadStatus(token string, expected int) {
	testwait.Until(c.t, fmt.Sprint("a read has the status ", expected), func() bool { return c.fetchReadStatus(token) == expected })
}

// No log node of another partition dials the survivor.
func TestRecoverRefusesACellCountThatOmitsARunningPartition(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	grownFile = editClusterFile(t, grownFile, "  - members:\n      - {name: log-0-1", "  - partition: 0\n    members:\n      - {name: log-0-1")
	grownFile = editClusterFile(t, grownFile, "  - members:\n      - {name: log-1-1", "  - partition: 1\n    members:\n      - {name: log-1-1")
	c, rollBack := c.saveFirstCell()
	for _, stage := range stageNames {
		c.startNode(pki.RoleWorker, stage+"-second", c.processes[stage+"-0"].Args[6:]...)
	}
	c.addCell(grownFile)
	key := findMovingKey("new")
	expected := c.submit(key, true)
	c.stop("log-0-")
	rollBack()

	expectFailure(t, `gateway "gateway" knows of 2 cells`, c.binary, c.listRecoverArguments(survivorName, writeClusterFile(t, nil), 1)...)
	c.kill()
	c = c.recoverFirstCell(grownFile, 2)
	c.repeatAdminCommand("cell", "add", "--config", grownFile)
	require.Equal(t, expected, c.submit(key, true))
	require.EqualValues(t, 1, clustertest.GetStatus(t, c.admin.Admin(), 1).Partition)
}

// With enough dispatchers the log nodes are in reserve, and dial no other cell until it is missing.
func TestRecoverRefusesACellCountThatOmitsACellInReserve(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	c, rollBack := c.saveFirstCell()
	for index, address := range reserveAddresses(t, 3) {
		c.startNode(pki.RoleDispatcher, fmt.Sprint("dispatcher-", index), "--advertise", address)
	}
	c.addCell(grownFile)
	testwait.Until(t, "only dispatchers have shards", func() bool {
		status, err := c.admin.Admin().GetStatus(c.newContext(), &pb.GetStatusRequest{Cell: 1})
		return err == nil && !slices.ContainsFunc(status.Stages, func(stage *pb.StageStatus) bool {
			return slices.ContainsFunc(stage.Shards, func(shard *pb.ShardStatus) bool { return strings.HasPrefix(shard.Name, "log-") })
		})
	})
	key := findMovingKey("new")
	expected := c.submit(key, true)
	c.stop("gateway")
	c.stop("log-0-")
	rollBack()

	expectFailure(t, `log node "log-1-`, c.binary, c.listRecoverArguments(survivorName, writeClusterFile(t, nil), 1)...)
	runCommand(t, c.binary, c.listRecoverArguments(survivorName, grownFile, 2)...)
	c.startLogNodes(survivorName)
	c.startGateway()
	c.repeatAdminCommand("cell", "add", "--config", grownFile)
	require.Equal(t, expected, c.submit(key, true))
	c.submitAll(listKeys("recovered", 1, 2))
}
