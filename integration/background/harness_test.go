package background

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

// callTimeout is reached only by a failing test.
const callTimeout = 10 * time.Minute

// A stage answers expandingPayload with largeContentBytes.
const expandingPayload, largeContentBytes = "expand", 200 << 10

func makeRandomContent() []byte {
	content := make([]byte, largeContentBytes)
	_, _ = rand.Read(content) // it never fails
	return content
}

// clusterFile takes the URL of the stages' service.
const clusterFile = `
object_store: {url: local, sweep_interval: 200ms}
stages:
  - {name: decode, effect: none, handler_url: "%[1]s/decode"}
  - {name: send, effect: at_most_once, handler_url: "%[1]s/send"}
streams:
  - {name: import, class: background, deadline: 7d, min_deadline: 1ms, keep_failed: 1h}
  - {name: scan, class: background, autoscale: never, deadline: 12h, min_deadline: 1ms, route: [decode], retention: 1h}
  - {name: preview, deadline: 10m}
`

// testCluster's stages return the payload, or a permanent error for that of failingPayload.
type testCluster struct {
	*localcluster.Cluster
	tb      testing.TB
	options localcluster.Options
	// client has the admin token too, as admin.
	client, admin *client.Client

	mutex sync.Mutex
	// runCounts is indexed by "STAGE/KEY".
	runCounts      map[string]int
	failingPayload string
}

func startCluster(tb testing.TB, cellCount int) *testCluster {
	c := &testCluster{tb: tb, runCounts: map[string]int{}, failingPayload: "poison"}
	service := httptest.NewServer(http.HandlerFunc(c.serveBatch))
	tb.Cleanup(service.Close)
	file, err := config.Parse(fmt.Appendf(nil, clusterFile, service.URL))
	require.NoError(tb, err)
	c.options, err = localcluster.NewFileOptions(file, cellCount)
	require.NoError(tb, err)
	c.startIn(tb.TempDir())
	return c
}

func (c *testCluster) startIn(dataDirectory string) {
	c.options.DataDirectory = dataDirectory
	c.Cluster = clustertest.Start(c.tb, c.options)
	for token, target := range map[string]**client.Client{c.Token: &c.client, c.AdminToken: &c.admin} {
		connected, err := client.Dial(c.tb.Context(), c.NewClientConfig(token))
		require.NoError(c.tb, err)
		c.tb.Cleanup(connected.Close)
		*target = connected
	}
}

func (c *testCluster) serveBatch(response http.ResponseWriter, request *http.Request) {
	var batch struct {
		Items []struct {
			Key     string
			Payload []byte
		}
	}
	_ = json.NewDecoder(request.Body).Decode(&batch) // a readiness probe has no body
	results := []map[string]any{}
	c.mutex.Lock()
	for _, item := range batch.Items {
		c.runCounts[request.URL.Path[1:]+"/"+item.Key]++
		if string(item.Payload) == c.failingPayload {
			results = append(results, map[string]any{"error": map[string]any{"message": "bad document"}})
		} else if string(item.Payload) == expandingPayload {
			results = append(results, map[string]any{"output": makeRandomContent()})
		} else {
			results = append(results, map[string]any{"output": item.Payload})
		}
	}
	c.mutex.Unlock()
	_ = json.NewEncoder(response).Encode(map[string]any{"results": results})
}

func (c *testCluster) countRuns(stage, key string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.runCounts[stage+"/"+key]
}

// newContext times out only in a failing test.
func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.tb.Context(), callTimeout)
	c.tb.Cleanup(cancel)
	return ctx
}

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

// enqueue repeats request while the cluster is overloaded or unavailable. Its payload defaults to its key.
func (c *testCluster) enqueue(request client.Request) client.Answer {
	if request.NoWait = true; request.Payload == nil {
		request.Payload = []byte(request.Key)
	}
	for ctx := c.newContext(); ; time.Sleep(10 * time.Millisecond) {
		answer, _ := c.client.Submit(ctx, request)
		isTransient := answer.Status == client.StatusRefused && slices.Contains([]string{pb.CodeOverloaded, pb.CodeUnavailable}, answer.Error.Code)
		if !isTransient || ctx.Err() != nil {
			return answer
		}
	}
}

// submit repeats request while it is refused, and waits for its outcome.
func (c *testCluster) submit(request client.Request) client.Answer {
	for ctx := c.newContext(); ; time.Sleep(10 * time.Millisecond) {
		if answer, _ := c.client.Submit(ctx, request); answer.Status != client.StatusRefused || ctx.Err() != nil {
			return answer
		}
	}
}

