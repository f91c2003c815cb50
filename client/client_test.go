package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testwait"
)

// scriptedGateway answers each call with the result of respond, unless it is nil.
type scriptedGateway struct {
	pb.UnimplementedRequestsServer
	pb.UnimplementedObjectsServer
	// upload and download are set before the first call.
	upload    func(pb.Objects_UploadServer) error
	download  func(pb.Objects_DownloadServer) error
	address   string
	server    *grpc.Server
	respond   func(*pb.Call) *pb.Reply
	callCount atomic.Int64
	isPaused  atomic.Bool
	state     atomic.Int32
	// maxBatchLength is the most calls that one batch has held.
	maxBatchLength atomic.Int64
}

func startGateway(t *testing.T, respond func(*pb.Call) *pb.Reply, options ...grpc.ServerOption) *scriptedGateway {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	g := &scriptedGateway{address: listener.Addr().String(), server: grpc.NewServer(options...), respond: respond}
	pb.RegisterRequestsServer(g.server, g)
	pb.RegisterObjectsServer(g.server, g)
	go func() { _ = g.server.Serve(listener) }()
	t.Cleanup(g.server.Stop)
	return g
}

func (g *scriptedGateway) Exchange(stream pb.Requests_ExchangeServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if g.isPaused.Load() {
			continue
		}
		g.maxBatchLength.Store(max(g.maxBatchLength.Load(), int64(len(batch.Calls))))
		replies := &pb.ReplyBatch{Pong: batch.Ping, State: pb.GatewayState(g.state.Load())}
		for _, call := range batch.Calls {
			g.callCount.Add(1)
			if reply := g.respond(call); reply != nil {
				reply.Tag = call.Tag
				replies.Replies = append(replies.Replies, reply)
			}
		}
		if err := stream.Send(replies); err != nil {
			return err
		}
	}
}

func newOutcomeReply(*pb.Call) *pb.Reply {
	return &pb.Reply{Status: pb.Status_STATUS_FINISHED, RequestId: &pb.RequestID{Term: 1}, Outcome: &pb.Outcome{}, DeadlineUs: time.Minute.Microseconds()}
}

func newErrorReply(status pb.Status, code string) *pb.Reply {
	return &pb.Reply{Status: status, Error: &pb.Error{Code: code}}
}

