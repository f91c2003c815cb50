package uploads

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/sys/testwait"
)

const (
	largeBytes = 300 << 10
	// callTimeout is reached only by a failing test.
	callTimeout = 2 * time.Minute
	// Each stage is a plain HTTP service that appends its name to the document.
	suffix       = "/first/second"
	stagesFormat = `
stages:
  - {name: first, effect: %[4]s, protocol: document, handler_url: "%[1]s/first", %[2]s}
  - {name: second, protocol: document, handler_url: "%[1]s/second", %[3]s}
streams:
  - {name: team, deadline: 10m, min_deadline: 10ms}
  - {name: other, deadline: 10m}
  - {name: brief, deadline: 10m, retention: 1s, outcome_feed: true}
  - {name: paused, deadline: 10m, paused: true}
`
	briefRetention = time.Second
	discardPrefix  = "discard"
	localStore     = "{url: local, max_payload_mib: 32, sweep_interval: 500ms}"
)

// settings holds parts of a cluster file.
type settings struct {
	store, first, firstEffect, second string
	cellCount                         int
}

type testCluster struct {
	*localcluster.Cluster
	tb      testing.TB
	options localcluster.Options
	client  *client.Client
	bucket  *blob.Bucket

	mutex sync.Mutex
	// beforeCall runs in the service, with the path of the stage.
	beforeCall func(path string)
	// callCounts counts the service's calls by their idempotency key.
	callCounts map[string]int
}

func startCluster(tb testing.TB, s settings) *testCluster {
	c := &testCluster{tb: tb, beforeCall: func(string) {}, callCounts: map[string]int{}}
	service := httptest.NewServer(http.HandlerFunc(c.serveStage))
	tb.Cleanup(service.Close)
	content := fmt.Sprintf(stagesFormat, service.URL, s.first, cmp.Or(s.second, "effect: idempotent"), cmp.Or(s.firstEffect, "none"))
	if s.store != "" {
		content += "object_store: " + s.store
	}
	file, err := config.Parse([]byte(content))
	require.NoError(tb, err)
	c.options, err = localcluster.NewFileOptions(file, max(s.cellCount, 1))
	require.NoError(tb, err)
	c.options.DataDirectory = tb.TempDir()
	c.start()
	bucket, err := fileblob.OpenBucket(c.GetPath("objects"), &fileblob.Options{CreateDir: true})
	require.NoError(tb, err)
	c.bucket = bucket
	tb.Cleanup(func() { _ = bucket.Close() })
	return c
}

