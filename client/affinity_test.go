package client

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/slot"
)

func newClientWithSessions(targets ...string) *Client {
	c := &Client{}
	for _, target := range targets {
		g := &gateway{target: target}
		g.session.Store(newSession(c, g, nil))
		c.gateways = append(c.gateways, g)
	}
	c.homeGateways = sortByAddress(c.gateways)
	return c
}

// listTargetsByCell returns the gateways that get calls for each of four cells.
func listTargetsByCell(c *Client, attemptCount int) (targets [4]map[string]bool) {
	for index := range 400 {
		call := newCall(Request{Stream: "mail", Key: strconv.Itoa(index)}, false, nil)
		for range attemptCount {
			call.attemptCount++
		}
		cell := slot.Hash("mail", call.request.Key).FindCell(len(targets))
		if targets[cell] == nil {
			targets[cell] = map[string]bool{}
		}
		targets[cell][c.pickSessionFor(call).gateway.target] = true
	}
	return targets
}

func TestFirstAttemptsOfACellGoToOneGateway(t *testing.T) {
	c := newClientWithSessions("c", "a", "d", "b")
	require.Equal(t, [4]map[string]bool{{"a": true}, {"b": true}, {"c": true}, {"d": true}}, listTargetsByCell(c, 0))
	require.Len(t, listTargetsByCell(c, 1)[0], 4, "later attempts rotate")

	c.homeGateways[0].session.Load().balance.penalty.Store(maxWeight)
	c.homeGateways[1].session.Store(nil)
	others := map[string]bool{"c": true, "d": true}
	require.Equal(t, [4]map[string]bool{others, others, {"c": true}, {"d": true}}, listTargetsByCell(c, 0), "a slow gateway and a lost one")
}

func TestSkippedCallsGoToTheAdjacentGateways(t *testing.T) {
	c := newClientWithSessions("a", "b", "c", "d")
	c.homeGateways[0].session.Load().balance.penalty.Store(maxWeight)
	require.Equal(t, [4]map[string]bool{{"d": true, "b": true}, {"b": true}, {"c": true}, {"d": true}}, listTargetsByCell(c, 0))
}

func TestOneLeaderlessCellMovesNoCalls(t *testing.T) {
	c := newClientWithSessions("a", "b", "c", "d")
	c.layout.Store(&pb.ClusterLayout{CellCount: 4})
	loseLeaders := func(index int, cellCount uint32) {
		session := c.homeGateways[index].session.Load()
		session.state.Store(int32(pb.GatewayState_GATEWAY_STATE_NO_LEADER))
		session.leaderlessCellCount.Store(cellCount)
	}
	loseLeaders(0, 1)
	require.NotContains(t, listTargetsByCell(c, 0)[0], "a", "the other gateways reach that leader")
	for index := range 4 {
		loseLeaders(index, 1)
	}
	require.Equal(t, [4]map[string]bool{{"a": true}, {"b": true}, {"c": true}, {"d": true}}, listTargetsByCell(c, 0))
	loseLeaders(0, 4)
	for attemptCount := range 2 {
		require.Equal(t, map[string]bool{"b": true, "c": true, "d": true}, listTargetsByCell(c, attemptCount)[0], "a gateway without any leader gets no calls")
	}
}

func TestRefusalMovesToTheGatewayThatReachesMoreCells(t *testing.T) {
	c := newClientWithSessions("isolated", "connected")
	c.layout.Store(&pb.ClusterLayout{CellCount: 2})
	isolated, connected := c.gateways[0].session.Load(), c.gateways[1].session.Load()
	for session, cellCount := range map[*session]uint32{isolated: 2, connected: 1} {
		session.state.Store(int32(pb.GatewayState_GATEWAY_STATE_NO_LEADER))
		session.leaderlessCellCount.Store(cellCount)
	}
	refusalCount := 0
	refuseCall := func(s *session) {
		s.handleRefusal(newCall(Request{Stream: "s"}, false, HandlerFunc(func(Answer) { refusalCount++ })), &Error{Code: pb.CodeUnavailable})
	}
	for range 20 {
		refuseCall(isolated)
	}
	require.Zero(t, refusalCount)
	require.Len(t, connected.queue.TakeAll(), 20)
	refuseCall(connected)
	require.Equal(t, 1, refusalCount)
}
