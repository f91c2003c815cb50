package scheduler

import (
	"math"
	"slices"
	"time"
)

const (
	demandInterval = 100 * time.Millisecond
	// The peak of demandIntervals is held, so that a fleet does not shrink between
	// bursts. Three windows of trendIntervals show whether the load is rising.
	trendIntervals  = 100
	demandIntervals = 3 * trendIntervals
	// Queues absorb a short burst, so demand is smoothed over bufferedDeadlineShare
	// of the mean deadline, between these limits.
	bufferedDeadlineShare        = 0.5
	minBufferTime, maxBufferTime = 200 * time.Millisecond, 2 * time.Second
	// A smoothed demand below idleDemand, in workers, is 0.
	idleDemand = 1e-3

	// baseQuantile of a window is its demand between bursts.
	baseQuantile = 0.3
	// A rising load is extrapolated to scalingDelay from now, from samples that
	// are taken to be at most maxTrendAge old. The measured growth lags the true
	// one by growthHeadroom, mostly at the start of a rise.
	scalingDelay, maxTrendAge = 3 * time.Second, 15 * time.Second
	growthHeadroom            = 1.5

	// The desired fleet is demandHeadroom times the peak demand, plus some square
	// roots of it, because small pools queue longer at the same utilization. Up to
	// tightnessHeadroom more are added where budgets leave no time for such waits, which
	// shows as a large share of setup, or a buffer time below minBufferTime.
	// journal/planned-changes.md compares other values.
	demandHeadroom                     = 1.05
	poolingHeadroom, tightnessHeadroom = 0.2, 0.9
	// shortageHeadroom square roots are added where such waits still cause misses.
	shortageHeadroom = 6
	// backlogDrainTime is how fast the desired fleet would clear late work.
	backlogDrainTime = 2 * time.Second
	// maxOfferedRatio bounds the extrapolation from admitted to refused requests.
	// A larger shortfall takes more than one scaling step.
	maxOfferedRatio = 4
)

// intakeCounts holds the requests of the current interval. Without the refused
// ones, a fleet that is too small would ask only for what it already has.
type intakeCounts struct {
	addedCount, overloadedCount int
}

// RecordOverload reports requests that were refused for lack of capacity. They
// count toward the desired replicas and the price of worker time.
func (s *Scheduler) RecordOverload(requestCount int) {
	s.refusedCount += requestCount
	if s.demandStartedAt != Never {
		s.intake.overloadedCount += requestCount
	}
}

// closeInterval returns the offered requests per admitted one.
func (counts *intakeCounts) closeInterval() float64 {
	ratio := min(1+float64(counts.overloadedCount)/float64(max(counts.addedCount, 1)), maxOfferedRatio)
	*counts = intakeCounts{}
	return ratio
}

// demandMeter estimates the workers that a stage needs. Utilization cannot tell
// that, because batches shrink until they keep all workers busy. The meter
// instead charges each request its item cost and its share of the setup of the
// largest batch that its budget allows, which depends little on the fleet.
type demandMeter struct {
	// totalWork only grows; closedWork is its value at the start of the interval.
	totalWork, closedWork float64
	// plannedBatches sums the shares of a batch that requestCount requests take within their budgets.
	plannedBatches, requestCount float64
	// These sums decay alike. deadlineWork weighs each item cost by its request's deadline.
	itemWork, setupWork, deadlineWork float64
	// shortage, in [0, 1], is how far the policy blames missed deadlines on waits at this stage.
	shortage float64
	// history holds the smoothed demand of the last intervals, in workers, newest first.
	history [demandIntervals]float64
}

func (m *demandMeter) addRequest(request *Request, stage *stage) {
	setup := stage.profile().SetupCost()
	need := computeNeed(request.cost, request.stageDeadline-request.enqueuedAt-setup, stage.maxBatch)
	itemWork, setupWork := float64(request.cost), need*float64(setup+stage.estimateBatchOverhead())
	m.plannedBatches += need
	m.requestCount++
	m.totalWork += itemWork + setupWork
	m.itemWork += itemWork
	m.setupWork += setupWork
	m.deadlineWork += itemWork * float64(request.totalTime())
}

