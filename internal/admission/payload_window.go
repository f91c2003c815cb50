package admission

import "time"

const (
	// largePayloadBytes is the size from which moving a payload between processes
	// costs more than the rest of its request.
	largePayloadBytes = 16 << 10

	initialWindowBytes = 24 << 20
	minimumWindowBytes = 2 << 20
	maximumWindowBytes = 192 << 20

	// The window is sized for requests to use targetDeadlineUse of their time. It
	// shrinks when more than maxLateShare of the bytes are late, and probes upward
	// by windowGrowth per platformWindow while none used more than maxProbeUse.
	targetDeadlineUse = 0.3
	maxLateShare      = 0.1
	maxProbeUse       = 0.5
	windowGrowth      = 1.01
	maxWindowGrowth   = 1.1
)

// payloadWindow limits the bytes of unfinished large payloads. Their cost is in
// the links to workers and followers, where neither the stage cost model nor the
// commit delay sees it. By Little's law a request's latency is proportional to
// the bytes that were unfinished when it arrived, so each outcome tells which
// window would have been on time, however long ago it was admitted.
type payloadWindow struct {
	limit           float64
	unfinishedBytes float64

	periodStart time.Duration
	outcomes    windowOutcomes // since periodStart
}

// windowOutcomes holds sums over finished requests, weighted by their bytes.
type windowOutcomes struct {
	bytes, lateBytes, bytesAhead, deadlineUse float64
	maxDeadlineUse                            float64
}

// windowTicket is nil for a small payload.
type windowTicket struct {
	bytes, bytesAhead float64
	addedAt, dueAt    time.Duration
}

func (w *payloadWindow) add(now, dueAt time.Duration, payloadBytes int) *windowTicket {
	if payloadBytes < largePayloadBytes {
		return nil
	}
	w.unfinishedBytes += float64(payloadBytes)
	return &windowTicket{bytes: float64(payloadBytes), bytesAhead: w.unfinishedBytes, addedAt: now, dueAt: dueAt}
}

func (w *payloadWindow) remove(now time.Duration, ticket *windowTicket) {
	if ticket == nil {
		return
	}
	w.unfinishedBytes -= ticket.bytes
	if ticket.dueAt <= ticket.addedAt {
		return // late on arrival, as after a failover, which says nothing about the window
	}
	deadlineUse := float64(now-ticket.addedAt) / float64(ticket.dueAt-ticket.addedAt)
	w.outcomes.bytes += ticket.bytes
	w.outcomes.bytesAhead += ticket.bytes * ticket.bytesAhead
	w.outcomes.deadlineUse += ticket.bytes * deadlineUse
	w.outcomes.maxDeadlineUse = max(w.outcomes.maxDeadlineUse, deadlineUse)
	if deadlineUse > 1 {
		w.outcomes.lateBytes += ticket.bytes
	}
}

// updateRoom adjusts the limit and returns the bytes that may be admitted now.
func (w *payloadWindow) updateRoom(now time.Duration) float64 {
	if now-w.periodStart >= platformWindow {
		w.adjustLimit(w.outcomes)
		w.periodStart, w.outcomes = now, windowOutcomes{}
	}
	return w.limit - w.unfinishedBytes
}

func (w *payloadWindow) adjustLimit(outcomes windowOutcomes) {
	if outcomes.deadlineUse == 0 {
		if w.unfinishedBytes == 0 && w.limit < initialWindowBytes {
			w.limit *= windowGrowth * windowGrowth // an idle cell forgets an old stall
		}
		return
	}
	onTargetBytes := outcomes.bytesAhead / outcomes.deadlineUse * targetDeadlineUse
	switch {
	case outcomes.lateBytes > maxLateShare*outcomes.bytes:
		w.limit = max(min(w.limit, onTargetBytes), minimumWindowBytes)
	case outcomes.maxDeadlineUse < maxProbeUse && outcomes.bytesAhead/outcomes.bytes > w.limit/4:
		// One fast period proves little, so the limit approaches its estimate slowly.
		w.limit = min(max(w.limit*windowGrowth, min(onTargetBytes, w.limit*maxWindowGrowth)), maximumWindowBytes)
	}
}
