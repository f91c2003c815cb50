package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/grpccodec"
	"example.com/vireo/internal/protocol/protofield"
	"example.com/vireo/internal/sys/prefetch"
)

// A proxy takes a stream for one request, and resets it at its limit for a body, which is
// 1 MiB in nginx. After such a reset, streams are replaced at half of the size that failed,
// and at minStreamBytes at the earliest.
const minStreamBytes = 900 << 10

// sweepInterval is how often a stream looks for abandoned calls, and a retired one is pinged.
const sweepInterval = 200 * time.Millisecond

// exchange is one gRPC stream of a session, and the calls that are open on it.
type exchange struct {
	// id names the stream for WatchRefusals.
	id     string
	stream pb.Requests_ExchangeClient
	cancel context.CancelFunc
	// signalReady is called at each pong, and at the end of the stream.
	signalReady func()
	// openedAt is the origin of the session's clock.
	openedAt time.Time

	// hasBatch is set by each batch of replies.
	hasBatch atomic.Bool
	// isWatched is set during a WatchRefusals, and until the next one may start.
	isWatched atomic.Bool
	// leaderlessSince holds, by cell, when the gateway lost its leader. It belongs to the receiver.
	leaderlessSince map[uint32]time.Time

	mutex sync.Mutex
	// isEnded means that the receiver has taken the open calls.
	isEnded bool
	// isRetired means that the stream gets no more calls, and ends after its open ones.
	isRetired atomic.Bool
	sentBytes int64
	lastTag   uint64
	// A proxy can connect each stream to another gateway.
	gatewayClock gatewayClock
	// sent holds the calls that the gateway may have received.
	sent callTable
	// joinedTags lists the calls that wait for another call's request and can be abandoned. Some may have ended.
	joinedTags []uint64
	sweptAt    time.Time
}

// openExchange waits for the first pong, or the end of the stream. Without the gateway's clock, a call
// would have no send time, and could be accepted after a delay in which its resend has run and expired.
func (s *session) openExchange(ctx context.Context) (*exchange, error) {
	id := rand.Text()
	ctx = metadata.AppendToOutgoingContext(ctx, pb.AcceptsObjectsKey, "true", pb.JudgesLatenessKey, "true", pb.PackedStagesKey, "true", pb.ExchangeIDKey, id)
	ctx, cancel := context.WithCancel(ctx)
	stream, err := pb.NewRequestsClient(s.conn).Exchange(ctx, grpc.ForceCodecV2(grpccodec.Codec{}))
	if err != nil {
		cancel()
		return nil, err
	}
	e := &exchange{id: id, stream: stream, cancel: cancel, openedAt: s.openedAt, leaderlessSince: map[uint32]time.Time{}}
	isReady := make(chan struct{})
	e.signalReady = sync.OnceFunc(func() { close(isReady) })
	s.tasks.Go(func() { s.serveExchange(ctx, e) })
	_ = stream.Send(&pb.CallBatch{Ping: s.createPing()}) // a failure ends the stream
	<-isReady
	return e, nil
}

