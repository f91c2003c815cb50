package uploads

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/node/webhook"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

func TestObjectsLastAsLongAsTheirRequestOrItsFeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: "{url: local, sweep_interval: 200ms}"})
	admin := c.dial(c.AdminToken)
	_, err := admin.OutcomeFeed(0, "brief").RegisterSink(c.newContext(), "hook")
	require.NoError(t, err)

	entered, release := c.holdStage("second")
	c.submitLarge("brief", "expiring")
	<-entered
	c.waitForSweep()
	require.GreaterOrEqual(t, len(c.listObjects("brief", "expiring")), 2, "an unfinished request keeps its payload and its checkpoint")
	release()
	c.submitLarge("team", "retained")
	c.submitLarge("team", "retained")
	c.requireResult("team", "retained")

	// Only the feed refers to the result after the retention.
	c.waitForObjectCount("brief", "expiring", 1)
	c.Stop()
	c.start()
	c.waitForSweep()
	retained := c.listObjects("team", "retained")
	require.Len(t, slices.DeleteFunc(retained, func(name objectname.Name) bool { return !name.IsPayload() }), 1, "the duplicate's payload remains")
	c.requireResult("team", "retained")

	require.True(t, isResultOf(newDocument("expiring", largeBytes), c.receiveWebhook("hook", "brief").Result))
	c.waitForObjectCount("brief", "expiring", 0)
}

// receiveWebhook runs a sink until the test ends, and returns its first message.
func (c *testCluster) receiveWebhook(sinkName, stream string) answerjson.Document {
	return c.startWebhookSink(sinkName, stream)()
}

// startWebhookSink runs a sink until the test ends.
func (c *testCluster) startWebhookSink(sinkName, stream string) (receiveMessage func() answerjson.Document) {
	messages := make(chan answerjson.Document, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message struct{ Data answerjson.Document }
		assert.NoError(c.tb, json.NewDecoder(request.Body).Decode(&message))
		messages <- message.Data
	}))
	c.tb.Cleanup(receiver.Close)
	ctx, admin, ended := c.newContext(), c.dial(c.AdminToken), make(chan error, 1)
	go func() {
		ended <- webhook.Run(ctx, admin, webhook.Options{
			Name: sinkName, Stream: stream, URL: receiver.URL, Secrets: []string{"whsec_" + base64.StdEncoding.EncodeToString(newDocument("", 32))},
			Concurrency: 1, Timeout: callTimeout, RetryTimeout: callTimeout, Logger: slog.New(slog.DiscardHandler),
		})
	}()
	return func() answerjson.Document {
		select {
		case message := <-messages:
			return message
		case err := <-ended:
			c.tb.Fatalf("the sink ended without a message: %v", err)
			return answerjson.Document{}
		}
	}
}

// Sweeps run as often as is allowed, so they race with uploads, accepts and outputs.
func TestCrashesAndPausesLoseNoAcceptedDocument(t *testing.T) {
	t.Parallel()
	for _, workerCount := range []int{1, 2} {
		t.Run(fmt.Sprint("workers=", workerCount), func(t *testing.T) { checkCrashesAndPauses(t, workerCount) })
	}
}

type nodeFault struct {
	begin, end func(*localcluster.Node) error
}

// selectNode returns the leader, or the first node of another role.
func (c *testCluster) selectNode(ctx context.Context, role localcluster.Role) *localcluster.Node {
	if role != localcluster.RoleLog {
		return c.ListNodes(role)[0]
	}
	leader, err := c.FindLeader(ctx, 0)
	require.NoError(c.tb, err)
	return leader
}

