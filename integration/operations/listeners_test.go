package operations

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	osprocess "github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/node/httpstage"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/profile/stubcell"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/secret"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/sys/testwait"
)

// listenerCase is one protocol of one listening socket.
type listenerCase struct {
	name, address string
	// accepted names the credentials that open it. All others must be refused.
	accepted []string
	probe    probeFunc
}

// listenerTable holds a cluster's listeners, and every credential that exists in it.
type listenerTable struct {
	t       *testing.T
	cluster *localcluster.Cluster
	cases   []listenerCase
	// Each listener is tried with all credentials of its kind, which covers a
	// missing one, a wrong one and those of every other role.
	tokens       map[string]string
	certificates map[string]*pki.Credentials
}

// The test is not parallel, because it inspects every descendant of this process.
func TestEveryListenerRefusesAMissingWrongOrWrongRoleCredential(t *testing.T) {
	for name, buildTable := range map[string]func(*testing.T) *listenerTable{
		"simulated stages": buildSimulationTable,
		"Python stages":    buildPythonTable,
	} {
		t.Run(name, func(t *testing.T) {
			table := buildTable(t)
			addresses := map[string]bool{}
			for _, listener := range table.cases {
				addresses[listener.address] = true
				results := listener.probe(t.Context(), table, listener.address)
				require.Subset(t, slices.Collect(maps.Keys(results)), append([]string{"missing", "wrong"}, listener.accepted...))
				for credential, err := range results {
					if slices.Contains(listener.accepted, credential) {
						assert.NoError(t, err, "%s with the credential %q", listener.name, credential)
					} else {
						assert.ErrorIs(t, err, errRefused, "%s with the credential %q", listener.name, credential)
					}
				}
			}
			requireNoOtherListener(t, addresses)
		})
	}
}

// requireNoOtherListener scans until it has seen every expected address, because
// the kernel's socket table can skip an entry while other programs change it.
func requireNoOtherListener(t *testing.T, expected map[string]bool) {
	seen := map[string]bool{}
	testwait.Until(t, "the scan finds every listener of the table", func() bool {
		addresses, err := listListeningSockets(int32(os.Getpid()))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) {
			return false // a descendant exited during the scan
		}
		require.NoError(t, err)
		for _, address := range addresses {
			require.True(t, expected[address], "a process listens on %s, which the table lacks", address)
			seen[address] = true
		}
		return len(seen) == len(expected)
	})
}

// listListeningSockets returns the addresses on which a process and its descendants accept connections.
func listListeningSockets(pid int32) (addresses []string, _ error) {
	process := &osprocess.Process{Pid: pid}
	sockets, socketError := process.Connections()
	children, childError := process.Children()
	if err := errors.Join(socketError, childError); err != nil {
		return nil, err
	}
	for _, socket := range sockets {
		// The supervisor, which is this process, binds UDP ports as locks and never reads them.
		isDatagramListener := socket.Family != syscall.AF_UNIX && socket.Type == syscall.SOCK_DGRAM && int(pid) != os.Getpid()
		isNamedUnixSocket := socket.Family == syscall.AF_UNIX && socket.Laddr.IP != ""
		if socket.Status == "LISTEN" || isDatagramListener || isNamedUnixSocket {
			addresses = append(addresses, fmt.Sprintf("%s:%d", socket.Laddr.IP, socket.Laddr.Port))
		}
	}
	for _, child := range children {
		childAddresses, err := listListeningSockets(child.Pid)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, childAddresses...)
	}
	return addresses, nil
}

func newListenerTable(t *testing.T, options localcluster.Options) *listenerTable {
	cluster := clustertest.Start(t, options)
	table := &listenerTable{t: t, cluster: cluster, certificates: loadCertificates(t, cluster), tokens: map[string]string{
		"missing": "", "wrong": string(secret.Generate()), "client": cluster.Token, "admin": cluster.AdminToken,
		"up's metrics": string(cluster.ServiceToken), "up's handler": string(cluster.HandlerToken),
	}}
	for _, node := range cluster.ListNodes(localcluster.RoleLog) {
		for channel, role := range map[transport.Channel]string{"raft": "log", "snapshot": "log", "gateway": "gateway", "control": "gateway", "worker": "worker"} {
			table.add(fmt.Sprintf("%s, channel %s", node.Name, channel), node.Address, probeChannel(channel), role)
		}
		table.addMetrics(node.Name, node.MetricsAddress, "up's metrics")
	}
	for _, node := range cluster.ListNodes(localcluster.RoleGateway) {
		table.addGateway(node)
		table.addMetrics(node.Name, node.MetricsAddress, "up's metrics")
	}
	return table
}

func (table *listenerTable) add(name, address string, probe probeFunc, accepted ...string) {
	table.cases = append(table.cases, listenerCase{name: name, address: address, accepted: accepted, probe: probe})
}

