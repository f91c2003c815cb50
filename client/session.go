package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/sys/coalesce"
)

const (
	// The gateway answers only whole batches, so on a slow uplink a large one looks like silence.
	maxBatchBytes = 128 << 10
	pingInterval  = 40 * time.Millisecond
	// Failure detection counts ticks, not time, so that a pause of this process
	// is not blamed on the gateway. A gateway that is silent for avoidTicks gets
	// no new calls, and after failoverTicks its open calls move. Both apply only
	// if another gateway reaches a leader; otherwise the session lasts for closeTicks.
	avoidTicks    = 2
	failoverTicks = 4
	closeTicks    = 125
	// A gateway that has answered after a silence is busy, and moving its calls would
	// double their cost. The next silence must be silenceFactor times as long.
	// That allowance falls by silenceDecay per tick, and so halves in 3 s.
	silenceFactor, silenceDecay = 4, 0.99
	maxFailoverTicks            = 25
	// On a slow link, pings wait behind a large payload, which thus silences every gateway that
	// it moves to. Each such move gives the call silenceFactor times as long, up to maxGraceTicks.
	maxGraceTicks = 500
)

var (
	errSilent   = errors.New("no reply")
	errNoLeader = errors.New("no leader is reachable")
)

// session is one connection to a gateway, and the calls that wait to be sent on it.
type session struct {
	client    *Client
	gateway   *gateway
	conn      *countedConn
	openedAt  time.Time
	transfers transferPool
	// transferContext ends with the session, unless its gateway drains, and so finishes the open transfers.
	transferContext context.Context
	cancelTransfers context.CancelFunc
	// queue holds the calls that are certainly unsent.
	queue *coalesce.Queue[*call]
	// ctx ends with the session.
	ctx              context.Context
	cancel           context.CancelCauseFunc
	tasks            sync.WaitGroup
	requestSuccessor func()

	state       atomic.Int32 // pb.GatewayState
	silentTicks atomic.Int32
	// graceTicks counts down the ticks in which a silence is no failure.
	graceTicks atomic.Int32
	// gatewayClock is nil, or a copy of that of the exchange with the last pong.
	gatewayClock atomic.Pointer[gatewayClock]
	isPingDue    atomic.Bool
	// isSlow means that a large call waited for maxQueueDelay since the queue was last empty.
	isSlow      atomic.Bool
	roundTripUs atomic.Int64
	balance     balance
	// isPublished means that the session has been its gateway's current one.
	isPublished atomic.Bool
	// leaderlessPong is the last pong with the state NO_LEADER.
	leaderlessPong atomic.Uint64
	// leaderlessCellCount is that of the last pong.
	leaderlessCellCount atomic.Uint32
	// predecessorPing is createPing of the gateway's current session at the first pong of this one, or 0.
	predecessorPing atomic.Uint64

	mutex    sync.Mutex
	isClosed bool
}

func newSession(client *Client, gateway *gateway, conn *countedConn) *session {
	return &session{
		client: client, gateway: gateway, conn: conn, openedAt: time.Now(), queue: coalesce.NewQueue[*call](client.getBatchInterval()),
		transfers: transferPool{gateway: gateway},
	}
}

func (s *session) isServing() bool {
	return pb.GatewayState(s.state.Load()) == pb.GatewayState_GATEWAY_STATE_SERVING && s.silentTicks.Load() <= avoidTicks
}

func (s *session) isDraining() bool {
	return pb.GatewayState(s.state.Load()) == pb.GatewayState_GATEWAY_STATE_DRAINING
}

func (s *session) isLeaderless() bool {
	return pb.GatewayState(s.state.Load()) == pb.GatewayState_GATEWAY_STATE_NO_LEADER
}

// hasRoom always holds for a call in doubt. It cannot be refused, and new calls would
// keep it out of a full queue for ever. It also holds for a call that a bulkWindow limits.
func (s *session) hasRoom(call *call) bool {
	limit := maxQueuedBytes
	if s.isSlow.Load() && call.getSizeBytes() >= largeCallBytes {
		limit = maxSlowQueuedBytes
	}
	return call.isInDoubt || call.leaveWindow != nil || s.queue.GetByteCount() <= limit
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
	switch {
	case s.isClosed:
	case call.needsUpload():
		s.tasks.Go(func() { s.uploadPayload(call) })
	default:
		if call.getSizeBytes() >= largeCallBytes {
			call.queuedAt = time.Now()
		}
		if call.silenceCount > 0 {
			graceTicks := min(failoverTicks*math.Pow(silenceFactor, float64(call.silenceCount)), maxGraceTicks)
			s.graceTicks.Store(max(s.graceTicks.Load(), int32(graceTicks)))
		}
		s.queue.PushLingering(call, call.getSizeBytes(), s.client.lingers.getInterval(call))
	}
	return !s.isClosed
}

