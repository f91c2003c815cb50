package scheduler

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/linger"
)

// This file has what a Stage needs as one of several shards, which share the stage's traffic and workers.

const (
	// needHorizon is the time over which EstimateNeededWorkers averages arrivals, and in which it clears the queue.
	needHorizon = 100 * time.Millisecond
	// Requests also wait to fill a batch, which is no reason to take slots from another stage. So EstimateSharedNeed clears the queue more slowly.
	sharedNeedHorizon = 400 * time.Millisecond
	// A request is at risk if its last batch leaves it less slack than riskRoundTrips to a worker.
	riskRoundTrips = 20
	// maxPlatformLoad bounds the price on a machine that other work keeps busy, where larger batches cure nothing.
	maxPlatformLoad = 1.05
	// Tight requests overtake a backlog, and workers follow it, so 1/backlogDivisor of it counts as delay.
	backlogDivisor = 32
	// A platform load of 0.5 counts as 0.25 ms and one of 1 as 4 ms, so the fastest host shares its traffic before it is saturated.
	fullLoadDelay, loadDelayExponent = 4 * time.Millisecond, 4
)

// workRate is the rate of arriving work, in workers, as of sampledAt.
type workRate struct {
	rate                   float64
	sampledAt, sampledWork time.Duration
}

// EstimateNeededWorkers returns how many workers the recent arrivals and the queue would occupy.
func (s *Stage) EstimateNeededWorkers(now time.Duration) float64 {
	return s.addBackgroundNeed(now, s.estimateArrivalRate(now)+float64(s.getSharedWork())/float64(needHorizon))
}

func (s *Stage) estimateArrivalRate(now time.Duration) float64 {
	return s.arrivals.update(now, s.totals.sumWork()-s.uncountedWork)
}

// update takes the running total of the work, and returns the rate.
func (r *workRate) update(now, work time.Duration) float64 {
	kept := math.Exp(-float64(max(now-r.sampledAt, 0)) / float64(needHorizon))
	*r = workRate{kept*r.rate + float64(work-r.sampledWork)/float64(needHorizon), now, work}
	return max(r.rate, 0)
}

// GetContinuedShare returns the share of the recent requests that had passed an earlier stage.
func (s *Stage) GetContinuedShare() float64 { return s.continuedShare }

// LacksWorker reports whether some request could run, but its pool has no worker in any state.
func (s *Stage) LacksWorker() bool {
	return !s.isHeld && slices.ContainsFunc(s.pools, func(pool *Pool) bool {
		return !slices.ContainsFunc(pool.workers, func(worker *Worker) bool { return !worker.isDraining }) && pool.hasQueued()
	})
}

// EstimateSharedNeed is EstimateNeededWorkers for slots that other stages could use. It includes those that looser batches
// leave ready for urgent ones. If half of the present workers stay idle whatever is queued, further ones would too.
func (s *Stage) EstimateSharedNeed(now time.Duration) float64 {
	if s.isHeld {
		return 0
	}
	needed := s.addBackgroundNeed(now, s.estimateArrivalRate(now)+float64(s.getSharedWork())/float64(sharedNeedHorizon))
	var workerCount, stoppedCount int
	for _, pool := range s.pools {
		if now < pool.keepsReadyUntil {
			needed += pool.computeMinReadyWorkers()
		}
		for _, worker := range pool.workers {
			workerCount++
			if len(worker.batches) == 0 && (worker.isPaused(now) || now < worker.failures.suspendedUntil) {
				stoppedCount++
			}
		}
	}
	if stoppedCount > 0 && 2*stoppedCount >= workerCount {
		return min(needed, float64(workerCount-stoppedCount+1))
	}
	return needed
}

// SetPlatformLoad reports how busy the stage's host is, where 1 is its limit. A batch costs the host two
// messages however many workers are idle, so this raises the price as their utilization does.
func (s *Stage) SetPlatformLoad(load float64) { s.platformLoad = min(load, maxPlatformLoad) }

// getSharedWork leaves out the queued work of restricted streams, which further workers must not run.
func (s *Stage) getSharedWork() time.Duration { return max(s.queuedWork-s.restrictedWork, 0) }

