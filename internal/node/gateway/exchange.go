package gateway

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/protocol/protofield"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/coalesce"
)

const (
	maxReplyBatchBytes = 128 << 10
	replyOverheadBytes = 256
	// A client with more unread replies than maxUnreadBytes is disconnected, and
	// so is one with more than minUnreadBytes while the gateway's buffers are full.
	// It loses nothing: it reads the outcomes again.
	maxUnreadBytes = 128 << 20
	minUnreadBytes = 1 << 20
)

type requestsService struct {
	pb.UnimplementedRequestsServer
	gateway *Gateway
}

// queuedReply is late after dueAt, if it has an outcome.
type queuedReply struct {
	reply *pb.Reply
	dueAt time.Duration
}

// exchange is one gRPC stream of calls and replies.
type exchange struct {
	gateway *Gateway
	stream  pb.Requests_ExchangeServer
	token   *pb.Token
	cancel  context.CancelCauseFunc
	replies *coalesce.Queue[queuedReply]
	// refusals overtake a backlog of replies. Each is the only reply of its call.
	refusals *coalesce.Queue[queuedReply]
	// hasTakenRefusals describes the last batch, and belongs to sendReplies.
	hasTakenRefusals bool
	// refusalCopies is nil without a WatchRefusals, which lasts until ended is closed.
	refusalCopies atomic.Pointer[coalesce.Queue[*pb.Reply]]
	ended         <-chan struct{}
	// openCount counts the calls whose last reply is not queued yet.
	openCount atomic.Int64
	ping      atomic.Uint64
	// isEnding makes the exchange end once its open calls have.
	isEnding atomic.Bool
	// isJudgedByClient means that the stream has pb.JudgesLatenessKey.
	isJudgedByClient bool
	// acceptsPackedStages means that it has pb.PackedStagesKey.
	acceptsPackedStages bool

	mutex sync.Mutex
	// joinedCalls holds, by the client's tag, the open calls that the client can abandon.
	joinedCalls map[uint64]*call
}

// Exchange implements pb.RequestsServer. Its goroutines block in the stream,
// which only the return of this handler interrupts, so they outlive it.
func (s requestsService) Exchange(stream pb.Requests_ExchangeServer) error {
	g := s.gateway
	token, err := g.catalogs.authenticateStream(stream.Context())
	if err != nil {
		return err
	}
	// A first Send that races with the return of this handler can emit data without
	// headers, which the client never reads, and the status then waits behind it.
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	e := &exchange{gateway: g, stream: stream, token: token, cancel: cancel, replies: coalesce.NewQueue[queuedReply](g.getWriteInterval())}
	e.refusals, e.joinedCalls = coalesce.NewQueue[queuedReply](0), map[uint64]*call{}
	e.isJudgedByClient = len(metadata.ValueFromIncomingContext(ctx, pb.JudgesLatenessKey)) > 0
	e.acceptsPackedStages = len(metadata.ValueFromIncomingContext(ctx, pb.PackedStagesKey)) > 0
	g.registerExchange(ctx, e)
	go func() { cancel(g.catalogs.watchToken(ctx, token)) }()
	go func() { cancel(e.sendReplies(ctx)) }()
	go e.serveCalls(ctx)

	select {
	case <-ctx.Done():
	case <-g.closing:
		e.beginEnding()
	}
	select {
	case <-ctx.Done():
	case <-g.expired:
		cancel(io.EOF)
	}
	switch err := context.Cause(ctx); {
	case !errors.Is(err, io.EOF):
		return err
	case g.isClosing():
		return status.Error(codes.Unavailable, "the gateway has stopped")
	default:
		return nil
	}
}

func (e *exchange) beginEnding() {
	e.isEnding.Store(true)
	e.replies.Wake()
}

