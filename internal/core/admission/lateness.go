package admission

import (
	"math"
	"time"
)

const (
	// A trial samples the requests that are admitted during trialDuration, and fails if most of them are late.
	// A limit on a stream that is mostly on time would refuse more requests than it could save.
	trialDuration = 250 * time.Millisecond
	// A trial ignores a negligibleShare of unfinished requests.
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
	// A trial that passes multiplies it by recoveryFactor up to the ceiling, and from there by up to probingFactor.
	// That falls to 1 if the trial has delayedShare less spare time than the best one, which shows a queue.
	recoveryFactor, probingFactor, delayedShare = 8, 1.4, 0.2
	// The best spare time falls by bestSpareDecay per trial, since a lasting delay may be no queue.
	bestSpareDecay = 0.02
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
	// ceiling is below the rate at which lateness has returned. It is 0 until then, so the limit that a pause causes ends quickly.
	ceiling     float64
	evaluatedAt time.Duration
	// Lateness that starts before relapseUntil counts as returning under the limit that has just ended.
	relapseUntil time.Duration
	// passedCount is the samples of the last trial, or 0 if it failed. passedShare of them were on time.
	passedCount, passedShare float64
	// undelayedRate is the admitted rate of the last trial that had nearly the best spare time of those under the limit.
	// bestUsableTime is that spare time plus the run time, so that it does not depend on the documents of the trial.
	undelayedRate, bestUsableTime float64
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
	admittedCount, sampleCount, onTimeCount, lateCount float64
	// spareTime sums what the on-time samples have left unused, and runTime what they spent in batches, in seconds.
	spareTime, runTime float64
}

// restoreRate continues the limit of an earlier leader, once per term.
func (l *latenessLimit) restoreRate(now time.Duration, rate float64) {
	if !l.isStarted {
		l.rate, l.evaluatedAt, l.isStarted = rate, now, true
	}
}

// reset ends the limit, and discards its trials.
func (l *latenessLimit) reset(now time.Duration) {
	*l = latenessLimit{evaluatedAt: now, isStarted: l.isStarted}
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
func (l *latenessLimit) recordOutcome(addedAt, spareTime, runTime time.Duration) {
	switch trial := &l.trial; {
	case trial.admittedCount == 0 || addedAt < trial.startedAt:
	case spareTime < 0:
		trial.lateCount++
	default:
		trial.onTimeCount++
		trial.spareTime += spareTime.Seconds() + minimumWork
		trial.runTime += runTime.Seconds()
	}
}

// update ends the trial once its verdict is known. A sample that is overdue counts as late without an outcome.
func (l *latenessLimit) update(now time.Duration) {
	trial := l.trial
	if trial.admittedCount == 0 {
		if now-l.evaluatedAt > latenessIdleTimeout {
			l.reset(now)
		}
		return
	}
	isAwaited := now <= trial.dueAt && trial.sampleCount-trial.onTimeCount-trial.lateCount > negligibleShare*trial.sampleCount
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
		l.lowerRate(admittedRate, onTimeShare, hasReturned || l.rate == 0 && l.lateSince < l.relapseUntil)
	case l.rate > 0:
		l.raiseRate(now, admittedRate, trial.spareTime/trial.onTimeCount, trial.runTime/trial.onTimeCount)
	}
	l.trial, l.evaluatedAt, l.passedCount = latenessTrial{}, now, 0
	if !hasFailed {
		l.passedCount, l.passedShare = trial.sampleCount, onTimeShare
	}
}

func (l *latenessLimit) lowerRate(admittedRate, onTimeShare float64, isRelapse bool) {
	if l.rate > 0 {
		admittedRate = min(admittedRate, l.rate)
	} else if !isRelapse {
		l.bestUsableTime = 0
	}
	if isRelapse {
		l.ceiling = min(backoffFactor*admittedRate, math.Sqrt(admittedRate*l.undelayedRate))
	}
	l.rate, l.isStarted = max(backoffFactor*admittedRate*max(onTimeShare, minOnTimeShare), minLatenessRate), true
}

// raiseRate takes the mean spareTime and runTime of a trial that has passed. It ends a limit that is already far above the stream's traffic.
func (l *latenessLimit) raiseRate(now time.Duration, admittedRate, spareTime, runTime float64) {
	bestSpareTime := l.bestUsableTime - runTime
	if spareTime > probingFactor*bestSpareTime { // a lower rate did not give that much before, so the cause has gone
		l.ceiling = 0
	}
	bestSpareTime = max((1-bestSpareDecay)*bestSpareTime, spareTime)
	l.bestUsableTime = bestSpareTime + runTime
	factor := max(probingFactor-(probingFactor-1)*(1-spareTime/bestSpareTime)/delayedShare, backoffFactor)
	if factor > 1 {
		l.undelayedRate = admittedRate
	}
	switch {
	case l.rate > recoveryFactor*admittedRate/2:
		l.rate, l.ceiling, l.relapseUntil = 0, 0, now+minLateDuration
	case l.ceiling == 0:
		l.rate *= recoveryFactor
	case factor > 1:
		l.rate = max(min(recoveryFactor*l.rate, l.ceiling), factor*l.rate)
	default:
		l.rate = max(factor*l.rate, minLatenessRate)
	}
}
