package admission

import (
	"math"
	"time"
)

const (
	// largePayloadBytes is the size from which moving a payload between processes
	// costs more than the rest of its request.
	largePayloadBytes = 16 << 10

	initialWindowBytes = 12 << 20
	minimumWindowBytes = 2 << 20
	maximumWindowBytes = 512 << 20
	// resendOverdraftBytes is what a gateway may admit beyond the window for resends.
	// They cannot be refused, so keeping them out would only make them late.
	resendOverdraftBytes = 8 << 20

	// The window is sized for requests to spend targetQueueShare of their time in
	// the platform's queues. It grows by at most maxWindowGrowth per platformWindow.
	targetQueueShare = 0.15
	maxWindowGrowth  = 1.2
	// The links are congested for congestionTimeout after two periods in which requests spent congestedQueueShare of their time there.
	congestedQueueShare = targetQueueShare / 2
	congestionTimeout   = 5 * time.Second
	// A share of a deadline below minWindowDeadline is ordinary jitter, which no window reduces.
	minWindowDeadline = 100 * time.Millisecond
)

// payloadWindow limits the bytes of unfinished large payloads. Their cost is in
// the links to workers and followers, where neither the stage cost model nor the
// commit delay sees it. By Little's law a request's wait in those links is
// proportional to the bytes that were unfinished when it arrived, so each outcome
// tells which window would have met the target, however long ago it was admitted.
type payloadWindow struct {
	limit           float64
	unfinishedBytes float64

	periodStart time.Duration
	outcomes    windowOutcomes // since periodStart
	// lastEstimate is the window that the previous period's outcomes called for.
	lastEstimate float64
	// lastQueueShare is the mean of that period.
	lastQueueShare float64
	congestedUntil time.Duration
}

// windowOutcomes holds sums over finished requests, weighted by their bytes.
type windowOutcomes struct {
	bytes, bytesAhead, queueShare float64
}

func newPayloadWindow() payloadWindow {
	return payloadWindow{limit: initialWindowBytes}
}

// windowTicket is nil for a small payload.
type windowTicket struct {
	bytes, bytesAhead float64
	deadline          time.Duration
}

func (w *payloadWindow) add(deadline time.Duration, payloadBytes int) *windowTicket {
	if payloadBytes < largePayloadBytes {
		return nil
	}
	w.unfinishedBytes += float64(payloadBytes)
	return &windowTicket{bytes: float64(payloadBytes), bytesAhead: w.unfinishedBytes, deadline: deadline}
}

// remove takes the time that the request spent in the platform's queues.
func (w *payloadWindow) remove(queueDelay time.Duration, ticket *windowTicket) {
	if ticket == nil {
		return
	}
	w.unfinishedBytes -= ticket.bytes
	w.outcomes.bytes += ticket.bytes
	w.outcomes.bytesAhead += ticket.bytes * ticket.bytesAhead
	w.outcomes.queueShare += ticket.bytes * float64(queueDelay) / float64(max(ticket.deadline, minWindowDeadline))
}

// updateAvailableBytes adjusts the limit and returns the bytes that may be admitted now.
func (w *payloadWindow) updateAvailableBytes(now time.Duration) float64 {
	if now-w.periodStart >= platformWindow {
		w.adjustLimit(w.outcomes)
		w.detectCongestion(now, w.outcomes)
		w.periodStart, w.outcomes = now, windowOutcomes{}
	}
	return w.limit - w.unfinishedBytes
}

func (w *payloadWindow) adjustLimit(outcomes windowOutcomes) {
	if outcomes.bytes == 0 {
		if w.unfinishedBytes == 0 && w.limit < initialWindowBytes {
			w.limit *= maxWindowGrowth // an idle cell forgets an old stall
		}
		return
	}
	estimate := targetQueueShare * outcomes.bytesAhead / max(outcomes.queueShare, math.SmallestNonzeroFloat32)
	// One period proves little: it may contain a stall, or only the start of a flood.
	if larger := max(estimate, w.lastEstimate); larger < w.limit {
		w.limit = max(larger, minimumWindowBytes)
	} else if smaller := min(estimate, w.lastEstimate); smaller > w.limit && outcomes.bytesAhead/outcomes.bytes > w.limit/4 {
		w.limit = min(smaller, w.limit*maxWindowGrowth, maximumWindowBytes)
	}
	w.lastEstimate = estimate
}

func (w *payloadWindow) detectCongestion(now time.Duration, outcomes windowOutcomes) {
	if outcomes.bytes == 0 {
		return
	}
	queueShare := outcomes.queueShare / outcomes.bytes
	if min(queueShare, w.lastQueueShare) > congestedQueueShare {
		w.congestedUntil = now + congestionTimeout
	}
	w.lastQueueShare = queueShare
}

func (w *payloadWindow) isCongested(now time.Duration) bool { return now < w.congestedUntil }

// getReservedLimit returns the window of reserved requests. Without congestion the unfinished
// payloads wait in the queues of stages, so only the reservations limit them.
func (w *payloadWindow) getReservedLimit(now time.Duration) float64 {
	if w.isCongested(now) {
		return w.limit
	}
	return maximumWindowBytes
}