// checkCrashesAndPauses gives the first stage workerCount workers, of which one fails.
func checkCrashesAndPauses(t *testing.T, workerCount int) {
	c := startCluster(t, settings{
		store: "{url: local, sweep_interval: 100ms}",
		first: fmt.Sprint("max_attempts: 100, replicas: ", workerCount), second: "effect: idempotent, max_attempts: 100",
	})
	var statuses sync.Map
	var acceptedCount, unavailableCount atomic.Int64
	var senders sync.WaitGroup
	ctx := c.newContext()
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	for sender := range 4 {
		senders.Go(func() {
			for index := 0; sending.Err() == nil; index++ {
				key := fmt.Sprint(sender, "-", index)
				answer, _ := c.client.Submit(ctx, client.Request{Stream: "team", Key: key, Payload: newDocument(key, largeBytes), NoWait: true})
				statuses.Store(key, answer.Status)
				if answer.RequestID != nil {
					acceptedCount.Add(1)
				} else if answer.Status == client.StatusRefused && answer.Error.Code == pb.CodeUnavailable {
					unavailableCount.Add(1)
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	waitForAccepts := func() {
		expectedCount := acceptedCount.Load() + 8
		testwait.Until(t, "more documents are accepted", func() bool { return acceptedCount.Load() >= expectedCount })
	}
	// After a second without its only worker, a stage is unavailable. A slow machine may not accept eight documents before that.
	waitForAcceptsOrOutage := func(faultStartedAt time.Time) (areAccepted bool) {
		expectedCount, earlierCount := acceptedCount.Load()+8, unavailableCount.Load()
		testwait.Until(t, "more documents are accepted, or the stage is unavailable", func() bool {
			areAccepted = acceptedCount.Load() >= expectedCount
			return areAccepted || time.Since(faultStartedAt) > time.Second && unavailableCount.Load() > earlierCount
		})
		return areAccepted
	}
	injectFault := func(role localcluster.Role, fault nodeFault) (areAccepted bool) {
		require.NoError(t, c.WaitUntilServing(ctx))
		waitForAccepts()
		node := c.selectNode(ctx, role)
		faultStartedAt := time.Now()
		require.NoError(t, fault.begin(node))
		defer func() { require.NoError(t, fault.end(node)) }()
		time.Sleep(300 * time.Millisecond)
		if role == localcluster.RoleWorker && workerCount == 1 {
			return waitForAcceptsOrOutage(faultStartedAt)
		}
		waitForAccepts()
		return true
	}
	for _, role := range []localcluster.Role{localcluster.RoleGateway, localcluster.RoleLog, localcluster.RoleWorker} {
		for _, fault := range []nodeFault{
			{(*localcluster.Node).Pause, (*localcluster.Node).Resume}, {(*localcluster.Node).Kill, (*localcluster.Node).Start},
		} {
			// A fault that ends in an outage does not count, although its documents are checked.
			testwait.Until(t, fmt.Sprint("eight documents are accepted during a fault of a ", role), func() bool { return injectFault(role, fault) })
		}
	}
	waitForAccepts()
	stopSending()
	senders.Wait()
	c.waitForSweep()
	for key, status := range statuses.Range {
		if status == client.StatusRefused {
			c.waitForObjectCount("team", key.(string), 0)
		} else {
			c.requireResult("team", key.(string))
		}
	}
}

// The original may still be running, as in a drill.
func TestRestoredClusterReadsButNeverRemovesTheObjectsOfTheOriginal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: "{url: local, sweep_interval: 200ms}"})
	c.submitLarge("team", "before")
	c.requireResult("team", "before")
	directory := c.GetPath("backup")
	options := backup.TakeOptions{Directory: directory, CellCount: 1, MaxBytesPerSecond: 1 << 30, OnCell: func(int, backup.CellCopy) {}}
	require.NoError(t, backup.Take(c.newContext(), pb.NewBackupsClient(c.dial(c.AdminToken).Conn()), options))
	c.submitLarge("team", "after")
	c.requireResult("team", "after")
	c.Stop()
	expected := c.listObjects("team", "after")

	node, err := config.LoadNode(c.Layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(string(c.Layout)))
	taken, err := backup.Open(directory)
	require.NoError(t, err)
	_, err = taken.Restore(t.Context(), c.Layout, provision.Options{Chain: c.options.Chain, Cells: node.Cells}, backup.Parameters{Time: time.Now()})
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(string(c.Layout), "objects")), "both clusters must use one store")
	c.start()
	c.waitForSweep()
	c.requireResult("team", "before")
	require.Equal(t, expected, c.listObjects("team", "after"))
}
