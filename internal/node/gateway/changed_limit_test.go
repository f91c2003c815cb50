package gateway

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

// applyChain returns once the gateway has the change.
func (g *testGateway) applyChain(cell *fakeCell, change func(*pb.Chain)) {
	previous := g.catalogs.current.Load()
	cell.changeChain(change)
	testwait.Until(g.t, "the gateway has the chain", previous.isReplaced)
}

func TestResendAboveALoweredPayloadLimitFindsItsOriginal(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGatewayWithStore(Options{})
	payload, startedAt := strings.Repeat("x", 3<<19), time.Now()
	first := g.post("", "k", payload).expect(t, 200, "succeeded")
	g.applyChain(cluster.cell, func(chain *pb.Chain) { chain.ObjectStore.MaxPayloadBytes = 1 << 20 })

	require.Equal(t, first.RequestID, g.post("elapsed_ms=5", "k", payload).RequestID)
	chunked := io.MultiReader(strings.NewReader(payload))
	require.Equal(t, first.RequestID, g.send(http.MethodPost, "/v1/streams/team-a/requests?elapsed_ms=5", teamToken, "k", chunked).RequestID)
	answer, err := dialClient(t, teamToken, g).Submit(t.Context(), client.Request{Stream: "team-a", Key: "k", Payload: []byte(payload), Resend: true, StartedAt: startedAt})
	require.NoError(t, err)
	require.Equal(t, first.RequestID, answer.RequestID.Format())

	g.post("elapsed_ms=5", "k", payload[1:]+"y").expect(t, 409, "")
	g.post("elapsed_ms=5", "absent", payload).expect(t, 413, "")
	require.Equal(t, 1, cluster.cell.countRequests())
}

func TestResendWithTheDeadlineOfAFormerClassFindsItsOriginal(t *testing.T) {
	const query = "deadline_ms=172800000"
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	// The fake cell grants no background credit, and a deadline is not part of a request's content.
	first := g.post("", "k", "x").expect(t, 200, "succeeded")

	require.Equal(t, first.RequestID, g.post(query+"&elapsed_ms=5", "k", "x").RequestID)
	require.Equal(t, []string{"accepted duplicate"}, g.postBulk("?elapsed_ms=5", `{"key": "k", "text": "x", "deadline_ms": 172800000}`))
	g.post(query+"&elapsed_ms=5", "k", "y").expect(t, 409, "")
	g.post(query+"&elapsed_ms=5", "absent", "x").expect(t, 400, "")
	g.post(query, "absent", "x").expect(t, 400, "")
	require.Equal(t, 1, cluster.cell.countRequests())
}
