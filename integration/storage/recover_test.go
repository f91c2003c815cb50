//go:build linux

package storage

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/sys/testwait"
)

const survivorName = "log-0-1"

// saveDirectory returns a function that gives directory its present content again.
func saveDirectory(t *testing.T, directory string) (rollBack func()) {
	saved := filepath.Join(t.TempDir(), "saved")
	require.NoError(t, os.CopyFS(saved, os.DirFS(directory)))
	return func() {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(saved, directory))
	}
}

// listRecoverArguments returns the command that recovers the cell of the log node called name.
func (c *cluster) listRecoverArguments(name, clusterFile string, cellCount int) []string {
	return []string{
		"recover", "--data-dir", c.layout.GetDataDirectory(name), "--cluster-dir", c.layout.GetRoleDirectory(pki.RoleLog),
		"--config", clusterFile, "--cell-count", strconv.Itoa(cellCount), "--accept-data-loss",
	}
}

// recoverFirstCell starts a stopped cluster in which only the survivor has data of cell 0.
func (c *cluster) recoverFirstCell(clusterFile string, cellCount int) *cluster {
	runCommand(c.t, c.binary, c.listRecoverArguments(survivorName, clusterFile, cellCount)...)
	for _, name := range []string{"log-0-2", "log-0-3"} {
		require.NoError(c.t, os.RemoveAll(c.layout.GetDataDirectory(name)))
	}
	return startCluster(c.t, c.binary, c.layout, c.stages)
}

func TestRecoveryLeavesAGapIfTheLedgerIsAheadOfTheLog(t *testing.T) {
	t.Parallel()
	c, _ := startGrowingCluster(t, "24h")
	c.kill()
	rollBackLog := saveDirectory(t, datadir.GetLogDirectory(c.layout.GetDataDirectory(survivorName)))
	c = startCluster(t, c.binary, c.layout, c.stages)
	c.submit("first", true)
	testwait.Until(t, "the survivor has caught up", func() bool {
		return exec.CommandContext(t.Context(), c.binary, c.addAdminFlags("status", "--safe-to-stop", "log-0-2")...).Run() == nil
	})
	c.stop(survivorName) // it persists its ledger
	c.kill()
	rollBackLog()

	c = c.recoverFirstCell(writeClusterFile(t, nil), 1)
	c.submit("second", true)
	feed, err := c.admin.Feed(0).GetStatus(c.newContext())
	require.NoError(t, err)
	require.Len(t, feed.Gaps, 1)
}

func TestRecoveredCellDeniesNoKeyOfACellWhoseAdditionItHasLost(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	c.kill()
	rollBackSurvivor := saveDirectory(t, c.layout.GetDataDirectory(survivorName))
	c = startCluster(t, c.binary, c.layout, c.stages)
	c.addCell(grownFile)
	key := findMovingKey("new")
	expected := c.submit(key, true)
	c.kill()
	rollBackSurvivor()

	c = c.recoverFirstCell(grownFile, 2)
	c.waitUntilKeyIsHeldBack(key)
	runCommand(t, c.binary, c.addAdminFlags("cell", "add", "--config", grownFile)...)
	require.Equal(t, expected, c.submit(key, true))
}

// readKey returns the body of the gateway's answer to a read of key, or "" if it does not answer.
func (c *cluster) readKey(key string) string {
	token, err := c.layout.ReadToken(provision.ClientTokenName)
	require.NoError(c.t, err)
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.url+"/v1/streams/"+streamName+"/requests/"+key, http.NoBody)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(body)
}

// waitUntilKeyIsHeldBack fails the test if a read of key answers not_found.
func (c *cluster) waitUntilKeyIsHeldBack(key string) {
	testwait.Until(c.t, "the answer names the repair", func() bool {
		body := c.readKey(key)
		require.NotContains(c.t, body, pb.CodeNotFound)
		return strings.Contains(body, "vireo cell add")
	})
}

