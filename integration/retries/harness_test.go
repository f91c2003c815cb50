package retries

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
)

// callTimeout is reached only by a failing test.
const callTimeout = 2 * time.Minute

const streams = `
streams:
  - {name: mail, deadline: 10m, min_deadline: 1s, keep_failed: 7d, outcome_feed: true}
  - {name: brief, deadline: 10m, retention: 3s, keep_failed: 24s}
  - {name: strict, deadline: 1s, keep_failed: 1h, fail_late: true}
  - {name: plain, deadline: 10m}
`

// stageItem is an item of the batch protocol.
type stageItem struct {
	RequestID      string `json:"request_id"`
	IdempotencyKey string `json:"idempotency_key"`
	Key            string `json:"key"`
	Payload        []byte `json:"payload"`
	Input          []byte `json:"input"`
}

// testCluster runs stages that are not deterministic. Each appends "/NAME:RANDOM" to its input, and one
// whose name begins with "scan" also returns that suffix as its effect. "summarize" returns only the suffix.
type testCluster struct {
	*localcluster.Cluster
	tb            testing.TB
	serviceURL    string
	options       localcluster.Options
	client, admin *client.Client

	mutex sync.Mutex
	// stageErrors holds the error object with which a stage answers every item.
	stageErrors map[string]map[string]any
	// items holds what each stage has received, by "STAGE/KEY".
	items map[string][]stageItem
}

// startCluster takes a "NAME, SETTINGS" for each stage.
func startCluster(tb testing.TB, cellCount int, stages ...string) *testCluster {
	c := newCluster(tb, cellCount, stages...)
	c.start()
	return c
}

// newCluster is startCluster without the start.
func newCluster(tb testing.TB, cellCount int, stages ...string) *testCluster {
	c := &testCluster{tb: tb, stageErrors: map[string]map[string]any{}, items: map[string][]stageItem{}}
	service := httptest.NewServer(http.HandlerFunc(c.serveStage))
	tb.Cleanup(service.Close)
	c.serviceURL = service.URL
	var err error
	c.options, err = localcluster.NewFileOptions(c.parseFile(stages...), cellCount)
	require.NoError(tb, err)
	c.options.DataDirectory = tb.TempDir()
	return c
}

func (c *testCluster) parseFile(stages ...string) *config.File {
	content := "object_store: {url: local, sweep_interval: 200ms}" + streams + "stages:\n"
	for _, stage := range stages {
		name, _, _ := strings.Cut(stage, ",")
		content += fmt.Sprintf("  - {name: %s, handler_url: \"%s/%s\"}\n", stage, c.serviceURL, name)
	}
	file, err := config.Parse([]byte(content))
	require.NoError(c.tb, err)
	return file
}

func (c *testCluster) start() {
	c.Cluster = clustertest.Start(c.tb, c.options)
	c.client, c.admin = c.dial(c.Token), c.dial(c.AdminToken)
}

func (c *testCluster) dial(token string) *client.Client {
	connected, err := client.Dial(c.newContext(), c.NewClientConfig(token))
	require.NoError(c.tb, err)
	c.tb.Cleanup(connected.Close)
	return connected
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.tb.Context(), callTimeout)
	c.tb.Cleanup(cancel)
	return ctx
}

func (c *testCluster) serveStage(response http.ResponseWriter, request *http.Request) {
	clustertest.ServeBatch(response, request, func(item stageItem) map[string]any { return c.runItem(request.URL.Path[1:], item) })
}

func (c *testCluster) runItem(stage string, item stageItem) map[string]any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items[stage+"/"+item.Key] = append(c.items[stage+"/"+item.Key], item)
	suffix, input := "/"+stage+":"+rand.Text()[:8], item.Input
	if len(input) == 0 {
		input = item.Payload
	}
	result := map[string]any{"output": slices.Concat(input, []byte(suffix))}
	if cause := c.stageErrors[stage]; cause != nil {
		result = map[string]any{"error": cause}
	} else if strings.HasPrefix(stage, "scan") {
		result["effect"] = []byte(suffix)
	} else if stage == "summarize" {
		result["output"] = []byte(suffix)
	}
	return result
}

// breakStage sets the given flags of the error, such as "retryable".
func (c *testCluster) breakStage(stage string, flags ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stageErrors[stage] = map[string]any{"message": "bad deploy"}
	for _, flag := range flags {
		c.stageErrors[stage][flag] = true
	}
}

func (c *testCluster) repairStage(stage string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.stageErrors, stage)
}

func (c *testCluster) listItems(stage, key string) []stageItem {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.items[stage+"/"+key])
}

func listKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("doc-%d", index))
	}
	return keys
}

// submit repeats a refused submission.
func (c *testCluster) submit(request client.Request) client.Answer {
	for ctx := c.newContext(); ; time.Sleep(10 * time.Millisecond) {
		if answer, _ := c.client.Submit(ctx, request); answer.Status != client.StatusRefused || ctx.Err() != nil {
			return answer
		}
	}
}

