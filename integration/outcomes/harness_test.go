// Package outcomes tests the HTTP API of outcome feeds on real clusters.
package outcomes

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

const testWorkload = `{
  "name": "outcomes", "seed": 1, "warmup_s": 1, "duration_s": 1, "payload_bytes": 64, "noise": {},
  "stages": [{"name": "scan", "effect": "none", "max_batch": 64, "cost": {"setup_ms": 1, "item_ms": 0.01}}],
  "streams": [
    {"name": "team", "rate": 1000, "deadline_ms": 60000, "size_kib": {"median": 1, "sigma": 0, "max": 1}, "types": {"pdf": 1},
     "poison": {"probability": 0.2, "stage": "scan", "mode": "error"}},
    {"name": "other", "rate": 100, "deadline_ms": 60000, "size_kib": {"median": 1, "sigma": 0, "max": 1}, "types": {"pdf": 1}}]
}`

// system is a cluster whose stream "team" has an outcome feed.
type system struct {
	t             *testing.T
	cluster       *localcluster.Cluster
	admin, client *client.Client
	operation     *openapi3.Operation
	// keys are those of the finished requests.
	keys []string
}

type outcome struct {
	Key, Cursor string
	Late        bool
	DueInMs     float64 `json:"due_in_ms"`
}

type page struct {
	statusCode int
	Outcomes   []outcome
	Cursor     string
	Error      struct{ Code, Message string }
}

func (p page) listKeys() (keys []string) {
	for _, received := range p.Outcomes {
		keys = append(keys, received.Key)
	}
	return keys
}

func startSystem(t *testing.T) *system {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	t.Parallel()
	specification, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	require.NoError(t, err)
	options := clustertest.NewSimulationOptions(t, []byte(testWorkload), 1)
	options.Chain.Streams[0].OutcomeFeed, options.Chain.Streams[0].MinDeadlineUs = true, time.Second.Microseconds()
	s := &system{t: t, cluster: clustertest.Start(t, options), operation: specification.Paths.Value("/v1/streams/{stream}/outcomes").Get}
	s.admin, s.client = s.dial(s.cluster.AdminToken), s.dial(s.cluster.Token)
	return s
}

func (s *system) dial(token string) *client.Client {
	connection, err := client.Dial(s.t.Context(), s.cluster.NewClientConfig(token))
	require.NoError(s.t, err)
	s.t.Cleanup(connection.Close)
	return connection
}

func (s *system) updateChain(edit func(*pb.Chain) error) {
	_, err := control.UpdateChain(s.t.Context(), s.admin.Admin(), false, edit)
	require.NoError(s.t, err)
}

func (s *system) setRetention(retention time.Duration) {
	s.updateChain(func(chain *pb.Chain) error {
		chain.Streams[0].RetentionUs = retention.Microseconds()
		return nil
	})
}

// finishRequests returns the new keys. Some of the requests fail.
func (s *system) finishRequests(count int, deadline time.Duration) []string {
	for range count {
		number := uint64(len(s.keys))
		request := client.Request{Stream: "team", Key: strconv.FormatUint(number, 10), Type: "pdf", Payload: simstage.EncodePayload(number, 64), Deadline: deadline}
		testwait.Until(s.t, "the request has an outcome", func() bool {
			answer, _ := s.client.Submit(s.t.Context(), request)
			return answer.Status == client.StatusSucceeded || answer.Status == client.StatusFailed
		})
		s.keys = append(s.keys, request.Key)
	}
	return s.keys[len(s.keys)-count:]
}

// sendCall checks the response against api/openapi.yaml.
func (s *system) sendCall(token, stream, query string) (received page) {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.cluster.ListGatewayURLs()[0]+"/v1/streams/"+stream+"/outcomes?"+query, http.NoBody)
	require.NoError(s.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	var document any
	require.NoError(s.t, json.Unmarshal(body, &document))
	documented := s.operation.Responses.Status(response.StatusCode)
	require.NotNil(s.t, documented, "status %d: %s", response.StatusCode, body)
	require.NoError(s.t, documented.Value.Content["application/json"].Schema.Value.VisitJSON(document))
	require.NoError(s.t, json.Unmarshal(body, &received))
	received.statusCode = response.StatusCode
	return received
}

// readPage repeats the call while a cell is unavailable.
func (s *system) readPage(cursor, parameters string) (received page) {
	testwait.Until(s.t, "the cells answer", func() bool {
		received = s.sendCall(s.cluster.Token, "team", "cursor="+url.QueryEscape(cursor)+"&"+parameters)
		return received.statusCode != http.StatusServiceUnavailable
	})
	return received
}

// readToEnd returns the keys after cursor, and the cursor after them.
func (s *system) readToEnd(cursor string) (keys []string, _ string) {
	for {
		received := s.readPage(cursor, "wait_ms=0&limit=7")
		require.Equal(s.t, http.StatusOK, received.statusCode, received.Error)
		require.LessOrEqual(s.t, len(received.Outcomes), 7)
		keys, cursor = append(keys, received.listKeys()...), received.Cursor
		if len(received.Outcomes) == 0 {
			return keys, cursor
		}
	}
}
