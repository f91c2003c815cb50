package gateway

import (
	"net"
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/sys/rawio"
)

// maxAckDelay exceeds the usual delay of an acknowledgement, and is below TCP's least retransmission timeout of 200 ms.
const maxAckDelay = 150 * time.Millisecond

// deliveryGuard resets a connection before its kernel sends, or sends again, a response that says "late": false after the deadline.
type deliveryGuard struct {
	socket *timedSocket

	mutex sync.Mutex
	// pending holds the responses that are not known to be acknowledged.
	pending []pendingResponse
	// timer expires at checkAt while pending is not empty.
	timer   *time.Timer
	checkAt time.Duration
	// isCloseDeferred means that the guard closes the socket once pending is empty.
	isCloseDeferred bool
}

type pendingResponse struct {
	// endOffset counts the socket's bytes up to the response's last one.
	endOffset                   int64
	writtenAt, dueAt, roundTrip time.Duration
}

// getResetTime spares a response that has left, until its acknowledgement is overdue. Most likely its client has it.
func (r pendingResponse) getResetTime(state rawio.TCPState) time.Duration {
	resetAt := r.dueAt
	if state.UnsentBytes == 0 {
		// On a long link, Linux can delay an acknowledgement by a round trip.
		roundTrip := max(r.roundTrip, state.RoundTrip)
		resetAt = max(resetAt, r.writtenAt+roundTrip+max(maxAckDelay, state.RoundTrip*5/4))
	}
	return min(resetAt, r.writtenAt+clientTimeout)
}

// addResponse follows the last write of a response that is on time until dueAt.
func (g *deliveryGuard) addResponse(dueAt, roundTrip time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := g.socket.getTime()
	g.pending = append(g.pending, pendingResponse{g.socket.writtenBytes.Load(), now, dueAt, roundTrip})
	if checkAt := min(dueAt, now+maxAckDelay); len(g.pending) == 1 || checkAt < g.checkAt {
		g.scheduleCheckLocked(checkAt, now)
	}
}

// observeAcknowledgement spares the timer's check if the client has acknowledged every response, as it has by its next request.
func (g *deliveryGuard) observeAcknowledgement(ackedBytes int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if count := len(g.pending); count > 0 && !g.isCloseDeferred && g.pending[count-1].endOffset <= ackedBytes {
		g.pending = g.pending[:0]
		g.timer.Stop()
	}
}

func (g *deliveryGuard) scheduleCheckLocked(checkAt, now time.Duration) {
	if g.checkAt = checkAt; g.timer != nil {
		g.timer.Reset(checkAt - now)
		return
	}
	g.timer = time.AfterFunc(checkAt-now, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.checkLocked()
	})
}

func (g *deliveryGuard) checkLocked() {
	now := g.socket.getTime()
	state, isKnown := rawio.ReadTCPState(g.socket.Conn)
	g.pending = slices.DeleteFunc(g.pending, func(r pendingResponse) bool { return !isKnown || state.IsClosed || r.endOffset <= state.AckedBytes })
	checkAt := now + maxAckDelay
	for _, response := range g.pending {
		checkAt = min(checkAt, response.getResetTime(state))
	}
	switch {
	case checkAt <= now:
		g.pending = nil
		_ = g.socket.raw.(*net.TCPConn).SetLinger(0) // makes Close drop the send queue
		_ = g.socket.closeNow()
	case len(g.pending) > 0:
		g.scheduleCheckLocked(checkAt, now)
	case g.isCloseDeferred:
		_ = g.socket.closeNow()
	}
}

// deferClose ends the socket's reads and writes and returns true, if a response is still unacknowledged.
func (g *deliveryGuard) deferClose() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.pending) > 0 {
		g.checkLocked()
	}
	if g.isCloseDeferred = len(g.pending) > 0; g.isCloseDeferred {
		socket := g.socket.raw.(*net.TCPConn)
		_, _ = socket.CloseRead(), socket.CloseWrite()
	}
	return g.isCloseDeferred
}
