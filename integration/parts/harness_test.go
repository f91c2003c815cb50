package parts

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
)

// callTimeout is reached only by a failing test.
const callTimeout = 2 * time.Minute

const (
	streams = `
streams:
  - {name: mail, deadline: 10m, keep_failed: 7d, options: {language: deu}}
  - {name: strict, deadline: 2s, keep_failed: 1h, fail_late: true}
`
	localStore = "object_store: {url: local, sweep_interval: 200ms}"

	splitStage      = "split, effect: transactional, split: {max_parts: 2000}"
	joinStage       = "join, effect: none, join: {from: split}"
	continuingStage = "join, effect: none, join: {from: split, on_part_failure: continue}"
)

// listAllModes returns a chain with every effect mode between its split and join.
func listAllModes(join string) []string {
	return []string{splitStage, "scan, effect: transactional", "ocr, effect: none", "write, effect: idempotent", "send, effect: at_most_once", join}
}

type testCluster struct {
	*localcluster.Cluster
	*service
	t             *testing.T
	serviceURL    string
	options       localcluster.Options
	client, admin *client.Client
}

// startCluster takes further keys of the cluster file, and a "NAME, SETTINGS" for each stage.
func startCluster(t *testing.T, header string, stages ...string) *testCluster {
	c := newCluster(t, 1, header, stages...)
	c.start()
	return c
}

// startJSONCluster is startCluster with a service that does not offer MessagePack.
func startJSONCluster(t *testing.T, header string, stages ...string) *testCluster {
	c := newCluster(t, 1, header, stages...)
	c.usesJSON = true
	c.start()
	return c
}

func newCluster(t *testing.T, cellCount int, header string, stages ...string) *testCluster {
	c := &testCluster{t: t, service: &service{executions: map[string][]execution{}, written: map[string]string{}}}
	server := httptest.NewServer(c.service)
	t.Cleanup(server.Close)
	c.serviceURL = server.URL
	var err error
	c.options, err = localcluster.NewFileOptions(c.parseFile(header, stages...), cellCount)
	require.NoError(t, err)
	c.options.DataDirectory = t.TempDir()
	return c
}

func (c *testCluster) formatFile(header string, stages ...string) []byte {
	content := header + streams + "stages:\n"
	for _, stage := range stages {
		name, _, _ := strings.Cut(stage, ",")
		content += fmt.Sprintf("  - {name: %s, handler_url: \"%s/%s\"}\n", stage, c.serviceURL, name)
	}
	return []byte(content)
}

func (c *testCluster) parseFile(header string, stages ...string) *config.File {
	file, err := config.Parse(c.formatFile(header, stages...))
	require.NoError(c.t, err)
	return file
}

