package gateway

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestFailureFilterUnquotesItsKey(t *testing.T) {
	filter := &pb.FailureFilter{}
	setKey := bindFailureQuery(filter, nil, nil)["key"]
	for written, expected := range map[string]string{`k1`: `k1`, `"k1"`: `k1`, `"\"k1\""`: `"k1"`} {
		require.Empty(t, setKey(written))
		require.Equal(t, expected, filter.Key)
	}
	require.NotEmpty(t, setKey(`""`), "an empty key would select every failure")
}

func TestExplanationUnquotesItsKey(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	g.post("", `"k1"`, "x").expect(t, 200, "succeeded")
	answer := g.send(http.MethodGet, "/v1/explanation?stream=team-a&key="+url.QueryEscape(`"k1"`), teamToken, "", nil)
	require.Equal(t, http.StatusOK, answer.statusCode, answer.body)
}
