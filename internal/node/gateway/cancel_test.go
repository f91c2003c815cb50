package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestCancelNamesItsRequestToTheLeader(t *testing.T) {
	cluster := startCluster(t, 1)
	gateway, cell := cluster.startGateway(Options{}), cluster.cells[0]
	cell.update(func() { cell.holdsOutcomes = true })
	gateway.post("wait=accept", "key", "x").expect(t, http.StatusAccepted, "accepted")
	for _, step := range []struct {
		sequence       uint64
		expectedStatus int
	}{{1, http.StatusNotFound}, {0, http.StatusOK}} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, gateway.url+"/v1/streams/team-a/requests/key", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+teamToken)
		request.Header.Set("Vireo-Request-Id", (&pb.RequestID{Term: 1, Sequence: step.sequence}).Format())
		gateway.get("key").expect(t, http.StatusAccepted, "accepted")
		response, err := gateway.http.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, step.expectedStatus, response.StatusCode)
	}
}