func (table *listenerTable) loadToken(name string, pathElements ...string) {
	token, err := secret.Load(filepath.Join(pathElements...))
	require.NoError(table.t, err)
	table.tokens[name] = string(token)
}

func (table *listenerTable) addGateway(node *localcluster.Node) {
	for request, accepted := range map[string][]string{
		"POST /v1/streams/any/requests": {"client"}, "DELETE /v1/streams/any/requests/k1": {"client"}, "POST /v1/streams/any/bulk": {"client"},
		"GET /v1/streams/any/requests/k1": {"client", "admin"}, "GET /v1/overview": {"client", "admin"},
		"GET /v1/explanation?stream=any": {"client", "admin"}, "GET /v1/streams/any/outcomes?wait_ms=0": {"client", "admin"},
		"GET /v1/streams/any/results/r1": {"client", "admin"}, "GET /v1/streams/any/failures": {"client", "admin"},
		"POST /v1/streams/any/retries": {"client", "admin"}, "GET /v1/stages/absent/hold": {"admin"},
		"PUT /v1/stages/absent/hold": {"admin"}, "DELETE /v1/stages/absent/hold": {"admin"},
	} {
		table.add(node.Name+", "+request, node.Address, probeHTTP(request, "Authorization", "Bearer "), accepted...)
	}
	methods := listMethods()
	require.Contains(table.t, methods, "/vireo.v1.Admin/ApplyChain")
	for _, method := range methods {
		accepted := []string{"admin"}
		if strings.HasPrefix(method, "/vireo.v1.Requests/") || strings.HasPrefix(method, "/vireo.v1.Objects/") || strings.HasSuffix(method, "Failures") {
			// Any valid token opens a session or a transfer. Each call in it, and each filter of failures, is checked against the token's streams.
			accepted = append(accepted, "client")
		}
		table.add(node.Name+", "+method, node.Address, probeGRPC(method), accepted...)
	}
}

func (table *listenerTable) addMetrics(name, address, accepted string) {
	for _, path := range []string{"/metrics", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/trace?seconds=0.01"} {
		table.add(name+", "+path, address, probeHTTP("GET "+path, "Authorization", "Bearer "), accepted)
	}
}

func (table *listenerTable) addHandler(name, address, accepted string) {
	for _, request := range []string{"GET /", "POST /"} {
		table.add(name+", "+request, address, probeHTTP(request, httpstage.TokenHeader, ""), accepted)
	}
}

// startProcess runs a command until the test ends.
func startProcess(t *testing.T, arguments ...string) {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stderr = t.Output()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

func waitUntilListening(t *testing.T, address string) {
	testwait.Until(t, address+" answers", func() bool {
		_, err := fetchStatus(t.Context(), "GET /", address, nil)
		return err == nil
	})
}

func buildSimulationTable(t *testing.T) *listenerTable {
	content, err := os.ReadFile("../testdata/small.json")
	require.NoError(t, err)
	options := clustertest.NewSimulationOptions(t, content, 1)
	relay := clustertest.AddRelay(t, &options)
	table := newListenerTable(t, options)
	cluster := table.cluster

	index := options.Stages.(*testbed.Simulation).Index
	table.tokens["index"] = string(index.Token)
	table.add("the index service", index.Address, probeIndexService, "index")

	relayURL := parseURL(t, relay.FormatURL("test"))
	table.tokens["relay"], _ = relayURL.User.Password()
	table.add("the partition relay", relayURL.Host, probeRelay, "relay")

	// A node that is started by hand has no --metrics-token-file.
	workerDirectory, address := cluster.Layout.GetRoleDirectory(pki.RoleWorker), clustertest.ReserveAddress(t)
	table.loadToken("init's metrics", workerDirectory, config.MetricsTokenFileName)
	table.loadToken("init's handler", workerDirectory, config.HandlerTokenFileName)
	startProcess(t, append(slices.Clone(cluster.ListNodes(localcluster.RoleWorker)[0].Command), "--name", "by-hand", "--metrics-listen", address)...)
	waitUntilListening(t, address)
	table.addMetrics("a worker that is started by hand", address, "init's metrics")
	return table
}

// buildPythonTable starts the example stage in each of the three supported ways.
func buildPythonTable(t *testing.T) *listenerTable {
	python, binary, home := requirePython(t), clustertest.BuildBinary(t), t.TempDir()
	script, err := filepath.Abs("../../examples/python-stage/count_words.py")
	require.NoError(t, err)
	t.Setenv("HOME", home)
	t.Setenv(httpstage.TokenFileVariable, "")
	// The command tells the test where it listens, and which token it was given.
	configPath, reportPath := filepath.Join(home, "vireo.yaml"), filepath.Join(home, "report")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `streams: [{name: texts, deadline: 20s}]
stages:
  - name: count
    effect: none
    handler_url: http://127.0.0.1:$PORT/
    command: [sh, -c, 'echo "127.0.0.1:$PORT $VIREO_HANDLER_TOKEN_FILE" >report && exec "$0" "$1"', %q, %q]
`, python, script), 0o600))
	takeReport := func() (address, tokenPath string) {
		testwait.Until(t, "the stage's command has started", func() bool {
			content, _ := os.ReadFile(reportPath)
			address, tokenPath, _ = strings.Cut(strings.TrimSpace(string(content)), " ")
			return address != ""
		})
		require.NoError(t, os.Remove(reportPath))
		waitUntilListening(t, address)
		return address, tokenPath
	}

	file, err := config.Load(configPath)
	require.NoError(t, err)
	options, err := localcluster.NewFileOptions(file, 1)
	require.NoError(t, err)
	table := newListenerTable(t, options)
	address, _ := takeReport()
	table.addHandler("a stage under vireo up", address, "up's handler")

	address = clustertest.ReserveAddress(t)
	startProcess(t, "env", "PORT="+parseURL(t, "//"+address).Port(), python, script)
	waitUntilListening(t, address)
	table.loadToken("user's handler", home, httpstage.UserTokenFile)
	table.addHandler("a stage that is started by hand", address, "user's handler")
	output, err := exec.Command(binary, "profile", "--handler-url", "http://"+address, "--duration", "1ms", script).CombinedOutput()
	require.NoError(t, err, "the same user needs no flag to call it: %s", output)

	// A stopped profiler keeps its program running for as long as the test needs it.
	profiler := exec.Command(binary, "profile", "--config", configPath, "--duration", "1h", script)
	require.NoError(t, profiler.Start())
	t.Cleanup(func() {
		assert.NoError(t, errors.Join(profiler.Process.Signal(syscall.SIGTERM), profiler.Process.Signal(syscall.SIGCONT)))
		_ = profiler.Wait() // an interrupted measurement is an error
	})
	testwait.Until(t, "the profiler has started its program", func() bool { _, err := os.Stat(reportPath); return err == nil })
	require.NoError(t, profiler.Process.Signal(syscall.SIGSTOP))
	address, tokenPath := takeReport()
	table.loadToken("profile's handler", tokenPath)
	table.addHandler("a stage under vireo profile", address, "profile's handler")
	return table
}

