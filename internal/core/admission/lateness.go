package admission

import (
	"math"
	"time"
)

const (
	// A trial samples the requests that are admitted during trialDuration, and fails if most of them are late.
	// A limit on a stream that is mostly on time would refuse more requests than it could save.
	trialDuration = 250 * time.Millisecond
	// A trial ignores a negligibleShare of unfinished or delayed requests.
	negligibleShare = 0.05
	// A limit starts once trials have failed for minLateDuration, with maxExcessLateCount more late requests than on-time ones.
	minLateDuration    = time.Second
	maxExcessLateCount = 10
	// A failed trial lowers the rate to backoffFactor times its rate of on-time requests, counting at least minOnTimeShare as on time.
	backoffFactor  = 0.7
	minOnTimeShare = 0.2
	// minLatenessRate, per second, keeps the trials going.
	// However many gateways share it, each admits minGatewayLatenessRate, which is one request within latenessIdleTimeout.
	minLatenessRate, minGatewayLatenessRate = 2.0, 0.25
	// Any other trial multiplies it by recoveryFactor, up to a ceiling that grows e-fold in its first growth time, and then ever faster.
	// That time is growthTimeFactor times the interval between the last two relapses, so a lasting limit is exceeded rarely.
	recoveryFactor               = 8
	growthTimeFactor             = 3
	minGrowthTime, maxGrowthTime = 10 * time.Second, 30 * time.Second
	// The ceiling also grows by ceilingIncrement requests/s per growth time, which matters only at the rate of probes.
	ceilingIncrement = 10
	// A request is delayed if it uses over delayedSpareShare of the time that the stream's fastest one left.
	// A trial without delayed requests multiplies the rate by undelayedFactor even above the ceiling. Any other restores the ceiling.
	delayedSpareShare, undelayedFactor = 0.2, 1.4
	// The ceiling ends once a trial's requests leave recoveredDeadlineShare of the deadline more than those that passed before it did.
	recoveredDeadlineShare = 0.15
	// A stream that has had no trial for latenessIdleTimeout starts without a limit.
	latenessIdleTimeout = 5 * time.Second
)

// latenessLimit limits the rate of a stream whose accepted requests mostly end late, whatever the cause. It runs one trial
// at a time, so each change of the rate is evaluated only by requests that were admitted after it.
type latenessLimit struct {
	// rate is in requests per second, and 0 without a limit.
	rate  float64
	trial latenessTrial
	// excessLateCount sums the late requests less the on-time ones, since the trial that began at lateSince.
	excessLateCount float64
	lateSince       time.Duration
	// ceiling is below the rate at which lateness returned at relapsedAt. It is 0 until then, so the limit that a pause causes ends quickly.
	ceiling                             float64
	relapsedAt, growthTime, evaluatedAt time.Duration
	// Lateness that starts before relapseUntil counts as returning under the limit that has just ended.
	relapseUntil time.Duration
	// passedCount is the samples of the last trial, or 0 if it failed. passedShare of them were on time.
	passedCount, passedShare float64
	// passedRate is the admitted rate of the last trial that passed without delays, or else of the first that passed.
	passedRate float64
	// maxSpareTime is the most time that a sample has left unused.
	maxSpareTime time.Duration
	// passedSpareTime is the highest mean, in deadlines, that the samples of a passed trial have left unused under the limit.
	passedSpareTime float64
	// workers is the last value of observeWorkers.
	workers float64
	// isStarted means that the stream has had a limit in this term.
	isStarted bool
	// isDeferred means that no limit starts, because less of the other traffic may still cure the lateness.
	isDeferred bool
}

// latenessTrial has not begun while admittedCount is 0.
type latenessTrial struct {
	// startedAt identifies the trial. All of its samples are due by dueAt.
	startedAt, dueAt time.Duration
	// admittedCount includes the requests that are no samples.
	admittedCount, sampleCount, onTimeCount, lateCount, delayedCount float64
	// spareTime sums what the on-time samples have left unused, in deadlines.
	spareTime float64
}

// restoreRate continues the limit of an earlier leader, once per term.
func (l *latenessLimit) restoreRate(now time.Duration, rate float64) {
	if !l.isStarted {
		l.rate, l.evaluatedAt, l.isStarted = rate, now, true
	}
}

// recordAdmission reports whether the request is a sample. One with more time than the stream's deadline is none, since it would delay the verdict.
func (l *latenessLimit) recordAdmission(now, dueAt, streamDeadline time.Duration) (isSample bool) {
	trial := &l.trial
	if trial.admittedCount++; trial.admittedCount == 1 {
		trial.startedAt = now
	}
	if now-trial.startedAt >= trialDuration || dueAt-now > streamDeadline {
		return false
	}
	trial.sampleCount, trial.dueAt = trial.sampleCount+1, max(trial.dueAt, dueAt)
	return true
}

