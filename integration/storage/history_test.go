//go:build linux

package storage

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/internal/sys/testxfail"
)

// reconnectTime is longer than a gateway needs to dial a log node again.
const reconnectTime = 2 * time.Second

// topologyReloadTime is the time within which running nodes read topology.json, according to the operations guide.
const topologyReloadTime = 2 * time.Second

func (c *cluster) startLogNodes(names ...string) {
	for _, name := range names {
		c.startNode(pki.RoleLog, name, "--data-dir", c.layout.GetDataDirectory(name))
	}
}

func (c *cluster) startGateway() {
	c.startNode(pki.RoleGateway, "gateway", "--listen", strings.TrimPrefix(c.url, "http://"))
}

func (c *cluster) removeData(names ...string) {
	for _, name := range names {
		require.NoError(c.t, os.RemoveAll(c.layout.GetDataDirectory(name)))
	}
}

// copyRoleDirectories returns a layout that later changes of the topology do not reach.
func (c *cluster) copyRoleDirectories() provision.Layout {
	copied := provision.Layout(c.t.TempDir())
	for _, role := range pki.ListRoles() {
		require.NoError(c.t, os.CopyFS(copied.GetRoleDirectory(role), os.DirFS(c.layout.GetRoleDirectory(role))))
		require.NoError(c.t, os.Chmod(filepath.Join(copied.GetRoleDirectory(role), config.CredentialsFileName), 0o600))
	}
	return copied
}

// waitForMemberStatus asks the members directly, with the topology of layout.
func (c *cluster) waitForMemberStatus(layout provision.Layout, expectedText string) {
	testwait.Until(c.t, "the members' status has "+expectedText, func() bool {
		command := exec.CommandContext(c.t.Context(), c.binary, "member", "status", "--gateway-dir", layout.GetRoleDirectory(pki.RoleGateway))
		output, _ := command.CombinedOutput() // it fails for a cell without a leader
		return strings.Contains(string(output), expectedText)
	})
}

// startFormerMembers recovers the cell, lets it finish the key "recovered", and then runs only the two members that were given up.
func startFormerMembers(t *testing.T) (c *cluster, former provision.Layout) {
	c, _ = startGrowingCluster(t, "24h")
	c.submit("first", true)
	former = c.copyRoleDirectories()
	c.stop("log-")
	runCommand(t, c.binary, c.listRecoverArguments(survivorName, writeClusterFile(t, nil), 1)...)
	c.startLogNodes(survivorName)
	c.submit("recovered", true)
	c.stop(survivorName)
	for _, name := range []string{"log-0-2", "log-0-3"} {
		dataFlags := []string{"--name", name, "--data-dir", c.layout.GetDataDirectory(name)}
		expectFailure(t, "move this node's data directory aside", c.binary, append([]string{"log", "--cluster-dir", c.layout.GetRoleDirectory(pki.RoleLog)}, dataFlags...)...)
		c.startProcess(name, append([]string{"log", "--cluster-dir", former.GetRoleDirectory(pki.RoleLog)}, dataFlags...)...)
	}
	c.waitForMemberStatus(former, "follower")
	return c, former
}

func TestRestartedGatewayRefusesTheMembersThatARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	c, _ := startFormerMembers(t)
	c.stop("gateway")
	c.startGateway()
	testwait.Until(t, "the gateway answers", func() bool { return c.readKey("recovered") != "" })
	for end := time.Now().Add(reconnectTime); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		require.Contains(t, c.readKey("recovered"), pb.CodeUnavailable)
	}
	c.waitForMemberStatus(c.layout, "Give every node the topology.json that the last recovery wrote")
}

func TestFormerMembersExitOnceTheyReachTheRecoveredNode(t *testing.T) {
	t.Parallel()
	c, _ := startFormerMembers(t)
	c.startLogNodes(survivorName)
	for _, name := range []string{"log-0-2", "log-0-3"} {
		process := c.processes[name]
		delete(c.processes, name)
		timeout := time.AfterFunc(callTimeout/2, func() { _ = process.Process.Kill() })
		require.EqualError(t, process.Wait(), "exit status 1", name)
		timeout.Stop()
	}
	require.Contains(t, c.submit("recovered", true).Result, stageNames[0])
}

