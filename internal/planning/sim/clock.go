package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"example.com/vireo/internal/planning/workload"
)

type event struct {
	at time.Duration
	// sequence orders the events of one instant by their creation.
	sequence uint64
	action   func()
}

func (e *event) precedes(other *event) bool {
	return e.at < other.at || (e.at == other.at && e.sequence < other.sequence)
}

// clock is the virtual time and the events that are due. Its binary heap is
// specialized because container/heap allocates for every event.
type clock struct {
	now          time.Duration
	events       []event
	lastSequence uint64
	congestion   congestion
}

// schedule runs action at the given instant, which must not be in the past.
func (c *clock) schedule(at time.Duration, action func()) {
	c.lastSequence++
	c.events = append(c.events, event{at, c.lastSequence, action})
	for index := len(c.events) - 1; index > 0; {
		parent := (index - 1) / 2
		if !c.events[index].precedes(&c.events[parent]) {
			break
		}
		c.events[index], c.events[parent] = c.events[parent], c.events[index]
		index = parent
	}
}

// repeat runs action now and then once per interval.
func (c *clock) repeat(interval time.Duration, action func()) {
	action()
	c.schedule(c.now+interval, func() { c.repeat(interval, action) })
}

func (c *clock) peekTime() time.Duration {
	if len(c.events) == 0 {
		return workload.Never
	}
	return c.events[0].at
}

// runNext advances to the earliest event and runs it.
func (c *clock) runNext() {
	next, last := c.events[0], len(c.events)-1
	c.events[0], c.events[last] = c.events[last], event{}
	c.events = c.events[:last]
	for index, child := 0, 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && c.events[child+1].precedes(&c.events[child]) {
			child++
		}
		if !c.events[child].precedes(&c.events[index]) {
			break
		}
		c.events[index], c.events[child] = c.events[child], c.events[index]
	}
	c.now = next.at
	next.action()
}

// delay is a distribution of times: fixedShare of the median, plus a log-normal part.
type delay struct {
	median            time.Duration
	fixedShare, sigma float64
	random            *rand.Rand
	clock             *clock
}

func (d delay) draw() time.Duration {
	factor := d.fixedShare + (1-d.fixedShare)*math.Exp(d.sigma*d.random.NormFloat64())
	if d.clock.now < d.clock.congestion.until {
		factor *= d.clock.congestion.factor
	}
	return time.Duration(float64(d.median) * factor)
}

// subtractFixed returns the part of a draw that the machines' contention scales.
func (d delay) subtractFixed(drawn time.Duration) time.Duration {
	return max(drawn-time.Duration(d.fixedShare*float64(d.median)), 0)
}

// link delivers messages in order, after a random delay. It keeps each delay
// for twice the median: with a draw per message, a busy link would always be
// waiting for its slowest recent one, and be far slower than its median.
type link struct {
	delay
	// Half of the network's variable delay is the sender's, and half is that of the fastest receiver. Only
	// a log has several receivers, and a diskShare of its delay that does not depend on them.
	sender    *contention
	receivers []*contention
	diskShare float64
	// isRoundTrip is set for a log.
	isRoundTrip bool
	// blockedUntil is the earliest time of the next delivery.
	blockedUntil      time.Duration
	current, redrawAt time.Duration
	// bytesPerSecond is 0 without a limit. The bytes so far have all left by sentAt.
	bytesPerSecond float64
	sentAt         time.Duration
}

func (l *link) addContention(nominal time.Duration) time.Duration {
	now, receiveDelay := l.clock.now, workload.Never
	half := time.Duration((1 - l.diskShare) * float64(l.subtractFixed(nominal)) / 2)
	for _, receiver := range l.receivers {
		injected := computeInjectedDelay(l.sender, receiver)
		if l.isRoundTrip {
			injected *= 2
		}
		receiveDelay = min(receiveDelay, receiver.scaleDelay(now, half)+injected)
	}
	return nominal - 2*half + l.sender.scaleDelay(now, half) + receiveDelay
}

func (l *link) send(deliver func()) { l.sendBytes(0, deliver) }

func (l *link) sendBytes(sizeBytes int, deliver func()) {
	if l.sentAt = max(l.sentAt, l.clock.now); l.bytesPerSecond > 0 {
		l.sentAt += time.Duration(float64(sizeBytes) / l.bytesPerSecond * float64(time.Second))
	}
	if l.clock.now >= l.redrawAt || l.current == 0 {
		l.current, l.redrawAt = l.draw(), l.clock.now+2*l.median
	}
	l.blockedUntil = max(l.blockedUntil, l.sentAt+l.addContention(l.current))
	l.clock.schedule(l.blockedUntil, deliver)
}
