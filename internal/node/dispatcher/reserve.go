package dispatcher

import (
	"context"
	"sync"
	"time"

	"example.com/vireo/internal/core/dispatch"
)

const (
	reservePollInterval = 100 * time.Millisecond
	// reserveDelay outlasts a change of leaders, and the move of a stage.
	reserveDelay = 3 * time.Second
)

// reserveWatcher follows whether the host of a log node needs its links to the other cells.
type reserveWatcher struct {
	mutex    sync.Mutex
	isNeeded bool
	// changed is closed and replaced when isNeeded changes.
	changed chan struct{}
}

func newReserveWatcher() *reserveWatcher {
	return &reserveWatcher{isNeeded: true, changed: make(chan struct{})}
}

func (w *reserveWatcher) run(ctx context.Context, h *Host) {
	var neededAt time.Duration // only the loop uses it
	inspect := func(now time.Duration, core *dispatch.Dispatcher) {
		if core.NeedsOtherCells(h.options.OwnCell) {
			neededAt = now
		}
		w.setNeeded(now < neededAt+reserveDelay)
	}
	ticker := time.NewTicker(reservePollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			h.loop.post(event{inspect: inspect})
		}
	}
}

func (w *reserveWatcher) setNeeded(isNeeded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isNeeded != w.isNeeded {
		close(w.changed)
		w.isNeeded, w.changed = isNeeded, make(chan struct{})
	}
}

// runWhileNeeded calls connect for each period in which the links are needed, until ctx ends. connect returns when its context ends.
func (w *reserveWatcher) runWhileNeeded(ctx context.Context, connect func(context.Context)) {
	for ctx.Err() == nil {
		w.mutex.Lock()
		isNeeded, changed := w.isNeeded, w.changed
		w.mutex.Unlock()
		period, endPeriod := context.WithCancel(ctx)
		var task sync.WaitGroup
		if isNeeded {
			task.Go(func() { connect(period) })
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
		endPeriod()
		task.Wait()
	}
}