// serveCalls starts calls, and releases what they hold once the exchange has ended.
func (e *exchange) serveCalls(ctx context.Context) {
	if err := e.receiveCalls(); errors.Is(err, io.EOF) {
		e.beginEnding()
	} else {
		e.cancel(err)
	}
	<-ctx.Done()
	if e.openCount.Load() > 0 {
		// Calls move only to higher cells, so this order misses none.
		for cell := 0; cell < len(e.gateway.listRoutes()); cell++ { //nolint:intrange // a cell may be added during the loop
			e.gateway.listRoutes()[cell].abandonCalls(e)
		}
	}
	e.releaseReplies(append(e.replies.TakeAll(), e.refusals.TakeAll()...))
}

// callDecoder receives each CallBatch of a stream. A batch overwrites the previous one and its calls, but not their requests.
type callDecoder struct {
	batch pb.CallBatch
	calls protofield.Slab[pb.Call, *pb.Call]
}

func (d *callDecoder) UnmarshalVTUnsafe(data []byte) error {
	const callsFieldNumber = 1
	d.batch.Reset()
	calls, err := d.calls.Decode(data, callsFieldNumber, &d.batch, func(calls []*pb.Call) {
		requests := make([]pb.Request, len(calls))
		for index, message := range calls {
			message.Request = &requests[index]
		}
	})
	d.batch.Calls = calls
	return err
}

func (e *exchange) receiveCalls() error {
	var pending callsByCell
	var decoder callDecoder
	for batch := &decoder.batch; ; {
		if err := e.stream.RecvMsg(&decoder); err != nil {
			return err
		}
		receivedAt, wallTime := e.gateway.getTime(), time.Now()
		e.openCount.Add(int64(len(batch.Calls)))
		for _, message := range batch.Calls {
			c, cause := e.gateway.newCall(e.token, message, receivedAt)
			if cause == nil {
				c.applySendTime(batch.SentAt)
				cause = c.applyFirstSent(message.FirstSentUnixUs, receivedAt, wallTime)
			}
			if cause != nil {
				reply := newLocalReply(message, cause)
				reply.Tag = message.Tag
				e.sendReply(reply, 0, true)
				continue
			}
			c.responder = e
			pending.addCall(c)
		}
		pending.startCalls()
		for _, tag := range batch.AbandonedTags {
			if c := e.takeJoinedCall(tag); c != nil {
				c.route.endWait(c)
			}
		}
		if batch.Ping != 0 {
			e.ping.CompareAndSwap(0, batch.Ping) // the oldest one shows how long the gateway was slow
			e.replies.Wake()
		}
	}
}

func (e *exchange) addJoinedCall(c *call) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.joinedCalls[c.clientTag] = c
}

func (e *exchange) takeJoinedCall(tag uint64) *call {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	c := e.joinedCalls[tag]
	delete(e.joinedCalls, tag)
	return c
}

func estimateReplyBytes(reply *pb.Reply) int {
	return replyOverheadBytes + len(reply.GetOutcome().GetResult())
}

func (e *exchange) sendReply(reply *pb.Reply, dueAt time.Duration, isLast bool) {
	if isLast && reply.Duplicate {
		e.takeJoinedCall(reply.Tag)
	}
	reply = e.hideResultObject(reply)
	sizeBytes := estimateReplyBytes(reply)
	totalBytes := e.gateway.bufferedBytes.Add(int64(sizeBytes))
	if reply.Status == pb.Status_STATUS_REFUSED {
		e.copyRefusal(reply)
	}
	var unreadBytes int
	if reply.Status == pb.Status_STATUS_REFUSED && e.replies.GetByteCount() > maxReplyBatchBytes {
		unreadBytes = e.refusals.Push(queuedReply{reply, dueAt}, sizeBytes)
		e.replies.Wake()
	} else {
		unreadBytes = e.replies.PushLingering(queuedReply{reply, dueAt}, sizeBytes, e.computeReplyInterval(reply, dueAt, isLast))
	}
	if unreadBytes > maxUnreadBytes || unreadBytes > minUnreadBytes && totalBytes > maxBufferedBytes {
		e.cancel(status.Error(codes.ResourceExhausted, "the client is not reading its replies"))
	}
	if isLast && e.openCount.Add(-1) == 0 && e.isEnding.Load() {
		e.replies.Wake()
	}
}