func (m *demandMeter) closeInterval(elapsed, lateWork time.Duration, offeredRatio float64) {
	demand := offeredRatio*(m.totalWork-m.closedWork)/float64(elapsed) + float64(lateWork)/float64(backlogDrainTime)
	bufferTime := min(max(m.estimateBufferTime(), minBufferTime), maxBufferTime)
	copy(m.history[1:], m.history[:])
	if m.history[0] = smooth(m.history[0], demand, elapsed, bufferTime); m.history[0] < idleDemand {
		m.history[0] = 0
	}
	kept := smooth(1, 0, elapsed, trafficMemory)
	m.closedWork, m.itemWork, m.setupWork, m.deadlineWork = m.totalWork, kept*m.itemWork, kept*m.setupWork, kept*m.deadlineWork
}

// estimateBufferTime returns the length of a burst that the queues absorb.
func (m *demandMeter) estimateBufferTime() time.Duration {
	return time.Duration(bufferedDeadlineShare * m.deadlineWork / max(m.itemWork, 1))
}

func (m *demandMeter) isIdle() bool { return slices.Max(m.history[:]) == 0 }

// estimateGrowth returns the share by which the demand between bursts rises per
// second. It is the lesser of two successive rises, so a step or a burst gives 0.
func (m *demandMeter) estimateGrowth() float64 {
	sorted := m.history
	var bases [demandIntervals / trendIntervals]float64
	for index := range bases {
		window := sorted[index*trendIntervals:][:trendIntervals]
		slices.Sort(window)
		bases[index] = window[int(baseQuantile*trendIntervals)]
	}
	rise := min(bases[0]-bases[1], bases[1]-bases[2])
	if rise <= 0 {
		return 0
	}
	return rise / bases[0] / (trendIntervals * demandInterval).Seconds()
}

// estimateReplicas sizes the stage for the highest recent burst, as it would be at the present load.
func (m *demandMeter) estimateReplicas() int {
	peak, growth := 0.0, m.estimateGrowth()
	for index, demand := range m.history {
		age := min(time.Duration(index)*demandInterval, maxTrendAge)
		peak = max(peak, demand*(1+growthHeadroom*growth*(age+scalingDelay).Seconds()))
	}
	setupShare := m.setupWork / max(m.itemWork+m.setupWork, 1)
	unbufferedShare := 1 - float64(m.estimateBufferTime())/float64(minBufferTime)
	rootCount := poolingHeadroom + tightnessHeadroom*max(setupShare, unbufferedShare) + shortageHeadroom*m.shortage
	return max(int(math.Ceil(demandHeadroom*peak+rootCount*math.Sqrt(peak))), 1)
}

// closeDemandInterval ends the current interval if it is over, and returns the
// time of the next call, which is Never once all meters have decayed.
func (s *Scheduler) closeDemandInterval(now time.Duration) time.Duration {
	if s.demandStartedAt == Never {
		return Never
	}
	if elapsed := now - s.demandStartedAt; elapsed >= demandInterval {
		s.demandStartedAt = Never
		offeredRatio := s.intake.closeInterval()
		for _, stage := range s.stages {
			lateWork := time.Duration(0)
			if stage.usableWorkers > 0 {
				lateWork = stage.sumLateWork(now)
			}
			if !stage.profile().IsWarm() {
				clear(stage.demand.history[:]) // a peak of guessed costs is not held
			}
			if stage.demand.closeInterval(elapsed, lateWork, offeredRatio); !stage.demand.isIdle() {
				s.demandStartedAt = now
			}
		}
	}
	return min(s.demandStartedAt+demandInterval, Never)
}