// Workers refuse the former members, so a stage that one of them dispatches stops for every cell.
func TestFormerMembersDispatchNoStageOfAnotherCell(t *testing.T) {
	t.Parallel()
	for name, keepsRunning := range map[string]bool{"restarted": false, "running throughout": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, grownFile := startGrowingCluster(t, "24h")
			c.addCell(grownFile)
			// listHosts returns nil while cell 0 has no leader.
			listHosts := func() (names []string) {
				status, _ := c.admin.Admin().GetStatus(c.newContext(), &pb.GetStatusRequest{})
				for _, stage := range status.GetStages() {
					for _, shard := range stage.Shards {
						names = append(names, shard.Name)
					}
				}
				return names
			}
			isFormer := func(name string) bool { return name == "log-1-2" || name == "log-1-3" }
			former := c.copyRoleDirectories()
			startFormer := func() {
				for _, name := range []string{"log-1-2", "log-1-3"} {
					c.startProcess(name, "log", "--cluster-dir", former.GetRoleDirectory(pki.RoleLog), "--name", name, "--data-dir", c.layout.GetDataDirectory(name))
				}
				node, err := config.LoadNode(former.GetRoleDirectory(pki.RoleLog))
				require.NoError(t, err)
				started := config.Cell{Members: node.Cells[1].Members[1:]}
				testwait.Until(t, "they listen", func() bool { return localcluster.CheckListening(t.Context(), started) == nil })
			}
			c.stop("log-1-")
			if keepsRunning {
				startFormer()
				testwait.Until(t, "they dispatch a stage", func() bool { return slices.ContainsFunc(listHosts(), isFormer) })
			}
			runCommand(t, c.binary, c.listRecoverArguments("log-1-1", grownFile, 2)...)
			testwait.Until(t, "they dispatch no stage", func() bool {
				names := listHosts()
				return len(names) > 0 && !slices.ContainsFunc(names, isFormer)
			})
			if !keepsRunning {
				time.Sleep(topologyReloadTime)
				startFormer()
			}
			for end := time.Now().Add(2 * reconnectTime); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
				require.False(t, slices.ContainsFunc(listHosts(), isFormer))
			}
		})
	}
}

func TestRunningNodesReturnToTheFormerMembersWithTheirTopology(t *testing.T) {
	t.Parallel()
	c, former := startFormerMembers(t)
	c.installTopology(former.GetRoleDirectory(pki.RoleLog), pki.ListRoles()...)
	expectFailure(t, "another history", c.binary,
		"log", "--cluster-dir", c.layout.GetRoleDirectory(pki.RoleLog), "--name", survivorName, "--data-dir", c.layout.GetDataDirectory(survivorName))
	c.removeData(survivorName)
	c.startLogNodes(survivorName)
	c.submit("returned", true)
	require.Contains(t, c.readKey("first"), "succeeded")
	require.Contains(t, c.readKey("recovered"), pb.CodeNotFound)
}

// returnAfterAddition recovers cell 0, finishes request in a cell that it adds, and returns to the former members, which keep their topology.
// The gateway is stopped unless keepsGateway is set. Its file in c.layout is the current one, and that in former predates the recovery.
func returnAfterAddition(t *testing.T, keepsGateway bool) (c *cluster, former provision.Layout, grownFile string, request client.Request, original outcome) {
	c, grownFile = startGrowingCluster(t, "24h")
	c.submit("first", true)
	former = c.copyRoleDirectories()
	c.stop("log-")
	runCommand(t, c.binary, c.listRecoverArguments(survivorName, writeClusterFile(t, nil), 1)...)
	memberNames := []string{survivorName, "log-0-2", "log-0-3"}
	for _, name := range memberNames[1:] {
		require.NoError(t, os.Rename(c.layout.GetDataDirectory(name), filepath.Join(string(former), name)))
	}
	c.startLogNodes(memberNames...)
	c.submit("recovered", true)
	c.addCell(grownFile)
	key := findMovingKey("added")
	request = client.Request{Stream: selectStream(key), Key: key, Payload: buildPayload(key), Resend: true, StartedAt: time.Now()}
	original = c.submit(key, true)

	if !keepsGateway {
		c.stop("gateway")
	}
	c.stop("log-0-")
	c.removeData(memberNames...)
	for _, name := range memberNames[1:] {
		require.NoError(t, os.Rename(filepath.Join(string(former), name), c.layout.GetDataDirectory(name)))
	}
	formerNode, err := config.LoadNode(former.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	node, err := config.LoadNode(c.layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	node.HistoryIDs[0] = formerNode.HistoryIDs[0]
	require.NoError(t, provision.WriteTopologyFile(node.Directory, node.Topology))
	c.installTopology(node.Directory, pki.ListRoles()...)
	for _, name := range memberNames {
		c.startProcess(name, "log", "--cluster-dir", formerNode.Directory, "--name", name, "--data-dir", c.layout.GetDataDirectory(name))
	}
	return c, former, grownFile, request, original
}

// resendUntilAnswered returns once request has an outcome, or is held back until its cell is added again.
func (c *cluster) resendUntilAnswered(request client.Request) {
	testwait.Until(c.t, "the resend is answered", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), reconnectTime)
		defer cancel()
		answer, _ := c.Submit(ctx, request)
		return answer.Status == client.StatusSucceeded || answer.RequestID == nil && strings.Contains(c.readKey(request.Key), "vireo cell add")
	})
}

