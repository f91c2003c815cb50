package scheduler

import (
	"math/bits"
	"time"
)

const (
	// classBits gives each doubling of the deadline 2^classBits classes.
	classBits  = 1
	classCount = 64 << classBits

	feedbackInterval = 100 * time.Millisecond
	// classIdleTimeout is how long after its last request a class counts as active.
	classIdleTimeout = 10 * time.Second
)

// deadlineClass holds the feedback for requests with similar deadlines.
type deadlineClass struct {
	isUsed bool
	// margin is the share of the deadline that the plan leaves unused.
	margin, age float64
	// deadline is the mean time from Add to the deadline.
	deadline movingAverage
	activeAt time.Duration

	outcomes, misses int
	adjustedAt       time.Duration
}

type deadlineClasses struct {
	tuning  *deadlineTuning
	classes [classCount]deadlineClass
}

func (c *deadlineClasses) get(deadline time.Duration) *deadlineClass {
	value := uint64(max(deadline, time.Millisecond))
	exponent := bits.Len64(value) - 1
	class := &c.classes[exponent<<classBits|int(value>>(exponent-classBits))&(1<<classBits-1)]
	if !class.isUsed {
		class.isUsed, class.margin = true, c.tuning.marginStart
	}
	return class
}

func (c *deadlineClass) observeOutcome(now time.Duration, isMiss, isOverloaded, hasSpare bool, tuning *deadlineTuning) {
	c.outcomes++
	if isMiss {
		c.misses++
	}
	elapsed := now - c.adjustedAt
	if elapsed < feedbackInterval {
		return
	}
	expected := float64(c.outcomes) * tuning.missTarget
	c.age += min(elapsed.Seconds(), expected)
	gain := tuning.marginGain * (1 + 8/(2+c.age)) * min(elapsed.Seconds(), expected)
	excess := min(float64(c.misses)/expected-1, 20)
	switch {
	case isOverloaded && c.margin > tuning.marginStart:
		excess = -4
	case isOverloaded, hasSpare && excess < 0 && c.margin <= tuning.marginStart:
		excess = 0
	}
	c.margin = min(max(c.margin+gain*excess, tuning.marginMin), tuning.marginMax)
	c.outcomes, c.misses, c.adjustedAt = 0, 0, now
}
