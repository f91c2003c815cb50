package cell

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/wallclock"
)

// The log clock gives only a lower bound of an outage, which cannot prove that a request is on time. So the accept of a
// background request also has its due time on the machine's monotonic clock and on a synchronized wall clock.

// maxReadingAge is how long a clockReading is used. It also delays the use of a wall clock that has become synchronized.
const maxReadingAge = time.Second

// clockReading relates the node's clock to those of a wire.DueBound.
type clockReading struct {
	// The other clocks were read between startedAt and endedAt.
	startedAt, endedAt time.Duration
	// machineClockID is 0 if machineTime is unknown.
	machineClockID uint64
	machineTime    time.Duration
	wallTime       wallclock.Interval
}

// clockReadingCache is safe for concurrent use.
type clockReadingCache struct {
	mutex   sync.Mutex
	reading *clockReading
}

// readClocks returns an immutable reading that is at most maxReadingAge old.
func (n *Node) readClocks() *clockReading {
	cache := &n.clockReadings
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if now := n.getTime(); cache.reading == nil || now-cache.reading.startedAt > maxReadingAge {
		cache.reading = &clockReading{startedAt: now, wallTime: n.clocks.readWallClock()}
		if machine, err := ReadMachineClock(); err == nil {
			cache.reading.machineClockID, cache.reading.machineTime = xxh3.HashString(machine.BootID+machine.TimeOffsets), machine.MachineTime
		}
		cache.reading.endedAt = n.getTime()
	}
	return cache.reading
}

// buildDueBound takes the earliest time on the node's clock at which a deadline can pass.
func (c *clockReading) buildDueBound(dueAt time.Duration) *wire.DueBound {
	timeLeft := dueAt - c.endedAt
	bound := &wire.DueBound{MachineClockId: c.machineClockID, MachineTimeMs: (c.machineTime + timeLeft).Milliseconds()}
	if c.wallTime.Earliest != 0 {
		bound.UnixMs = (c.wallTime.Earliest + timeLeft).Milliseconds()
	}
	return bound
}

// convertDueBound returns the earliest time on the node's clock at which the deadline can pass. bound may be nil.
func (c *clockReading) convertDueBound(bound *wire.DueBound) (dueAt time.Duration, isKnown bool) {
	switch {
	case c.machineClockID != 0 && bound.GetMachineClockId() == c.machineClockID:
		return c.startedAt + time.Duration(bound.MachineTimeMs)*time.Millisecond - c.machineTime, true
	case c.wallTime.Latest != 0 && bound.GetUnixMs() != 0:
		return c.startedAt + time.Duration(bound.UnixMs)*time.Millisecond - c.wallTime.Latest, true
	}
	return 0, false
}

// applyDueBound replaces r.isLate by a startError that covers the outages since the accept, if their length has an upper bound.
func (l *leader) applyDueBound(r *request) {
	accept, err := new(wire.AcceptDecoder).Decode(r.Accept)
	if err != nil {
		return // newRequest's caller has decoded the same bytes
	}
	if dueAt, isKnown := l.node.readClocks().convertDueBound(accept.DueBound); isKnown {
		r.isLate, r.startError = false, max(r.startError, r.dueAt-dueAt)
	}
}
