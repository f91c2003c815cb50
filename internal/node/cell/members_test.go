package cell_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

func TestLogNodeIsNotTakenForOneOfAnotherCell(t *testing.T) {
	c := startCell(t, "none")
	dialer := transport.Dialer{Credentials: c.loadRole(pki.RoleDispatcher).Credentials}
	_, err := dialer.RestrictToCell(1).Dial(t.Context(), c.address, transport.ChannelDispatch)
	require.ErrorContains(t, err, "belongs to cell 0")
	_, err = pb.NewMembersClient(c.connectControl()).GetMemberStates(t.Context(), &pb.GetMemberStatesRequest{Cell: 1})
	require.ErrorContains(t, err, "belongs to cell 0")
}

func TestReplacementAtAnAliasOfAMemberIsRefused(t *testing.T) {
	c := startCell(t, "none")
	connectAdmin(t, c)
	request := &pb.ReplaceMemberRequest{OldName: c.name, NewName: "new", NewAddress: strings.Replace(c.address, "127.0.0.1", "localhost", 1)}
	_, err := pb.NewMembersClient(c.connectControl()).ReplaceMember(t.Context(), request)
	require.ErrorContains(t, err, `belongs to log node "log-0"`)
}

func TestNodeOfAnotherRoleLendsNoZoneToAMemberOrAGateway(t *testing.T) {
	members := startMembers(t, 3, "none")
	leaderIndex, admin := connectAdmin(t, members...)
	leader := members[leaderIndex]
	leader.connectGateway()
	for role, channel := range map[pki.Role]transport.Channel{pki.RoleWorker: transport.ChannelWorker, pki.RoleDispatcher: transport.ChannelDispatch} {
		for _, name := range []string{"log-0", "log-1", "log-2", "gateway"} {
			dialer := transport.Dialer{Credentials: leader.loadRole(role).Credentials, Name: name, Zone: "other"}
			connection, err := dialer.Dial(t.Context(), leader.address, channel)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
	}
	var status *pb.CellStatus
	testwait.Until(t, "the gateway is listed", func() bool {
		status, _ = admin.GetStatus(t.Context(), &pb.GetStatusRequest{})
		return len(status.GetGateways()) > 0
	})
	for _, member := range status.Members {
		require.Empty(t, member.Zone, member.Name)
	}
	require.Empty(t, status.Zones)
}

func TestZoneOfAQuorumIsUnsafeDespiteAWorkerWithAMembersName(t *testing.T) {
	members := startMembers(t, 3, "none")
	for _, member := range members {
		member.stop()
		member.zone = "zone-of-" + member.name
		member.start()
	}
	leaderIndex, _ := connectAdmin(t, members...)
	leader, running, stopped := members[leaderIndex], members[(leaderIndex+1)%3], members[(leaderIndex+2)%3]
	stopped.stop()
	for range 8 {
		dialer := transport.Dialer{Credentials: leader.loadRole(pki.RoleWorker).Credentials, Name: running.name, Zone: leader.zone}
		connection, err := dialer.Dial(t.Context(), leader.address, transport.ChannelWorker)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
	}
	clients := []pb.MembersClient{pb.NewMembersClient(leader.connectControl()), pb.NewMembersClient(running.connectControl())}
	checkZone := func(zone string) (safety *pb.StopSafety) {
		for _, client := range clients { // the leader may have changed
			if safety, _ = client.CheckSafeToStop(t.Context(), &pb.CheckSafeToStopRequest{Zone: zone}); safety != nil {
				break
			}
		}
		return safety
	}
	testwait.Until(t, "the zone of the stopped member is safe", func() bool { return checkZone(stopped.zone).GetSafe() })
	var checks sync.WaitGroup
	var answerCount atomic.Int32
	for range 60 {
		checks.Go(func() {
			if safety := checkZone(running.zone); safety != nil {
				answerCount.Add(1)
				assert.False(t, safety.Safe)
			}
		})
	}
	checks.Wait()
	require.Positive(t, answerCount.Load())
}

func TestEveryMemberAnnouncesTheAddressesOfItsCell(t *testing.T) {
	for _, member := range startMembers(t, 3, "none") {
		link := member.dial(pki.RoleGateway, transport.ChannelGateway, &wire.FromGateway{Hello: &wire.GatewayHello{CellCount: 1}})
		for message := new(wire.ToGateway); len(message.Leadership.GetMemberAddresses()) < 3; {
			require.NoError(t, link.Receive(message))
		}
	}
}

func TestStatusOmitsADrainingGateway(t *testing.T) {
	c := startCell(t, "none")
	gateway := c.connectGateway()
	_, admin := connectAdmin(t, c)
	require.NoError(t, gateway.link.Write(&wire.FromGateway{Term: gateway.term, Demand: &wire.Demand{}, IsDraining: true}))
	gateway.submit("key", "payload") // the node reads a link in order
	status, err := admin.GetStatus(t.Context(), &pb.GetStatusRequest{})
	require.NoError(t, err)
	require.Empty(t, status.Gateways)
}

func TestSilentGatewayDoesNotMakeAnotherSafeToStop(t *testing.T) {
	c := startCell(t, "none")
	other := c.connectGateway()
	c.dial(pki.RoleGateway, transport.ChannelGateway, &wire.FromGateway{Hello: &wire.GatewayHello{Name: "stopping", CellCount: 1}})
	_, admin := connectAdmin(t, c)
	checkSafety := func() error {
		status, err := admin.GetStatus(t.Context(), &pb.GetStatusRequest{})
		require.NoError(t, err)
		return control.CheckSafeToStop(t.Context(), nil, []*pb.CellStatus{status}, "stopping")
	}
	testwait.Until(t, "a gateway that asks for credit counts", func() bool {
		require.NoError(t, other.link.Write(&wire.FromGateway{Term: other.term, Demand: &wire.Demand{}}))
		return checkSafety() == nil
	})
	var refusal error
	testwait.Until(t, "a silent gateway does not count", func() bool {
		refusal = checkSafety()
		return refusal != nil
	})
	require.ErrorContains(t, refusal, "no other gateway")
	other.submit("key", "payload") // its link is still open
}

func TestStoppingMemberIsNotCountedForAQuorum(t *testing.T) {
	members := startMembers(t, 3, "none")
	checkSafety := func(name string) (safety *pb.StopSafety) {
		testwait.Until(t, "a leader answers", func() bool {
			leaderIndex, _ := connectAdmin(t, members...)
			safety, _ = pb.NewMembersClient(members[leaderIndex].connectControl()).CheckSafeToStop(t.Context(), &pb.CheckSafeToStopRequest{Name: name})
			return safety != nil
		})
		return safety
	}
	testwait.Until(t, "a stop is safe", func() bool { return checkSafety(members[1].name).Safe })
	members[0].node.AnnounceStop()
	require.False(t, checkSafety(members[1].name).Safe)
}

func TestMemberRestartsAfterTheTopologyHasListedItsReplacement(t *testing.T) {
	c := startCell(t, "none")
	topology := c.loadRole(pki.RoleLog).Topology
	topology.Cells[0].Members[0] = config.Member{Name: "new", Address: "127.0.0.1:1"}
	require.NoError(t, c.layout.WriteTopology(topology))
	c.restart()
	c.connectGateway().submit("key", "payload")
}

func TestMembersThatTheTopologyOmitsAreAsked(t *testing.T) {
	members := startMembers(t, 3, "none")
	dialer := transport.Dialer{Credentials: members[0].loadRole(pki.RoleGateway).Credentials}
	testwait.Until(t, "a follower leads to both other members", func() bool {
		leaderIndex, _ := connectAdmin(t, members...)
		follower := members[(leaderIndex+1)%len(members)]
		listed := []config.Member{{Name: follower.name, Address: follower.address}}
		return len(control.AskMembers(t.Context(), dialer, listed, &pb.GetMemberStatesRequest{}).Members) == len(members)
	})
}

func TestLeaderDoesNotDialItsOwnAddress(t *testing.T) {
	c, ports := startCell(t, "none"), new(localcluster.PortSet)
	t.Cleanup(ports.ReleaseAll)
	address, err := ports.ReserveAny()
	require.NoError(t, err)
	topology := c.loadRole(pki.RoleLog).Topology
	c.address, topology.Cells[0].Members[0].Address = address, address
	require.NoError(t, c.layout.WriteTopology(topology))
	c.restart()
	var safety *pb.StopSafety
	testwait.Until(t, "the leader answers", func() bool {
		safety, _ = pb.NewMembersClient(c.connectControl()).CheckSafeToStop(t.Context(), &pb.CheckSafeToStopRequest{Name: "another"})
		return safety != nil
	})
	require.True(t, safety.Safe, safety.Reason)
	chain := c.addObjectStore(&pb.ObjectStore{Url: "file://" + t.TempDir(), MaxPayloadBytes: 1 << 20, SweepIntervalUs: 100_000})
	require.Equal(t, feature.Uploads, chain.FeatureLevel)
	c.stop()
}

func TestLeaderWithoutAQuorumIsNotConfirmed(t *testing.T) {
	members := startMembers(t, 3, "none")
	request := &pb.GetMemberStatesRequest{ConfirmLeadership: true}
	var leader *testCell
	isLeader := func(member *testCell) bool {
		states, err := pb.NewMembersClient(member.connectControl()).GetMemberStates(t.Context(), request)
		return err == nil && states.Members[0].State == "leader"
	}
	testwait.Until(t, "a leader is confirmed", func() bool {
		leaderIndex, _ := connectAdmin(t, members...)
		leader = members[leaderIndex]
		return isLeader(leader)
	})
	for _, member := range members {
		if member != leader {
			member.node.Abort()
		}
	}
	require.False(t, isLeader(leader))
}

func TestDispatchersHearOfTheActivationOfACell(t *testing.T) {
	c := startCell(t, "none")
	_, admin := connectAdmin(t, c)
	link := c.dial(pki.RoleDispatcher, transport.ChannelDispatch, &wire.DispatchMessage{})
	for _, isActive := range []bool{false, true} {
		chain, err := admin.GetChain(t.Context(), &pb.GetChainRequest{})
		require.NoError(t, err)
		chain.Version, chain.FeatureLevel = chain.Version+1, feature.Supported
		chain.AddedCells = []*pb.AddedCell{{Addresses: []string{"127.0.0.1:1"}, Active: isActive}}
		_, err = admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: chain, IsCopy: true})
		require.NoError(t, err)
		for message := new(wire.DispatchMessage); len(message.Leadership.GetAddedCells()) == 0 || message.Leadership.AddedCells[0].Active != isActive; {
			message = new(wire.DispatchMessage)
			require.NoError(t, link.Receive(message))
		}
	}
}