func TestFormerMembersLearnOfAnAddedCellFromAGateway(t *testing.T) {
	t.Parallel()
	checkReturnAfterAddition(t, false)
}

func TestFormerMembersLearnOfAnAddedCellFromARunningGateway(t *testing.T) {
	t.Parallel()
	checkReturnAfterAddition(t, true)
}

func checkReturnAfterAddition(t *testing.T, keepsGateway bool) {
	c, _, grownFile, request, original := returnAfterAddition(t, keepsGateway)
	if !keepsGateway {
		c.startGateway()
	}
	c.waitUntilKeyIsHeldBack(request.Key)
	c.resendUntilAnswered(request)
	testwait.Until(t, "the cell is added", func() bool {
		return exec.CommandContext(t.Context(), c.binary, c.addAdminFlags("cell", "add", "--config", grownFile)...).Run() == nil
	})
	require.Equal(t, original, c.submit(request.Key, true))
	require.Len(t, filterExecutions(c.stages.listExecutions(), stageNames[0], request.Key), 1)
}

func TestReturnRunsNoKeyAgainIfTheGatewaysTopologyPredatesTheRecoveryToo(t *testing.T) {
	t.Parallel()
	c, former, _, request, _ := returnAfterAddition(t, false)
	c.installTopology(former.GetRoleDirectory(pki.RoleGateway), pki.RoleGateway)
	c.startGateway()
	c.resendUntilAnswered(request)
	testxfail.ExpectFailure(t, "NLA3", func(t assert.TestingT) {
		assert.Len(t, filterExecutions(c.stages.listExecutions(), stageNames[0], request.Key), 1)
	})
}

func TestRunningGatewayLeavesTheFormerMembersWhenItsTopologyChanges(t *testing.T) {
	t.Parallel()
	c, _ := startGrowingCluster(t, "24h")
	c.submit("first", true)
	c.stop(survivorName)
	recovered := &cluster{t: t, layout: c.copyRoleDirectories()}
	require.NoError(t, os.CopyFS(recovered.layout.GetDataDirectory(survivorName), os.DirFS(c.layout.GetDataDirectory(survivorName))))
	runCommand(t, c.binary, recovered.listRecoverArguments(survivorName, writeClusterFile(t, nil), 1)...)
	c.submit("second", true)
	c.installTopology(recovered.layout.GetRoleDirectory(pki.RoleLog), pki.RoleGateway)
	testwait.Until(t, "the gateway has closed its links", func() bool { return strings.Contains(c.readKey("first"), pb.CodeUnavailable) })
}

func TestOneOfTwoCellsIsRecoveredTwiceAndThenRestored(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	c.addCell(grownFile)
	expected := map[string]outcome{}
	submitKeys := func(prefix string) {
		for _, key := range []string{findMovingKey(prefix), prefix + "-a", prefix + "-b", prefix + "-c"} {
			expected[key] = c.submit(key, true)
		}
		for key, previous := range expected {
			require.Equal(t, previous, c.submit(key, true))
		}
	}
	submitKeys("original")
	for round, survivor := range []string{"log-1-1", "log-1-2"} {
		testwait.Until(t, "every member has caught up", func() bool {
			return exec.CommandContext(t.Context(), c.binary, c.addAdminFlags("status", "--safe-to-stop", "log-1-3")...).Run() == nil
		})
		c.stop("log-1-")
		runCommand(t, c.binary, c.listRecoverArguments(survivor, grownFile, 2)...)
		c.removeData([]string{"log-1-2", "log-1-1"}[round], "log-1-3")
		c.startLogNodes("log-1-1", "log-1-2", "log-1-3")
		submitKeys(survivor)
	}
	node, err := config.LoadNode(c.layout.GetRoleDirectory(pki.RoleWorker))
	require.NoError(t, err)
	feed, err := c.admin.Feed(1).GetStatus(c.newContext())
	require.NoError(t, err)
	require.Equal(t, map[int]uint64{1: feed.GetLastHistoryID()}, node.HistoryIDs)

	c, _ = c.restoreBackup(c.takeBackup(), editClusterFile(t, writeClusterFile(t, reserveAddresses(t, 6)), "87600h", "24h"))
	submitKeys("restored")
	feed, err = c.admin.Feed(1).GetStatus(c.newContext())
	require.NoError(t, err)
	require.Len(t, feed.ListHistories(), 4)
}