func TestRecoveryFromFilesThatPredateAStoppedCellRunsNoneOfItsKeysAgain(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	c.kill()
	rollBacks := []func(){saveDirectory(t, c.layout.GetDataDirectory(survivorName))}
	for _, role := range pki.ListRoles() {
		rollBacks = append(rollBacks, saveDirectory(t, c.layout.GetRoleDirectory(role)))
	}
	c = startCluster(t, c.binary, c.layout, c.stages)
	c.addCell(grownFile)
	key := findMovingKey("new")
	expected := c.submit(key, true)
	c.kill()
	for _, rollBack := range rollBacks {
		rollBack()
	}

	expectFailure(t, "needs --cluster-dir, --config and a --cell-count", c.binary, "recover", "--data-dir", c.layout.GetDataDirectory(survivorName), "--accept-data-loss")
	expectFailure(t, "the cluster file lists 2 cells", c.binary, c.listRecoverArguments(survivorName, grownFile, 1)...)
	expectFailure(t, "topology.json lists 1 cells", c.binary, c.listRecoverArguments(survivorName, writeClusterFile(t, nil), 2)...)
	runCommand(t, c.binary, c.listRecoverArguments(survivorName, grownFile, 2)...)
	c.startLogNodes(survivorName)
	c.startGateway()
	c.waitUntilKeyIsHeldBack(key)

	c.removeData("log-0-2", "log-0-3")
	c.kill()
	c = startCluster(t, c.binary, c.layout, c.stages)
	runCommand(t, c.binary, c.addAdminFlags("cell", "add", "--config", grownFile)...)
	require.Equal(t, expected, c.submit(key, true))
	require.Len(t, filterExecutions(c.stages.listExecutions(), stageNames[0], key), 1)
}

func TestRecoveredCellServesEveryKeyBesideACellThatWasNeverAdded(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	c.kill()
	c = c.recoverFirstCell(writeClusterFile(t, nil), 1)
	output := provision.Layout(t.TempDir())
	runCommand(t, c.binary, c.addAdminFlags("cell", "init", "--config", grownFile, "--output-dir", string(output))...)
	c.installTopology(string(output), pki.ListRoles()...)
	c.stop("log-0-")
	c.startLogNodes("log-0-1", "log-0-2", "log-0-3")
	key := findMovingKey("new")
	expected := c.submit(key, true)

	c.startPreparedCell(output)
	testwait.Until(t, "the cell is added", func() bool {
		return exec.CommandContext(t.Context(), c.binary, c.addAdminFlags("cell", "add", "--config", grownFile)...).Run() == nil
	})
	require.Equal(t, expected, c.submit(key, true))
}

func TestCellThatARecoveryCountedCanStillBeAdded(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	output := provision.Layout(t.TempDir())
	runCommand(t, c.binary, c.addAdminFlags("cell", "init", "--config", grownFile, "--output-dir", string(output))...)
	c.startPreparedCell(output)
	c.kill()
	c = c.recoverFirstCell(grownFile, 2)
	key := findMovingKey("new")
	c.waitUntilKeyIsHeldBack(key)
	testwait.Until(t, "the cell is added", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		return exec.CommandContext(ctx, c.binary, c.addAdminFlags("cell", "add", "--config", grownFile)...).Run() == nil
	})
	c.submit(key, true)
}

func TestNoKeyMovesUntilEveryMemberHasConfirmedTheRegistration(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	output := provision.Layout(t.TempDir())
	runCommand(t, c.binary, c.addAdminFlags("cell", "init", "--config", grownFile, "--output-dir", string(output))...)
	c.startPreparedCell(output)
	topology, err := config.LoadNode(c.layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	testwait.Until(t, "the cell is registered", func() bool {
		_, err := control.UpdateChain(c.newContext(), c.admin.Admin(), false, func(chain *pb.Chain) error {
			chain.AddedCells = []*pb.AddedCell{{Addresses: topology.Cells[1].ListAddresses()}}
			return nil
		})
		return err == nil
	})
	c.stop(survivorName)
	testwait.Until(t, "the addition waits for the stopped member", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		err := control.AddCell(ctx, c.admin.Conn(), topology.Cells, func(string) {})
		require.Error(t, err)
		return strings.Contains(err.Error(), "wait for the log nodes")
	})
	require.Zero(t, c.fetchChain(0).CountActiveAddedCells())
	c.startNode(pki.RoleLog, survivorName, "--data-dir", c.layout.GetDataDirectory(survivorName))
	require.NoError(t, control.AddCell(c.newContext(), c.admin.Conn(), topology.Cells, func(string) {}))
}

func TestCellInitChecksTheMembersAndCanFollowARegistrationOfEmptyNodes(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	buildInit := func(file, output string) []string {
		return c.addAdminFlags("cell", "init", "--config", file, "--output-dir", output)
	}
	expectFailure(t, `lacks the cell's log node "log-0-3"`, c.binary, buildInit(editClusterFile(t, grownFile, "log-0-3", "replaced"), t.TempDir())...)
	output := t.TempDir()
	runCommand(t, c.binary, buildInit(grownFile, output)...)
	c.installTopology(output, pki.RoleLog)
	for _, name := range []string{"log-1-1", "log-1-2", "log-1-3"} {
		c.startNode(pki.RoleLog, name, "--data-dir", c.layout.GetDataDirectory(name))
	}
	testwait.Until(t, "the cell is registered", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // the command waits for a leader of the new cell
		defer cancel()
		require.Error(t, exec.CommandContext(ctx, c.binary, c.addAdminFlags("cell", "add", "--config", grownFile)...).Run())
		return len(c.fetchChain(0).AddedCells) > 0
	})
	runCommand(t, c.binary, buildInit(grownFile, t.TempDir())...)
}

