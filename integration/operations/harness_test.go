package operations

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	osprocess "github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

const waitTimeout = time.Minute

// TestMain doubles as a user's HTTP stage when `vireo up` starts it with a port.
func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == "serve-stage" {
		fmt.Fprintln(os.Stderr, http.ListenAndServe("127.0.0.1:"+os.Args[2], http.HandlerFunc(serveUppercase)))
		os.Exit(1)
	}
	m.Run()
}

// serveUppercase fails an item whose payload starts with "fail", quoting the
// payload as a careless handler would. The payload "crash" blocks until the file "crash" exists, and then ends the process.
func serveUppercase(response http.ResponseWriter, request *http.Request) {
	var batch struct{ Items []struct{ Payload []byte } }
	_ = json.NewDecoder(request.Body).Decode(&batch) // a readiness probe has no body
	var results []map[string]any
	for _, item := range batch.Items {
		result := map[string]any{"output": bytes.ToUpper(item.Payload)}
		if bytes.HasPrefix(item.Payload, []byte("fail")) {
			result = map[string]any{"error": map[string]any{"message": "cannot read " + string(item.Payload)}}
		}
		for string(item.Payload) == "crash" {
			if _, err := os.Stat("crash"); err == nil {
				os.Exit(1)
			}
			time.Sleep(10 * time.Millisecond)
		}
		results = append(results, result)
		time.Sleep(time.Millisecond)
	}
	_ = json.NewEncoder(response).Encode(map[string]any{"results": results})
}

const twoStreams = `
  - {name: alpha, deadline: 20s, reserved_rate: 10}
  - {name: beta, deadline: 20s, reserved_rate: 10}
`

// isAlive is false for a zombie, which only waits for its adoptive parent.
func isAlive(pid int) bool {
	states, err := (&osprocess.Process{Pid: int32(pid)}).Status()
	return err == nil && !slices.Contains(states, osprocess.Zombie)
}

// deployment is a directory with a cluster file, and the `vireo up` that runs it.
type deployment struct {
	localcluster.Manifest
	t         *testing.T
	directory string
	process   *exec.Cmd
	exited    chan struct{}
}

func newDeployment(t *testing.T) *deployment {
	// The space checks that no path is passed through a shell.
	d := &deployment{t: t, directory: filepath.Join(t.TempDir(), "my chain")}
	require.NoError(t, os.Mkdir(d.directory, 0o700))
	d.writeConfig(twoStreams)
	return d
}

func (d *deployment) writeFile(name, content string) {
	require.NoError(d.t, os.WriteFile(filepath.Join(d.directory, name), []byte(content), 0o600))
}

func (d *deployment) writeConfig(streams string) {
	executable, err := os.Executable()
	require.NoError(d.t, err)
	d.writeFile("vireo.yaml", fmt.Sprintf(`stages:
  - name: upper
    effect: none
    command: [%q, serve-stage, $PORT]
    handler_url: http://127.0.0.1:$PORT/
streams:%s`, executable, streams))
}

func (d *deployment) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(clustertest.BuildBinary(d.t), arguments...)
	command.Dir, command.Env = d.directory, append(os.Environ(), "VIREO_CLUSTER=data")
	return command
}

// run requires the exit status, and that the output contains expectedText.
func (d *deployment) run(expectedStatus int, expectedText string, arguments ...string) string {
	d.t.Helper()
	command := d.newCommand(arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedStatus || !strings.Contains(string(output), expectedText) {
		d.t.Fatalf("vireo %q: %v\n%s\nexpected status %d and %q", arguments, err, output, expectedStatus, expectedText)
	}
	return strings.TrimSpace(string(output))
}

func listUpArguments(flags ...string) []string {
	return append([]string{"up", "--config", "vireo.yaml", "--data-dir", "data"}, flags...)
}

func (d *deployment) getManifestPath() string {
	return filepath.Join(d.directory, "data", localcluster.ManifestFileName)
}

func (d *deployment) readManifest() bool {
	content, err := os.ReadFile(d.getManifestPath())
	if err == nil {
		require.NoError(d.t, json.Unmarshal(content, &d.Manifest))
		for _, node := range d.Nodes {
			clustertest.PinAddresses(d.t, node.Address, node.MetricsAddress)
		}
	}
	return err == nil
}

func (d *deployment) start(flags ...string) *deployment {
	d.t.Helper()
	process, exited := d.newCommand(listUpArguments(flags...)...), make(chan struct{})
	process.Stderr = d.t.Output()
	require.NoError(d.t, errors.Join(os.RemoveAll(d.getManifestPath()), process.Start()))
	go func() {
		_ = process.Wait()
		close(exited)
	}()
	d.process, d.exited = process, exited
	d.t.Cleanup(func() {
		_ = process.Process.Signal(syscall.SIGTERM)
		<-exited
	})
	testwait.Until(d.t, "cluster.json exists", func() bool {
		select {
		case <-exited:
			d.t.Fatalf("vireo up ended with %v", process.ProcessState)
		default:
		}
		return d.readManifest()
	})
	return d
}

// stop signals `vireo up` and requires that all of its children end.
func (d *deployment) stop(signal syscall.Signal) {
	d.t.Helper()
	d.readManifest()
	require.NoError(d.t, d.process.Process.Signal(signal))
	<-d.exited
	for _, node := range slices.Concat(d.Nodes, d.Services) {
		testwait.Until(d.t, node.Name+" has ended", func() bool { return !isAlive(node.PID) })
	}
}

func (d *deployment) findNode(role localcluster.Role) localcluster.ManifestNode {
	return d.Nodes[slices.IndexFunc(d.Nodes, func(node localcluster.ManifestNode) bool { return node.Role == role })]
}

type reply struct {
	code      int
	body      string
	RequestID string `json:"request_id"`
	Reason    string `json:"reason"`
	Result    []byte `json:"result"`
}

func sendRequest(t *testing.T, httpClient *http.Client, method, url, token, key, payload string) reply {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(payload))
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	result := reply{code: response.StatusCode, body: string(body)}
	_ = json.Unmarshal(body, &result) // metrics are not JSON
	return result
}

// call repeats a request while the cluster has no leader or no credit, which a
// slow machine can cause at any time.
func (d *deployment) call(method, path, token, key, payload string) (result reply) {
	d.t.Helper()
	testwait.Until(d.t, "the cluster answers "+path, func() bool {
		result = sendRequest(d.t, http.DefaultClient, method, d.URL+path, token, key, payload)
		return result.Reason != "unavailable" && result.Reason != "overloaded" && result.code != http.StatusGatewayTimeout
	})
	return result
}

// submit generates a key if key is empty.
func (d *deployment) submit(token, stream, key, payload string) reply {
	d.t.Helper()
	return d.call(http.MethodPost, "/v1/streams/"+stream+"/requests", token, cmp.Or(key, rand.Text()), payload)
}

func (d *deployment) get(token, stream, key string) reply {
	d.t.Helper()
	return d.call(http.MethodGet, "/v1/streams/"+stream+"/requests/"+key, token, "", "")
}

func (d *deployment) requireResult(result reply, expected string) {
	d.t.Helper()
	if result.code != http.StatusOK || string(result.Result) != expected {
		d.t.Fatalf("reply = %d %s, expected the result %q", result.code, result.body, expected)
	}
}

// createToken returns once the first gateway knows the token.
func (d *deployment) createToken(name, stream string) string {
	d.t.Helper()
	token := d.run(0, "vireo_", "token", "create", name, "--stream", stream)
	testwait.Until(d.t, "the token is valid", func() bool { return d.get(token, stream, "absent").code == http.StatusNotFound })
	return token
}