// addCalls takes ownership of calls and encodes them into batch.Calls, unless the stream has
// ended or would exceed maxBytes. In that case the caller must use a new one.
func (e *exchange) addCalls(calls []*call, batch *pb.CallBatch, roundTripUs, maxBytes int64) (isAdded bool) {
	now, sizeBytes := time.Now(), int64(batchOverheadBytes)
	for _, call := range calls {
		sizeBytes += int64(call.getSizeBytes())
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isEnded || e.sentBytes > 0 && e.sentBytes+sizeBytes > maxBytes {
		e.isRetired.Store(true)
		return false
	}
	e.sentBytes += sizeBytes
	batch.SentAt = e.gatewayClock.convertTime(now.Sub(e.openedAt))
	// A caller that has returned may have resent or reused its key. The others return after SentAt.
	calls = slices.DeleteFunc(calls, func(call *call) bool { return call.isAbandoned.Load() })
	batch.Calls = batch.Calls[:len(calls)]
	messages := batch.Calls
	for index, call := range calls {
		e.lastTag++
		e.sent.add(e.lastTag, call)
		call.attemptCount++
		call.encode(messages[index], now)
		messages[index].Tag, messages[index].TransitUs = e.lastTag, roundTripUs
	}
	return true
}

// takeAbandonedTags releases the joined calls whose callers have returned. The leader limits the waits for one request.
func (e *exchange) takeAbandonedTags() (tags []uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isEnded || time.Since(e.sweptAt) < sweepInterval {
		return nil
	}
	e.sweptAt = time.Now()
	e.joinedTags = slices.DeleteFunc(e.joinedTags, func(tag uint64) bool {
		if call := e.sent.find(tag); call != nil && call.isAbandoned.Load() {
			tags = append(tags, tag)
			e.sent.remove(tag)
		}
		return e.sent.find(tag) == nil
	})
	return tags
}

// monitorRetiredStream is the only sender on a stream that gets no more calls. It closes the stream after its last call,
// and cancels it if its gateway is silent, which the session cannot notice if a proxy has given the new stream to another.
func (e *exchange) monitorRetiredStream(createPing func() uint64) {
	const timeout = closeTicks * pingInterval
	timer := time.AfterFunc(timeout, e.cancel) // also ends a blocked Send
	defer timer.Stop()
	for e.countOpenCalls() > 0 {
		select {
		case <-e.stream.Context().Done():
			return
		case <-time.After(sweepInterval):
		}
		if e.hasBatch.Swap(false) {
			timer.Reset(timeout)
		}
		_ = e.stream.Send(&pb.CallBatch{Ping: createPing(), AbandonedTags: e.takeAbandonedTags()}) // a failure ends the stream
	}
	_ = e.stream.CloseSend() // never fails
}

func (e *exchange) countOpenCalls() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isEnded {
		return 0
	}
	return e.sent.count
}

// serveExchange receives replies until the stream ends, and then passes its open calls on.
// The session outlives a stream that had answered and that ended on a working connection.
func (s *session) serveExchange(ctx context.Context, e *exchange) {
	defer e.signalReady()
	hasAnswered, err := s.receiveReplies(e)
	isConnected := ctx.Err() == nil && s.conn.GetState() == connectivity.Ready
	e.cancel()
	e.mutex.Lock()
	e.isEnded = true
	open, sentBytes, isRetired := e.sent, e.sentBytes, e.isRetired.Load()
	e.mutex.Unlock()

	switch code := status.Code(err); {
	case isRetired && (errors.Is(err, io.EOF) || code == codes.Canceled):
	case !hasAnswered || !isConnected || code == codes.Unauthenticated || errors.Is(err, errWrongAnswer):
		s.end(err)
	case code == codes.Internal && !isRetired && sentBytes >= minStreamBytes:
		s.gateway.maxStreamBytes.Store(max(sentBytes/2, minStreamBytes))
	}
	cause := s.gateway.describeFailure(cmp.Or(context.Cause(s.ctx), err))
	for _, call := range open.listCalls() {
		call.isInDoubt = true
		if errors.Is(context.Cause(s.ctx), errSilent) {
			call.silenceCount++
		}
		if call.failureCount > 0 || call.isAbandoned.Load() {
			s.client.resends.add(call, cause)
			continue
		}
		// The first move needs no budget: it replaces load instead of adding to it.
		call.failureCount, call.firstFailureAt = 1, time.Now()
		s.client.dispatch(call)
	}
}

// replyDecoder receives each ReplyBatch of a stream. A batch overwrites the previous one and its replies, but not their fields' messages.
type replyDecoder struct {
	batch   pb.ReplyBatch
	replies protofield.Slab[pb.Reply, *pb.Reply]
}

func (d *replyDecoder) UnmarshalVTUnsafe(data []byte) error {
	const repliesFieldNumber = 1
	d.batch.Reset()
	replies, err := d.replies.Decode(data, repliesFieldNumber, &d.batch, nil)
	d.batch.Replies = replies
	return err
}