// requirePython returns an interpreter that can import the package in python/.
func requirePython(t *testing.T) string {
	python := clustertest.RequireProgram(t, "python3")
	source, err := filepath.Abs("../../python/src")
	require.NoError(t, err)
	t.Setenv("PYTHONPATH", source)
	t.Setenv("PYTHONDONTWRITEBYTECODE", "1")
	// A version manager's wrapper would not work once HOME has changed.
	output, err := exec.Command(python, "-c", "import sys, vireo.stage; print(sys.executable)").CombinedOutput()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("the Python package's dependencies are not installed: %s", output)
	}
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

// The first release wrote no metrics token.
func TestNodeWithoutAMetricsTokenStartsAndServesNoMetrics(t *testing.T) {
	t.Parallel()
	directory, address := t.TempDir(), clustertest.ReserveAddress(t)
	cell, err := stubcell.Start(directory, 1, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(cell.Close)
	startProcess(t, clustertest.BuildBinary(t), "worker", "--cluster-dir", directory, "--name", "w", "--stage", "s",
		"--handler-url", "http://"+address+"/healthz", "--metrics-listen", address)
	waitUntilListening(t, address)
	for _, header := range []http.Header{nil, {"Authorization": {"Bearer "}}} {
		code, err := fetchStatus(t.Context(), "GET /metrics", address, header)
		require.NoError(t, err)
		require.Equal(t, http.StatusUnauthorized, code)
	}
}

func TestReadinessFollowsEachRolesState(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("../testdata/small.json")
	require.NoError(t, err)
	cluster := clustertest.Start(t, clustertest.NewSimulationOptions(t, content, 1))
	workerAddress := clustertest.ReserveAddress(t)
	startProcess(t, append(slices.Clone(cluster.ListNodes(localcluster.RoleWorker)[0].Command), "--name", "by-hand", "--metrics-listen", workerAddress)...)
	logNodes := cluster.ListNodes(localcluster.RoleLog)
	expectStatus := func(request string, expected int) {
		for _, address := range []string{logNodes[0].MetricsAddress, cluster.ListNodes(localcluster.RoleGateway)[0].MetricsAddress, workerAddress} {
			testwait.Until(t, fmt.Sprintf("%s at %s answers %d", request, address, expected), func() bool {
				code, _ := fetchStatus(t.Context(), request, address, nil)
				return code == expected
			})
		}
	}
	expectStatus("GET /readyz", http.StatusOK)
	require.NoError(t, errors.Join(logNodes[1].Kill(), logNodes[2].Kill()))
	expectStatus("GET /readyz", http.StatusServiceUnavailable)
	expectStatus("GET /healthz", http.StatusOK)
	require.NoError(t, errors.Join(logNodes[1].Start(), logNodes[2].Start()))
	expectStatus("GET /readyz", http.StatusOK)
}
