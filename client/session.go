package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/coalesce"
)

const (
	batchInterval = 500 * time.Microsecond
	maxBatchBytes = 512 << 10
	pingInterval  = 40 * time.Millisecond
	// Failure detection counts ticks, not time, so that a pause of this process
	// is not blamed on the gateway. A gateway that is silent for avoidTicks gets
	// no new calls, and after failoverTicks its open calls move. Both apply only
	// if another gateway is serving; otherwise the session lasts for closeTicks.
	avoidTicks    = 2
	failoverTicks = 4
	closeTicks    = 125
	// A gateway that has answered after a silence is busy, and moving its calls would
	// double their cost. The next silence must be silenceFactor times as long.
	// That allowance falls by silenceDecay per tick, and so halves in 3 s.
	silenceFactor, silenceDecay = 4, 0.99
	maxFailoverTicks            = 25
)

// session is one Exchange stream and the calls that are open on it.
type session struct {
	client   *Client
	gateway  *gateway
	conn     *grpc.ClientConn
	stream   pb.Requests_ExchangeClient
	openedAt time.Time
	// queue holds the calls that are certainly unsent.
	queue *coalesce.Queue[*call]

	state       atomic.Int32 // pb.GatewayState
	silentTicks atomic.Int32
	isPingDue   atomic.Bool
	// isSlow means that a large call waited for maxQueueDelay since the queue was last empty.
	isSlow      atomic.Bool
	roundTripUs atomic.Int64

	mutex    sync.Mutex
	isClosed bool
	lastTag  uint64
	// sent holds the calls that the gateway may have received.
	sent map[uint64]*call
}

func newSession(client *Client, gateway *gateway, conn *grpc.ClientConn, stream pb.Requests_ExchangeClient) *session {
	return &session{
		client: client, gateway: gateway, conn: conn, stream: stream, openedAt: time.Now(),
		queue: coalesce.NewQueue[*call](batchInterval),
		sent:  make(map[uint64]*call),
	}
}

func (s *session) isServing() bool {
	return pb.GatewayState(s.state.Load()) == pb.GatewayState_GATEWAY_STATE_SERVING && s.silentTicks.Load() <= avoidTicks
}

// hasRoom always holds for a call in doubt. It cannot be refused, and new calls would
// keep it out of a full queue for ever.
func (s *session) hasRoom(call *call) bool {
	limit := maxQueuedBytes
	if s.isSlow.Load() && call.getSizeBytes() >= largeCallBytes {
		limit = maxSlowQueuedBytes
	}
	return call.isInDoubt || s.queue.GetByteCount() <= limit
}

func (s *session) observeQueueDelay(taken []*call) {
	if s.queue.GetByteCount() == 0 {
		s.isSlow.Store(false)
	} else if len(taken) > 0 && !taken[0].queuedAt.IsZero() && time.Since(taken[0].queuedAt) > maxQueueDelay {
		s.isSlow.Store(true)
	}
}

// add takes ownership of call, unless the session has closed.
func (s *session) add(call *call) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		if call.getSizeBytes() >= largeCallBytes {
			call.queuedAt = time.Now()
		}
		s.queue.Push(call, call.getSizeBytes())
	}
	return !s.isClosed
}

// run serves the stream until it fails, then passes its open calls on.
func (s *session) run(ctx context.Context, cancel context.CancelCauseFunc) error {
	var tasks sync.WaitGroup
	tasks.Go(func() { cancel(s.receiveReplies()) })
	tasks.Go(func() { cancel(s.monitorGateway(ctx)) })
	tasks.Go(func() {
		// After io.EOF, the receiver gets the stream's status.
		if err := s.sendCalls(ctx); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	})
	tasks.Wait()

	err := context.Cause(ctx)
	cause := s.gateway.describeFailure(err)
	s.gateway.lastFailure.Store(cause)
	s.gateway.session.Store(nil)
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	for _, call := range s.queue.TakeAll() {
		s.client.dispatch(call)
	}
	for _, call := range s.sent {
		call.isInDoubt = true
		if call.failureCount > 0 || call.isAbandoned.Load() {
			s.client.resends.add(call, cause)
			continue
		}
		// The first move needs no budget: it replaces load instead of adding to it.
		call.failureCount, call.firstFailureAt = 1, time.Now()
		s.client.dispatch(call)
	}
	return err
}

// silenceHistory remembers how long a gateway has been silent without having failed.
type silenceHistory struct {
	lastTicks    int32
	longestTicks float64
}

// observe takes each tick's count of ticks since the last reply, and reports whether it suggests a failure.
func (h *silenceHistory) observe(silentTicks int32) bool {
	h.longestTicks *= silenceDecay
	if silentTicks <= h.lastTicks {
		h.longestTicks = max(h.longestTicks, float64(h.lastTicks))
	}
	h.lastTicks = silentTicks
	return float64(silentTicks) > min(max(silenceFactor*h.longestTicks, failoverTicks), maxFailoverTicks)
}

