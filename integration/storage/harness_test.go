//go:build linux

package storage

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

const (
	streamName  = "team"
	sinkName    = "warehouse"
	callTimeout = time.Minute
	// routedStreamName gets the keys that begin with it. It skips stages, and has an outcome feed.
	routedStreamName = "routed"
	// poisonKey fails at the first stage.
	poisonKey = "poison"
	// A key with largeKeyInfix has a payload for the object store, which every output repeats. It has no effect.
	largeKeyInfix = "-large-"
)

// The chain has every effect mode.
var (
	stageNames   = []string{"decode", "audit", "store", "notify", "index"}
	stageEffects = []string{"none", "transactional", "idempotent", "at_most_once", "transactional"}
)

// writeClusterFile returns the path of a cluster file whose members listen at addresses,
// three to a cell. streamKeys are added to its first stream.
func writeClusterFile(t *testing.T, addresses []string, streamKeys ...string) string {
	var content strings.Builder
	const streamFormat = "  - {name: %s, deadline: 10m, reserved_rate: 100, retention: 87600h, %s}\n"
	content.WriteString("streams:\n")
	fmt.Fprintf(&content, streamFormat, streamName, strings.Join(streamKeys, ", "))
	fmt.Fprintf(&content, streamFormat, routedStreamName, "route: [decode, index], outcome_feed: true")
	content.WriteString("stages:\n")
	for index, name := range stageNames {
		fmt.Fprintf(&content, "  - {name: %s, effect: %s, max_batch: 1, timeout: 5m}\n", name, stageEffects[index])
	}
	if len(addresses) > 0 {
		content.WriteString("cells:\n")
	}
	for index, address := range addresses {
		if index%3 == 0 {
			content.WriteString("  - members:\n")
		}
		fmt.Fprintf(&content, "      - {name: log-%d-%d, address: %q}\n", index/3, index%3+1, address)
	}
	return saveClusterFile(t, content.String())
}

// editClusterFile returns the path of a copy in which newText replaces oldText.
func editClusterFile(t *testing.T, path, oldText, newText string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), oldText)
	return saveClusterFile(t, strings.Replace(string(content), oldText, newText, 1))
}

func saveClusterFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "vireo.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// execution is one call of a stage's handler.
type execution struct {
	Stage, Key, IdempotencyKey, Input, Output string
}

// stageService serves every stage at /STAGE. An output is the input, the stage's name and
// a random word, so a result shows which executions produced it.
type stageService struct {
	*httptest.Server
	mutex      sync.Mutex
	executions []execution
	// A call of a blocked stage lasts until the channel is closed or its worker has gone.
	blocked map[string]chan struct{}
}

func startStageService(t *testing.T) *stageService {
	s := &stageService{blocked: map[string]chan struct{}{}}
	s.Server = httptest.NewServer(s)
	t.Cleanup(s.Close)
	return s
}

func (s *stageService) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var batch struct {
		Items []struct {
			Key            string
			IdempotencyKey string `json:"idempotency_key"`
			Input, Payload []byte
		}
	}
	_ = json.NewDecoder(request.Body).Decode(&batch) // a readiness probe has no body
	stage, results := strings.TrimPrefix(request.URL.Path, "/"), []map[string]any{}
	s.mutex.Lock()
	for _, item := range batch.Items {
		output := fmt.Sprintf("%s/%s:%s", item.Input, stage, rand.Text()[:8])
		isLarge := strings.Contains(item.Key, largeKeyInfix)
		if isLarge && stage == stageNames[0] {
			output += string(item.Payload)
		}
		s.executions = append(s.executions, execution{stage, item.Key, item.IdempotencyKey, string(item.Input), output})
		result := map[string]any{"output": []byte(output)}
		if item.Key == poisonKey {
			result = map[string]any{"error": map[string]any{"message": "cannot read the document"}}
		} else if !isLarge && slices.Contains(stageNames, stage) && stageEffects[slices.Index(stageNames, stage)] == "transactional" {
			result["effect"] = []byte(output)
		}
		results = append(results, result)
	}
	released := s.blocked[stage]
	s.mutex.Unlock()
	if released != nil && len(results) > 0 {
		select {
		case <-released:
		case <-request.Context().Done():
		}
	}
	_ = json.NewEncoder(response).Encode(map[string]any{"results": results})
}

func (s *stageService) setBlocked(stage string, isBlocked bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isBlocked {
		s.blocked[stage] = make(chan struct{})
	} else {
		close(s.blocked[stage])
	}
}

func (s *stageService) listExecutions() []execution {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.executions)
}

func filterExecutions(executions []execution, stage, key string) []execution {
	return slices.DeleteFunc(slices.Clone(executions), func(e execution) bool { return e.Stage != stage || e.Key != key })
}

// cluster runs the nodes of a directory of `vireo init` as the operations guide does.
type cluster struct {
	*client.Client
	admin           *client.Client
	t               *testing.T
	binary          string
	layout          provision.Layout
	stages          *stageService
	url, adminToken string
	processes       map[string]*exec.Cmd
}