// run serves the connection until it fails, and passes its calls on.
func (s *session) run(ctx context.Context) error {
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.transferContext, s.cancelTransfers = context.WithCancel(ctx)
	s.tasks.Go(func() { s.end(s.monitorGateway(s.ctx)) })
	unsent, err := s.sendCalls(s.ctx)
	s.end(err)
	for _, call := range append(unsent, s.queue.TakeAll()...) {
		s.client.dispatch(call)
	}
	s.tasks.Wait()
	return context.Cause(s.ctx)
}

// end takes the session out of use. The first cause counts.
func (s *session) end(cause error) {
	s.cancel(cause)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.isClosed = true
		s.gateway.lastFailure.Store(s.gateway.describeFailure(context.Cause(s.ctx)))
		s.gateway.session.CompareAndSwap(s, nil)
		if !s.isDraining() || errors.Is(cause, errSilent) {
			s.cancelTransfers()
		}
	}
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
	// isolatedTicks counts how long another gateway has reached more leaders.
	isolatedTicks := 0
	var silence silenceHistory
	hasBulkData := s.conn.newBulkDataDetector()
	for {
		if err := s.probeUntil(ctx, ticker.C); err != nil {
			return err
		}
		if hasBulkData() { // the pongs wait behind it
			s.silentTicks.Store(0)
		}
		silentTicks := s.silentTicks.Add(1)
		s.balance.updateWeight(s.client.computeOtherDelay(s))
		if s.isImpaired() {
			s.balance.penalty.Store(maxWeight) // so that its calls return gradually
		}
		canMove := s.isPublished.Load() && s.client.findBetterConnectedSession(s) != nil
		isUnusual := silence.observe(silentTicks)
		if s.graceTicks.Load() > 0 {
			s.graceTicks.Add(-1)
		} else if silentTicks > closeTicks || canMove && isUnusual {
			return fmt.Errorf("%w for %v", errSilent, time.Duration(silentTicks-1)*pingInterval)
		}
		isolatedTicks++
		if !canMove || !s.isLeaderless() {
			isolatedTicks = 0
		}
		if isolatedTicks > failoverTicks {
			return errNoLeader
		}
	}
}

// probeUntil sends a ping, and further ones until the next tick if there are calls to balance.
func (s *session) probeUntil(ctx context.Context, ticks <-chan time.Time) error {
	for {
		s.isPingDue.Store(true)
		s.queue.WakeLingering(linger.MaxClientInterval) // it is timed from the batch that carries it
		var nextProbe <-chan time.Time
		if len(s.client.gateways) > 1 && s.client.resends.isActive.Load() {
			nextProbe = time.After(rand.N(2 * s.client.getProbeInterval()))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
			return nil
		case <-nextProbe:
		}
	}
}

// sendCalls returns the calls that it has taken from the queue and not sent.
func (s *session) sendCalls(ctx context.Context) (unsent []*call, _ error) {
	// Send encodes before it returns, so the messages are reused.
	var messages []*pb.Call
	var current *exchange
	for {
		calls, err := s.queue.Take(ctx, maxBatchBytes)
		if err != nil {
			return calls, err
		}
		s.observeQueueDelay(calls)
		hasPing := s.isPingDue.Swap(false)
		if len(calls) == 0 && !hasPing {
			continue
		}
		for len(messages) < len(calls) {
			messages = append(messages, &pb.Call{Request: &pb.Request{}})
		}
		batch := &pb.CallBatch{Calls: messages[:len(calls)]}
		for current == nil || !current.addCalls(calls, batch, s.roundTripUs.Load(), cmp.Or(s.gateway.maxStreamBytes.Load(), math.MaxInt64)) {
			if current != nil {
				retired := current
				s.tasks.Go(func() { retired.monitorRetiredStream(s.createPing) })
			}
			if current, err = s.openExchange(ctx); err != nil {
				return calls, err
			}
		}
		if hasPing {
			batch.Ping, batch.AbandonedTags = s.createPing(), current.takeAbandonedTags()
		}
		_ = current.stream.Send(batch) // a failure ends the stream, whose receiver passes the calls on
		for _, message := range batch.Calls {
			*message.Request = pb.Request{}
			*message = pb.Call{Request: message.Request}
		}
	}
}