func (s *session) monitorGateway(ctx context.Context) error {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	// isolatedTicks counts how long only other gateways have reached the leaders.
	isolatedTicks := 0
	var silence silenceHistory
	for {
		s.isPingDue.Store(true)
		s.queue.Wake()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		silentTicks := s.silentTicks.Add(1)
		canMove := s.gateway.session.Load() == s && s.client.hasServingSession(s)
		if isUnusual := silence.observe(silentTicks); silentTicks > closeTicks || canMove && isUnusual {
			return fmt.Errorf("no reply for %v", time.Duration(silentTicks-1)*pingInterval)
		}
		isolatedTicks++
		if !canMove || pb.GatewayState(s.state.Load()) != pb.GatewayState_GATEWAY_STATE_NO_LEADER {
			isolatedTicks = 0
		}
		if isolatedTicks > failoverTicks {
			return errors.New("no leader is reachable")
		}
	}
}

func (s *session) sendCalls(ctx context.Context) error {
	// Send encodes before it returns, so the messages are reused.
	var messages []*pb.Call
	for {
		calls, err := s.queue.Take(ctx, maxBatchBytes)
		if err != nil {
			return err
		}
		s.observeQueueDelay(calls)
		for len(messages) < len(calls) {
			messages = append(messages, &pb.Call{Request: &pb.Request{}})
		}
		batch := &pb.CallBatch{Calls: messages[:len(calls)]}
		s.encodeCalls(calls, batch.Calls)
		if s.isPingDue.Swap(false) {
			batch.Ping = uint64(time.Since(s.openedAt)) + 1
		} else if len(calls) == 0 {
			continue
		}
		if err := s.stream.Send(batch); err != nil {
			return err
		}
		for _, message := range batch.Calls {
			*message.Request = pb.Request{}
			*message = pb.Call{Request: message.Request}
		}
	}
}

func (s *session) encodeCalls(calls []*call, messages []*pb.Call) {
	now, roundTripUs := time.Now(), s.roundTripUs.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, call := range calls {
		s.lastTag++
		s.sent[s.lastTag] = call
		call.attemptCount++
		call.encode(messages[index], now)
		messages[index].Tag, messages[index].TransitUs = s.lastTag, roundTripUs
	}
}

func (s *session) receiveReplies() error {
	var calls []*call
	for {
		batch, err := s.stream.Recv()
		if err != nil {
			return err
		}
		s.silentTicks.Store(0)
		s.state.Store(int32(batch.State))
		if batch.Layout != nil {
			s.client.layout.Store(batch.Layout)
		}
		if batch.Pong != 0 {
			s.recordRoundTrip(time.Since(s.openedAt) - time.Duration(batch.Pong-1))
			s.gateway.session.Store(s)
		}
		calls = s.matchReplies(batch.Replies, calls[:0])
		for index, call := range calls {
			if call != nil {
				s.handleReply(call, batch.Replies[index])
			}
		}
		clear(calls)
	}
}

// recordRoundTrip tracks the median by small steps, so that one stall does not
// shorten the deadlines of the calls after it.
func (s *session) recordRoundTrip(sample time.Duration) {
	estimateUs := s.roundTripUs.Load()
	stepUs := estimateUs/8 + 50
	s.roundTripUs.Store(min(max(sample.Microseconds(), estimateUs-stepUs), estimateUs+stepUs))
}

// matchReplies appends each reply's call, or nil, and releases those that end.
func (s *session) matchReplies(replies []*pb.Reply, calls []*call) []*call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, reply := range replies {
		call := s.sent[reply.Tag]
		if call != nil && (reply.Status != pb.Status_STATUS_ACCEPTED || call.request.NoWait) {
			delete(s.sent, reply.Tag)
		}
		calls = append(calls, call)
	}
	return calls
}

func (s *session) handleReply(call *call, reply *pb.Reply) {
	if id := call.acceptedID.Load(); id != nil && reply.RequestId != nil && !id.IsSame(reply.RequestId) {
		reply = &pb.Reply{Status: pb.Status_STATUS_ERROR, Error: pb.NewKeyReusedError()}
	}
	cause := convertError(reply.Error)
	switch reply.Status {
	case pb.Status_STATUS_ACCEPTED:
		call.recordAccepted(reply)
		if call.request.NoWait {
			call.finish(Answer{Status: StatusAccepted, Duplicate: reply.Duplicate})
		}
	case pb.Status_STATUS_FINISHED:
		call.recordAccepted(reply)
		call.finishWithOutcome(reply)
	case pb.Status_STATUS_REFUSED:
		s.handleRefusal(call, cause)
	case pb.Status_STATUS_ERROR:
		if reply.Error.GetCode() == pb.CodeConflict {
			call.finish(Answer{Status: StatusError, Error: cause})
		} else {
			call.finishUnresolved(StatusError, cause)
		}
	default:
		call.isInDoubt = true
		s.client.resends.add(call, cause)
	}
}

func (s *session) handleRefusal(call *call, cause *Error) {
	switch {
	case call.isInDoubt || call.isRead():
		s.client.resends.add(call, cause)
	case cause != nil && cause.Code == pb.CodeUnavailable && !call.isRedirected && !s.isServing() && s.client.hasServingSession(s):
		call.isRedirected = true
		s.client.dispatch(call)
	default:
		call.finish(Answer{Status: StatusRefused, Error: cause})
	}
}