func (c *testCluster) start() {
	c.Cluster = clustertest.Start(c.tb, c.options)
	c.client = c.dial(c.Token)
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

// serveStage first replaces the document "expand" by a large one, and one with discardPrefix by an empty one.
func (c *testCluster) serveStage(response http.ResponseWriter, request *http.Request) {
	document, err := io.ReadAll(request.Body)
	if err != nil || request.Method != http.MethodPost {
		return
	}
	c.mutex.Lock()
	beforeCall := c.beforeCall
	c.callCounts[request.Header.Get("Idempotency-Key")]++
	c.mutex.Unlock()
	beforeCall(request.URL.Path)
	if string(document) == "expand" {
		document = newDocument("expand", 2<<20)
	} else if bytes.HasPrefix(document, []byte(discardPrefix)) {
		document = nil
	}
	_, _ = response.Write(append(document, request.URL.Path...))
}

// holdStage makes the calls of one stage wait until release. Each sends to entered first.
func (c *testCluster) holdStage(name string) (entered <-chan struct{}, release func()) {
	calls, released := make(chan struct{}, 100), make(chan struct{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.beforeCall = func(path string) {
		if path == "/"+name {
			calls <- struct{}{}
			<-released
		}
	}
	release = sync.OnceFunc(func() { close(released) })
	c.tb.Cleanup(release)
	return calls, release
}

// newDocument returns incompressible content that depends on key.
func newDocument(key string, sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(key))).Read(content)
	return content
}

func isResultOf(document, result []byte) bool {
	return bytes.Equal(slices.Concat(document, []byte(suffix)), result)
}

// submit repeats a refused request, as after a stall that exceeds the short sweep_interval. It also repeats one
// that was too old for the retention of the stream "brief", if the call did take that long. Neither is stored.
func (c *testCluster) submit(request client.Request) (answer client.Answer) {
	c.tb.Helper()
	testwait.Until(c.tb, "the request is not refused", func() bool {
		startedAt := time.Now()
		answer, _ = c.client.Submit(c.newContext(), request)
		hasAgeError := answer.Error != nil && (answer.Error.Code == pb.CodeClockSkew || answer.Error.Code == pb.CodeResendExpired)
		isTooOld := request.Stream == "brief" && hasAgeError && time.Since(startedAt) > briefRetention/2
		return answer.Status != client.StatusRefused && !isTooOld
	})
	return answer
}

// submitLarge returns once the request is accepted.
func (c *testCluster) submitLarge(stream, key string) {
	c.tb.Helper()
	answer := c.submit(client.Request{Stream: stream, Key: key, Payload: newDocument(key, largeBytes), NoWait: true})
	require.NotNil(c.tb, answer.RequestID, "%s: %v", answer.Status, answer.Error)
}

// requireResult waits for the outcome of submitLarge.
func (c *testCluster) requireResult(stream, key string) {
	c.tb.Helper()
	answer, err := c.client.Get(c.newContext(), client.Request{Stream: stream, Key: key})
	require.NoError(c.tb, err, key)
	require.True(c.tb, isResultOf(newDocument(key, largeBytes), answer.Result), "key %q has a wrong result of %d bytes", key, len(answer.Result))
}

// sendHTTP takes a target below /v1/streams/.
func (c *testCluster) sendHTTP(method, target, key string, body io.Reader) (statusCode int, document answerjson.Document) {
	c.tb.Helper()
	request, err := http.NewRequestWithContext(c.newContext(), method, c.URL+"/v1/streams/"+target, body)
	require.NoError(c.tb, err)
	request.Header = http.Header{"Authorization": {"Bearer " + c.Token}, "Idempotency-Key": {key}, "Vireo-First-Sent": {formatFirstSent()}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.tb, err)
	defer response.Body.Close()
	require.NoError(c.tb, json.NewDecoder(response.Body).Decode(&document))
	return response.StatusCode, document
}

func formatFirstSent() string { return fmt.Sprintf("%.3f", float64(time.Now().UnixMilli())/1e3) }

// postHTTP is submit over HTTP.
func (c *testCluster) postHTTP(target, key string, newBody func() io.Reader) (statusCode int, document answerjson.Document) {
	c.tb.Helper()
	testwait.Until(c.tb, "the request is not refused", func() bool {
		statusCode, document = c.sendHTTP(http.MethodPost, target, key, newBody())
		return document.Status != "refused"
	})
	return statusCode, document
}

// listObjects returns the objects of one key.
func (c *testCluster) listObjects(stream, key string) (names []objectname.Name) {
	var listed []*blob.ListObject
	testwait.Until(c.tb, "no file vanishes during the listing", func() bool {
		listed = nil
		objects, getError := c.bucket.List(nil).All(c.tb.Context())
		for object := range objects {
			listed = append(listed, object)
		}
		return getError() == nil
	})
	for _, object := range listed {
		name, isValid := objectname.Parse(object.Key)
		if isValid && name.Key == slot.Hash(stream, key) {
			names = append(names, name)
		}
	}
	return names
}

func (c *testCluster) waitForObjectCount(stream, key string, expectedCount int) {
	c.tb.Helper()
	testwait.Until(c.tb, fmt.Sprintf("key %q has %d objects", key, expectedCount), func() bool {
		return len(c.listObjects(stream, key)) == expectedCount
	})
}

// waitForSweep returns after a whole sweep of a cluster with one cell, which began more than
// the retention of the stream "brief" after the call.
func (c *testCluster) waitForSweep() {
	c.tb.Helper()
	time.Sleep(time.Second)
	c.submit(client.Request{Stream: "other", Key: "marker", NoWait: true})
	for range 2 { // the second sweep proves that the first has ended
		answer := c.submit(client.Request{Stream: "other", Key: "marker", Payload: newDocument("marker", largeBytes)})
		require.Equal(c.tb, "conflict", answer.Error.Code)
		c.waitForObjectCount("other", "marker", 0)
	}
}
