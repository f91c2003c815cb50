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
	require.Len(t, listTargetsByCell(c, 0)[0], 4, "a gateway without any leader is not the home of its keys")
}
