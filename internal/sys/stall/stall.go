// Package stall measures how much of the time a process cannot run, whatever the
// cause: a CPU quota, a hypervisor's steal, SIGSTOP or busy cores. It works on an
// idle process too, so a standby can be compared with the process that serves.
package stall

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// timerSlack is how late a timer fires on an idle machine.
	timerSlack = 1500 * time.Microsecond
	// The ratio is the median of windowCount windows, so a single pause does not move it.
	windowDuration = 100 * time.Millisecond
	windowCount    = 5
)

// Monitor samples the lateness of a timer. Its zero value is ready for Run.
type Monitor struct {
	ratio medianFilter
	// These belong to Run.
	elapsed, stalled time.Duration
}

// GetRatio returns the share of the last half second that was lost to stalls of more
// than 1.5 ms. It is about 0.2 for a process that is stopped for 10 ms of every 20.
func (m *Monitor) GetRatio() float64 { return m.ratio.getMedian() }

// Run calls tick once per meanInterval until ctx ends, and measures the sleeps in between, so
// it adds no wake-ups to a process that needs a ticker anyway. The intervals vary by half at
// random, so that they do not lock onto a periodic stall. Missed ticks are dropped.
func (m *Monitor) Run(ctx context.Context, meanInterval time.Duration, tick func()) {
	for dueAt := time.Now(); ctx.Err() == nil; {
		sleptAt := time.Now()
		if sleptAt.Sub(dueAt) > meanInterval {
			dueAt = sleptAt
		}
		dueAt = dueAt.Add(meanInterval/2 + rand.N(meanInterval))
		requested := max(dueAt.Sub(sleptAt), 0)
		time.Sleep(requested)
		m.recordSleep(requested, time.Since(sleptAt))
		tick()
	}
}

func (m *Monitor) recordSleep(requested, actual time.Duration) {
	m.stalled += max(actual-requested-timerSlack, 0)
	m.elapsed += actual
	if m.elapsed >= windowDuration {
		m.ratio.addWindow(float64(m.stalled) / float64(m.elapsed))
		m.elapsed, m.stalled = 0, 0
	}
}

// medianFilter holds the median of the last windowCount values. It has one writer, and any number of readers.
type medianFilter struct {
	windows    [windowCount]float64
	medianBits atomic.Uint64
}

func (f *medianFilter) getMedian() float64 { return math.Float64frombits(f.medianBits.Load()) }

func (f *medianFilter) addWindow(value float64) {
	copy(f.windows[:], f.windows[1:])
	f.windows[windowCount-1] = value
	sorted := f.windows
	slices.Sort(sorted[:])
	f.medianBits.Store(math.Float64bits(sorted[windowCount/2]))
}