func (s *session) receiveReplies(e *exchange) (hasAnswered bool, _ error) {
	var calls []*call
	var decoder replyDecoder
	for batch := &decoder.batch; ; hasAnswered = true {
		err := e.stream.RecvMsg(&decoder)
		if err != nil {
			return hasAnswered, err
		}
		if e.hasBatch.Store(true); batch.Pong == 0 || !e.isRetired.Load() { // the pongs of a retired stream may be another gateway's
			if batch.Pong != 0 && batch.ClockUs != 0 {
				s.gatewayClock.Store(new(e.observePong(batch)))
			}
			s.observeBatch(batch)
		}
		calls, err = e.matchReplies(batch.Replies, calls[:0])
		s.watchRefusalsBehind(e, batch.Replies)
		for index, call := range calls {
			if call != nil {
				s.handleReply(call, batch.Replies[index])
			}
		}
		if clear(calls); err != nil {
			return true, err
		}
		if batch.Pong != 0 {
			e.signalReady()
			for _, call := range e.takeStalledCalls(batch.LeaderlessCells, s.client.resends.timeout) {
				call.finishUnresolved(StatusUnknown, &Error{pb.CodeUnavailable, "the request's cell has had no leader for " + s.client.resends.timeout.String()})
			}
		}
	}
}

// takeStalledCalls releases the accepted calls whose cell has been among leaderlessCells for timeout. The gateway ends the others itself.
func (e *exchange) takeStalledCalls(leaderlessCells []uint32, timeout time.Duration) (stalled []*call) {
	maps.DeleteFunc(e.leaderlessSince, func(cell uint32, _ time.Time) bool { return !slices.Contains(leaderlessCells, cell) })
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, cell := range leaderlessCells {
		e.leaderlessSince[cell] = cmp.Or(e.leaderlessSince[cell], time.Now())
		if time.Since(e.leaderlessSince[cell]) < timeout {
			continue
		}
		for tag, call := range e.sent.listCalls() {
			if id := call.acceptedID.Load(); id != nil && id.Cell == cell {
				e.sent.remove(tag)
				stalled = append(stalled, call)
			}
		}
	}
	return stalled
}

func (e *exchange) observePong(batch *pb.ReplyBatch) gatewayClock {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.gatewayClock.observePong(time.Duration(batch.Pong-1), time.Duration(batch.ClockUs)*time.Microsecond, time.Since(e.openedAt))
	e.gatewayClock.id = batch.ClockId
	return e.gatewayClock
}

var errWrongAnswer = errors.New("an answer names another stream or key than its call")

// prefetchCallsLocked overlaps the cache misses on the calls of replies.
func (e *exchange) prefetchCallsLocked(replies []*pb.Reply) {
	for _, reply := range replies {
		if call := e.sent.find(reply.Tag); call != nil {
			prefetch.Object(call)
		}
	}
	for _, reply := range replies {
		if call := e.sent.find(reply.Tag); call != nil {
			prefetch.String(call.request.Key)
			if id := call.acceptedID.Load(); id != nil {
				prefetch.Object(id)
			}
		}
	}
}

// matchReplies appends each reply's call, or nil, and releases those that end. It stops at
// a reply that names another request than its call, since the stream cannot be trusted then.
func (e *exchange) matchReplies(replies []*pb.Reply, calls []*call) ([]*call, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.prefetchCallsLocked(replies)
	for _, reply := range replies {
		call := e.sent.find(reply.Tag)
		if call != nil && !call.matchesReply(reply) {
			return calls, errWrongAnswer
		}
		if call != nil && call.isKeyReused(reply) {
			reply.Status, reply.Error = pb.Status_STATUS_ERROR, pb.NewKeyReusedError()
		}
		if call != nil && (reply.Status != pb.Status_STATUS_ACCEPTED || !call.waitsForOutcome()) {
			e.sent.remove(reply.Tag)
		} else if call != nil && call.canBeAbandoned && reply.Duplicate {
			e.joinedTags = append(e.joinedTags, reply.Tag)
		}
		calls = append(calls, call)
	}
	return calls, nil
}