func dialGateways(t *testing.T, resendTimeout time.Duration, gateways ...*scriptedGateway) *Client {
	config := Config{ResendTimeout: resendTimeout}
	for _, g := range gateways {
		config.Addresses = append(config.Addresses, g.address)
	}
	c, err := Dial(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	for _, g := range c.gateways {
		testwait.Until(t, "every gateway has answered", func() bool { return g.session.Load() != nil })
	}
	return c
}

// submitMany returns a function that waits for the answers and counts their statuses.
func submitMany(c *Client, count int) func() map[Status]int {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	counts := map[Status]int{}
	calls.Add(count)
	for range count {
		c.SubmitAsync(Request{Stream: "s"}, HandlerFunc(func(answer Answer) {
			defer calls.Done()
			mutex.Lock()
			defer mutex.Unlock()
			counts[answer.Status]++
		}))
	}
	return func() map[Status]int { calls.Wait(); return counts }
}

func TestLateUnlessThisProcessTimedTheDelivery(t *testing.T) {
	c := dialGateways(t, 0, startGateway(t, func(call *pb.Call) *pb.Reply {
		reply := newOutcomeReply(call)
		reply.Duplicate, reply.Resent = strings.Contains(call.Request.Key, "duplicate"), strings.Contains(call.Request.Key, "resent")
		reply.Outcome.CompletedLate = strings.Contains(call.Request.Key, "completed late")
		return reply
	}))
	now := time.Now()
	for _, test := range []struct {
		request       Request
		isGet, isLate bool
	}{
		{request: Request{Key: "new"}},
		{request: Request{Key: "received after the deadline", StartedAt: now.Add(-time.Minute)}, isLate: true},
		{request: Request{Key: "completed late"}},
		{request: Request{Key: "completed late and received after the deadline", StartedAt: now.Add(-time.Minute)}, isLate: true},
		{request: Request{Key: "completed late resend", Resend: true, StartedAt: now}, isLate: true},
		{request: Request{Key: "completed late duplicate resent by the gateway", StartedAt: now}, isLate: true},
		{request: Request{Key: "completed late read", StartedAt: now}, isGet: true, isLate: true},
		{request: Request{Key: "duplicate"}, isLate: true},
		{request: Request{Key: "duplicate of another call", StartedAt: now}, isLate: true},
		{request: Request{Key: "duplicate of an untimed attempt", Resend: true}, isLate: true},
		{request: Request{Key: "duplicate of a timed attempt", Resend: true, StartedAt: now}},
		{request: Request{Key: "duplicate resent by the gateway", StartedAt: now}},
		{request: Request{Key: "untimed read"}, isGet: true, isLate: true},
		{request: Request{Key: "timed read", StartedAt: now}, isGet: true},
	} {
		test.request.Stream = "s"
		answer, err := c.waitForAnswer(t.Context(), newCall(test.request, test.isGet, nil))
		if err != nil || answer.Late != test.isLate {
			t.Errorf("%s: got late = %t, %v; expected %t", test.request.Key, answer.Late, err, test.isLate)
		}
	}
}

// slowContext delays a blocking call before it sends, and again before it takes its answer.
type slowContext struct {
	context.Context
	delay time.Duration
}

func (c slowContext) Done() <-chan struct{} {
	time.Sleep(c.delay)
	return c.Context.Done()
}

func TestBlockingCallThatWakesAfterTheDeadlineIsLate(t *testing.T) {
	const deadline = 150 * time.Millisecond
	c := dialGateways(t, 0, startGateway(t, func(call *pb.Call) *pb.Reply {
		reply := newOutcomeReply(call)
		reply.DeadlineUs = deadline.Microseconds()
		return reply
	}))
	answer, err := c.Submit(slowContext{t.Context(), deadline * 2 / 3}, Request{Stream: "s"})
	if err != nil || !answer.Late || answer.Elapsed <= deadline {
		t.Errorf("got late = %t after %v, %v; expected late after more than %v", answer.Late, answer.Elapsed, err, deadline)
	}
}

func TestResendThatIsNewlyAcceptedCountsFromTheFirstAttempt(t *testing.T) {
	c := dialGateways(t, 0, startGateway(t, newOutcomeReply))
	if answer, err := c.Submit(t.Context(), Request{Stream: "s", Key: "k", Resend: true}); err != nil || !answer.Late {
		t.Errorf("got late = %t, %v; expected late, because the first attempt was not timed", answer.Late, err)
	}
}

func TestUnknownIsNeverFollowedByRefused(t *testing.T) {
	var keys sync.Map
	g := startGateway(t, func(call *pb.Call) *pb.Reply {
		if _, isKnown := keys.LoadOrStore(call.Request.Key, true); isKnown != call.Resend {
			t.Errorf("key %q: resend = %t, but the key is known = %t", call.Request.Key, call.Resend, isKnown)
		}
		if call.Resend {
			return newErrorReply(pb.Status_STATUS_REFUSED, pb.CodeOverloaded)
		}
		return newErrorReply(pb.Status_STATUS_UNKNOWN, pb.CodeUnavailable)
	})
	answer, err := dialGateways(t, 500*time.Millisecond, g).Submit(t.Context(), Request{Stream: "s"})
	if answer.Status != StatusUnknown || answer.Attempts < 2 || err == nil {
		t.Errorf("got %+v, %v; expected unknown after resends", answer, err)
	}
}

func TestOverloadIsNotAmplified(t *testing.T) {
	const callCount = 20_000
	refusing := startGateway(t, func(*pb.Call) *pb.Reply { return newErrorReply(pb.Status_STATUS_REFUSED, pb.CodeOverloaded) })
	if counts := submitMany(dialGateways(t, 0, refusing), callCount)(); counts[StatusRefused] != callCount || refusing.callCount.Load() != callCount {
		t.Errorf("got %v from %d attempts, expected one refusal per call", counts, refusing.callCount.Load())
	}

	undecided := startGateway(t, func(*pb.Call) *pb.Reply { return newErrorReply(pb.Status_STATUS_UNKNOWN, pb.CodeOverloaded) })
	start := time.Now()
	counts := submitMany(dialGateways(t, time.Second, undecided), callCount)()
	budget := callCount/callsPerResend + int64(time.Since(start)/resendTick)*resendsPerTick
	if resendCount := undecided.callCount.Load() - callCount; counts[StatusUnknown] != callCount || resendCount == 0 || resendCount > budget {
		t.Errorf("got %v after %d resends, expected unknowns after 1 to %d", counts, resendCount, budget)
	}
}

func TestOpenCallsMoveAwayFromAFailedGateway(t *testing.T) {
	for name, fail := range map[string]func(*scriptedGateway){
		"killed":   func(g *scriptedGateway) { g.server.Stop() },
		"paused":   func(g *scriptedGateway) { g.isPaused.Store(true) },
		"isolated": func(g *scriptedGateway) { g.state.Store(int32(pb.GatewayState_GATEWAY_STATE_NO_LEADER)) },
	} {
		t.Run(name, func(t *testing.T) {
			var seenKeys sync.Map
			failing := startGateway(t, func(call *pb.Call) *pb.Reply {
				seenKeys.Store(call.Request.Key, true)
				if call.Tag%2 == 0 {
					return nil
				}
				return &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: &pb.RequestID{Term: 1}}
			})
			healthy := startGateway(t, func(call *pb.Call) *pb.Reply {
				if _, wasSent := seenKeys.Load(call.Request.Key); wasSent && !call.Resend && !call.Get {
					t.Errorf("key %q moved without being marked as a resend", call.Request.Key)
				}
				return newOutcomeReply(call)
			})
			waitForCounts := submitMany(dialGateways(t, 0, failing, healthy), 100)
			testwait.Until(t, "every call is sent", func() bool { return failing.callCount.Load()+healthy.callCount.Load() >= 100 })
			fail(failing)
			if counts := waitForCounts(); counts[StatusSucceeded] != 100 {
				t.Errorf("got %v, expected 100 successes", counts)
			}
		})
	}
}