// startCluster starts a worker for each stage and cell.
func startCluster(t *testing.T, binary string, layout provision.Layout, stages *stageService) *cluster {
	c := &cluster{t: t, binary: binary, layout: layout, stages: stages, processes: map[string]*exec.Cmd{}}
	t.Cleanup(c.kill)
	node, err := config.LoadNode(layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	for index, cell := range node.Cells {
		for _, member := range cell.Members {
			c.startNode(pki.RoleLog, member.Name, "--data-dir", layout.GetDataDirectory(member.Name))
		}
		for _, stage := range stageNames {
			c.startWorker(stage, index)
		}
	}
	address := reserveAddresses(t, 1)[0]
	c.startNode(pki.RoleGateway, "gateway", "--listen", address)
	c.connect("http://" + address)
	for _, cell := range node.Cells {
		testwait.Until(t, "every log node listens", func() bool { return localcluster.CheckListening(t.Context(), cell) == nil })
	}
	return c
}

func (c *cluster) connect(url string) {
	c.url = url
	c.Client, _ = c.dial(provision.ClientTokenName)
	c.admin, c.adminToken = c.dial(provision.AdminTokenName)
}

func (c *cluster) dial(tokenName string) (*client.Client, string) {
	token, err := c.layout.ReadToken(tokenName)
	require.NoError(c.t, err)
	sdk, err := client.Dial(c.newContext(), client.Config{Addresses: []string{c.url}, Token: token})
	require.NoError(c.t, err)
	c.t.Cleanup(sdk.Close)
	return sdk, token
}

func reserveAddresses(t *testing.T, count int) (addresses []string) {
	for range count {
		addresses = append(addresses, clustertest.ReserveAddress(t))
	}
	return addresses
}

func (c *cluster) startWorker(stage string, cell int, flags ...string) {
	c.startNode(pki.RoleWorker, fmt.Sprintf("%s-%d", stage, cell), append(flags, "--stage", stage, "--cell", strconv.Itoa(cell), "--handler-url", c.stages.URL+"/"+stage,
		"--handler-token-file", filepath.Join(c.layout.GetRoleDirectory(pki.RoleWorker), config.HandlerTokenFileName))...)
}

func (c *cluster) startNode(role pki.Role, name string, flags ...string) {
	c.startProcess(name, append([]string{string(role), "--cluster-dir", c.layout.GetRoleDirectory(role), "--name", name}, flags...)...)
}

func (c *cluster) startProcess(name string, arguments ...string) {
	command := exec.Command(c.binary, arguments...)
	command.Stderr, command.SysProcAttr = c.t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, command.Start())
	c.processes[name] = command
}

// kill sends SIGKILL to every node, the log nodes first.
func (c *cluster) kill() {
	for _, prefix := range []string{"log-", ""} {
		for name, command := range c.processes {
			if strings.HasPrefix(name, prefix) {
				_ = command.Process.Kill() // it may have been killed
			}
		}
	}
	for name, command := range c.processes {
		_ = command.Wait() // the error is the signal
		delete(c.processes, name)
	}
}

// stop ends the processes whose names have prefix, by SIGTERM.
func (c *cluster) stop(prefix string) {
	stopping := maps.Clone(c.processes)
	maps.DeleteFunc(stopping, func(name string, _ *exec.Cmd) bool { return !strings.HasPrefix(name, prefix) })
	for _, command := range stopping {
		require.NoError(c.t, command.Process.Signal(syscall.SIGTERM))
	}
	for name, command := range stopping {
		require.NoError(c.t, command.Wait(), name)
		delete(c.processes, name)
	}
}

func (c *cluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

// outcome is what a client learns about a key.
type outcome struct {
	RequestID, Result, ErrorCode string
}

func describeAnswer(answer client.Answer) outcome {
	described := outcome{RequestID: answer.RequestID.Format(), Result: string(answer.Result)}
	if answer.Error != nil {
		described.ErrorCode = answer.Error.Code
	}
	return described
}

func selectStream(key string) string {
	if strings.HasPrefix(key, routedStreamName) {
		return routedStreamName
	}
	return streamName
}

func buildPayload(key string) []byte {
	if strings.Contains(key, largeKeyInfix) {
		return bytes.Repeat(fmt.Appendf(nil, "%x", key), pb.MaxPayloadBytes/len(key))
	}
	return []byte("s3://inbox/" + key)
}

// submit repeats the call until key is accepted, and waits for its outcome if shouldWait.
func (c *cluster) submit(key string, shouldWait bool) outcome {
	c.t.Helper()
	return c.submitUnless(key, shouldWait, func(client.Answer) bool { return false })
}

// submitUnless is submit, but also returns an answer for which isFinal holds.
func (c *cluster) submitUnless(key string, shouldWait bool, isFinal func(client.Answer) bool) outcome {
	c.t.Helper()
	request := client.Request{Stream: selectStream(key), Key: key, Payload: buildPayload(key), NoWait: !shouldWait}
	var answer client.Answer
	testwait.Until(c.t, key+" is accepted", func() bool {
		answer, _ = c.Submit(c.newContext(), request)
		return answer.RequestID != nil || isFinal(answer)
	})
	return describeAnswer(answer)
}

// effect is an entry of a cell's feed.
type effect struct {
	Offset                      uint64
	RequestID, Key, Stage, Data string
}

func (c *cluster) readFeed(feed client.Feed) (effects []effect) {
	status, err := feed.GetStatus(c.newContext())
	require.NoError(c.t, err)
	for e, err := range feed.ReadRange(c.newContext(), status.StartOffset, status.EndOffset) {
		require.NoError(c.t, err)
		effects = append(effects, effect{e.Offset, e.RequestId.Format(), e.Key, e.Stage, string(e.Data)})
	}
	return effects
}

func runCommand(t *testing.T, binary string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), binary, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}
