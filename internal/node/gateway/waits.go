package gateway

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// maxOutcomeWait is how long after its deadline a blocking call still waits for the outcome, before it answers with the accept.
	maxOutcomeWait = 30 * time.Second
	// waitSweepInterval is how late a wait may notice maxOutcomeWait, or that its client has gone.
	waitSweepInterval = 50 * time.Millisecond
	// maxWaitingConnections is the limit of a single stream. The total of all streams stays below maxConnections.
	maxWaitingConnections = maxConnections * 5 / 8
)

// replyWait is the responder of a call whose goroutine blocks until the last reply. That goroutine usually wakes
// once. One sweep watches the rare ends of all waits, since a timer and a select for each cost a tenth of an HTTP call.
type replyWait struct {
	gateway *Gateway
	ctx     context.Context
	// connection is nil unless the call has come over HTTP.
	connection *clientConn
	// connectionHolder is the stream of a call that keeps its connection until the outcome, or nil.
	connectionHolder *streamEntry
	// maxWait limits the wait from the accept to the outcome, unless it is 0.
	maxWait time.Duration
	wake    chan struct{}

	accept, lastReply atomic.Pointer[pb.Reply]
	// endsAt is a time.Duration on the gateway's clock.
	endsAt atomic.Int64
}

// computeWaitEnd returns when a blocking call stops waiting for the outcome that follows accept. The deadline of a duplicate or a
// read is that of the original. A call that begins after that time waits for maxOutcomeWait, so that a client's loop does not spin.
func (c *call) computeWaitEnd(accept *pb.Reply, now time.Duration) time.Duration {
	if c.isCancel { // it waits for a running batch, however late the request is
		return now + wire.FromMicroseconds(accept.DeadlineUs) + maxOutcomeWait
	}
	if endsAt := c.acceptedStartAt + wire.FromMicroseconds(accept.DeadlineUs) + maxOutcomeWait; endsAt >= now {
		return endsAt
	}
	return now + maxOutcomeWait
}

func (w *replyWait) sendReply(reply *pb.Reply, endsAt time.Duration, isLast bool) {
	if isLast {
		w.lastReply.Store(reply)
		w.signal()
		return
	}
	if w.maxWait > 0 {
		endsAt = min(endsAt, w.gateway.getTime()+w.maxWait)
	}
	w.endsAt.Store(int64(endsAt))
	w.accept.Store(reply)
	if w.maxWait > 0 {
		w.signal()
	}
}

func (*replyWait) addJoinedCall(*call) {}

func (w *replyWait) signal() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (w *replyWait) getLatestReply() *pb.Reply {
	lastReply, accept := w.lastReply.Load(), w.accept.Load()
	if accept != nil && lastReply.GetError().GetCode() == pb.CodeNotFound {
		// The outcome has expired unread. The error alone would say that no request was accepted.
		accept.Error = lastReply.Error
		return accept
	}
	if reply := cmp.Or(lastReply, accept); reply != nil {
		reply.Outcome = reply.Outcome.WithStages()
		return reply
	}
	return &pb.Reply{Status: pb.Status_STATUS_UNKNOWN, Error: &pb.Error{Code: pb.CodeUnavailable, Message: "the gateway stopped waiting; resend the same key"}}
}

func (w *replyWait) hasTimedOut(now time.Duration) bool { return int64(now) >= w.endsAt.Load() }

// isInterrupted reports whether the client has gone, or the gateway has stopped waiting for open calls.
func (w *replyWait) isInterrupted() bool {
	return w.ctx.Err() != nil || isClosed(w.gateway.expired) ||
		w.connection != nil && w.connection.socket.reader.HasPolledInput() && w.connection.hasClientClosed()
}

// waitSet holds the waits whose goroutines may block.
type waitSet struct {
	mutex sync.Mutex
	waits map[*replyWait]struct{}
	// connections limits the waits that have a connectionHolder.
	connections sharedLimit
}

