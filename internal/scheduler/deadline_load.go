package scheduler

import (
	"math"
	"time"
)

const (
	// The time constants of exponential smoothing.
	headroomMemory = 3 * time.Second
	pressureMemory = time.Second
	demandMemory   = 200 * time.Millisecond
	priceMemory    = 500 * time.Millisecond
	// queueingAllowance times the square root of a stage's demand is added to
	// it, because small pools queue longer at the same utilization.
	queueingAllowance = 0.3
	// backlogHorizon converts queued work into demand.
	backlogHorizon = 250 * time.Millisecond

	// A stage counts as saturated from saturatedUtilization, and the fleet as
	// having spare capacity below spareUtilization.
	saturatedUtilization = 0.98
	spareUtilization     = 0.9
	// Each point of utilization below saturation adds spareMarginSlope points of
	// margin: smaller batches cost nothing while workers are idle.
	spareMarginSlope = 3
	// headroomRange is the utilization below saturation at which margins may rise freely.
	headroomRange = 0.04
	minLogPrice   = -0.7
	// A wait of less than backlogBatches urgent batches is no sign of a backlog.
	backlogBatches = 4
	// overloadMemory is how long such a sign determines the load level.
	overloadMemory = time.Second
)

type loadLevel uint8

const (
	loadSpare loadLevel = iota
	loadBusy
	loadOverloaded
)

// chainLoad compares each stage's demand with its workers.
type chainLoad struct {
	stages []stageLoad
	// utilization is that of the busiest stage.
	utilization float64
	spareMargin float64
	// overloadedAt is when a request was last shed or had waited for half of its
	// deadline.
	overloadedAt time.Duration
	// pressure, in [0, 1], is the recent share of time under overload.
	pressure float64
}

type stageLoad struct {
	// demand is in workers. sampledWork is the demand meter's last reading.
	demand, sampledWork float64
	utilization         float64
	// meanUtilization spans bursts, and leaves out the backlog.
	meanUtilization float64
	// urgentBatchRate, per nanosecond, is the smoothed sum of the needs of the
	// tightest class. urgentNeed is that sum since the last update.
	urgentBatchRate, urgentNeed float64
	// logPrice is at most 0. It scales the stage's share of slack: a stage with
	// idle workers runs smaller batches, so that a saturated one can run larger ones.
	logPrice float64
}

func newChainLoad(stageCount int) chainLoad {
	return chainLoad{stages: make([]stageLoad, stageCount), overloadedAt: -Never}
}

func (l *chainLoad) update(now, elapsed time.Duration, stages []*stage, tuning *deadlineTuning) {
	l.utilization = 0
	for index, stage := range stages {
		load := &l.stages[index]
		rate := (stage.demand.totalWork - load.sampledWork) / float64(elapsed)
		load.sampledWork = stage.demand.totalWork
		load.demand = smooth(load.demand, rate, elapsed, demandMemory)
		load.urgentBatchRate, load.urgentNeed = smooth(load.urgentBatchRate, load.urgentNeed/float64(elapsed), elapsed, demandMemory), 0
		load.meanUtilization = smooth(load.meanUtilization, load.demand/float64(max(stage.usableWorkers, 1)), elapsed, headroomMemory)
		demand := load.demand + float64(stage.queuedWork)/float64(backlogHorizon)
		load.utilization = (demand + queueingAllowance*math.Sqrt(demand)) / float64(max(stage.usableWorkers, 1))
		l.utilization = max(l.utilization, load.utilization)
	}
	pressure := 0.0
	if l.classify(now) == loadOverloaded {
		pressure = min(tuning.pressureGain, 1)
	}
	l.pressure = smooth(l.pressure, pressure, elapsed, pressureMemory)
	l.spareMargin = clamp(spareMarginSlope*(saturatedUtilization-l.utilization), 0, tuning.maxSpareMargin)
	for index := range l.stages {
		load := &l.stages[index]
		spare := min(l.utilization, saturatedUtilization) - load.utilization
		load.logPrice = smooth(load.logPrice, clamp(-tuning.priceGain*spare, minLogPrice, 0), elapsed, priceMemory)
	}
}

// observeWait looks for signs of a backlog in the wait of a batch's anchor.
func (l *chainLoad) observeWait(now time.Duration, anchor *Request, plan *stagePlan) {
	wait := now - anchor.enqueuedAt
	if wait > backlogBatches*plan.urgentRunTime && wait+anchor.earlierWait > anchor.totalTime()/2 {
		l.overloadedAt = now
	}
}

// computeHeadroom returns 1 if the fleet could afford smaller batches on
// average, 0 if it could not, and values in between near the limit.
func (l *chainLoad) computeHeadroom() float64 {
	busiest := 0.0
	for _, load := range l.stages {
		busiest = max(busiest, load.meanUtilization)
	}
	return clamp((saturatedUtilization-busiest)/headroomRange, 0, 1)
}

func (l *chainLoad) classify(now time.Duration) loadLevel {
	switch {
	case now-l.overloadedAt < overloadMemory:
		return loadOverloaded
	case l.utilization < spareUtilization:
		return loadSpare
	default:
		return loadBusy
	}
}

func smooth(mean, sample float64, elapsed, memory time.Duration) float64 {
	return mean + min(float64(elapsed)/float64(memory), 1)*(sample-mean)
}
