package integration

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

// startDocumentStage returns a cluster with one stage, which has the given settings and posts each document to serve.
func startDocumentStage(t *testing.T, settings string, serve http.HandlerFunc) *letterChain {
	return startDocumentStream(t, "deadline: 2m", settings, serve)
}

// startDocumentStream is startDocumentStage with the settings of the stream.
func startDocumentStream(t *testing.T, streamSettings, settings string, serve http.HandlerFunc) *letterChain {
	cluster := clustertest.Start(t, newDocumentOptions(t, streamSettings, settings, serve))
	return &letterChain{Cluster: cluster, sdk: dialCluster(t, cluster)}
}

func newDocumentOptions(t *testing.T, streamSettings, settings string, serve http.HandlerFunc) localcluster.Options {
	routes := http.NewServeMux()
	routes.Handle("POST /", serve)
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	file, err := config.Parse(fmt.Appendf(nil,
		"streams: [{name: team, %s}]\nstages: [{name: a, handler_url: %q, protocol: document, %s}]", streamSettings, server.URL, settings))
	require.NoError(t, err)
	options, err := localcluster.NewFileOptions(file, 1)
	require.NoError(t, err)
	return options
}

func TestDocumentsBehindASlowOneAreSentExactlyOnce(t *testing.T) {
	t.Parallel()
	const documentCount, slowIndex = 60, 40
	var callCounts [documentCount]atomic.Int32
	c := startDocumentStage(t, "effect: at_most_once, timeout: 3s", func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		index, _ := strconv.Atoi(string(body))
		callCounts[index].Add(1)
		time.Sleep(30 * time.Millisecond) // a queue forms, and so do batches
		if index == slowIndex {
			<-request.Context().Done()
		}
	})
	for index := range documentCount {
		c.submit(t, client.Request{Stream: "team", Key: strconv.Itoa(index), Payload: fmt.Append(nil, index), NoWait: true})
	}
	for index := range documentCount {
		answer, err := c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: strconv.Itoa(index)})
		if index == slowIndex {
			require.Equal(t, pb.CodeEffectUnknown, answer.Error.Code)
		} else {
			require.NoError(t, err, "document %d", index)
		}
	}
	for index := range callCounts {
		require.EqualValues(t, 1, callCounts[index].Load(), "document %d", index)
	}
}

func TestRetryAfterIsObservedAndUsesNoAttempt(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int32
	getFirstCallTime := sync.OnceValue(time.Now)
	c := startDocumentStage(t, "effect: none, max_attempts: 1", func(response http.ResponseWriter, _ *http.Request) {
		callCount.Add(1)
		if time.Since(getFirstCallTime()) < time.Second {
			response.Header().Set("Retry-After", "1")
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	answer := c.submit(t, client.Request{Stream: "team"})
	require.Equal(t, client.StatusSucceeded, answer.Status, answer.Error)
	require.EqualValues(t, 2, callCount.Load())
}

func TestDocumentThatItsServiceAlwaysDefersDoesNotStopAnotherStream(t *testing.T) {
	t.Parallel()
	var deferredCount atomic.Int32
	options := newDocumentOptions(t, "deadline: 10m", "effect: none, replicas: 2", func(response http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); string(body) == "deferred" {
			deferredCount.Add(1)
			response.Header().Set("Retry-After", "60")
			response.WriteHeader(http.StatusTooManyRequests)
		}
	})
	other := proto.CloneOf(options.Chain.Streams[0])
	other.Name = "other"
	options.Chain.Streams = append(options.Chain.Streams, other)
	cluster := clustertest.Start(t, options)
	c := &letterChain{Cluster: cluster, sdk: dialCluster(t, cluster)}
	startedAt := time.Now()
	c.submit(t, client.Request{Stream: "team", Payload: []byte("deferred"), NoWait: true})
	testwait.Until(t, "both workers are paused", func() bool { return deferredCount.Load() >= 2 })
	for range 20 {
		answer := c.submit(t, client.Request{Stream: "other"})
		require.Equal(t, client.StatusSucceeded, answer.Status, answer.Error)
	}
	require.Less(t, time.Since(startedAt), time.Minute, "the other stream has waited for the delay")
}

func TestRequestBehindADeferredDocumentOfItsStreamRuns(t *testing.T) {
	t.Parallel()
	var deferredCount atomic.Int32
	cluster := clustertest.Start(t, newDocumentOptions(t, "deadline: 1h", "effect: none, replicas: 1", func(response http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); string(body) == "deferred" {
			deferredCount.Add(1)
			response.Header().Set("Retry-After", "1")
			response.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	c := &letterChain{Cluster: cluster, sdk: dialCluster(t, cluster)}
	c.submit(t, client.Request{Stream: "team", Payload: []byte("deferred"), NoWait: true})
	testwait.Until(t, "the document is deferred again", func() bool { return deferredCount.Load() >= 2 })
	c.submit(t, client.Request{Stream: "team", Key: "behind", NoWait: true})
	testwait.Until(t, "the request behind it succeeds", func() bool {
		answer, _ := c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: "behind", NoWait: true})
		return answer.Status == client.StatusSucceeded
	})
}

func TestBytesAfterAResponseAreNotLogged(t *testing.T) {
	t.Parallel()
	closed := make(chan struct{}, 1)
	c := startDocumentStage(t, "effect: at_most_once", func(response http.ResponseWriter, _ *http.Request) {
		connection, _, err := http.NewResponseController(response).Hijack()
		if err != nil {
			return
		}
		defer connection.Close()
		_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nthe confidential result")
		_, _ = io.Copy(io.Discard, connection) // net/http closes it after it has seen the excess
		closed <- struct{}{}
	})
	c.submit(t, client.Request{Stream: "team"})
	<-closed
	c.Stop()
	require.NotContains(t, c.ListNodes(localcluster.RoleWorker)[0].ReadLogTail(1000), "confidential")
}

func TestPauseOfAWorkerBeyondTheTimeoutUsesNoAttempt(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int32
	firstCallStarted := make(chan struct{})
	c := startDocumentStage(t, "effect: none, timeout: 2s, max_attempts: 1", func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.ReadAll(request.Body)
		if callCount.Add(1) == 1 {
			close(firstCallStarted)
			<-request.Context().Done()
		}
	})
	c.submit(t, client.Request{Stream: "team", Key: "paused", NoWait: true})
	<-firstCallStarted
	paused := c.ListNodes(localcluster.RoleWorker)[0]
	require.NoError(t, paused.Pause())
	time.Sleep(3100 * time.Millisecond) // past the worker's watchdog, but not the dispatcher's limit
	require.NoError(t, paused.Resume())
	answer, err := c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: "paused"})
	require.NoError(t, err, answer.Error)
}

