package integration

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
)

func TestListedStatusRepeatsAnAtMostOnceCall(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int32
	c := startDocumentStream(t, "deadline: 2m", "effect: at_most_once, not_started_statuses: [429]", func(response http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); string(body) == "limited" && callCount.Add(1) <= 2 {
			response.WriteHeader(http.StatusTooManyRequests)
		}
	})
	answer := c.submit(t, client.Request{Stream: "team", Payload: []byte("limited")})
	require.Equal(t, client.StatusSucceeded, answer.Status, answer.Error)
	require.EqualValues(t, 3, callCount.Load())
}
