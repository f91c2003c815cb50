package cell_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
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
					require.NoError(t, raftlog.ForceRecovery(datadir.GetLogDirectory(dataDirectory), nil, 0))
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

func TestRecoveredCellHoldsBackTheKeysOfTheAddedCellsThatItsEntryStates(t *testing.T) {
	c := startCell(t, "none")
	c.connectGateway()
	readCode := func(isMoved bool) string {
		key, fence := "k", slot.Fence{OriginalCellCount: 1, CellCount: 2}
		for fence.Excludes(slot.Hash(streamName, key)) != isMoved {
			key += "k"
		}
		return c.connectGateway().call(modeGet, key, "").Error.GetCode()
	}
	// The second recovery corrects the count of the first.
	for _, recovery := range []struct {
		addedCellCount uint32
		expectedCode   string
	}{{1, pb.CodeUnavailable}, {0, pb.CodeNotFound}} {
		c.stop()
		entry := ledger.NewDataLossEntry(time.Now())
		entry.MinAddedCellCount = recovery.addedCellCount
		data, err := entry.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, raftlog.ForceRecovery(datadir.GetLogDirectory(c.layout.GetDataDirectory(c.name)), nil, 0, data))
		for range 2 { // the second start reads the count from the ledger's state
			c.stop()
			c.start()
			require.Equal(t, recovery.expectedCode, readCode(true))
			require.Equal(t, pb.CodeNotFound, readCode(false))
		}
	}
}

func TestFormerMembersHoldBackTheKeysOfACellThatWasListedInAnotherHistory(t *testing.T) {
	c := startCell(t, "none")
	key, fence := "k", slot.Fence{OriginalCellCount: 1, CellCount: 2}
	for !fence.Excludes(slot.Hash(streamName, key)) {
		key += "k"
	}
	topology := c.loadRole(pki.RoleLog).Topology
	topology.Cells = append(topology.Cells, config.Cell{Members: []config.Member{{Name: "added", Address: "127.0.0.1:1"}}})
	topology.AddedCellCount = 1
	for listingHistoryID, expectedCode := range map[uint64]string{topology.HistoryIDs[0]: pb.CodeNotFound, 7: pb.CodeUnavailable} {
		c.stop()
		topology.ListingHistoryIDs = map[int]uint64{0: listingHistoryID}
		require.NoError(t, provision.WriteTopologyFile(c.layout.GetRoleDirectory(pki.RoleLog), topology))
		c.start()
		require.Equal(t, expectedCode, c.connectGateway().call(modeGet, key, "").Error.GetCode())
	}
}

func TestRecoveredNodeAnnouncesItsNewAddress(t *testing.T) {
	members := startMembers(t, 3, "none")
	survivor := waitForLeader(members)
	for _, member := range members {
		member.stop()
	}
	require.NoError(t, raftlog.ForceRecovery(datadir.GetLogDirectory(survivor.layout.GetDataDirectory(survivor.name)), nil, 0))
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
