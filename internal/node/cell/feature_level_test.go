package cell_test

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/sys/testwait"
)

const adminPollInterval = 10 * time.Millisecond

func (c *testCell) connectControl() *grpc.ClientConn {
	conn, err := control.NewLogNodeConn(transport.Dialer{Credentials: c.loadRole(pki.RoleGateway).Credentials}, c.address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// connectAdmin returns the index of the leader among members, and its control plane.
func connectAdmin(t *testing.T, members ...*testCell) (leaderIndex int, admin pb.AdminClient) {
	var clients []pb.AdminClient
	for _, member := range members {
		clients = append(clients, pb.NewAdminClient(member.connectControl()))
	}
	require.Eventually(t, func() bool {
		leaderIndex = (leaderIndex + 1) % len(clients)
		_, err := clients[leaderIndex].GetChain(t.Context(), &pb.GetChainRequest{})
		return err == nil
	}, linkTimeout, adminPollInterval)
	return leaderIndex, clients[leaderIndex]
}

// applyFeatureLevel returns the cell's new level.
func applyFeatureLevel(t *testing.T, admin pb.AdminClient, level uint32) (uint32, error) {
	chain, err := admin.GetChain(t.Context(), &pb.GetChainRequest{})
	if err != nil {
		return 0, err
	}
	chain.Version++
	chain.FeatureLevel = level
	chain, err = admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: chain})
	return chain.GetFeatureLevel(), err
}

func (c *testCell) dialAsOlderBuild(role pki.Role, address string, channel transport.Channel) (net.Conn, error) {
	dialer := transport.Dialer{Credentials: c.loadRole(role).Credentials, Name: "old-" + string(role), FeatureLevel: feature.Base}
	return dialer.Dial(c.t.Context(), address, channel)
}

func TestFeatureLevelRisesOnlyAfterTheLastOlderNodeAndNeverFalls(t *testing.T) {
	c := startCell(t, "none")
	_, admin := connectAdmin(t, c)
	credentials := c.loadRole(pki.RoleDispatcher).Credentials
	mux, err := transport.Listen("127.0.0.1:0", credentials, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer mux.Close()
	dispatcher := transport.Dialer{Credentials: credentials, Address: mux.Addr().String()}
	connection, err := dispatcher.Dial(t.Context(), c.address, transport.ChannelDispatch)
	require.NoError(t, err)
	defer transport.NewLink(connection).Close()
	_, err = connection.Read(make([]byte, 1)) // the log node serves only callers that it has recorded
	require.NoError(t, err)

	// The log node has no connection of this worker.
	worker, err := c.dialAsOlderBuild(pki.RoleWorker, dispatcher.Address, transport.ChannelWorker)
	require.NoError(t, err)
	defer worker.Close()
	accepted, err := mux.Listener(transport.ChannelWorker).Accept()
	require.NoError(t, err)
	_, err = applyFeatureLevel(t, admin, feature.Supported)
	require.ErrorContains(t, err, `node "old-worker" supports feature level 1`)
	_, err = applyFeatureLevel(t, admin, feature.Base)
	require.NoError(t, err, "other changes stay possible during an upgrade")

	require.NoError(t, accepted.Close())
	_, err = applyFeatureLevel(t, admin, feature.Supported)
	require.NoError(t, err)
	level, err := applyFeatureLevel(t, admin, 0)
	require.NoError(t, err)
	require.Equal(t, feature.Supported, level)

	_, err = c.dialAsOlderBuild(pki.RoleWorker, c.address, transport.ChannelWorker)
	require.ErrorContains(t, err, `node "old-worker" supports feature level 1`)
	c.restart()
	_, err = c.dialAsOlderBuild(pki.RoleGateway, c.address, transport.ChannelGateway)
	require.ErrorContains(t, err, `node "old-gateway" supports feature level 1`)
}

func TestEveryMemberMustConfirmAFeatureLevel(t *testing.T) {
	members := startMembers(t, 3, "none")
	leaderIndex, admin := connectAdmin(t, members...)
	_, err := applyFeatureLevel(t, admin, feature.Supported+1)
	require.ErrorContains(t, err, "supports feature level")

	stopped := members[(leaderIndex+1)%len(members)]
	stopped.stop()
	_, err = applyFeatureLevel(t, admin, feature.Supported)
	require.ErrorContains(t, err, `node "`+stopped.name+`" must confirm feature level`)
}

func TestOlderReaderIsRefusedOnlyAfterASettingChangesTheFeeds(t *testing.T) {
	c := startCell(t, "none")
	_, admin := connectAdmin(t, c)
	feed := pb.NewFeedClient(c.connectControl())
	_, err := feed.ReadFeed(t.Context(), &pb.ReadFeedRequest{})
	require.NoError(t, err)

	chain, err := admin.GetChain(t.Context(), &pb.GetChainRequest{})
	require.NoError(t, err)
	chain.Version++
	chain.ObjectStore = &pb.ObjectStore{Url: "file://" + t.TempDir(), MaxPayloadBytes: 1 << 20, SweepIntervalUs: time.Minute.Microseconds()}
	_, err = admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: chain})
	require.NoError(t, err)

	_, err = feed.ReadFeed(t.Context(), &pb.ReadFeedRequest{FeatureLevel: feature.Base})
	require.ErrorContains(t, err, "the reader of the feed supports feature level 1")
	_, err = feed.ReadFeed(t.Context(), &pb.ReadFeedRequest{FeatureLevel: feature.Uploads})
	require.NoError(t, err)
}

func TestRaisingTheFeatureLevelClosesOlderConnections(t *testing.T) {
	c := startCell(t, "none")
	mux, err := transport.Listen("127.0.0.1:0", c.loadRole(pki.RoleLog).Credentials, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer mux.Close()
	worker, err := c.dialAsOlderBuild(pki.RoleWorker, mux.Addr().String(), transport.ChannelWorker)
	require.NoError(t, err)
	defer worker.Close()
	accepted, err := mux.Listener(transport.ChannelWorker).Accept()
	require.NoError(t, err)
	defer accepted.Close()

	mux.RequireFeatureLevel(feature.Supported)
	require.NoError(t, worker.SetReadDeadline(time.Now().Add(linkTimeout)))
	_, err = worker.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	assert.Empty(t, mux.ListCallers())
}

func TestCopyRaisesTheFeatureLevelWhileAMinorityIsDown(t *testing.T) {
	members := startMembers(t, 3, "none")
	connectAdmin(t, members...)
	testwait.Until(t, "member 0 can stop", func() bool {
		leaderIndex, _ := connectAdmin(t, members...)
		safety, _ := pb.NewMembersClient(members[leaderIndex].connectControl()).CheckSafeToStop(t.Context(), &pb.CheckSafeToStopRequest{Name: members[0].name})
		return safety.GetSafe()
	})
	members[0].stop()
	var chain *pb.Chain
	var err error
	testwait.Until(t, "a leader decides on the copy", func() bool {
		_, admin := connectAdmin(t, members[1:]...)
		if chain, err = admin.GetChain(t.Context(), &pb.GetChainRequest{}); err == nil {
			chain.Version, chain.FeatureLevel = chain.Version+1, feature.Supported
			chain, err = admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: chain, IsCopy: true})
		}
		return err == nil || status.Code(err) == codes.FailedPrecondition
	})
	require.NoError(t, err)
	require.Equal(t, feature.Supported, chain.FeatureLevel)
}
