package scheduler

import (
	"math"
	"slices"
	"time"
)

const (
	demandInterval = time.Second
	// demandIntervals is the number of intervals whose peak is held, so that a
	// fleet does not shrink between bursts.
	demandIntervals = 30
	// The desired fleet is demandHeadroom times the peak demand, plus
	// poolingHeadroom times its square root, because small pools queue longer
	// at the same utilization. journal/planned-changes.md compares other values.
	demandHeadroom  = 1.1
	poolingHeadroom = 1.0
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
// largest batch that its budget allows, which does not depend on the fleet.
type demandMeter struct {
	// totalWork only grows; closedWork is its value at the start of the interval.
	totalWork, closedWork float64
	// history holds the demand of the last intervals, in workers.
	history [demandIntervals]float64
}

func (m *demandMeter) addRequest(request *Request, stage *stage) {
	setup := stage.profile().SetupCost()
	need := computeNeed(request.cost, request.stageDeadline-request.enqueuedAt-setup, stage.maxBatch)
	m.totalWork += float64(request.cost) + need*float64(setup+stage.estimateBatchOverhead())
}

func (m *demandMeter) closeInterval(elapsed, lateWork time.Duration, offeredRatio float64) {
	copy(m.history[1:], m.history[:])
	m.history[0] = offeredRatio*(m.totalWork-m.closedWork)/float64(elapsed) + float64(lateWork)/float64(backlogDrainTime)
	m.closedWork = m.totalWork
}

func (m *demandMeter) isIdle() bool { return slices.Max(m.history[:]) == 0 }

func (m *demandMeter) estimateReplicas() int {
	peak := slices.Max(m.history[:])
	return max(int(math.Ceil(demandHeadroom*peak+poolingHeadroom*math.Sqrt(peak))), 1)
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
			if stage.demand.closeInterval(elapsed, lateWork, offeredRatio); !stage.demand.isIdle() {
				s.demandStartedAt = now
			}
		}
	}
	return min(s.demandStartedAt+demandInterval, Never)
}