func (s *session) createPing() uint64 { return uint64(time.Since(s.openedAt)) + 1 }

// observeBatch records what a batch of replies says about the gateway.
func (s *session) observeBatch(batch *pb.ReplyBatch) {
	s.silentTicks.Store(0)
	s.state.Store(int32(batch.State))
	if batch.Layout != nil {
		s.client.updateLayout(batch.Layout)
	}
	if batch.Pong == 0 {
		return
	}
	s.leaderlessCellCount.Store(uint32(len(batch.LeaderlessCells)))
	roundTrip := time.Since(s.openedAt) - time.Duration(batch.Pong-1)
	s.recordRoundTrip(roundTrip)
	s.balance.recordRoundTrip(roundTrip)
	s.gateway.health.recordRoundTrip(roundTrip + time.Duration(batch.LeaderRoundTripUs)*time.Microsecond)
	if batch.State == pb.GatewayState_GATEWAY_STATE_NO_LEADER {
		s.leaderlessPong.Store(batch.Pong)
	}
	if !s.isPublished.Load() {
		if current := s.gateway.session.Load(); current != nil && (current.isServing() || !s.isServing()) {
			s.end(errors.New("the address leads to no better gateway than the current one"))
		} else if current == nil || s.canReplaceSession(current) {
			if previous := s.publish(); previous != nil && !previous.isDraining() {
				previous.end(errNoLeader)
			}
		}
	}
	if batch.State != pb.GatewayState_GATEWAY_STATE_SERVING && s.isPublished.Load() {
		s.requestSuccessor()
	}
}

// canReplaceSession requires that current, unless it drains or is silent, has no leader after s has had one.
// Both can lead to the same gateway, and s can be the first to learn that an outage has ended.
func (s *session) canReplaceSession(current *session) bool {
	s.predecessorPing.CompareAndSwap(0, current.createPing())
	return current.isDraining() || current.silentTicks.Load() > maxFailoverTicks || current.leaderlessPong.Load() > s.predecessorPing.Load()
}

func (s *session) publish() (previous *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		previous = s.gateway.session.Swap(s)
		s.isPublished.Store(true)
	}
	return previous
}

// recordRoundTrip tracks the median by small steps, so that one stall does not
// shorten the deadlines of the calls after it.
func (s *session) recordRoundTrip(sample time.Duration) {
	estimateUs := s.roundTripUs.Load()
	stepUs := estimateUs/8 + 50
	s.roundTripUs.Store(min(max(sample.Microseconds(), estimateUs-stepUs), estimateUs+stepUs))
}

func (s *session) handleReply(call *call, reply *pb.Reply) {
	cause := convertError(reply.Error)
	switch reply.Status {
	case pb.Status_STATUS_ACCEPTED:
		isLast := !call.waitsForOutcome()
		call.recordAccepted(reply)
		if call.request.NoWait {
			call.finish(Answer{Status: StatusAccepted, Duplicate: reply.Duplicate, BestEffort: reply.BestEffort, Progress: copyProgress(reply.Progress)})
		} else if isLast {
			s.client.dispatch(call)
		}
	case pb.Status_STATUS_FINISHED:
		call.recordAccepted(reply)
		if reply.Outcome.GetResultObject() != nil {
			s.startDownload(call, reply)
		} else {
			call.finishWithOutcome(reply, &s.client.lingers)
		}
	case pb.Status_STATUS_REFUSED:
		s.handleRefusal(call, cause)
	case pb.Status_STATUS_ERROR:
		if reply.Error.GetCode() == pb.CodeConflict {
			call.finish(Answer{Status: StatusError, Error: cause})
		} else {
			call.finishUnresolved(StatusError, cause)
		}
	default:
		if call.isInDoubt = true; reply.Error.GetCode() == pb.CodeResendExpired {
			call.finishUnresolved(StatusUnknown, cause)
		} else {
			s.client.resends.add(call, cause)
		}
	}
}

func (s *session) handleRefusal(call *call, cause *Error) {
	switch {
	case call.isInDoubt || call.isRead():
		s.client.resends.add(call, cause)
	case cause != nil && cause.Code == pb.CodeUnavailable && !call.isRedirected && s.client.findBetterConnectedSession(s) != nil:
		call.isRedirected = true
		s.client.dispatch(call)
	default:
		call.linger.recordRefusal()
		call.finish(Answer{Status: StatusRefused, Error: cause})
	}
}
