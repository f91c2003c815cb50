package worker

import (
	"context"
	"sync"
	"time"
)

// A gap of minPauseTime between two samples of the clock, which are pauseSampleInterval apart, is a pause.
const pauseSampleInterval, minPauseTime = 100 * time.Millisecond, 300 * time.Millisecond

// pauseDetector notices that the process was stopped or starved. A timeout is then no evidence against a batch.
type pauseDetector struct {
	mutex sync.Mutex
	// The last pause ended at resumedAt.
	sampledAt, resumedAt time.Time
}

func (d *pauseDetector) run(ctx context.Context) {
	for ctx.Err() == nil {
		d.getResumeTime()
		time.Sleep(pauseSampleInterval)
	}
}

// getResumeTime returns the end of the last pause, or the zero time. It takes a sample
// of its own, because the timers that expire during a pause fire in any order.
func (d *pauseDetector) getResumeTime() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.sampledAt.IsZero() && now.Sub(d.sampledAt) >= minPauseTime {
		d.resumedAt = now
	}
	d.sampledAt = now
	return d.resumedAt
}
