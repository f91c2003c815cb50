package options

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
)

// callTimeout is reached only by a failing test.
const callTimeout = 2 * time.Minute

type options = map[string]string

// stageItem is an item of the batch protocol.
type stageItem struct {
	Key     string  `json:"key"`
	Payload []byte  `json:"payload"`
	Attempt int     `json:"attempt"`
	Options options `json:"options"`
}

// testCluster serves each stage at $SERVICE/NAME. A stage returns an item's options as JSON, unless its payload is a command for
// that stage: "NAME block" waits for unblockItems, "NAME fail" fails while isBroken is set, "NAME defer" asks for a delay, and
// "NAME split" returns six parts, of which four block at stage "page".
type testCluster struct {
	*localcluster.Cluster
	t             *testing.T
	serviceURL    string
	client, admin *client.Client
	unblocked     chan struct{}
	unblockItems  func()

	mutex    sync.Mutex
	isBroken bool
	// batches holds what each stage has received.
	batches map[string][][]stageItem
}

func startCluster(t *testing.T, content string) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, batches: map[string][][]stageItem{}, unblocked: make(chan struct{}), isBroken: true}
	c.unblockItems = sync.OnceFunc(func() { close(c.unblocked) })
	routes := http.NewServeMux()
	routes.HandleFunc("/{stage}", c.serveBatch)
	routes.HandleFunc("/plain/service", func(response http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(response).Encode([]any{request.URL.Query(), request.Header.Get("X-Language"), request.Header.Get("Vireo-Options")})
	})
	service := httptest.NewServer(routes)
	t.Cleanup(service.Close)
	c.serviceURL = service.URL
	file, err := config.Load(c.writeFile(content))
	require.NoError(t, err)
	settings, err := localcluster.NewFileOptions(file, 1)
	require.NoError(t, err)
	c.Cluster = clustertest.Start(t, settings)
	t.Cleanup(c.unblockItems)
	c.client, c.admin = c.dial(c.Token), c.dial(c.AdminToken)
	return c
}

func (c *testCluster) writeFile(content string) (path string) {
	path = filepath.Join(c.t.TempDir(), "vireo.yaml")
	require.NoError(c.t, os.WriteFile(path, []byte(strings.ReplaceAll(content, "$SERVICE", c.serviceURL)), 0o600))
	return path
}

func (c *testCluster) dial(token string) *client.Client {
	connected, err := client.Dial(c.newContext(), c.NewClientConfig(token))
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Close)
	return connected
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) serveBatch(response http.ResponseWriter, request *http.Request) {
	var batch struct{ Items []stageItem }
	_ = json.NewDecoder(request.Body).Decode(&batch) // a readiness probe has no body
	stage, results := request.PathValue("stage"), []map[string]any{}
	c.mutex.Lock()
	if len(batch.Items) > 0 {
		c.batches[stage] = append(c.batches[stage], batch.Items)
	}
	isBroken := c.isBroken
	c.mutex.Unlock()
	for _, item := range batch.Items {
		output, _ := json.Marshal(item.Options) // text can be encoded
		result := map[string]any{"output": output}
		switch command := strings.TrimPrefix(string(item.Payload), stage+" "); {
		case command == "block":
			<-c.unblocked
		case command == "fail" && isBroken:
			result = map[string]any{"error": map[string]any{"message": "bad deploy"}}
		case command == "defer":
			result = map[string]any{"error": map[string]any{"message": "rate limit", "retry_after_ms": 30_000}}
		case command == "split":
			parts := slices.Repeat([]map[string]any{{"payload": []byte("quick")}}, 2)
			result = map[string]any{"parts": append(parts, slices.Repeat([]map[string]any{{"payload": []byte("page block")}}, 4)...)}
		}
		results = append(results, result)
	}
	_ = json.NewEncoder(response).Encode(map[string]any{"results": results})
}

func (c *testCluster) listBatches(stage string) [][]stageItem {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.batches[stage])
}

func (c *testCluster) listItems(stage, key string) []stageItem {
	return slices.DeleteFunc(slices.Concat(c.listBatches(stage)...), func(item stageItem) bool { return item.Key != key })
}

// submit repeats a refused submission.
func (c *testCluster) submit(request client.Request) client.Answer {
	for ctx := c.newContext(); ; time.Sleep(10 * time.Millisecond) {
		answer, _ := c.client.Submit(ctx, request)
		if answer.Status != client.StatusRefused || ctx.Err() != nil {
			return answer
		}
	}
}

func (c *testCluster) accept(request client.Request) {
	request.NoWait = true
	answer := c.submit(request)
	require.NotNil(c.t, answer.RequestID, "%+v", answer.Error)
}

func (c *testCluster) waitForOutcome(stream, key string) client.Answer {
	answer, _ := c.client.Get(c.newContext(), client.Request{Stream: stream, Key: key})
	return answer
}

func (c *testCluster) decodeOptions(answer client.Answer) (decoded options) {
	require.Equal(c.t, client.StatusSucceeded, answer.Status, "%v", answer.Error)
	require.NoError(c.t, json.Unmarshal(answer.Result, &decoded))
	return decoded
}

// runCommand requires the exit status, and returns the output.
func (c *testCluster) runCommand(token string, expectedStatus int, arguments ...string) string {
	command := exec.CommandContext(c.newContext(), c.GetBinary(), append(arguments, "--cluster", c.GetPath(), "--token", token)...)
	output, _ := command.CombinedOutput()
	require.Equal(c.t, expectedStatus, command.ProcessState.ExitCode(), "%s", output)
	return string(output)
}

func (c *testCluster) restartLeader(cell int) {
	leader, err := c.FindLeader(c.newContext(), cell)
	require.NoError(c.t, err)
	require.NoError(c.t, leader.Kill())
	require.NoError(c.t, leader.Start())
}

// sendHTTP repeats a call that is refused.
func (c *testCluster) sendHTTP(token, method, path string, header http.Header, body string) (statusCode int, content string) {
	transport := &http.Transport{TLSClientConfig: c.NewClientConfig(token).TLS, DisableKeepAlives: true}
	for ctx := c.newContext(); statusCode == 0 || statusCode == http.StatusTooManyRequests || statusCode == http.StatusServiceUnavailable; {
		request, err := http.NewRequestWithContext(ctx, method, c.URL+path, strings.NewReader(body))
		require.NoError(c.t, err)
		if header != nil {
			request.Header = header.Clone()
		}
		request.Header.Set("Authorization", fmt.Sprint("Bearer ", token))
		response, err := transport.RoundTrip(request)
		require.NoError(c.t, err)
		received, err := io.ReadAll(response.Body)
		require.NoError(c.t, err)
		require.NoError(c.t, response.Body.Close())
		statusCode, content = response.StatusCode, string(received)
	}
	return statusCode, content
}
