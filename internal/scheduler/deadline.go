package scheduler

import (
	"time"
)

// deadlinePolicy is the default policy.
type deadlinePolicy struct {
	scheduler *Scheduler
	tuning    deadlineTuning
	plan      chainPlan
	shedAt    time.Duration
	classes   deadlineClasses
}

type deadlineTuning struct {
	readyScore, waitWeight, minItemTime, blocking                                                                                                                              float64
	missTarget, marginStart, marginGain, marginMax                                                                                                                             float64
	lastDeviations, ownDeviations, lateShare, anchorStep, padSkip, waitPlan, prefetchScore                                                                                     float64
	marginMin, prefetchRatio, prefetchReserve, priceMax, overAt, gap, spare, spareAt, boost, reserve, lead, tolerance, skipScore, keep, keepMax, shedDelay, efficient, x, y, z float64
}

func newDeadlinePolicy(s *Scheduler, parameters policyParameters) *deadlinePolicy {
	p := &deadlinePolicy{scheduler: s, tuning: deadlineTuning{
		readyScore:      parameters.take("ready", 0.9),
		waitWeight:      parameters.take("wait", 4),
		minItemTime:     parameters.take("floor", 0.3),
		blocking:        parameters.take("blocking", 1),
		missTarget:      parameters.take("miss", 0.007),
		marginStart:     parameters.take("margin", 0.14),
		marginGain:      parameters.take("gain", 0.006),
		marginMax:       parameters.take("maxmargin", 0.45),
		lastDeviations:  parameters.take("zlast", 1.5),
		ownDeviations:   parameters.take("zown", 1.5),
		lateShare:       parameters.take("late", 0.03),
		anchorStep:      parameters.take("step", 1.4),
		padSkip:         parameters.take("pad", 0.5),
		shedDelay:       parameters.take("shed", 0.3),
		efficient:       parameters.take("eff", 6),
		keep:            parameters.take("keep", 0.7),
		keepMax:         parameters.take("keepmax", 5),
		lead:            parameters.take("lead", 0),
		tolerance:       parameters.take("tol", 0.15),
		skipScore:       parameters.take("skip", 0),
		reserve:         parameters.take("reserve", 0),
		marginMin:       parameters.take("minmargin", 0.06),
		prefetchRatio:   parameters.take("pk", 2),
		prefetchReserve: parameters.take("pres", 0),
		gap:             parameters.take("gap", 1),
		spare:           parameters.take("spare", 0.2),
		spareAt:         parameters.take("spareat", 0.92),
		boost:           parameters.take("boost", 0),
		priceMax:        parameters.take("pricemax", 0.7),
		overAt:          parameters.take("overat", 1.15),
		waitPlan:        parameters.take("waitplan", 1.75),
		x:               parameters.take("x", 100), y: parameters.take("y", 3), z: parameters.take("z", 6),
	}}
	p.plan = newChainPlan(len(s.stages))
	p.classes.tuning = &p.tuning
	return p
}

func (p *deadlinePolicy) selectPool(int) int { return 0 }

func (p *deadlinePolicy) newQueue(pool *pool) queue {
	pool.prefetchRatio = p.tuning.prefetchRatio
	pool.prefetchDeviations = p.tuning.lead
	return &deadlineQueue{policy: p, pool: pool, plan: &p.plan.stages[pool.stage.index]}
}

func (p *deadlinePolicy) observeOutcome(now time.Duration, request *Request) {
	p.getClass(request).observeOutcome(now, now > request.Deadline, now-p.shedAt < time.Second || p.plan.utilization > p.tuning.overAt, p.plan.spareMargin > 0, &p.tuning)
}

func (p *deadlinePolicy) getMargin(class *deadlineClass) float64 {
	return max(class.margin, min(class.margin+p.plan.spareMargin, p.tuning.marginMax))
}

func (p *deadlinePolicy) getClass(request *Request) *deadlineClass {
	return p.classes.get(request.Deadline - request.addedAt)
}