// EstimateCongestion expresses the shard's backlog and the load of its host as a delay, which senders add to that of its links.
func (s *Stage) EstimateCongestion() time.Duration {
	backlog := s.getSharedWork() / time.Duration(max(s.usableWorkers, 1))
	return backlog/backlogDivisor + scaleDuration(fullLoadDelay, math.Pow(s.platformLoad, loadDelayExponent))
}

// HasQueued reports whether any request or hedge waits for a batch.
func (s *Stage) HasQueued() bool { return slices.ContainsFunc(s.pools, (*Pool).hasQueued) }

// IsStarved reports whether some request waits for a pool without a usable worker.
func (s *Stage) IsStarved() bool {
	return slices.ContainsFunc(s.pools, func(pool *Pool) bool {
		return !slices.ContainsFunc(pool.workers, (*Worker).IsUsable) && pool.hasQueued()
	})
}

func (p *Pool) hasQueued() bool {
	return p.queue.Len() > 0 || slices.ContainsFunc(p.accounts, (*failureAccount).hasQueuedRequests)
}

// FindSpareWorker returns the matching worker that will be free first, or nil. It leaves a
// pool with a queue its last usable worker.
// A distant worker is returned only once no other is left, since its move takes long and gains little.
func (s *Stage) FindSpareWorker(matches func(*Worker) bool) *Worker {
	isNear := func(worker *Worker) bool { return !worker.isDistant() && !worker.isDraining }
	if slices.ContainsFunc(s.pools, func(pool *Pool) bool { return slices.ContainsFunc(pool.workers, isNear) }) {
		return s.findFirstFreeWorker(func(worker *Worker) bool { return isNear(worker) && matches(worker) })
	}
	return s.findFirstFreeWorker(matches)
}

func (s *Stage) findFirstFreeWorker(matches func(*Worker) bool) (spare *Worker) {
	for _, pool := range s.pools {
		for _, worker := range pool.workers {
			if worker.isDraining || spare != nil && worker.freeAt >= spare.freeAt || !matches(worker) {
				continue
			}
			if slices.ContainsFunc(pool.workers, func(other *Worker) bool { return other != worker && other.isUsable }) || !pool.hasQueued() {
				spare = worker
			}
		}
	}
	return spare
}

// IsAtRisk reports whether one trip may decide whether request, which is in a batch, is on time. The
// range of slack is divided by cellCount, since each cell of a batch takes a message of its own to save that trip.
// That stops at two minRoundTrip: a trip that is long because of the network, and not because of a busy machine, is worth its messages.
func (s *Stage) IsAtRisk(request *Request, cellCount int, minRoundTrip time.Duration) bool {
	slack, roundTrip := request.History.ResultSlack-s.selectBudget(request).laterFixedTime, s.medianLatency.value()
	maxSlack := riskRoundTrips * max(roundTrip/time.Duration(cellCount), min(roundTrip, 2*minRoundTrip))
	minSlack := -maxSlack / 4
	if linger.IsSlowNetwork(minRoundTrip) {
		maxSlack *= 2 // the shard's own report then also lingers for several round trips; see journal/checkpoint-path.md
	}
	return minSlack < slack && slack < maxSlack
}

// restoreHealth continues from what other shards, and this one earlier, have seen of w.
func (w *Worker) restoreHealth() {
	if w.Previous != nil {
		w.replica, w.excessLatency, w.retryPauses = w.Previous.replica, w.Previous.excessLatency, w.Previous.retryPauses
		w.restoreLaterReplicas(w.Previous)
		w.Previous = nil // or each epoch would keep all earlier ones in memory
	}
	if w.profile.IsWarm() {
		w.health.rampStep = min(max(w.health.rampStep, w.CompletedBatches), fullRamp)
	}
	w.failures.streak, w.failures.hasFailed = w.FailedBatches, w.FailedBatches > 0
}

// IsFreeBy reports whether the worker is expected to have no batch at the time at.
func (w *Worker) IsFreeBy(at time.Duration) bool {
	return len(w.batches) == 0 || w.lastBatch().expectedAt <= at && w.batches[0].escalation == escalationNone
}
