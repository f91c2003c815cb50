package cell

import (
	"math"
	"time"
)

// minRetryWindow is the number of unfinished retries that a stream may always have in a cell.
const minRetryWindow = 16

// retryWindow limits one stream's unfinished retries to those that have succeeded within about the last half
// of their deadline, so they queue for no longer than that. Admission alone would let a whole backlog
// in at once, because a stage that has been failing its items quickly is predicted to cost nothing.
type retryWindow struct {
	unfinishedCount int
	// successCount is as of updatedAt, and decays by 1/e in each decayTime.
	successCount         float64
	updatedAt, decayTime time.Duration
}

func (w *retryWindow) countSuccesses(now time.Duration) float64 {
	return w.successCount * math.Exp(-float64(now-w.updatedAt)/float64(max(w.decayTime, 1)))
}

// countAvailable returns how many more retries may start.
func (w *retryWindow) countAvailable(now time.Duration) int {
	return max(minRetryWindow+int(w.countSuccesses(now))-w.unfinishedCount, 0)
}

func (w *retryWindow) recordOutcome(now, deadline time.Duration, isSuccess bool) {
	w.unfinishedCount--
	if isSuccess {
		w.successCount, w.updatedAt, w.decayTime = w.countSuccesses(now)+1, now, deadline/2
	}
}

// getRetryHorizon returns the deadline by which a retryWindow counts r. A background retry waits in memory, so it gets only seconds.
func (r *request) getRetryHorizon() time.Duration {
	if r.IsBackground() {
		return min(r.deadline, 2*time.Second)
	}
	return r.deadline
}

// getRetryWindow returns a window that covers the retries of this term.
func (l *leader) getRetryWindow(stream int) *retryWindow {
	if len(l.retryWindows) <= stream {
		l.retryWindows = append(l.retryWindows, make([]retryWindow, stream+1-len(l.retryWindows))...)
	}
	return &l.retryWindows[stream]
}
