package admission

import (
	"math"
	"time"
)

const (
	// A trial samples the requests that are admitted during trialDuration. It fails if over toleratedLateShare of them are late,
	// by more than chanceDeviations standard deviations.
	chanceDeviations   = 2
	trialDuration      = 250 * time.Millisecond
	toleratedLateShare = 0.05
	// A limit starts once lateness has lasted for minLateDuration, with maxExcessLateCount late requests beyond that share.
	minLateDuration    = time.Second
	maxExcessLateCount = 10
	// Below severeLateShare it must last for minMildLateDuration, in which the backlog test can refuse a neighbour that causes it.
	severeLateShare     = 1.0 / 3
	minMildLateDuration = 3 * time.Second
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

// latenessLimit limits the rate of a stream whose accepted requests keep ending late, whatever the cause. It runs one trial
// at a time, so each change of the rate is judged only by requests that were admitted after it.
type latenessLimit struct {
	// rate is in requests per second, and 0 without a limit.
	rate  float64
	trial latenessTrial
	// excessLateCount sums the late requests beyond toleratedLateShare, since the trial that began at lateSince.
	excessLateCount float64
	lateSince       time.Duration
	// ceiling is below the rate at which lateness returned at relapsedAt. It is 0 until then, so the limit that a pause causes ends quickly.
	ceiling                          float64
	relapsedAt, growthTime, judgedAt time.Duration
	hasLastTrialFailed               bool
	// passedRate is the admitted rate of the last trial that passed.
	passedRate float64
	// maxSpareTime is the most time that a sample has left unused.
	maxSpareTime time.Duration
	// passedSpareTime is the highest mean, in deadlines, that the samples of a passed trial have left unused under the limit.
	passedSpareTime float64
	// workers is the last value of observeWorkers.
	workers float64
	// isStarted means that a gateway has reported the stream in this term.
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
		l.rate, l.judgedAt, l.isStarted = rate, now, true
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
		if now-l.judgedAt > latenessIdleTimeout {
			*l = latenessLimit{judgedAt: now, isStarted: l.isStarted}
		}
		return
	}
	lateCount := trial.sampleCount - trial.onTimeCount
	toleratedCount := toleratedLateShare * trial.sampleCount
	hasFailed := lateCount > toleratedCount+chanceDeviations*math.Sqrt(toleratedCount)
	if now-trial.startedAt < trialDuration || hasFailed && now <= trial.dueAt && trial.lateCount < lateCount {
		return
	}
	if l.excessLateCount == 0 {
		l.lateSince = trial.startedAt
	}
	l.excessLateCount = min(max(l.excessLateCount+lateCount-toleratedCount, 0), maxExcessLateCount)
	admittedRate := trial.admittedCount / (now - l.judgedAt).Seconds()
	minDuration := minMildLateDuration
	if lateCount >= severeLateShare*trial.sampleCount {
		minDuration = minLateDuration
	}
	isPersistent := l.excessLateCount == maxExcessLateCount && trial.startedAt-l.lateSince >= minDuration
	switch {
	case hasFailed && (l.rate > 0 || isPersistent && !l.isDeferred):
		l.lowerRate(now, admittedRate, trial.onTimeCount/trial.sampleCount)
	case l.rate > 0:
		l.observePassedTrial(trial)
		l.raiseRate(now, admittedRate, trial.delayedCount+trial.lateCount > toleratedCount)
	}
	l.trial, l.judgedAt, l.hasLastTrialFailed = latenessTrial{}, now, hasFailed
}

func (l *latenessLimit) lowerRate(now time.Duration, admittedRate, onTimeShare float64) {
	if l.rate > 0 {
		admittedRate = min(admittedRate, l.rate)
		if !l.hasLastTrialFailed {
			if l.growthTime = minGrowthTime; l.ceiling > 0 {
				l.growthTime = min(max(growthTimeFactor*(now-l.relapsedAt), minGrowthTime), maxGrowthTime)
			}
			l.ceiling, l.relapsedAt = min(backoffFactor*admittedRate, math.Sqrt(admittedRate*l.passedRate)), now
		}
	}
	l.rate = max(backoffFactor*admittedRate*max(onTimeShare, minOnTimeShare), minLatenessRate)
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
	l.passedRate = admittedRate
	if l.rate > recoveryFactor*admittedRate/2 {
		l.rate, l.ceiling, l.passedSpareTime = 0, 0, 0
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