// forEachKey requires that no call of check fails.
func (c *testCluster) forEachKey(keys []string, check func(key string) error) {
	c.tb.Helper()
	var calls errgroup.Group
	calls.SetLimit(256)
	for _, key := range keys {
		calls.Go(func() error { return check(key) })
	}
	require.NoError(c.tb, calls.Wait())
}

func (c *testCluster) enqueueAll(stream string, keys []string) {
	c.tb.Helper()
	c.forEachKey(keys, func(key string) error {
		if answer := c.enqueue(client.Request{Stream: stream, Key: key}); answer.Status != client.StatusAccepted {
			return fmt.Errorf("key %q has the answer %+v, expected an accept", key, answer)
		}
		return nil
	})
}

// get waits for the outcome.
func (c *testCluster) get(stream, key string) client.Answer {
	answer, _ := c.client.Get(c.newContext(), client.Request{Stream: stream, Key: key})
	return answer
}

// requireResults requires that each key succeeds with itself as the result, and runs once at the stage "send" if its route has that.
func (c *testCluster) requireResults(stream string, keys []string) {
	c.tb.Helper()
	c.forEachKey(keys, func(key string) error {
		if answer := c.get(stream, key); answer.Status != client.StatusSucceeded || string(answer.Result) != key || c.countRuns("send", key) > 1 {
			return fmt.Errorf("key %q has the answer %+v after %d runs", key, answer, c.countRuns("send", key))
		}
		return nil
	})
}

func (c *testCluster) editStream(name string, edit func(*pb.Stream)) {
	_, err := control.UpdateChain(c.newContext(), c.Admin, false, func(chain *pb.Chain) error {
		edit(chain.Streams[slices.IndexFunc(chain.Streams, func(stream *pb.Stream) bool { return stream.Name == name })])
		return nil
	})
	require.NoError(c.tb, err)
}

// stopStarts keeps the requests of stream on disk, without refusing new ones. It spends the one start per cell and term that max_rate allows.
func (c *testCluster) stopStarts(stream string) {
	c.editStream(stream, func(settings *pb.Stream) { settings.MaxRate = 1e-6 })
	for _, key := range listKeys("first-", 16) {
		c.enqueue(client.Request{Stream: stream, Key: key, Deadline: time.Second})
	}
}

func (c *testCluster) resumeStarts(stream string) {
	c.editStream(stream, func(settings *pb.Stream) { settings.MaxRate, settings.Paused = 0, false })
}

func (c *testCluster) readCells() (cells []*pb.CellStatus) {
	testwait.Until(c.tb, "every cell has a leader", func() bool {
		cellCount, err := control.FetchCellCount(c.newContext(), c.Admin, 0)
		if err == nil {
			cells, err = control.ReadCells(c.newContext(), c.Admin, int(cellCount))
		}
		return err == nil
	})
	return cells
}

func (c *testCluster) readBacklog(stream string) *pb.Backlog {
	return pb.SumBacklogs(c.readCells(), stream)
}

func (c *testCluster) restartLeader() {
	leader, err := c.FindLeader(c.newContext(), 0)
	require.NoError(c.tb, err)
	require.NoError(c.tb, leader.Kill())
	require.NoError(c.tb, leader.Start())
}

func (c *testCluster) takeBackup() *backup.Backup {
	directory := c.tb.TempDir()
	require.NoError(c.tb, backup.Take(c.tb.Context(), pb.NewBackupsClient(c.admin.Conn()), backup.TakeOptions{
		Directory: directory, CellCount: 1, MaxBytesPerSecond: 1 << 30, Objects: pb.NewObjectsClient(c.admin.Conn()), OnCell: func(int, backup.CellCopy) {},
	}))
	taken, err := backup.Open(directory)
	require.NoError(c.tb, err)
	return taken
}

// restore replaces the cluster by one with the settings of clusterFile.
func (c *testCluster) restore(taken *backup.Backup, parameters backup.Parameters) *backup.CellPlan {
	c.Stop()
	node, err := config.LoadNode(c.Layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(c.tb, err)
	directory := filepath.Join(c.tb.TempDir(), "restored")
	parameters.Time = time.Now()
	plans, err := taken.Restore(c.tb.Context(), provision.Layout(directory), provision.Options{Chain: c.options.Chain, Cells: node.Cells}, parameters)
	require.NoError(c.tb, err)
	c.startIn(directory)
	return plans[0]
}