func TestAnswersWithoutAGatewayStateWhatIsKnown(t *testing.T) {
	g := startGateway(t, func(call *pb.Call) *pb.Reply {
		if call.Request.Key == "accepted" {
			return &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: &pb.RequestID{Term: 1}}
		}
		return nil
	})
	c := dialGateways(t, 100*time.Millisecond, g)
	accepted, answers := newCall(Request{Stream: "s", Key: "accepted"}, false, nil), make(chan Answer, 3)
	accepted.handler = HandlerFunc(func(answer Answer) { answers <- answer })
	c.SubmitAsync(Request{Stream: "s", Key: "unknown"}, accepted.handler)
	c.start(accepted)
	testwait.Until(t, "one call is accepted", func() bool { return accepted.acceptedID.Load() != nil })
	g.server.Stop()
	testwait.Until(t, "the session has closed", func() bool { return c.pickSession() == nil })
	c.SubmitAsync(Request{Stream: "s", Key: "refused"}, accepted.handler)
	for range 3 {
		if answer := <-answers; string(answer.Status) != answer.Key || answer.Error.Code != pb.CodeUnavailable {
			t.Errorf("key %q is %s (%v)", answer.Key, answer.Status, answer.Error)
		}
	}
}

func TestCancelledSubmitIsUnknownAndReturnsItsKey(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	c := dialGateways(t, 0, startGateway(t, func(*pb.Call) *pb.Reply { cancel(); return nil }))
	if answer, err := c.Submit(ctx, Request{Stream: "s"}); answer.Status != StatusUnknown || answer.Key == "" || !errors.Is(err, context.Canceled) {
		t.Errorf("got %+v, %v", answer, err)
	}
}

