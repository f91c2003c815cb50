package gateway

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/sys/testwait"
)

func newTestFence() slot.Fence { return slot.Fence{OriginalCellCount: 1, CellCount: 2} }

// findMovingKey returns a key that begins with prefix, and that the added cell takes.
func findMovingKey(prefix string) string {
	for index := 0; ; index++ {
		if key := prefix + strconv.Itoa(index); newTestFence().Excludes(slot.Hash("team-a", key)) {
			return key
		}
	}
}

// startGrowingCluster returns a gateway that has heard of the added cell only from the original one.
func startGrowingCluster(t *testing.T) (g *testGateway, original, added *fakeCell) {
	cluster := startCluster(t, 1)
	g, added = cluster.startGateway(Options{}), startFakeCell(t, cluster.authority, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.AddedCells = []*pb.AddedCell{{Addresses: added.addresses}} })
	testwait.Until(t, "the added cell grants credit", func() bool { return len(g.listRoutes()) == 2 && g.listRoutes()[1].isLive.Load() })
	return g, cluster.cell, added
}

// activateAddedCell leaves the gateways stale.
func (c *fakeCell) activateAddedCell() {
	c.update(func() {
		c.chain = proto.CloneOf(c.chain)
		c.chain.AddedCells[0].Active, c.fence = true, newTestFence()
	})
}

func TestMovedKeyIsAcceptedOnlyIfItsPreviousOwnerLacksIt(t *testing.T) {
	g, original, added := startGrowingCluster(t)
	oldKey, staleKey, newKey := findMovingKey("old"), findMovingKey("stale"), findMovingKey("new")
	first := g.post("", oldKey, "document").expect(t, http.StatusOK, "succeeded")
	original.activateAddedCell()
	g.post("", staleKey, "document").expect(t, http.StatusOK, "succeeded")
	require.Equal(t, 1, added.countRequests())

	original.update(func() { original.payloadBytes = 0 })
	require.Equal(t, first.RequestID, g.post("", oldKey, "document").RequestID)
	require.Equal(t, first.RequestID, g.get(oldKey).RequestID)
	require.Equal(t, http.StatusConflict, g.post("", oldKey, "another").statusCode)
	require.Equal(t, http.StatusNotFound, g.get(newKey).statusCode)
	second := g.post("", newKey, "document").expect(t, http.StatusOK, "succeeded")
	require.Equal(t, second.RequestID, g.get(newKey).RequestID)
	require.Equal(t, []int{1, 2}, []int{original.countRequests(), added.countRequests()})
	original.update(func() { require.Zero(t, original.payloadBytes) })
}

func TestResendThatAPreviousOwnerTakesForExpiredOnlyReadsAtTheOwner(t *testing.T) {
	g, original, added := startGrowingCluster(t)
	original.activateAddedCell()
	storedKey, absentKey := findMovingKey("stored"), findMovingKey("absent")
	first := g.post("", storedKey, "document").expect(t, http.StatusOK, "succeeded")
	original.update(func() {
		original.absenceStatus, original.absenceError = pb.Status_STATUS_REFUSED, &pb.Error{Code: pb.CodeResendExpired}
	})
	require.Equal(t, first.RequestID, g.post("elapsed_ms=1000", storedKey, "document").RequestID)
	require.Equal(t, pb.CodeResendExpired, g.post("elapsed_ms=1000", absentKey, "document").Error.Code)
	require.Equal(t, "refused", g.post("", absentKey, "document").Status)
	require.Equal(t, 1, added.countRequests())

	original.update(func() {
		original.absenceStatus, original.absenceError = pb.Status_STATUS_UNKNOWN, &pb.Error{Code: pb.CodeUnavailable}
	})
	require.Equal(t, pb.CodeUnavailable, g.post("elapsed_ms=31536000000", storedKey, "document").Error.Code, "no cell has said that the key is absent")
}