func TestRecoverWithoutItsFlagChangesNoLedgerFile(t *testing.T) {
	t.Parallel()
	c, _ := startGrowingCluster(t, "24h")
	c.kill()
	dataDirectory := c.layout.GetDataDirectory(survivorName)
	listFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(datadir.GetLedgerDirectory(dataDirectory), "*", "*"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		return paths
	}
	expected := listFiles()
	runCommand(t, c.binary, "recover", "--data-dir", dataDirectory)
	require.Equal(t, expected, listFiles())
}

func TestRecoverKeepsTheOwnerAndTheModesOfTheDataDirectory(t *testing.T) {
	t.Parallel()
	c, _ := startGrowingCluster(t, "24h")
	c.kill()
	dataDirectory, owner := c.layout.GetDataDirectory(survivorName), strconv.Itoa(cmp.Or(os.Geteuid(), 65532)) // root gives it to a service user
	logDirectory, otherDisk := filepath.Join(dataDirectory, "raft"), filepath.Join(string(c.layout), "other-disk")
	require.NoError(t, os.Rename(logDirectory, otherDisk))
	require.NoError(t, os.Symlink(otherDisk, logDirectory))
	arguments := c.listRecoverArguments(survivorName, writeClusterFile(t, nil), 1)
	runCommand(t, "chown", "-R", owner, filepath.Dir(string(c.layout)))
	unrelatedPath := filepath.Join(string(c.layout), "unrelated")
	require.NoError(t, os.WriteFile(unrelatedPath, nil, 0o600))
	expectFailure(t, "no such file", c.binary, "recover", "--data-dir", string(c.layout))
	assert.Empty(t, runCommand(t, "find", unrelatedPath, "!", "-uid", strconv.Itoa(os.Geteuid())), "a wrong --data-dir changed an owner")
	runCommand(t, "sh", append([]string{"-c", `umask 022; exec "$0" "$@"`, c.binary}, arguments...)...)
	assert.Empty(t, runCommand(t, "find", string(c.layout), "-name", config.TopologyFileName, "!", "-uid", owner), "another owner of a topology")
	assert.Empty(t, runCommand(t, "find", "-L", dataDirectory, "!", "-uid", owner), "another owner")
	assert.Empty(t, runCommand(t, "find", "-L", dataDirectory, "-perm", "/077"), "accessible to other users")
}

func TestRecoverKeepsTheOwnerOfALogOnAVolumeOfRoot(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can change an owner")
	}
	c, _ := startGrowingCluster(t, "24h")
	c.kill()
	dataDirectory := c.layout.GetDataDirectory(survivorName)
	logDirectory := filepath.Join(dataDirectory, "raft")
	runCommand(t, "chown", "-R", "65532:65532", filepath.Dir(string(c.layout)))
	require.NoError(t, os.Chown(logDirectory, 0, 2000))
	require.NoError(t, os.Chmod(logDirectory, 0o770))
	require.NoError(t, os.Mkdir(filepath.Join(logDirectory, "lost+found"), 0o700))
	runCommand(t, c.binary, c.listRecoverArguments(survivorName, writeClusterFile(t, nil), 1)...)
	assert.Empty(t, runCommand(t, "find", dataDirectory, "-type", "f", "!", "-uid", "65532"))
}

func TestRestoredCellServesEveryKeyBesideACellThatWasNeverAdded(t *testing.T) {
	t.Parallel()
	c, _ := startGrowingCluster(t, "24h")
	addresses, output := reserveAddresses(t, 6), t.TempDir()
	c, _ = c.restoreBackup(c.takeBackup(), writeClusterFile(t, addresses[:3]))
	runCommand(t, c.binary, c.addAdminFlags("cell", "init", "--config", writeClusterFile(t, addresses), "--output-dir", output)...)
	c.installTopology(output, pki.RoleLog)
	for _, name := range []string{"log-0-1", "log-0-2", "log-0-3"} {
		c.stop(name)
		c.startNode(pki.RoleLog, name, "--data-dir", c.layout.GetDataDirectory(name))
	}
	c.submit(findMovingKey("new"), true)
}
