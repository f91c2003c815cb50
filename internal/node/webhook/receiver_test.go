package webhook

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

const (
	testSecret     = "whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="
	previousSecret = "whsec_cHJldmlvdXMtcHJldmlvdXMtcHJldmlvdXMtcHJldmk="
)

// attempt is a request that arrived whole, with a valid signature.
type attempt struct {
	id      string
	message message
}

type testServer struct {
	url      string
	mutex    sync.Mutex
	attempts []attempt
}

// startServer answers with the status code that respond returns for the attempts so far.
func startServer(t *testing.T, respond func(attempts []attempt) int) *testServer {
	verifier, err := standardwebhooks.NewWebhook(testSecret)
	require.NoError(t, err)
	s := &testServer{}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		assert.Equal(t, "/hook", request.URL.Path)
		assert.NoError(t, verifier.Verify(body, request.Header))
		received := attempt{id: request.Header.Get("Webhook-Id")}
		assert.NoError(t, json.Unmarshal(body, &received.message))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.attempts = append(s.attempts, received)
		response.Header().Set("Location", "/elsewhere")
		response.WriteHeader(respond(s.attempts))
	}))
	t.Cleanup(server.Close)
	s.url = server.URL + "/hook"
	return s
}

func (s *testServer) listAttempts() []attempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.attempts
}

func newOptions(url string) Options {
	return Options{
		Name: "webhook", Stream: "team", URL: url, Secrets: []string{previousSecret, testSecret},
		Concurrency: 4, Timeout: time.Minute, RetryTimeout: time.Hour, Logger: slog.New(slog.DiscardHandler),
	}
}

// newTestMessage returns an outcome of term 1 that a leader of pageTerm has just served.
func newTestMessage(r *receiver, timeLeft time.Duration, pageTerm uint64) *message {
	record := &pb.Effect{RequestId: &pb.RequestID{Term: 1, Sequence: 7}, Key: "k", Completion: &pb.Completion{
		Outcome: &pb.Outcome{}, DueClockUs: time.Hour.Microseconds(), MinDueClockUs: timeLeft.Microseconds(),
	}}
	return r.newMessage(record, &pb.ReadFeedResponse{Term: pageTerm}, time.Now())
}

func TestMessageIsLateUnlessProvenOnTimeWhenItIsSent(t *testing.T) {
	for name, test := range map[string]struct {
		timeLeft, connectDelay time.Duration
		pageTerm               uint64
		isLate                 bool
	}{
		"inside the deadline":   {time.Hour, 0, 1, false},
		"inside the margin":     {time.Second, 0, 1, true},
		"without a lower bound": {0, 0, 1, true},
		"from an earlier term":  {time.Hour, 0, 2, true},
		"after a slow connect ": {time.Second + 200*time.Millisecond, 300 * time.Millisecond, 1, true},
	} {
		server := startServer(t, func([]attempt) int { return http.StatusNoContent })
		options := newOptions(server.url)
		options.LateMargin = time.Second
		r, err := newReceiver(options, func() []string { return nil })
		require.NoError(t, err)
		r.client.Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			time.Sleep(test.connectDelay)
			return new(net.Dialer).DialContext(ctx, network, address)
		}}
		_, err = r.deliver(t.Context(), newTestMessage(r, test.timeLeft, test.pageTerm))
		require.NoError(t, err)
		require.Len(t, server.listAttempts(), 1, name)
		require.Equal(t, test.isLate, server.listAttempts()[0].message.Data.Late, name)
	}
}

func TestStatusCodeDecidesWhetherAMessageIsRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		statusCodes  []int
		retryTimeout time.Duration
		expected     error
		isParked     bool
	}{
		"failures and redirects are retried": {[]int{500, 307, 200}, time.Hour, nil, false},
		"410 stops the sink":                 {[]int{410}, time.Hour, errGone, false},
		"the retry timeout parks it":         {[]int{500}, time.Nanosecond, nil, true},
		"413 parks it at once":               {[]int{413}, time.Hour, nil, true},
	} {
		server := startServer(t, func(attempts []attempt) int { return test.statusCodes[min(len(attempts), len(test.statusCodes))-1] })
		options := newOptions(server.url)
		options.RetryTimeout = test.retryTimeout
		r, err := newReceiver(options, func() []string { return nil })
		require.NoError(t, err)
		rejection, err := r.deliver(t.Context(), newTestMessage(r, 0, 1))
		require.Equal(t, test.expected, err, name)
		require.Equal(t, test.isParked, rejection != nil, name)
		require.Len(t, server.listAttempts(), len(test.statusCodes), name)
		for _, received := range server.listAttempts() {
			require.Equal(t, "msg_0-1-7", received.id, name)
		}
	}
}

func TestBadOptionsNameTheirCauseAndNoSecret(t *testing.T) {
	for expected, edit := range map[string]func(*Options){
		"not an http or https URL": func(options *Options) { options.URL = "receiver.invalid/hidden" },
		"unencrypted":              func(options *Options) { options.URL = "http://user:hidden@receiver.invalid/" },
		"no signing secret":        func(options *Options) { options.Secrets = nil },
		"24 to 64 bytes":           func(options *Options) { options.Secrets = []string{"whsec_hidden00"} },
		"must be positive":         func(options *Options) { options.Concurrency = 0 },
	} {
		options := newOptions("http://127.0.0.1/")
		edit(&options)
		_, err := newReceiver(options, func() []string { return nil })
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "hidden")
	}
}

// HTTP/2 would send every retry on one connection, also after that has died.
func TestAttemptAfterATimeoutUsesANewConnection(t *testing.T) {
	addresses := make(chan string, 2)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		addresses <- request.RemoteAddr
		<-request.Context().Done()
	}))
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	r, err := newReceiver(newOptions(server.URL), func() []string { return nil })
	require.NoError(t, err)
	transport := r.client.Transport.(*http.Transport)
	transport.TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	sendUntilReceived := func() string {
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() { ended <- r.sendRequest(ctx, newTestMessage(r, 0, 1)) }()
		defer func() { cancel(); assert.Error(t, <-ended) }()
		return <-addresses
	}
	require.NotEqual(t, sendUntilReceived(), sendUntilReceived())
}

func TestMessageThatWaitsInTheSendBufferIsRepeatedAsLate(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports unsent bytes")
	}
	const timeLeft = 500 * time.Millisecond
	lateFlags := make(chan bool, 2)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		time.Sleep(4 * timeLeft)
		var received message
		if json.NewDecoder(request.Body).Decode(&received) == nil {
			lateFlags <- received.Data.Late
		}
	}))
	defer server.Close()
	r, err := newReceiver(newOptions(server.URL), func() []string { return nil })
	require.NoError(t, err)
	m := newTestMessage(r, timeLeft, 1)
	m.Data.Result = make([]byte, 512<<10) // more than the receive window, and less than the send buffer
	require.NoError(t, r.post(t.Context(), m))
	require.True(t, <-lateFlags)
}
