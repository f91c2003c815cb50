package uploads

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

// With one attempt and an at_most_once stage, any attempt that an outage uses up fails a request.
func TestOutagesOfAnS3ServerDelayOnlyLargeDocuments(t *testing.T) {
	if testing.Short() {
		t.Skip("SeaweedFS takes 15 s to restart")
	}
	t.Parallel()
	server := startS3Server(t)
	c := startCluster(t, settings{
		store: `{url: "` + server.url + `", sweep_interval: 2s}`,
		first: "max_attempts: 1, timeout: 10s", second: "effect: at_most_once, timeout: 1m",
	})
	c.bucket = server.bucket
	multipart := newDocument("multipart", 17<<20)
	require.True(t, isResultOf(multipart, c.submit(client.Request{Stream: "team", Key: "multipart", Payload: multipart}).Result))
	requireSmallResult := func() {
		require.True(t, isResultOf([]byte("small"), c.submit(client.Request{Stream: "team", Payload: []byte("small")}).Result))
	}

	// One document has an output to write when the outage begins, and the other a payload to read.
	entered, release := c.holdStage("first")
	c.submitLarge("team", "writing at the crash")
	<-entered
	c.submitLarge("team", "queued at the crash")
	server.kill()
	release()
	requireSmallResult()
	answer, _ := c.client.Submit(c.newContext(), client.Request{Stream: "team", Key: "refused", Payload: multipart[:largeBytes]})
	require.Equal(t, client.StatusRefused, answer.Status)
	require.Equal(t, pb.CodeUnavailable, answer.Error.Code)
	_, read := c.sendHTTP(http.MethodGet, "team/requests/multipart", "", nil)
	require.Equal(t, "unknown", read.Status)
	server.start()
	c.requireResult("team", "writing at the crash")
	c.requireResult("team", "queued at the crash")

	c.submitLarge("brief", "expiring")
	c.waitForObjectCount("brief", "expiring", 0)

	entered, release = c.holdStage("first")
	c.submitLarge("team", "writing at the pause")
	<-entered
	server.sendSignal(syscall.SIGSTOP)
	release()
	requireSmallResult()
	server.sendSignal(syscall.SIGCONT)
	c.requireResult("team", "writing at the pause")

	answer, err := c.client.Get(c.newContext(), client.Request{Stream: "team", Key: "multipart"})
	require.NoError(t, err)
	require.True(t, isResultOf(multipart, answer.Result))
}

func TestAtMostOnceStageRunsOnceWhileTheS3ServerDeniesAccess(t *testing.T) {
	t.Parallel()
	server := startS3Server(t)
	var isDenying, hasDenied atomic.Bool
	upstream := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.address})
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isDenying.Load() {
			hasDenied.Store(true)
			response.WriteHeader(http.StatusForbidden)
		} else {
			upstream.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(proxy.Close)
	c := startCluster(t, settings{store: `{url: "` + bucketURLPrefix + proxy.URL + `"}`, second: "effect: at_most_once, timeout: 2m"})
	c.bucket = server.bucket
	entered, release := c.holdStage("second")
	c.submitLarge("team", "running")
	<-entered
	isDenying.Store(true)
	release()
	testwait.Until(t, "a call is denied", func() bool { return hasDenied.Swap(false) })
	isDenying.Store(false)
	c.requireResult("team", "running")

	entered, release = c.holdStage("second")
	small := client.Request{Stream: "team", Key: "small", NoWait: true}
	c.submit(small)
	<-entered
	c.submitLarge("team", "queued")
	c.waitForObjectCount("team", "queued", 2)
	isDenying.Store(true)
	release()
	require.True(t, isResultOf(nil, c.submit(client.Request{Stream: "team"}).Result), "a small request passes the large one")
	testwait.Until(t, "a call is denied", func() bool { return hasDenied.Swap(false) })
	isDenying.Store(false)
	c.requireResult("team", "queued")

	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, count := range c.callCounts {
		require.True(t, count == 1 || strings.HasSuffix(key, ":first"), "%s ran %d times", key, count)
	}
}

func TestWorkerWhoseKeyIsRevokedGetsNoMoreRequests(t *testing.T) {
	t.Parallel()
	server := startS3Server(t)
	largeOutput := client.Request{Stream: "team", Payload: []byte("expand")}
	for name, test := range map[string]struct {
		first, firstEffect string
		request            client.Request
	}{
		"large output":  {request: largeOutput},
		"large payload": {request: client.Request{Stream: "team", Payload: append([]byte(discardPrefix), newDocument("payload", largeBytes)...), Deadline: 800 * time.Millisecond}},
		"at_most_once":  {request: largeOutput, first: "timeout: 5s", firstEffect: "at_most_once"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireExclusion(t, startCluster(t, settings{store: `{url: "` + server.url + `"}`, first: test.first, firstEffect: test.firstEffect}), test.request)
		})
	}
}

// requireExclusion adds a worker with a revoked key to the first stage, and requires that request then stops failing, being late and running twice.
func requireExclusion(t *testing.T, c *testCluster, request client.Request) {
	revoked, err := c.AddWorker(0, 0, 0, "")
	require.NoError(t, err)
	require.NoError(t, revoked.Kill())
	revoked.Environment = append(revoked.Environment, "AWS_ACCESS_KEY_ID=revoked")
	require.NoError(t, revoked.Start())
	isUnaffected := func() bool {
		c.mutex.Lock()
		clear(c.callCounts)
		c.mutex.Unlock()
		answer := c.submit(request)
		if answer.Error != nil && answer.Error.Code == pb.CodeEffectUnknown {
			return false
		}
		require.Equal(t, client.StatusSucceeded, answer.Status, answer.Error)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return !answer.Late && slices.Max(slices.Collect(maps.Values(c.callCounts))) == 1
	}
	testwait.Until(t, "the worker has failed to use the store", func() bool {
		isUnaffected()
		return strings.Contains(revoked.ReadLogTail(100), "the object store failed")
	})
	consecutiveCount := 0
	testwait.Until(t, "it affects none of 30 requests in a row", func() bool {
		if consecutiveCount++; !isUnaffected() {
			consecutiveCount = 0
		}
		return consecutiveCount == 30
	})
}
