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
	demandIntervals = 10
	// The desired fleet is demandHeadroom times the peak demand, plus
	// poolingHeadroom times its square root, because small pools queue longer
	// at the same utilization.
	demandHeadroom  = 1.05
	poolingHeadroom = 0.75
	// backlogDrainTime is how fast the desired fleet would clear late work.
	backlogDrainTime = 2 * time.Second
)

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

func (m *demandMeter) closeInterval(elapsed, lateWork time.Duration) {
	copy(m.history[1:], m.history[:])
	m.history[0] = (m.totalWork-m.closedWork)/float64(elapsed) + float64(lateWork)/float64(backlogDrainTime)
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
		for _, stage := range s.stages {
			lateWork := time.Duration(0)
			if stage.usableWorkers > 0 {
				lateWork = stage.sumLateWork(now)
			}
			if stage.demand.closeInterval(elapsed, lateWork); !stage.demand.isIdle() {
				s.demandStartedAt = now
			}
		}
	}
	return min(s.demandStartedAt+demandInterval, Never)
}
