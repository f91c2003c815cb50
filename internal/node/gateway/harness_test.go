package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/sys/testwait"
)

const testTimeout = 20 * time.Second

type testCluster struct {
	t         testing.TB
	authority *pki.Authority
	cells     []*fakeCell
	// cell is the first cell.
	cell *fakeCell
}

type testGateway struct {
	*Gateway
	t        testing.TB
	url      string
	registry *prometheus.Registry
	// drain sends the equivalent of SIGTERM, and stopped is closed after Serve.
	drain   func()
	stopped chan struct{}
	router  routers.Router
	http    *http.Client
}

func startCluster(t testing.TB, cellCount int) *testCluster {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	cluster := &testCluster{t: t, authority: authority}
	for index := range cellCount {
		cluster.cells = append(cluster.cells, startFakeCell(t, authority, index))
	}
	cluster.cell = cluster.cells[0]
	return cluster
}

func loadSpecification(t testing.TB) *openapi3.T {
	specification, err := openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, specification.Validate(t.Context()))
	return specification
}

// startGateway returns once the gateway has credit from every cell.
func (c *testCluster) startGateway(options Options) *testGateway {
	g := c.startUnreadyGateway(options)
	g.waitForState(pb.GatewayState_GATEWAY_STATE_SERVING)
	return g
}

func (c *testCluster) startUnreadyGateway(options Options) *testGateway {
	credentials, err := c.authority.Issue(pki.RoleGateway)
	require.NoError(c.t, err)
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	specification := loadSpecification(c.t)
	specification.Servers = nil
	g := &testGateway{
		t: c.t, url: "http://" + listener.Addr().String(), registry: prometheus.NewRegistry(), stopped: make(chan struct{}),
		http: &http.Client{Transport: &http.Transport{}, Timeout: testTimeout},
	}
	g.router, err = legacy.NewRouter(specification)
	require.NoError(c.t, err)

	for _, cell := range c.cells {
		options.Cells = append(options.Cells, cell.describe())
	}
	options.Dialer = transport.Dialer{Credentials: credentials}
	options.Logger, options.Registerer = slog.New(slog.DiscardHandler), g.registry
	options.CommitTimeout = cmp.Or(options.CommitTimeout, testTimeout)
	options.DrainDelay = cmp.Or(options.DrainDelay, time.Millisecond)
	options.DrainTimeout = cmp.Or(options.DrainTimeout, 100*time.Millisecond)
	g.Gateway = New(options)
	g.getTime = newStallFreeClock()
	var ctx context.Context
	ctx, g.drain = context.WithCancel(context.WithoutCancel(c.t.Context()))
	go func() {
		defer close(g.stopped)
		if err := g.Serve(ctx, listener); err != nil {
			c.t.Error(err)
		}
	}()
	c.t.Cleanup(func() { g.http.CloseIdleConnections(); g.drain(); <-g.stopped })
	return g
}

// newStallFreeClock returns a clock that omits the time in which the test process
// did not run, so that a busy machine does not expire the fake cell's credit.
func newStallFreeClock() func() time.Duration {
	var mutex sync.Mutex
	var elapsed time.Duration
	readAt := time.Now()
	return func() time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		now := time.Now()
		elapsed, readAt = elapsed+min(now.Sub(readAt), 20*time.Millisecond), now
		return elapsed
	}
}

// waitForDuration is time.Sleep on the gateway's clock.
func (g *testGateway) waitForDuration(duration time.Duration) {
	endTime := g.getTime() + duration
	testwait.Until(g.t, duration.String()+" have passed", func() bool { return g.getTime() >= endTime })
}

func (g *testGateway) waitForState(state pb.GatewayState) {
	g.t.Helper()
	testwait.Until(g.t, "the gateway is in "+state.String(), func() bool { return g.getState() == state })
}

func (g *testGateway) waitForOpenCalls(count int) {
	g.t.Helper()
	testwait.Until(g.t, "the expected calls are open", func() bool { return g.listRoutes()[0].countOpenCalls() == count })
}

// waitForAcceptedCalls returns once count open calls have been given their accept.
func (g *testGateway) waitForAcceptedCalls(count int) {
	g.t.Helper()
	route := g.listRoutes()[0]
	testwait.Until(g.t, "the expected calls are accepted", func() bool {
		route.mutex.Lock()
		defer route.mutex.Unlock()
		acceptedCount := 0
		for c := range route.open.All() {
			if c.isAccepted {
				acceptedCount++
			}
		}
		return acceptedCount == count
	})
}

