package scheduler

import (
	"math"
	"time"
)

const (
	// The time constants of exponential smoothing. A price rises faster than it
	// falls, because a burst can use up the slack of a tight deadline at once.
	trafficMemory   = 3 * time.Second
	demandMemory    = 200 * time.Millisecond
	priceRiseMemory = 50 * time.Millisecond
	priceFallMemory = time.Second
	// queueingAllowance times the square root of a stage's demand is added to
	// it, because small pools queue longer at the same utilization.
	queueingAllowance = 0.3
	// Demand above saturatedUtilization counts as the backlog that it leaves in burstHorizon.
	saturatedUtilization = 0.98
	burstHorizon         = 200 * time.Millisecond

	// A price is the number of missed deadlines that the work of one request is
	// worth. It is saturatedPrice at a stage that just keeps up.
	minPrice, saturatedPrice, maxPrice = 0.003, 0.03, 3
	// chainWeight is the part of a price that follows the whole chain. The first
	// stage holds the backlog of a burst, and hides it from the others.
	chainWeight = 0.5
	// maxBatchRate, per second, saturates a leader. Near it smaller batches are
	// not free, however many workers are idle.
	maxBatchRate = 24_000

	// Admission keeps a backlog too short to raise the price as far as heavy-tailed
	// delays require. So for shortageMemory after a refusal, the price also rises
	// with the tailRisk above normalTailRisk, to the power tailRiskExponent.
	shortageMemory                   = 5 * time.Second
	normalTailRisk, tailRiskExponent = 0.02, 1.5

	// Margins rise freely below a logPrice of -headroomRange.
	headroomRange = 0.5
	// A wait of less than backlogBatches urgent batches is no sign of a backlog.
	backlogBatches = 4
	// overloadMemory is how long such a sign counts.
	overloadMemory = time.Second
)

// chainLoad compares each stage's demand with its workers, and prices their time.
type chainLoad struct {
	stages []stageLoad
	// workSum and slackSum decay alike. Their ratio is the work-weighted mean
	// slack of new requests: the backlog that the traffic can absorb.
	workSum, slackSum float64
	// batchRate is per second. sampledBatches is the scheduler's last batch count.
	batchRate      float64
	sampledBatches uint64
	// sampledRefusals is the scheduler's refusal count, which last rose at refusedAt.
	sampledRefusals int
	refusedAt       time.Duration
	// overloadedAt is when a request was last shed or had waited for half of its
	// deadline.
	overloadedAt time.Duration
	limit        priceLimit
}

type stageLoad struct {
	// demand is in workers. sampledWork is the demand meter's last reading.
	demand, sampledWork float64
	// utilization is at most 1. backlog is a share of the mean slack.
	utilization, backlog float64
	// urgentBatchRate, per nanosecond, is the smoothed sum of the needs of the
	// tightest class. urgentNeed is that sum since the last update.
	urgentBatchRate, urgentNeed float64
	// logPrice is relative to saturatedPrice.
	logPrice float64
}

func newChainLoad(stageCount int) chainLoad {
	return chainLoad{stages: make([]stageLoad, stageCount), refusedAt: -Never, overloadedAt: -Never}
}

func (l *chainLoad) observeArrival(cost, slack time.Duration) {
	l.workSum += float64(cost)
	l.slackSum += float64(cost) * float64(max(slack, 0))
}

func (l *chainLoad) update(now, elapsed time.Duration, s *Scheduler, priceGain, tailRisk float64) {
	meanSlack := max(l.slackSum/max(l.workSum, 1), float64(time.Millisecond))
	l.workSum, l.slackSum = smooth(l.workSum, 0, elapsed, trafficMemory), smooth(l.slackSum, 0, elapsed, trafficMemory)
	l.batchRate = smooth(l.batchRate, float64(s.lastBatchID-l.sampledBatches)/elapsed.Seconds(), elapsed, demandMemory)
	l.sampledBatches = s.lastBatchID
	l.limit.measureSurge(elapsed, s)
	var busiest, chainBacklog float64
	for index, stage := range s.stages {
		load := &l.stages[index]
		load.measure(now, elapsed, stage, meanSlack)
		busiest, chainBacklog = max(busiest, load.utilization), chainBacklog+load.backlog
	}
	if s.refusedCount != l.sampledRefusals {
		l.sampledRefusals, l.refusedAt = s.refusedCount, now
	}
	shortage := max(1-float64(now-max(l.refusedAt, l.overloadedAt))/float64(shortageMemory), 0)
	surcharge := shortage * tailRiskExponent * math.Log(max(tailRisk/normalTailRisk, 1))
	for index := range l.stages {
		load := &l.stages[index]
		pressure := chainWeight*(busiest+chainBacklog) + (1-chainWeight)*(load.utilization+load.backlog)
		load.adjustPrice(elapsed, priceGain*(max(pressure, min(l.batchRate/maxBatchRate, 1))-1)+surcharge)
		load.logPrice = min(load.logPrice, l.limit.computeLogPrice())
	}
}

func (l *stageLoad) measure(now, elapsed time.Duration, stage *stage, meanSlack float64) {
	l.demand = smooth(l.demand, (stage.demand.totalWork-l.sampledWork)/float64(elapsed), elapsed, demandMemory)
	l.sampledWork = stage.demand.totalWork
	l.urgentBatchRate, l.urgentNeed = smooth(l.urgentBatchRate, l.urgentNeed/float64(elapsed), elapsed, demandMemory), 0
	workerCount := float64(max(stage.usableWorkers, 1))
	utilization := (l.demand + queueingAllowance*math.Sqrt(l.demand)) / workerCount
	drainTime := float64(stage.queuedWork-stage.sumLateWork(now))/workerCount + max(utilization-saturatedUtilization, 0)*float64(burstHorizon)
	l.utilization, l.backlog = min(utilization, 1), drainTime/meanSlack
}

func (l *stageLoad) adjustPrice(elapsed time.Duration, target float64) {
	target, memory := clamp(target, math.Log(minPrice/saturatedPrice), math.Log(maxPrice/saturatedPrice)), priceFallMemory
	if target > l.logPrice {
		memory = priceRiseMemory
	}
	l.logPrice = smooth(l.logPrice, target, elapsed, memory)
}

func (l *stageLoad) getPrice() float64 { return saturatedPrice * math.Exp(l.logPrice) }

// observeWait looks for signs of a backlog in the wait of a batch's anchor.
func (l *chainLoad) observeWait(now time.Duration, anchor *Request, latestStart time.Duration, plan *stagePlan) {
	wait := now - anchor.enqueuedAt
	if wait > plan.urgentRunTime && latestStart-now < plan.urgentSlack {
		l.limit.release()
	}
	if wait > backlogBatches*plan.urgentRunTime && wait+anchor.earlierWait > anchor.totalTime()/2 {
		l.overloadedAt = now
	}
}

// computeHeadroom returns 1 if the fleet could afford smaller batches, -1 if it
// needs larger ones, and values in between near saturation.
func (l *chainLoad) computeHeadroom() float64 {
	highest := math.Inf(-1)
	for _, load := range l.stages {
		highest = max(highest, load.logPrice)
	}
	return clamp(-highest/headroomRange, -1, 1)
}

func (l *chainLoad) isOverloaded(now time.Duration) bool { return now-l.overloadedAt < overloadMemory }

func smooth(mean, sample float64, elapsed, memory time.Duration) float64 {
	return mean + min(float64(elapsed)/float64(memory), 1)*(sample-mean)
}