// recordOutcome takes the outcome of a sample that was admitted at addedAt, and has ended spareTime before it was due.
func (l *latenessLimit) recordOutcome(addedAt, spareTime, streamDeadline time.Duration) {
	l.maxSpareTime = max(l.maxSpareTime, spareTime)
	switch trial := &l.trial; {
	case trial.admittedCount == 0 || addedAt < trial.startedAt:
	case spareTime < 0:
		trial.lateCount++
	default:
		trial.spareTime += float64(spareTime) / float64(max(streamDeadline, 1))
		if trial.onTimeCount++; float64(spareTime) < (1-delayedSpareShare)*float64(l.maxSpareTime) {
			trial.delayedCount++
		}
	}
}

// update ends the trial once its verdict is known. A sample that is overdue counts as late without an outcome.
func (l *latenessLimit) update(now time.Duration) {
	trial := l.trial
	if trial.admittedCount == 0 {
		if now-l.evaluatedAt > latenessIdleTimeout {
			*l = latenessLimit{evaluatedAt: now, isStarted: l.isStarted}
		}
		return
	}
	negligibleCount := negligibleShare * trial.sampleCount
	isAwaited := now <= trial.dueAt && trial.sampleCount-trial.onTimeCount-trial.lateCount > negligibleCount
	if now-trial.startedAt < trialDuration || isAwaited {
		return
	}
	excessCount := trial.sampleCount - 2*trial.onTimeCount
	onTimeShare := trial.onTimeCount / trial.sampleCount
	// Under a limit, any lateness counts that has come with the last rise of the rate. The margin is at least two standard deviations.
	hasReturned := l.rate > 0 && l.passedCount > 0 && l.passedShare-onTimeShare > math.Sqrt(1/l.passedCount+1/trial.sampleCount)
	hasFailed := excessCount > 0 || hasReturned
	if l.excessLateCount == 0 {
		l.lateSince = trial.startedAt
	}
	l.excessLateCount = min(max(l.excessLateCount+excessCount, 0), maxExcessLateCount)
	admittedRate := trial.admittedCount / (now - l.evaluatedAt).Seconds()
	isPersistent := l.excessLateCount == maxExcessLateCount && trial.startedAt-l.lateSince >= minLateDuration
	switch {
	case hasFailed && (l.rate > 0 || isPersistent && !l.isDeferred):
		// A queue that grows slowly makes requests late only after the limit has ended.
		l.lowerRate(now, admittedRate, onTimeShare, hasReturned || l.rate == 0 && l.lateSince < l.relapseUntil)
	case l.rate > 0:
		l.observePassedTrial(trial)
		l.raiseRate(now, admittedRate, trial.delayedCount+trial.lateCount > negligibleCount)
	}
	l.trial, l.evaluatedAt, l.passedCount = latenessTrial{}, now, 0
	if !hasFailed {
		l.passedCount, l.passedShare = trial.sampleCount, onTimeShare
	}
}

func (l *latenessLimit) lowerRate(now time.Duration, admittedRate, onTimeShare float64, isRelapse bool) {
	if l.rate > 0 {
		admittedRate = min(admittedRate, l.rate)
	} else if !isRelapse {
		l.passedRate, l.passedSpareTime = 0, 0
	}
	if isRelapse {
		if l.growthTime = minGrowthTime; l.ceiling > 0 {
			l.growthTime = min(max(growthTimeFactor*(now-l.relapsedAt), minGrowthTime), maxGrowthTime)
		}
		l.ceiling, l.relapsedAt = min(backoffFactor*admittedRate, math.Sqrt(admittedRate*l.passedRate)), now
	}
	l.rate, l.isStarted = max(backoffFactor*admittedRate*max(onTimeShare, minOnTimeShare), minLatenessRate), true
}

// observePassedTrial ends a ceiling whose cause has gone. A lower rate cannot explain a latency below that of all earlier passed trials.
func (l *latenessLimit) observePassedTrial(trial latenessTrial) {
	spareTime := trial.spareTime / max(trial.onTimeCount, 1)
	if spareTime > l.passedSpareTime+recoveredDeadlineShare {
		l.ceiling = 0
	}
	l.passedSpareTime = max(l.passedSpareTime, spareTime)
}

// observeWorkers takes the workers on the stream's route. A ceiling ends once they have increased.
func (l *latenessLimit) observeWorkers(workers float64) {
	if workers > l.workers {
		l.ceiling = 0
	}
	l.workers = workers
}

// raiseRate ends a limit that is already far above the stream's traffic.
func (l *latenessLimit) raiseRate(now time.Duration, admittedRate float64, isDelayed bool) {
	if !isDelayed || l.passedRate == 0 {
		l.passedRate = admittedRate
	}
	if l.rate > recoveryFactor*admittedRate/2 {
		l.rate, l.ceiling, l.relapseUntil = 0, 0, now+minLateDuration
		return
	}
	rate := recoveryFactor * l.rate
	if l.ceiling > 0 {
		age := float64(now-l.relapsedAt) / float64(l.growthTime)
		rate = min(rate, (l.ceiling+age*ceilingIncrement)*math.Exp(age*age))
	}
	if !isDelayed {
		rate = max(rate, undelayedFactor*l.rate)
	}
	l.rate = max(rate, minLatenessRate)
}
