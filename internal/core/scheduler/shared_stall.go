package scheduler

import "time"

// stallDetector finds batches that were slow for one reason, as when a stage's service answers nothing for a while.
type stallDetector struct {
	// resultAt is the time of the stage's last result.
	resultAt time.Duration
	// The stage had no result from start to end. The batches that this has delayed are expected by expiresAt.
	start, end, expiresAt time.Duration
}

// observeResult reports whether a batch spent most of its runTime in an interval without results that an earlier batch has ended.
func (d *stallDetector) observeResult(now, runTime time.Duration) (isShared bool) {
	isShared = d.end-max(d.start, now-runTime) > runTime/2
	if length := min(now-d.resultAt, runTime); now+length > d.expiresAt {
		d.start, d.end, d.expiresAt = d.resultAt, now, now+length
	}
	d.resultAt = now
	return isShared
}
