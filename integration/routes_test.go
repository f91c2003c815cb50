package integration

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/testwait"
)

func TestRoutesAndSkipsKeepThePromisesUnderFaults(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t, 3, newFault(workload.FaultKill, "worker:scan", 0.5, 0.5), newFault(workload.FaultKill, "leader", 1.5, 0))
	w.Streams[0].Route, w.Streams[1].Route = []string{"scan", "index"}, []string{"decode", "redact"}
	w.Stages[0].Skips = []workload.Skip{{Selector: workload.Selector{Probability: 0.3}, SkipTo: "redact"}}
	w.Stages[1].Skips = []workload.Skip{
		{Selector: workload.Selector{Probability: 0.2}, SkipTo: "index"}, {Selector: workload.Selector{Probability: 0.1}, IsFinal: true},
	}
	result := runLocal(t, w)
	requirePromisesKept(t, result)
	require.Positive(t, result.FailureCodes["stage_error"])
}

// letterChain is a cluster whose stages a, b and c append their names. Stage a blocks on the payload "block".
type letterChain struct {
	*localcluster.Cluster
	sdk                   *client.Client
	isBlocked, isReleased chan struct{}
}

func startLetterChain(t *testing.T, streams string) *letterChain {
	c := &letterChain{isBlocked: make(chan struct{}, 8), isReleased: make(chan struct{})}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		input, _ := io.ReadAll(request.Body)
		if string(input) == "block" && request.URL.Path == "/a" {
			c.isBlocked <- struct{}{}
			select {
			case <-c.isReleased:
			case <-t.Context().Done():
			}
		}
		fmt.Fprintf(response, "%s%s", input, request.URL.Path)
	}))
	t.Cleanup(server.Close)
	file, err := config.Parse(fmt.Appendf(nil, `streams: %s
stages:
  - {name: a, effect: none, handler_url: "%[2]s/a", protocol: document}
  - {name: b, effect: none, handler_url: "%[2]s/b", protocol: document}
  - {name: c, effect: none, handler_url: "%[2]s/c", protocol: document}
`, streams, server.URL))
	require.NoError(t, err)
	options, err := localcluster.NewFileOptions(file, 1)
	require.NoError(t, err)
	c.Cluster = clustertest.Start(t, options)
	c.sdk = dialCluster(t, c.Cluster)
	return c
}

// submit repeats a refused call.
func (c *letterChain) submit(t *testing.T, request client.Request) (answer client.Answer) {
	testwait.Until(t, "the request is accepted", func() bool {
		answer, _ = c.sdk.Submit(t.Context(), request)
		return answer.Status != client.StatusRefused
	})
	return answer
}

func (c *letterChain) stopWorkers(t *testing.T, stage string) {
	for _, node := range c.ListNodes(localcluster.RoleWorker) {
		if node.Stage == stage {
			require.NoError(t, node.Terminate(t.Context()))
		}
	}
}

func TestChangedRouteAppliesToNewRequestsOnly(t *testing.T) {
	t.Parallel()
	c := startLetterChain(t, "[{name: team, deadline: 30s, route: [a, b]}]")
	c.submit(t, client.Request{Stream: "team", Key: "old", Payload: []byte("block"), NoWait: true})
	<-c.isBlocked
	_, err := control.UpdateChain(t.Context(), c.Admin, false, func(chain *pb.Chain) error {
		chain.Streams[0].Route = []string{"a", "c"}
		return nil
	})
	require.NoError(t, err)
	close(c.isReleased)

	answer := c.submit(t, client.Request{Stream: "team", Payload: []byte("new")})
	require.Equal(t, "new/a/c", string(answer.Result))
	require.Equal(t, []bool{false, true, false}, []bool{answer.Stages[0].IsSkipped(), answer.Stages[1].IsSkipped(), answer.Stages[2].IsSkipped()})
	answer, err = c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: "old"})
	require.NoError(t, err)
	require.Equal(t, "block/a/b", string(answer.Result))
}

func TestStageWithoutWorkersRefusesOnlyItsStreams(t *testing.T) {
	t.Parallel()
	c := startLetterChain(t, "[{name: with, deadline: 30s}, {name: without, deadline: 30s, route: [a, c]}]")
	c.stopWorkers(t, "b")
	testwait.Until(t, "the stream of stage b is refused", func() bool {
		answer, _ := c.sdk.Submit(t.Context(), client.Request{Stream: "with", NoWait: true})
		return answer.Status == client.StatusRefused && answer.Error.Code == pb.CodeUnavailable
	})
	require.Equal(t, "x/a/c", string(c.submit(t, client.Request{Stream: "without", Payload: []byte("x")}).Result))
}

func TestCancelledRequestStartsNoFurtherStage(t *testing.T) {
	t.Parallel()
	c := startLetterChain(t, "[{name: team, deadline: 30s}]")
	c.submit(t, client.Request{Stream: "team", Key: "finished", Payload: []byte("x")})
	c.submit(t, client.Request{Stream: "team", Key: "running", Payload: []byte("block"), NoWait: true})
	<-c.isBlocked
	c.stopWorkers(t, "b")
	close(c.isReleased)

	startedAt := time.Now()
	output, err := runVireo(t, t.TempDir(), "cancel", "--cluster", c.GetPath(), "--stream", "team", "--key", "running")
	require.NoError(t, err, output)
	require.Contains(t, output, `"code": "cancelled"`)
	t.Logf("vireo cancel took %v", time.Since(startedAt))
	answer, _ := c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: "running"})
	require.Equal(t, pb.CodeCancelled, answer.Error.Code)

	answer, err = c.sdk.Cancel(t.Context(), client.Request{Stream: "team", Key: "finished"})
	require.NoError(t, err)
	require.Equal(t, "x/a/b/c", string(answer.Result))
	answer, _ = c.sdk.Cancel(t.Context(), client.Request{Stream: "team", Key: "absent"})
	require.Equal(t, pb.CodeNotFound, answer.Error.Code)
}

func TestLateRequestFailsOnlyWithFailLate(t *testing.T) {
	t.Parallel()
	for failsLate, expected := range map[bool]client.Status{true: client.StatusFailed, false: client.StatusSucceeded} {
		c := startLetterChain(t, fmt.Sprintf("[{name: team, deadline: 5s, fail_late: %t}]", failsLate)) // the handler must start within it
		c.submit(t, client.Request{Stream: "team", Key: "late", Payload: []byte("block"), NoWait: true})
		<-c.isBlocked
		time.Sleep(5500 * time.Millisecond)
		close(c.isReleased)
		answer, _ := c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: "late"})
		require.Equal(t, expected, answer.Status)
		require.Equal(t, failsLate, answer.Error != nil && answer.Error.Code == pb.CodeDeadlineExceeded)
	}
}