func TestMovedKeyIsRefusedWithoutARoundTrip(t *testing.T) {
	g, original, added := startGrowingCluster(t)
	original.activateAddedCell()
	key := findMovingKey("key")
	g.get(key)
	g.setRefusal(added, pb.CodeOverloaded)
	require.Equal(t, "refused", g.post("", key, "document").Status)
	g.setRefusal(added, "")
	original.electLeader(-1)
	g.waitForState(pb.GatewayState_GATEWAY_STATE_NO_LEADER)
	require.Equal(t, "refused", g.post("", key, "document").Status)
	require.Equal(t, []int{1, 1}, []int{original.countSubmissions(), added.countSubmissions()})
}

func TestCallThatReachedTwoLeadersIsNotRefusedByTheNextOwner(t *testing.T) {
	g, original, added := startGrowingCluster(t)
	g.setRefusal(added, pb.CodeOverloaded)
	original.update(func() { original.dropsSubmissions = true })
	waitForAnswer := g.postAsync("", findMovingKey("key"), "document")
	testwait.Until(t, "the first leader has the call", func() bool { return original.countSubmissions() == 1 })
	original.activateAddedCell()
	original.electLeader(1)
	require.Equal(t, "unknown", waitForAnswer().Status)
}

func TestForwardedCallIsReleasedWhenItsClientLeaves(t *testing.T) {
	g, original, added := startGrowingCluster(t)
	original.activateAddedCell()
	added.update(func() { added.holdsOutcomes = true })
	request := &pb.Request{Stream: "team-a", Key: findMovingKey("key")}
	c, cause := g.newCall(&pb.Token{Streams: []string{"team-a"}}, &pb.Call{Request: request, WaitForOutcome: true}, g.getTime())
	require.Nil(t, cause)
	replies := make(replyChannel, 2)
	c.responder = replies
	c.route.startCalls(c)
	require.Equal(t, pb.Status_STATUS_ACCEPTED, (<-replies).Status)
	require.Equal(t, 1, g.listRoutes()[1].countOpenCalls())
	c.route.abandonCall(c)
	require.Zero(t, g.listRoutes()[0].countOpenCalls()+g.listRoutes()[1].countOpenCalls())
}

func TestClientCountsACellOnceItIsActive(t *testing.T) {
	g, original, _ := startGrowingCluster(t)
	sdk := dialClient(t, teamToken, g)
	require.Equal(t, 1, sdk.CountCells())
	original.activateAddedCell()
	answer, err := sdk.Submit(t.Context(), client.Request{Stream: "team-a", Key: findMovingKey("key")})
	require.NoError(t, err)
	require.EqualValues(t, 1, answer.RequestID.Cell)
	require.Equal(t, 2, sdk.CountCells())
}

func TestGatewayThatMissedTwoAdditionsVisitsEveryOwner(t *testing.T) {
	cluster := startCluster(t, 3)
	first, second := slot.Fence{OriginalCellCount: 1, CellCount: 3}, slot.Fence{Cell: 1, OriginalCellCount: 1, CellCount: 3}
	added := []*pb.AddedCell{{Active: true}, {Active: true}}
	cluster.cells[1].changeChain(func(chain *pb.Chain) { chain.AddedCells, cluster.cells[1].fence = added, second })
	g := cluster.startGateway(Options{AddedCellCount: 2})
	testwait.Until(t, "the gateway has the second cell's fence", func() bool { return len(g.listActiveRoutes()) == 3 })
	g.waitForState(pb.GatewayState_GATEWAY_STATE_SERVING)
	cluster.cell.update(func() { cluster.cell.chain, cluster.cell.fence = cluster.cells[1].chain, first })
	key := findMovingKey("key")
	for !second.Excludes(slot.Hash("team-a", key)) {
		key = findMovingKey(key)
	}
	g.post("", key, "document").expect(t, http.StatusOK, "succeeded")
	require.Equal(t, []int{1, 1}, []int{cluster.cells[1].countSubmissions(), cluster.cells[2].countRequests()})
}
