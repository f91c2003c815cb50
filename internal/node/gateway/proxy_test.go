package gateway

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/sys/testwait"
)

// startNginx runs nginx with its default limits in front of gateways, and returns a copy of the first with the proxy's URL.
func startNginx(t *testing.T, listenOptions, location string, gateways ...*testGateway) *testGateway {
	var servers strings.Builder
	for _, g := range gateways {
		fmt.Fprintf(&servers, "server %s max_fails=0;", strings.TrimPrefix(g.url, "http://"))
	}
	address := clustertest.ReserveAddress(t)
	runNginx(t, address, fmt.Sprintf("upstream gateways { %s keepalive 32; } server { listen %s %s; location / { %s } }", &servers, address, listenOptions, location))
	return gateways[0].withAddress(address)
}

func (g testGateway) withAddress(address string) *testGateway {
	g.url = "http://" + address
	return &g
}

// runNginx returns once nginx listens on address. configuration is part of its http block.
func runNginx(t *testing.T, address, configuration string) {
	clustertest.RequireProgram(t, "nginx")
	var settings strings.Builder
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		fmt.Fprintf(&settings, "%s_temp_path temp;", kind)
	}
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil,
		`daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {}
		http { access_log off; %s %s }`, &settings, configuration), 0o600))
	command := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-e", "nginx.log", "-c", "nginx.conf")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the test's context has killed it
	testwait.Until(t, "nginx listens", func() bool {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		return err == nil && connection.Close() == nil
	})
}

func startDocumentedNginx(t *testing.T, firstURL, secondURL string) (httpAddress, grpcAddress string) {
	page, err := os.ReadFile("../../../docs/api.md")
	require.NoError(t, err)
	configuration := string(regexp.MustCompile("(?s)```nginx\n(.*?)```").FindSubmatch(page)[1])
	httpAddress, grpcAddress = clustertest.ReserveAddress(t), clustertest.ReserveAddress(t)
	// These read timeouts replace the default of 60 s, which the configuration must override.
	runNginx(t, grpcAddress, "proxy_read_timeout 200ms; grpc_read_timeout 200ms;"+strings.NewReplacer(
		"gateway-1:8080", strings.TrimPrefix(firstURL, "http://"), "gateway-2:8080", strings.TrimPrefix(secondURL, "http://"),
		"listen 8080", "listen "+httpAddress, "listen 8081", "listen "+grpcAddress).Replace(configuration))
	return httpAddress, grpcAddress
}

func TestDocumentedNginxUsesARestartedGatewayWhenAllHaveFailed(t *testing.T) {
	address := clustertest.ReserveAddress(t)
	httpAddress, _ := startDocumentedNginx(t, "http://"+address, "http://"+clustertest.ReserveAddress(t))
	getStatusCode := func() int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+httpAddress, nil)
		require.NoError(t, err)
		request.Close = true
		response, err := new(http.Transport).RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusBadGateway, getStatusCode())
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), ReadHeaderTimeout: testTimeout}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	require.Equal(t, http.StatusOK, getStatusCode())
}

func TestDocumentedNginxServesBothProtocolsAndLongWaits(t *testing.T) {
	cluster := startCluster(t, 1)
	first, second := cluster.startGateway(Options{}), cluster.startGateway(Options{})
	httpAddress, grpcAddress := startDocumentedNginx(t, first.url, second.url)
	proxy := first.withAddress(httpAddress)
	for index := range 4 {
		proxy.post("", strconv.Itoa(index), "x").expect(t, 200, "succeeded")
		proxy.post("", "", "x").expect(t, 200, "succeeded")
		_, err := dialClient(t, teamToken, first.withAddress(grpcAddress)).Submit(t.Context(), client.Request{Stream: "team-a"})
		require.NoError(t, err)
	}
	cluster.cell.update(func() { cluster.cell.holdsOutcomes = true })
	response, _ := postOnConnection(t, dialAddress(t, httpAddress), "", "Vireo-Wait-Ms: 600\r\n")
	require.Equal(t, 202, response.StatusCode)
}