// abandonQueuedCall returns once the caller of pending has left it in the send queue of an open session.
// It encodes the call as a session does, unordered with its caller, so the race detector reports a write after the queueing.
func abandonQueuedCall(t *testing.T, c *Client, pending *call) *pb.Call {
	open := c.gateways[0].session.Load()
	blocked := newSession(c, open.gateway, open.conn)
	blocked.state.Store(int32(pb.GatewayState_GATEWAY_STATE_SERVING))
	open.gateway.session.Store(blocked)
	defer open.gateway.session.Store(open)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	result := make(chan error, 1)
	go func() {
		_, err := c.waitForAnswer(ctx, pending)
		result <- err
	}()
	testwait.Until(t, "the call is queued", func() bool { return len(blocked.queue.TakeAll()) == 1 })
	message := &pb.Call{Request: &pb.Request{}}
	pending.encode(message, time.Now())
	require.ErrorIs(t, <-result, context.Canceled)
	return message
}

// A session can encode a call just after its caller has returned.
func TestPayloadMayBeReusedAfterACancelledSubmit(t *testing.T) {
	payload := []byte("first")
	pending := newCall(Request{Stream: "s", Payload: payload}, false, nil)
	message := abandonQueuedCall(t, dialGateways(t, 0, startGateway(t, newOutcomeReply)), pending)
	copy(payload, "later")
	require.Equal(t, "first", string(message.Request.Payload))
}

func TestCallIsNotSentAfterItsCallerHasReturned(t *testing.T) {
	g := startGateway(t, newOutcomeReply)
	c := dialGateways(t, 0, g)
	request := Request{Stream: "s", Key: "abandoned"}
	submission, cancellation := newCall(request, false, nil), newCall(request, true, nil)
	cancellation.isCancel = true
	cancellation.acceptedID.Store(&pb.RequestID{Term: 1})
	for _, pending := range []*call{submission, cancellation} {
		abandonQueuedCall(t, c, pending)
		c.dispatch(pending)
	}
	_, err := c.Submit(newTimeoutContext(t), Request{Stream: "s"})
	require.NoError(t, err)
	require.EqualValues(t, 1, g.callCount.Load())
}

func TestOversizedPayloadFailsAloneWithoutBeingSent(t *testing.T) {
	g := startGateway(t, newOutcomeReply)
	answer, _ := dialGateways(t, 0, g).Submit(t.Context(), Request{Stream: "s", Payload: make([]byte, 8<<20)})
	if answer.Status != StatusError || answer.Error.Code != pb.CodePayloadTooLarge || g.callCount.Load() != 0 {
		t.Errorf("got %+v after %d calls", answer, g.callCount.Load())
	}
}

func TestAddressesUseTLSUnlessLoopbackOrExplicit(t *testing.T) {
	for address, expected := range map[string]struct {
		target  string
		usesTLS bool
	}{
		"127.0.0.1:80":              {"127.0.0.1:80", false},
		"[::1]:80":                  {"[::1]:80", false},
		"localhost:80":              {"localhost:80", false},
		"gateway.example:8443":      {"gateway.example:8443", true},
		"https://gateway.example/":  {"gateway.example:443", true},
		"http://gateway.example:81": {"gateway.example:81", false},
		"ftp://gateway.example":     {},
		"":                          {},
	} {
		target, usesTLS, err := parseAddress(address)
		if target != expected.target || usesTLS != expected.usesTLS || (err != nil) != (expected.target == "") {
			t.Errorf("%q: got %q, %t, %v; expected %v", address, target, usesTLS, err, expected)
		}
	}
}

