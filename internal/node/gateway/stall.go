package gateway

import (
	"context"
	"sync"
	"time"
)

const (
	stallTick      = 10 * time.Millisecond
	stallThreshold = 2 * stallTick
	// After a stall, the gateway reads its backlog within the stall's own
	// duration, and within maxBacklogTime.
	maxBacklogTime = 500 * time.Millisecond
)

// stallMonitor notices when the process has not been running. A request read
// soon after such a stall may have waited in the socket for all of it.
type stallMonitor struct {
	mutex      sync.Mutex
	lastTickAt time.Duration
	// A request read before backlogEndsAt may have arrived at stalledAt.
	stalledAt, backlogEndsAt time.Duration
}

func (m *stallMonitor) run(ctx context.Context, getTime func() time.Duration) {
	ticker := time.NewTicker(stallTick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			m.getEarliestArrival(getTime())
		}
	}
}

// getEarliestArrival records that the process runs at now, and returns the
// earliest time at which a request that is read at now can have arrived.
func (m *stallMonitor) getEarliestArrival(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if gap := now - m.lastTickAt; gap > stallThreshold {
		if m.lastTickAt >= m.backlogEndsAt {
			m.stalledAt = m.lastTickAt
		}
		m.backlogEndsAt = max(m.backlogEndsAt, now+min(gap, maxBacklogTime))
	}
	m.lastTickAt = max(m.lastTickAt, now)
	if now < m.backlogEndsAt {
		return m.stalledAt
	}
	return now
}