func TestSDKLosesNoCallToTheBodyLimitOfNginx(t *testing.T) {
	const callerCount, callsPerCaller = 8, 200
	cluster := startCluster(t, 1)
	sdk := dialClient(t, teamToken, startNginx(t, "http2", "grpc_pass grpc://gateways;", cluster.startGateway(Options{})))
	var callers sync.WaitGroup
	var resendCount atomic.Int64
	for caller := range callerCount {
		callers.Go(func() {
			for index := range callsPerCaller {
				payload := fmt.Appendf(make([]byte, 10<<10), "%d/%d", caller, index)
				answer, err := sdk.Submit(t.Context(), client.Request{Stream: "team-a", Payload: payload})
				if err != nil || answer.Late || string(answer.Result) != string(payload) {
					t.Errorf("call %d/%d is %s, late = %t: %v", caller, index, answer.Status, answer.Late, err)
					return
				}
				resendCount.Add(int64(answer.Attempts - 1))
			}
		})
	}
	callers.Wait()
	require.Equal(t, callerCount*callsPerCaller, cluster.cell.countRequests())
	require.Positive(t, resendCount.Load(), "nginx reset no stream")
	require.LessOrEqual(t, resendCount.Load(), int64(2*callerCount), "the client did not learn the limit")
}

func TestDrainFailsNoRequestBehindNginx(t *testing.T) {
	requireLinux(t)
	t.Run("HTTP", func(t *testing.T) {
		t.Parallel()
		drainUnderLoad(t, "", `proxy_pass http://gateways; proxy_http_version 1.1; proxy_set_header Connection "keep-alive";`, func(proxy *testGateway) func() string {
			return func() string { return proxy.post("wait=accept", "", "x").Status }
		})
	})
	t.Run("SDK", func(t *testing.T) {
		t.Parallel()
		drainUnderLoad(t, "http2", "grpc_pass grpc://gateways;", func(proxy *testGateway) func() string {
			sdk := dialClient(t, teamToken, proxy)
			submitRequests(sdk, "keeps the draining stream open", 1)
			return func() string {
				answer, _ := sdk.Submit(t.Context(), client.Request{Stream: "team-a", NoWait: true})
				return string(answer.Status)
			}
		})
	})
}

// drainUnderLoad drains all gateways but the last. connect returns a function that makes one call and returns its status.
func drainUnderLoad(t *testing.T, listenOptions, location string, connect func(proxy *testGateway) func() string) {
	cluster := startCluster(t, 1)
	cluster.cell.update(func() { cluster.cell.holdsOutcomes = true })
	var gateways []*testGateway
	for range 3 {
		gateways = append(gateways, cluster.startGateway(Options{DrainDelay: time.Second, DrainTimeout: 2 * time.Second}))
	}
	submit := connect(startNginx(t, listenOptions, location, gateways...))
	var callers sync.WaitGroup
	var isDone atomic.Bool
	for range 8 {
		callers.Go(func() {
			for !isDone.Load() {
				if status := submit(); status != "accepted" {
					t.Errorf("a call ended with the status %q", status)
					return
				}
			}
		})
	}
	testwait.Until(t, "requests flow", func() bool { return cluster.cell.countRequests() > 100 })
	for _, g := range gateways[:2] {
		g.drain()
	}
	for _, g := range gateways[:2] {
		<-g.stopped
	}
	isDone.Store(true)
	callers.Wait()
}

func TestKeepalivePingsAreAllowedOnAnIdleConnection(t *testing.T) {
	connection := dialAddress(t, startCluster(t, 1).startGateway(Options{}).url)
	_, err := connection.Write([]byte(http2.ClientPreface))
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	require.NoError(t, framer.WriteSettings())
	// With gRPC's default policy, the fourth ping ends the connection.
	for index := range 6 {
		require.NoError(t, framer.WritePing(false, [8]byte{}))
		for isAnswered := false; !isAnswered; {
			frame, err := framer.ReadFrame()
			require.NoError(t, err, "ping "+strconv.Itoa(index))
			require.NotEqual(t, http2.FrameGoAway, frame.Header().Type)
			isAnswered = frame.Header().Type == http2.FramePing
		}
		time.Sleep(2 * minPingInterval)
	}
}
