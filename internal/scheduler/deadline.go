package scheduler

import (
	"time"
)

// deadlinePolicy is the default policy.
type deadlinePolicy struct {
	scheduler *Scheduler
	tuning    deadlineTuning
	plan      chainPlan
	classes   deadlineClasses
}

type deadlineTuning struct {
	readyScore, waitWeight, minItemTime, blocking                                          float64
	missTarget, marginStart, marginGain, marginMax                                         float64
	lastDeviations, ownDeviations, lateShare, anchorStep, padSkip, waitPlan, prefetchScore float64
	x, y, z                                                                                float64
}

func newDeadlinePolicy(s *Scheduler, parameters policyParameters) *deadlinePolicy {
	p := &deadlinePolicy{scheduler: s, tuning: deadlineTuning{
		readyScore:     parameters.take("ready", 0.9),
		waitWeight:     parameters.take("wait", 2),
		minItemTime:    parameters.take("floor", 0.3),
		blocking:       parameters.take("blocking", 1),
		missTarget:     parameters.take("miss", 0.005),
		marginStart:    parameters.take("margin", 0.05),
		marginGain:     parameters.take("gain", 0.002),
		marginMax:      parameters.take("maxmargin", 0.25),
		lastDeviations: parameters.take("zlast", 2),
		ownDeviations:  parameters.take("zown", 1),
		lateShare:      parameters.take("late", 0.03),
		anchorStep:     parameters.take("step", 1.25),
		padSkip:        parameters.take("pad", 0),
		waitPlan:       parameters.take("waitplan", 1),
		x:              parameters.take("x", 0), y: parameters.take("y", 0), z: parameters.take("z", 0),
	}}
	p.plan = newChainPlan(len(s.stages))
	p.classes.tuning = &p.tuning
	return p
}

func (p *deadlinePolicy) selectPool(int) int { return 0 }

func (p *deadlinePolicy) newQueue(pool *pool) queue {
	return &deadlineQueue{policy: p, pool: pool, plan: &p.plan.stages[pool.stage.index]}
}

func (p *deadlinePolicy) observeOutcome(now time.Duration, request *Request) {
	p.getClass(request).observeOutcome(now, now > request.Deadline, &p.tuning)
}

func (p *deadlinePolicy) getClass(request *Request) *deadlineClass {
	return p.classes.get(request.Deadline - request.addedAt)
}