// add returns false, and does nothing, if w.connectionHolder has reached its share.
func (s *waitSet) add(w *replyWait) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stream := w.connectionHolder; stream != nil {
		if !s.connections.allows(stream, stream.usage.waitingConnections) {
			return false
		}
		s.connections.add(&stream.usage.waitingConnections, 1)
	}
	s.waits[w] = struct{}{}
	return true
}

func (s *waitSet) remove(w *replyWait) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stream := w.connectionHolder; stream != nil {
		s.connections.add(&stream.usage.waitingConnections, -1)
	}
	delete(s.waits, w)
}

func (s *waitSet) signalWaits(isSelected func(*replyWait) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for w := range s.waits {
		if isSelected(w) {
			w.signal()
		}
	}
}

// sweepWaits wakes each wait that may have to end, until ctx is cancelled.
func (g *Gateway) sweepWaits(ctx context.Context) {
	ticker := time.NewTicker(waitSweepInterval)
	defer ticker.Stop()
	expired, swept := g.expired, g.catalogs.current.Load()
	for {
		var replaced chan struct{}
		if swept != nil {
			replaced = swept.replaced
		}
		select {
		case <-ctx.Done():
			g.waits.signalWaits(func(*replyWait) bool { return true })
			return
		case <-expired:
			expired = nil
		case <-replaced:
		case <-ticker.C:
		}
		now, current := g.getTime(), g.catalogs.current.Load()
		g.waits.signalWaits(func(w *replyWait) bool { return current != swept || w.hasTimedOut(now) || w.isInterrupted() })
		swept = current
	}
}

// waitForReply starts c and returns its last reply, or the latest one if the
// wait ends first. It ends once authorization is revoked, and maxWait after the accept unless that is 0.
func (g *Gateway) waitForReply(ctx context.Context, c *call, authorization string, maxWait time.Duration) *pb.Reply {
	w := &replyWait{gateway: g, ctx: ctx, maxWait: maxWait, wake: make(chan struct{}, 1)}
	w.connection, _ = ctx.Value(connectionKey{}).(*clientConn)
	w.endsAt.Store(int64(g.getTime() + c.deadline + maxOutcomeWait))
	if w.connection != nil && c.waitForOutcome && !c.isCancel {
		w.connectionHolder = c.stream
	}
	if !g.waits.add(w) { // before the catalog is read, so that the sweep signals every later one
		c.isAboveConnectionShare = true
		return c.route.declineUpload(c, pb.CodeOverloaded, describeShareLimit(c.stream.Name, "connections"))
	}
	defer g.waits.remove(w)
	checked := g.catalogs.current.Load()
	if cause := g.checkAccess(authorization, c.stream.Name, c.isRead()); cause != nil {
		return newLocalReply(&pb.Call{Resend: !c.canBeRefused()}, cause)
	}
	c.responder = w
	c.route.startCalls(c)

	var maxWaitTimer *time.Timer
	for {
		<-w.wake
		if w.lastReply.Load() != nil {
			return w.getLatestReply()
		}
		if maxWait > 0 && maxWaitTimer == nil && w.accept.Load() != nil {
			maxWaitTimer = time.AfterFunc(time.Duration(w.endsAt.Load())-g.getTime(), w.signal)
			defer maxWaitTimer.Stop()
		}
		var revocation *pb.Error
		if current := g.catalogs.current.Load(); current != checked {
			checked, revocation = current, g.checkAccess(authorization, c.stream.Name, c.isRead())
		}
		hasTimedOut := w.hasTimedOut(g.getTime())
		if revocation == nil && !hasTimedOut && !w.isInterrupted() {
			continue
		}
		c.route.abandonCall(c)
		latest := w.getLatestReply()
		if revocation != nil {
			return newRevokedReply(c, latest, revocation)
		}
		if hasTimedOut && c.isSubmission && w.lastReply.Load() == nil {
			c.stream.metrics.recordAnswer(c, latest, g.getTime())
		}
		return latest
	}
}