// submitFailing submits each key with itself as the payload, and requires a failure.
func (c *testCluster) submitFailing(stream string, keys ...string) {
	var submissions errgroup.Group
	submissions.SetLimit(256)
	for _, key := range keys {
		submissions.Go(func() error {
			if answer := c.submit(client.Request{Stream: stream, Key: key, Payload: []byte(key)}); answer.Status != client.StatusFailed {
				return fmt.Errorf("key %q has the answer %+v, expected a failure", key, answer)
			}
			return nil
		})
	}
	require.NoError(c.tb, submissions.Wait())
}

func (c *testCluster) readGeneration(stream, key string, generation uint32) client.Answer {
	answer, _ := c.client.Get(c.newContext(), client.Request{Stream: stream, Key: key, Generation: generation})
	return answer
}

func (c *testCluster) listFailures(filter *pb.FailureFilter) (failures []*pb.Failure) {
	for failure, err := range c.client.ListFailures(c.newContext(), filter) {
		require.NoError(c.tb, err)
		failures = append(failures, failure)
	}
	return failures
}

// retry returns the number of results by the code of their skip reason, which is "" for a retry.
func (c *testCluster) retry(request *pb.RetryFailuresRequest) map[string]int {
	counts := map[string]int{}
	for page, err := range c.client.RetryFailures(c.newContext(), request) {
		require.NoError(c.tb, err)
		for _, result := range page.Results {
			counts[result.SkipReason.GetCode()]++
		}
	}
	return counts
}

func selectStream(stream string) *pb.RetryFailuresRequest {
	return &pb.RetryFailuresRequest{Filter: &pb.FailureFilter{Stream: stream}}
}

// readFeeds returns the records of all cells' effect feeds, or of their outcome feeds of stream.
func (c *testCluster) readFeeds(stream string) (records []*pb.Effect) {
	for cell := range c.admin.CountCells() {
		feed := c.admin.OutcomeFeed(cell, stream)
		status, err := feed.GetStatus(c.newContext())
		require.NoError(c.tb, err)
		for record, err := range feed.ReadRange(c.newContext(), status.StartOffset, status.EndOffset) {
			require.NoError(c.tb, err)
			records = append(records, record)
		}
	}
	return records
}

// requireOneExecution requires that generation of each key succeeds, with effectCount effects that are all part of its result.
func (c *testCluster) requireOneExecution(stream string, generation uint32, effectCount int, keys ...string) {
	results := map[string]string{}
	for _, key := range keys {
		answer := c.readGeneration(stream, key, generation)
		require.Equal(c.tb, client.StatusSucceeded, answer.Status, "%s: %v", key, answer.Error)
		require.Equal(c.tb, generation, answer.LatestGeneration, key)
		results[key] = string(answer.Result)
	}
	counts := map[string]int{}
	for _, effect := range c.readFeeds("") {
		if result, isListed := results[effect.Key]; isListed && effect.Stream == stream {
			require.True(c.tb, strings.Contains(result, string(effect.Data)), "the result of %s is from another execution than its effect %s", effect.Key, effect.Data)
			counts[effect.Key]++
		}
	}
	for _, key := range keys {
		require.Equal(c.tb, effectCount, counts[key], "effects of %s", key)
	}
}

func (c *testCluster) newCommand(token string, arguments ...string) *exec.Cmd {
	connection := []string{"--url", strings.Join(c.ListGatewayURLs(), ","), "--cluster", c.GetPath(), "--token", token}
	return exec.CommandContext(c.newContext(), c.GetBinary(), append(arguments, connection...)...)
}

// runCommand requires the exit status, and returns the output.
func (c *testCluster) runCommand(token string, expectedStatus int, arguments ...string) string {
	command := c.newCommand(token, arguments...)
	output, _ := command.CombinedOutput()
	require.Equal(c.tb, expectedStatus, command.ProcessState.ExitCode(), "%s", output)
	return string(output)
}

// restartLeader kills the leader of cell, and starts it again.
func (c *testCluster) restartLeader(cell int) {
	leader, err := c.FindLeader(c.newContext(), cell)
	require.NoError(c.tb, err)
	require.NoError(c.tb, leader.Kill())
	require.NoError(c.tb, leader.Start())
}

func (c *testCluster) sendHTTP(token, method, path string, expectedStatus int, document any) string {
	request, err := http.NewRequestWithContext(c.newContext(), method, c.URL+path, nil)
	require.NoError(c.tb, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Transport{TLSClientConfig: c.NewClientConfig(token).TLS, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(c.tb, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.tb, err)
	require.Equal(c.tb, expectedStatus, response.StatusCode, "%s", body)
	if document != nil {
		require.NoError(c.tb, json.Unmarshal(body, document))
	}
	return string(body)
}