// computeReplyInterval lets the outcomes of new requests wait to share a message, and the accepts that precede them.
func (e *exchange) computeReplyInterval(reply *pb.Reply, dueAt time.Duration, isLast bool) time.Duration {
	switch {
	case reply.Duplicate:
		return 0
	case !isLast:
		return linger.MaxClientInterval
	case reply.Outcome == nil || reply.DeadlineUs == 0:
		return 0
	case dueAt == 0: // it is late already
		deadline := wire.FromMicroseconds(reply.DeadlineUs)
		return linger.ComputeClientInterval(deadline, deadline)
	}
	timeLeft := dueAt - e.gateway.getTime()
	return linger.ComputeClientInterval(wire.FromMicroseconds(reply.DeadlineUs)-timeLeft, timeLeft)
}

func (e *exchange) releaseReplies(replies []queuedReply) {
	sizeBytes := 0
	for _, queued := range replies {
		sizeBytes += estimateReplyBytes(queued.reply)
	}
	e.gateway.bufferedBytes.Add(-int64(sizeBytes))
}

// takeReplies alternates between refusals and a backlog of replies, which continuous refusals would otherwise starve.
func (e *exchange) takeReplies(ctx context.Context) ([]queuedReply, error) {
	isBacklogNext := e.hasTakenRefusals && e.replies.GetByteCount() > maxReplyBatchBytes
	e.hasTakenRefusals = !isBacklogNext && e.refusals.GetByteCount() > 0
	if e.hasTakenRefusals {
		return e.refusals.Take(ctx, maxReplyBatchBytes)
	}
	return e.replies.Take(ctx, maxReplyBatchBytes)
}

// sendReplies returns io.EOF after the last reply of an exchange that is ending.
func (e *exchange) sendReplies(ctx context.Context) error {
	sentNameCount, sentCellCount := -1, 0
	for {
		replies, err := e.takeReplies(ctx)
		if err != nil {
			return err
		}
		if !e.acceptsPackedStages {
			for _, queued := range replies {
				queued.reply.Outcome = queued.reply.Outcome.WithStages()
			}
		}
		batch := &pb.ReplyBatch{Replies: flagLateReplies(replies, e.gateway.getTime()+e.gateway.options.LateMargin), Pong: e.ping.Swap(0), State: e.gateway.getState()}
		stageNames, cellCount := e.gateway.catalogs.current.Load().stageNames, len(e.gateway.listActiveRoutes())
		if len(stageNames) != sentNameCount || cellCount != sentCellCount {
			batch.Layout = &pb.ClusterLayout{StageNames: stageNames, CellCount: uint32(cellCount), ClusterId: e.gateway.options.ClusterID}
			batch.Layout.RestoreId = e.gateway.catalogs.current.Load().chain.GetRestoreId()
		}
		if batch.Pong != 0 {
			batch.ClockUs = e.gateway.getTime().Microseconds()
			batch.ClockId = e.gateway.clockID
			batch.LeaderlessCells = e.gateway.listLeaderlessCells()
			batch.LeaderRoundTripUs = e.gateway.computeLeaderRoundTrip().Microseconds()
		}
		traceDeliveries(replies)
		if len(replies) > 0 || batch.Pong != 0 {
			err, sentNameCount, sentCellCount = e.sendBatch(batch, replies), len(stageNames), cellCount
		}
		e.releaseReplies(replies)
		if err != nil {
			return err
		}
		if e.isEnding.Load() && e.openCount.Load() == 0 && e.replies.GetByteCount() == 0 && e.refusals.GetByteCount() == 0 {
			return io.EOF
		}
	}
}

func flagLateReplies(queued []queuedReply, deliveredAt time.Duration) []*pb.Reply {
	replies := make([]*pb.Reply, len(queued))
	for index, next := range queued {
		next.reply.Late = next.reply.Outcome != nil && (deliveredAt > next.dueAt || next.reply.Outcome.ResultObject != nil)
		replies[index] = next.reply
	}
	return replies
}

func (g *Gateway) listLeaderlessCells() (cells []uint32) {
	for _, route := range g.listActiveRoutes() {
		if !route.isLive.Load() {
			cells = append(cells, uint32(route.cell))
		}
	}
	return cells
}