// setRefusal returns once the gateway has a grant that refuses with code, or admits for "".
func (g *testGateway) setRefusal(cell *fakeCell, code string) {
	cell.update(func() { cell.refusalCode = code })
	route := g.listRoutes()[cell.index]
	testwait.Until(g.t, "the grant is installed", func() bool {
		route.mutex.Lock()
		defer route.mutex.Unlock()
		probe := &call{stream: &streamEntry{Stream: &pb.Stream{}}, request: &pb.Request{}, isResend: true}
		return route.admitLocked(probe, g.getTime()) == code
	})
}

func dialClient(t testing.TB, token string, gateways ...*testGateway) *client.Client {
	config := client.Config{Token: token}
	for _, g := range gateways {
		config.Addresses = append(config.Addresses, g.url)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	sdk, err := client.Dial(ctx, config)
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	return sdk
}

type httpAnswer struct {
	answerjson.Document
	statusCode int
	body       string
}

// send makes a call, and checks the response of a documented operation against
// the OpenAPI file. A POST with an empty key gets a random one.
func (g *testGateway) send(method, path, token, key string, body io.Reader) httpAnswer {
	g.t.Helper()
	request, err := http.NewRequestWithContext(g.t.Context(), method, g.url+path, body)
	require.NoError(g.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if method == http.MethodPost {
		request.Header.Set("Idempotency-Key", cmp.Or(key, rand.Text()))
		request.Header.Set("Vireo-First-Sent", formatUnixTime(time.Now()))
	}
	response, err := g.http.Do(request)
	require.NoError(g.t, err)
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	require.NoError(g.t, err)
	if route, parameters, err := g.router.FindRoute(request); err == nil {
		input := &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route},
			Status:                 response.StatusCode, Header: response.Header, Options: &openapi3filter.Options{IncludeResponseStatus: true},
		}
		if err := openapi3filter.ValidateResponse(g.t.Context(), input.SetBodyBytes(content)); err != nil {
			g.t.Errorf("%s %s does not match the OpenAPI file: %v", method, path, err)
		}
	}
	answer := httpAnswer{statusCode: response.StatusCode, body: string(content)}
	if response.Header.Get("Content-Type") == "application/json" {
		require.NoError(g.t, json.Unmarshal(content, &answer.Document))
	}
	return answer
}

func (g *testGateway) post(query, key, payload string) httpAnswer {
	g.t.Helper()
	return g.send(http.MethodPost, "/v1/streams/team-a/requests?"+query, teamToken, key, strings.NewReader(payload))
}

func (g *testGateway) get(keyAndQuery string) httpAnswer {
	g.t.Helper()
	return g.send(http.MethodGet, "/v1/streams/team-a/requests/"+keyAndQuery, teamToken, "", nil)
}

// postAsync returns a function that waits for the answer.
func (g *testGateway) postAsync(query, key, payload string) func() httpAnswer {
	var answer httpAnswer
	var task sync.WaitGroup
	task.Go(func() { answer = g.post(query, key, payload) })
	return func() httpAnswer { task.Wait(); return answer }
}

func (a httpAnswer) expect(t testing.TB, statusCode int, status string) httpAnswer {
	t.Helper()
	if a.statusCode != statusCode || a.Status != status {
		t.Fatalf("got %d %s, expected %d with status %q", a.statusCode, a.body, statusCode, status)
	}
	return a
}

// recorder is a client.Handler for many calls.
type recorder struct {
	mutex         sync.Mutex
	acceptedCount int
	answers       []client.Answer
}

func (r *recorder) HandleAccepted(*pb.RequestID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.acceptedCount++
}

func (r *recorder) HandleAnswer(answer client.Answer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.answers = append(r.answers, answer)
}

func (r *recorder) waitForCounts(t testing.TB, acceptedCount, answerCount int) []client.Answer {
	t.Helper()
	var answers []client.Answer
	testwait.Until(t, "the calls have their replies", func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		answers = r.answers
		return r.acceptedCount >= acceptedCount && len(answers) >= answerCount
	})
	return answers
}

func expectStatus(t testing.TB, answers []client.Answer, expected client.Status) {
	t.Helper()
	for _, answer := range answers {
		if answer.Status != expected {
			t.Fatalf("key %q is %s (%v), expected %s", answer.Key, answer.Status, answer.Error, expected)
		}
	}
}