func TestRequestThatExpiresDuringAPauseOfItsWorkerIsNotStarted(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int32
	c := startDocumentStream(t, "deadline: 2s, fail_late: true, reserved_rate: 10", "effect: at_most_once", func(_ http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); string(body) == "late" {
			callCount.Add(1)
		}
	})
	testwait.Until(t, "the worker serves", func() bool { return c.submit(t, client.Request{Stream: "team"}).Status == client.StatusSucceeded })
	paused := c.ListNodes(localcluster.RoleWorker)[0]
	require.NoError(t, paused.Pause())
	c.submit(t, client.Request{Stream: "team", Key: "late", Payload: []byte("late"), NoWait: true})
	time.Sleep(2500 * time.Millisecond)
	expectedCallCount := callCount.Load()
	require.NoError(t, paused.Resume())
	answer, _ := c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: "late"})
	require.Contains(t, []client.Status{client.StatusFailed, client.StatusSucceeded}, answer.Status)
	require.Equal(t, expectedCallCount, callCount.Load(), "the handler was called after the deadline")
}

func TestRequestThatExpiresWhileTheNetworkHoldsItsBatchIsNotStarted(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int32
	options := newDocumentOptions(t, "deadline: 1s, fail_late: true, reserved_rate: 10", "effect: at_most_once", func(http.ResponseWriter, *http.Request) {
		callCount.Add(1)
	})
	relay := clustertest.AddRelay(t, &options)
	cluster := clustertest.Start(t, options)
	c := &letterChain{Cluster: cluster, sdk: dialCluster(t, cluster)}
	testwait.Until(t, "the worker serves", func() bool { return c.submit(t, client.Request{Stream: "team"}).Status == client.StatusSucceeded })
	delayed, expectedCallCount := c.ListNodes(localcluster.RoleWorker)[0], callCount.Load()
	relay.Partition(delayed)
	answer, _ := c.sdk.Submit(t.Context(), client.Request{Stream: "team", Key: "late", NoWait: true})
	time.Sleep(1500 * time.Millisecond)
	relay.Heal(delayed)
	if answer.Status != client.StatusRefused { // on a busy machine, the worker's silence may be noticed first
		answer, _ = c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: "late"})
		require.Equal(t, client.StatusFailed, answer.Status)
	}
	require.Equal(t, expectedCallCount, callCount.Load(), "the handler was called after the deadline")
}

func TestStageThatMovesToTheFrontIsSentTheOutputsOfAcceptedRequests(t *testing.T) {
	t.Parallel()
	var isRateLimited atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		switch {
		case request.Method != http.MethodPost:
		case request.URL.Path == "/redact":
			_, _ = response.Write(bytes.ReplaceAll(body, []byte("secret"), nil))
		case isRateLimited.Load():
			response.WriteHeader(http.StatusTooManyRequests)
		default:
			_, _ = fmt.Fprintf(response, "<%s>", bytes.ToUpper(body))
		}
	}))
	t.Cleanup(server.Close)
	directory := t.TempDir()
	startChain := func(names ...string) *letterChain {
		content := "streams: [{name: team, deadline: 10m}]\nstages:\n"
		for _, name := range names {
			content += fmt.Sprintf("- {name: %s, effect: none, protocol: document, handler_url: %q}\n", name, server.URL+"/"+name)
		}
		file, err := config.Parse([]byte(content))
		require.NoError(t, err)
		options, err := localcluster.NewFileOptions(file, 1)
		require.NoError(t, err)
		options.DataDirectory = directory
		cluster := clustertest.Start(t, options)
		return &letterChain{Cluster: cluster, sdk: dialCluster(t, cluster)}
	}
	isRateLimited.Store(true)
	c, expectedResults := startChain("redact", "translate"), map[string]string{"a secret": "<A >", "secret": "<>"}
	for payload := range expectedResults {
		c.submit(t, client.Request{Stream: "team", Key: payload, Payload: []byte(payload), NoWait: true})
	}
	c.Stop()
	isRateLimited.Store(false)
	c = startChain("translate", "redact")
	for key, expected := range expectedResults {
		answer, err := c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: key})
		require.NoError(t, err)
		require.Equal(t, expected, string(answer.Result))
	}
	require.Equal(t, "<NEW>", string(c.submit(t, client.Request{Stream: "team", Payload: []byte("new")}).Result))
}
