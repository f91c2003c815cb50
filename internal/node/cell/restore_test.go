package cell_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/testwait"
)

func TestRequestIDsDoNotRecurAfterARestoreFromACopy(t *testing.T) {
	for name, isForced := range map[string]bool{"plain copy": false, "forced recovery": true} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, "none")
			c.stop()
			dataDirectory, copyDirectory := c.layout.GetDataDirectory(c.name), t.TempDir()
			require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
			var ids []string
			for _, key := range []string{"first", "second"} {
				require.NoError(t, os.RemoveAll(dataDirectory))
				require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(copyDirectory)))
				if isForced {
					require.NoError(t, raftlog.ForceRecovery(datadir.GetLogDirectory(dataDirectory), nil))
				}
				c.start()
				gateway := c.connectGateway()
				submission := gateway.newSubmission(modeAccept, key, "payload")
				gateway.send(submission)
				ids = append(ids, gateway.receiveReply(submission).RequestId.Format())
				c.stop()
			}
			require.NotEqual(t, ids[0], ids[1])
		})
	}
}

func TestRecoveredCellWaitsForAddedCellsToConnect(t *testing.T) {
	c := startCell(t, "none")
	c.connectGateway()
	c.stop()
	entry, err := ledger.NewDataLossEntry(time.Now()).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, raftlog.ForceRecovery(datadir.GetLogDirectory(c.layout.GetDataDirectory(c.name)), nil, entry))
	startedAt := time.Now()
	c.start()
	gateway := c.connectGateway()
	testwait.Until(t, "the key is absent", func() bool { return gateway.call(modeGet, "key", "").Error.GetCode() == pb.CodeNotFound })
	require.Greater(t, time.Since(startedAt), 3*time.Second, "a node of another cell needs over 1 s to dial again")
}

func TestRecoveredCellHoldsBackTheKeysOfACellThatOnlyAGatewayKnows(t *testing.T) {
	c := startCell(t, "none")
	c.connectGateway()
	c.stop()
	entry, err := ledger.NewDataLossEntry(time.Now()).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, raftlog.ForceRecovery(datadir.GetLogDirectory(c.layout.GetDataDirectory(c.name)), nil, entry))
	c.start()
	testwait.Until(t, "the wait for added cells has ended", c.node.KnowsAddedCells)
	readCode := func(isMoved bool) string {
		key, fence := "k", slot.Fence{OriginalCellCount: 1, CellCount: 2}
		for fence.Excludes(slot.Hash(streamName, key)) != isMoved {
			key += "k"
		}
		return c.connectGateway().call(modeGet, key, "").Error.GetCode()
	}
	c.connectGatewayWithAddedCells(1)
	require.Equal(t, pb.CodeNotFound, readCode(true), "the gateway connected after the wait")

	c.node.SetKnowsAddedCells(false)
	c.node.RecordEmptyMemberReport()
	c.connectGatewayWithAddedCells(1)
	c.node.SetKnowsAddedCells(true)
	require.Equal(t, pb.CodeUnavailable, readCode(true))
	require.Equal(t, pb.CodeNotFound, readCode(false))
}

func TestRecoveredNodeAnnouncesItsNewAddress(t *testing.T) {
	members := startMembers(t, 3, "none")
	survivor := waitForLeader(members)
	for _, member := range members {
		member.stop()
	}
	require.NoError(t, raftlog.ForceRecovery(datadir.GetLogDirectory(survivor.layout.GetDataDirectory(survivor.name)), nil))
	ports := new(localcluster.PortSet)
	t.Cleanup(ports.ReleaseAll)
	newAddress, err := ports.ReserveAny()
	require.NoError(t, err)
	path := filepath.Join(survivor.layout.GetRoleDirectory(pki.RoleLog), "topology.json")
	topology, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(topology), survivor.address+`"`, newAddress+`"`)), 0o600))
	survivor.address = newAddress
	survivor.start()

	link := survivor.dial(pki.RoleGateway, transport.ChannelGateway, &wire.FromGateway{Hello: &wire.GatewayHello{CellCount: 1}})
	var message *wire.ToGateway
	for !message.GetLeadership().GetLeading() {
		message = new(wire.ToGateway)
		require.NoError(t, link.Receive(message))
	}
	require.Contains(t, message.Leadership.MemberAddresses, newAddress)
}

func TestRestartedMemberOfARecoveredCellLearnsOfAddedCellsFromTheOthers(t *testing.T) {
	members := startMembers(t, 3, "none")
	survivor := waitForLeader(members)
	for _, member := range members {
		member.stop()
	}
	entry, err := ledger.NewDataLossEntry(time.Now()).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, raftlog.ForceRecovery(datadir.GetLogDirectory(survivor.layout.GetDataDirectory(survivor.name)), nil, entry))
	survivor.start()
	gateway := survivor.connectGateway()
	testwait.Until(t, "the key is absent", func() bool { return gateway.call(modeGet, "key", "").Error.GetCode() == pb.CodeNotFound })

	restarted := without(members, survivor)[0]
	require.NoError(t, os.RemoveAll(restarted.layout.GetDataDirectory(restarted.name)))
	testwait.Until(t, "a start needs less than the timeout", func() bool {
		restarted.stop()
		startedAt := time.Now()
		restarted.start()
		testwait.Until(t, "the member knows the added cells", restarted.node.KnowsAddedCells)
		return time.Since(startedAt) < cell.AddedCellConnectTimeout
	})
}

func TestMemberWithoutALogDoesNotVouchForTheAddedCells(t *testing.T) {
	members := startMembers(t, 3, "none")
	for _, member := range members {
		member.stop()
	}
	wiped := members[0]
	require.NoError(t, os.RemoveAll(wiped.layout.GetDataDirectory(wiped.name)))
	wiped.start()
	time.Sleep(cell.AddedCellConnectTimeout + time.Second)
	require.False(t, wiped.node.KnowsAddedCells())
}
