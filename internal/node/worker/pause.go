package worker

import (
	"context"
	"sync"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// A gap of minPauseTime between two samples of the clock, which are pauseSampleInterval apart, is a pause.
const pauseSampleInterval, minPauseTime = 100 * time.Millisecond, 300 * time.Millisecond

// A dispatcher sends a worker at most maxUnreadBatches batches without an answer (the scheduler's maxBatchesInFlight). After
// a pause, the worker is expected to read those from its socket within socketDrainTime.
const maxUnreadBatches, socketDrainTime = 8, time.Second

// pauseDetector notices that the process was stopped or starved. A timeout is then no evidence against a batch.
type pauseDetector struct {
	mutex sync.Mutex
	// The last pause lies between pausedAt and resumedAt.
	sampledAt, pausedAt, resumedAt time.Time
	// batchCount counts the batches that were read since resumedAt.
	batchCount int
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
	d.recordSampleLocked(time.Now())
	return d.resumedAt
}

func (d *pauseDetector) recordSampleLocked(now time.Time) {
	if !d.sampledAt.IsZero() && now.Sub(d.sampledAt) >= minPauseTime {
		d.pausedAt, d.resumedAt, d.batchCount = d.sampledAt, now, 0
	}
	d.sampledAt = now
}

// observeBatch takes each batch when it is read. It reports whether the batch may
// have waited in the socket during a pause in which a fail_late item of it expired.
func (d *pauseDetector) observeBatch(batch *wire.Batch) (mayHaveExpired bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	d.recordSampleLocked(now)
	if d.batchCount == maxUnreadBatches || now.Sub(d.resumedAt) > socketDrainTime {
		return false
	}
	d.batchCount++
	for index := range batch.FailLateUs {
		if batch.HasExpired(index, now.Sub(d.pausedAt)) {
			return true
		}
	}
	return false
}
