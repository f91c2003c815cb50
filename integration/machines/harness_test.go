package machines

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

// callTimeout is reached only by a failing test.
const callTimeout = 2 * time.Minute

// testCluster runs a cluster file in which "$SERVICE" stands for the URL of service, and "$TEST_BINARY" for the Go stages.
type testCluster struct {
	*localcluster.Cluster
	t             *testing.T
	service       *service
	serviceURL    string
	relay         *fault.Relay
	client, admin *client.Client
}

func startCluster(t *testing.T, content string, adjust ...func(*testCluster, *localcluster.Options)) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, service: &service{resumes: make(chan struct{}), calls: map[callKey][]call{}}}
	server := httptest.NewServer(c.service)
	t.Cleanup(server.Close)
	c.serviceURL = server.URL
	file, err := config.Load(c.writeFile(content))
	require.NoError(t, err)
	options, err := localcluster.NewFileOptions(file, 1)
	require.NoError(t, err)
	c.service.chain = options.Chain
	for _, change := range adjust {
		change(c, &options)
	}
	c.relay = clustertest.AddRelay(t, &options)
	c.Cluster = clustertest.Start(t, options)
	t.Cleanup(func() { close(c.service.resumes) })
	c.client, c.admin = c.dial(c.Token), c.dial(c.AdminToken)
	return c
}

func (c *testCluster) dial(token string) *client.Client {
	connected, err := client.Dial(c.newContext(), c.NewClientConfig(token))
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Close)
	return connected
}

func (c *testCluster) writeFile(content string) (path string) {
	path = filepath.Join(c.t.TempDir(), "vireo.yaml")
	require.NoError(c.t, os.WriteFile(path, []byte(strings.NewReplacer("$SERVICE", c.serviceURL, "$TEST_BINARY", os.Args[0]).Replace(content)), 0o600))
	return path
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) runCommand(arguments ...string) {
	command := exec.CommandContext(c.newContext(), c.GetBinary(), append(arguments, "--cluster", c.GetPath(), "--token", c.AdminToken)...)
	output, err := command.CombinedOutput()
	require.NoError(c.t, err, "%s", output)
}

// submit repeats a refused submission.
func (c *testCluster) submit(request client.Request) client.Answer {
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		answer, _ := c.client.Submit(c.newContext(), request)
		if answer.Status != client.StatusRefused || time.Since(start) > callTimeout {
			return answer
		}
	}
}

func (c *testCluster) accept(stream, key, commands string) {
	answer := c.submit(client.Request{Stream: stream, Key: key, Options: map[string]string{"do": commands}, NoWait: true})
	require.NotNil(c.t, answer.RequestID, "%+v", answer.Error)
}

func (c *testCluster) waitForOutcome(stream, key string) client.Answer {
	answer, _ := c.client.Get(c.newContext(), client.Request{Stream: stream, Key: key})
	return answer
}

// startClients calls send with new keys from clientCount goroutines, until stop is called.
func (c *testCluster) startClients(clientCount int, send func(key string)) (stop func()) {
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	for clientIndex := range clientCount {
		clients.Go(func() {
			for index := 0; !isStopped.Load(); index++ {
				send(fmt.Sprint(clientIndex, "-", index))
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	return func() {
		isStopped.Store(true)
		clients.Wait()
	}
}

// hasContinued blocks a request at stage later, and reports whether its progress names another stage, at which its batch then began.
func (c *testCluster) hasContinued(stream, later string) bool {
	key := rand.Text()
	c.accept(stream, key, later+":block-once")
	c.waitForCall(later, key)
	answer, _ := c.client.Get(c.newContext(), client.Request{Stream: stream, Key: key, NoWait: true})
	select {
	case c.service.resumes <- struct{}{}:
	case <-time.After(time.Second): // the worker has cancelled its call
	}
	c.waitForOutcome(stream, key)
	return answer.Progress.GetState() == pb.ProgressState_PROGRESS_STATE_RUNNING && answer.Progress.GetStage() != later
}

// waitForContinuation returns once a batch has continued into any of stages. Which spans pay depends on the measured costs.
func (c *testCluster) waitForContinuation(stream string, stages ...string) {
	testwait.Until(c.t, fmt.Sprintf("a batch continues into one of %q", stages), func() bool {
		return slices.ContainsFunc(stages, func(later string) bool { return c.hasContinued(stream, later) })
	})
}

func (c *testCluster) waitForCall(stage, key string) {
	testwait.Until(c.t, fmt.Sprintf("stage %q gets key %q", stage, key), func() bool { return len(c.service.listCalls(stage, key)) > 0 })
}

// readEffects returns the data of the feed's records by key and stage.
func (c *testCluster) readEffects() map[callKey][]string {
	effects := map[callKey][]string{}
	for cell := range c.client.CountCells() {
		feed := c.admin.Feed(cell)
		status, err := feed.GetStatus(c.newContext())
		require.NoError(c.t, err)
		for effect, err := range feed.ReadRange(c.newContext(), 0, status.EndOffset) {
			require.NoError(c.t, err)
			key := callKey{effect.Stage, effect.Key}
			effects[key] = append(effects[key], string(effect.Data))
		}
	}
	return effects
}