func TestResumedCallNeverGetsTheOutcomeOfALaterRequestWithItsKey(t *testing.T) {
	var replyCount atomic.Int64
	respond := func(call *pb.Call) *pb.Reply {
		if replyCount.Add(1) == 1 {
			return &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: &pb.RequestID{Term: 1, Sequence: 7}}
		}
		return newOutcomeReply(call)
	}
	gateways := []*scriptedGateway{startGateway(t, respond), startGateway(t, respond)}
	handler := channelHandler{accepts: make(chan struct{}, 1), answers: make(chan Answer, 1)}
	dialGateways(t, 0, gateways...).SubmitAsync(Request{Stream: "s", Key: "k"}, handler)
	<-handler.accepts
	gateways[slices.IndexFunc(gateways, func(g *scriptedGateway) bool { return g.callCount.Load() > 0 })].server.Stop()
	if answer := <-handler.answers; answer.Status != StatusAccepted || answer.Error.Code != pb.CodeNotFound || answer.RequestID.Sequence != 7 {
		t.Errorf("got %+v, expected request 7 as accepted, with the error not_found", answer)
	}
}

type channelHandler struct {
	accepts chan struct{}
	answers chan Answer
}

func (h channelHandler) HandleAccepted(*pb.RequestID) { h.accepts <- struct{}{} }

func (h channelHandler) HandleAnswer(answer Answer) { h.answers <- answer }

func TestBusyGatewayMayBeSilentForLongerThanAnIdleOne(t *testing.T) {
	countTicksUntilFailover := func(earlierTicks ...int32) (ticks int32) {
		var silence silenceHistory
		for _, earlier := range earlierTicks {
			require.False(t, silence.observe(earlier))
		}
		for ticks = 1; !silence.observe(ticks); ticks++ {
		}
		return ticks
	}
	require.EqualValues(t, failoverTicks+1, countTicksUntilFailover(1, 1, 1))
	require.Greater(t, countTicksUntilFailover(1, 2, 3), int32(2*failoverTicks))
	require.EqualValues(t, failoverTicks+1, countTicksUntilFailover(append([]int32{1, 2, 3}, slices.Repeat([]int32{1}, 200)...)...))
}

func TestSlowSendQueueRefusesLargeCallsSooner(t *testing.T) {
	s := newSession(&Client{}, nil, nil)
	newLargeCall := func() *call { return newCall(Request{Payload: make([]byte, 256<<10)}, false, nil) }
	first := newLargeCall()
	s.add(first)
	for range 8 {
		s.add(newLargeCall())
	}
	require.True(t, s.hasRoom(newLargeCall()))
	first.queuedAt = first.queuedAt.Add(-2 * maxQueueDelay)
	s.observeQueueDelay([]*call{first})
	require.False(t, s.hasRoom(newLargeCall()))
	require.True(t, s.hasRoom(newCall(Request{}, false, nil)), "room for a small call")
	s.observeQueueDelay(s.queue.TakeAll())
	require.False(t, s.isSlow.Load())
}

func TestAnswerForAnotherRequestIsNeverReturned(t *testing.T) {
	for _, wrong := range []*pb.Request{{Stream: "s", Key: "other"}, {Stream: "other", Key: "k"}} {
		g := startGateway(t, func(call *pb.Call) *pb.Reply {
			reply, name := newOutcomeReply(call), wrong
			if call.Resend {
				reply.Outcome.Result, name = []byte("own"), call.Request
			}
			reply.Stream, reply.Key = name.Stream, name.Key
			return reply
		})
		answer, err := dialGateways(t, 0, g).Submit(t.Context(), Request{Stream: "s", Key: "k"})
		require.NoError(t, err)
		require.Equal(t, "own", string(answer.Result))
	}
}

func TestPlaintextOutsideLoopbackNeedsAnOptIn(t *testing.T) {
	_, err := newGateway("http://gateway.invalid", Config{})
	require.ErrorContains(t, err, "unencrypted")
	_, err = newGateway("http://gateway.invalid", Config{AllowPlaintext: true})
	require.NoError(t, err)
	_, err = newGateway("http://[::1]:8080", Config{})
	require.NoError(t, err)
}