func (c *testCluster) start() {
	c.Cluster = clustertest.Start(c.t, c.options)
	c.client, c.admin = c.dial(c.Token), c.dial(c.AdminToken)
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

// submit repeats a submission until it is accepted.
func (c *testCluster) submit(request client.Request) client.Answer {
	request.StartedAt = time.Now()
	for ctx := c.newContext(); ; time.Sleep(10 * time.Millisecond) {
		answer, _ := c.client.Submit(ctx, request)
		if answer.Status != client.StatusRefused && answer.Status != client.StatusUnknown || ctx.Err() != nil {
			return answer
		}
		if request.Resend = request.Resend || answer.Status == client.StatusUnknown; !request.Resend {
			request.StartedAt = time.Now()
		}
	}
}

func (c *testCluster) submitMail(key, payload string) client.Answer {
	return c.submit(client.Request{Stream: "mail", Key: key, Payload: []byte(payload)})
}

func (c *testCluster) acceptMail(key, payload string) {
	require.Equal(c.t, client.StatusAccepted, c.submit(client.Request{Stream: "mail", Key: key, Payload: []byte(payload), NoWait: true}).Status)
}

func (c *testCluster) readOutcome(stream, key string, generation uint32) client.Answer {
	answer, _ := c.client.Get(c.newContext(), client.Request{Stream: stream, Key: key, Generation: generation}) // the error is that of a failure
	return answer
}

// waitForProgress waits until doneCount parts of a request have ended.
func (c *testCluster) waitForProgress(key string, doneCount, partCount uint32) {
	require.Eventually(c.t, func() bool {
		answer, _ := c.client.Get(c.newContext(), client.Request{Stream: "mail", Key: key, NoWait: true})
		return answer.Progress.GetPartsDone() == doneCount && answer.Progress.GetPartCount() == partCount
	}, callTimeout, 10*time.Millisecond)
}

// retry returns the code of the skip reason of the stream's only failure, which is "" for a retry.
func (c *testCluster) retry(request *pb.RetryFailuresRequest) (code string) {
	var results []*pb.RetryResult
	for page, err := range c.client.RetryFailures(c.newContext(), request) {
		require.NoError(c.t, err)
		results = append(results, page.Results...)
	}
	require.Len(c.t, results, 1)
	return results[0].SkipReason.GetCode()
}

// readFailure returns the only kept failure of the stream "mail".
func (c *testCluster) readFailure() *pb.Failure {
	var failures []*pb.Failure
	for failure, err := range c.client.ListFailures(c.newContext(), &pb.FailureFilter{Stream: "mail"}) {
		require.NoError(c.t, err)
		failures = append(failures, failure)
	}
	require.Len(c.t, failures, 1)
	return failures[0]
}

func selectStream(stream string) *pb.RetryFailuresRequest {
	return &pb.RetryFailuresRequest{Filter: &pb.FailureFilter{Stream: stream}}
}

// readEffects returns the effects of all cells, by key.
func (c *testCluster) readEffects() map[string][]*pb.Effect {
	effects := map[string][]*pb.Effect{}
	for cell := range c.admin.CountCells() {
		feed := c.admin.Feed(cell)
		status, err := feed.GetStatus(c.newContext())
		require.NoError(c.t, err)
		for effect, err := range feed.ReadRange(c.newContext(), status.StartOffset, status.EndOffset) {
			require.NoError(c.t, err)
			effects[effect.Key] = append(effects[effect.Key], effect)
		}
	}
	return effects
}

// requireOneExecution checks the promises for a request with partCount parts, whatever its outcome. It returns the result of one that has succeeded.
func (c *testCluster) requireOneExecution(key string, partCount int, answer client.Answer, effects []*pb.Effect) (joined joinedResult) {
	t := c.t
	nonce, scanned := "", map[int]string{}
	for _, effect := range effects {
		if effect.Stage == "split" {
			require.Empty(t, nonce, "%s has two effects of split", key)
			require.Nil(t, effect.PartIndex)
			nonce = string(effect.Data)
		} else if effect.PartIndex != nil {
			require.NotContains(t, scanned, int(*effect.PartIndex), "%s has two effects of one part", key)
			scanned[int(*effect.PartIndex)] = string(effect.Data)
		}
	}
	for _, stage := range []string{"scan", "ocr", "write", "send"} {
		firstRuns, keys := map[int]execution{}, map[string]int{}
		for _, run := range c.listExecutions(stage, key) {
			index := run.Part.Index
			require.True(t, strings.HasPrefix(run.input+"/", fmt.Sprintf("%s.%d/", nonce, index)), "%s runs %s on %q, which is not of the logged split %q", stage, key, run.input, nonce)
			require.Equal(t, partCount, run.Part.Count)
			first, isRepeated := firstRuns[index]
			require.False(t, isRepeated && stage == "send", "at_most_once runs part %d of %s twice", index, key)
			require.False(t, isRepeated && first.IdempotencyKey != run.IdempotencyKey, "part %d of %s has two keys at %s", index, key, stage)
			require.False(t, isRepeated && stage == "write" && first.input != run.input, "part %d of %s has two inputs at write", index, key)
			firstRuns[index], keys[run.IdempotencyKey] = run, index
		}
		require.Len(t, keys, len(firstRuns), "the parts of %s share a key at %s", key, stage)
	}
	if answer.Status != client.StatusSucceeded {
		return joined
	}
	require.NoError(t, json.Unmarshal(answer.Result, &joined))
	require.Equal(t, nonce, joined.Input, key)
	require.Len(t, joined.Parts, partCount, key)
	failedCount := 0
	for index, part := range joined.Parts {
		require.Equal(t, fmt.Sprint("page ", index), part.Name)
		if part.Error != nil {
			failedCount++
			continue
		}
		require.True(t, strings.HasPrefix(string(part.Output)+"/", fmt.Sprintf("%s.%d/", nonce, index)), "part %d of %s has the result %q", index, key, part.Output)
		require.Equal(t, strings.Contains(string(part.Output), "/scan:"), scanned[index] != "", "the effect of part %d of %s", index, key)
		require.True(t, strings.HasPrefix(string(part.Output), scanned[index]), "part %d of %s has the effect %q of another execution than %q", index, key, scanned[index], part.Output)
	}
	require.EqualValues(t, []int{partCount, failedCount}, []int{int(answer.Parts.GetTotal()), int(answer.Parts.GetFailed())}, key)
	return joined
}

// requireSuccess is requireOneExecution for a request that must succeed.
func (c *testCluster) requireSuccess(key string, partCount int, answer client.Answer) joinedResult {
	require.Equal(c.t, client.StatusSucceeded, answer.Status, "%s: %v", key, answer.Error)
	return c.requireOneExecution(key, partCount, answer, c.readEffects()[key])
}

func (c *testCluster) requireFailure(answer client.Answer, code, message string) {
	require.Equal(c.t, client.StatusFailed, answer.Status)
	require.Equal(c.t, code, answer.Error.Code, answer.Error.Message)
	require.Contains(c.t, answer.Error.Message, message)
}

// blockParts keeps the parts from firstIndex on in stage, until release is called.
func (c *testCluster) blockParts(stage string, firstIndex int) (release func()) {
	released, release := context.WithCancel(c.t.Context())
	c.setIntercept(func(ctx context.Context, name string, item stageItem) map[string]any {
		if name == stage && item.Part != nil && item.Part.Index >= firstIndex {
			select {
			case <-released.Done():
			case <-ctx.Done():
				return map[string]any{"message": "the worker has left", "in_doubt": true}
			}
		}
		return nil
	})
	return release
}

func (c *testCluster) restartLeader(cell int) {
	leader, err := c.FindLeader(c.newContext(), cell)
	require.NoError(c.t, err)
	require.NoError(c.t, leader.Kill())
	require.NoError(c.t, leader.Start())
}
