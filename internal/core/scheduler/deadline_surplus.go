package scheduler

import (
	"time"

	"example.com/vireo/internal/core/quota"
)

const (
	// A request is deferred by deferralFactor times its stream's backlog. In an overload, surplus is deferred by its square.
	deferralFactor = 4
	// It was accepted, so it is deferred by at most 1/deferralDivisor of its deadline, or twice that as surplus in an overload.
	deferralDivisor = 4
)

// TierLoad describes the queued requests of one tier. Work is their predicted item cost.
type TierLoad struct {
	Count int64
	Work  time.Duration
}

func (l *TierLoad) add(sign int64, other TierLoad) {
	l.Count += sign * other.Count
	l.Work += time.Duration(sign) * other.Work
}

// queuedSurplus counts the requests beyond quota.TierReserved that wait for a batch.
type queuedSurplus struct {
	tiers       [quota.TierCount]TierLoad
	streamTiers [][quota.TierCount]TierLoad
}

// add takes a sign of 1 for a request that enters a queue, and -1 for one that leaves it.
func (s *queuedSurplus) add(sign int64, request *Request) {
	if request.Tier != quota.TierReserved {
		s.tiers[request.Tier].add(sign, TierLoad{1, request.cost})
		s.getStream(request.Stream)[request.Tier].add(sign, TierLoad{1, request.cost})
	}
}

func (s *queuedSurplus) getStream(stream int) *[quota.TierCount]TierLoad {
	if missingCount := stream + 1 - len(s.streamTiers); missingCount > 0 {
		s.streamTiers = append(s.streamTiers, make([][quota.TierCount]TierLoad, missingCount)...)
	}
	return &s.streamTiers[stream]
}

// computeDeferral orders a request beyond its reservation later, in proportion to the time that its stream's queued bursts
// and surplus need. So a flood waits behind everyone, and a small burst behind no one. A peak that fits
// the fleet may need all of its slack, so bursts are deferred only once admission has found an overload.
func (q *deadlineQueue) computeDeferral(request *Request) time.Duration {
	if request.Tier == quota.TierReserved || (request.Tier == quota.TierBurst && !q.isOverloaded) {
		return 0
	}
	queued := sumLaterTiers(q.pool.stage.surplus.getStream(request.Stream))
	queued.add(-1, TierLoad{1, request.cost})
	deferral := deferralFactor * max(q.estimateServiceTime(queued), 0)
	limit := max(request.History.TotalTime, 0) / deferralDivisor
	if q.isOverloaded && request.Tier == quota.TierSurplus {
		return min(deferralFactor*deferral, 2*limit)
	}
	return min(deferral, limit)
}

// assignDeferral is computeDeferral, except that a stream's deferral falls by at most half of the time that passes.
// While its backlog shrinks, its new requests would otherwise overtake the accepted ones until those are late.
func (q *deadlineQueue) assignDeferral(now time.Duration, request *Request) time.Duration {
	if request.Tier == quota.TierReserved {
		return 0
	}
	if missingCount := request.Stream + 1 - len(q.deferralBases); missingCount > 0 {
		q.deferralBases = append(q.deferralBases, make([][quota.TierCount]time.Duration, missingCount)...)
	}
	base := &q.deferralBases[request.Stream][request.Tier]
	if q.pool.stage.surplus.getStream(request.Stream)[request.Tier].Count <= 1 { // request is the only one
		*base = 0
	}
	*base = max(*base, now/2+q.computeDeferral(request))
	return *base - now/2
}

// followOverload orders the waiting requests anew at the start and the end of an overload.
// The backlog that caused it would otherwise stay ahead of the reserved requests.
func (q *deadlineQueue) followOverload(now time.Duration) {
	if q.isOverloaded != q.plan.chain.OverloadedStages.Contains(q.pool.stage.index) {
		q.isOverloaded = !q.isOverloaded
		clear(q.deferralBases)
		q.waiting.updateDeferrals(func(request *Request) time.Duration { return q.assignDeferral(now, request) })
	}
}

func sumLaterTiers(tiers *[quota.TierCount]TierLoad) TierLoad {
	sum := tiers[quota.TierBurst]
	sum.add(1, tiers[quota.TierSurplus])
	return sum
}

// estimateServiceTime returns the time that all workers need for load in full batches.
func (q *deadlineQueue) estimateServiceTime(load TierLoad) time.Duration {
	return q.pool.stage.estimateWork(load) / time.Duration(max(q.pool.stage.usableWorkers, 1))
}

// estimateWork returns the time that one worker needs for load in full batches.
func (s *Stage) estimateWork(load TierLoad) time.Duration {
	return load.Work + time.Duration(load.Count)*s.plan.batchCost/time.Duration(s.maxBatch)
}

// countSpareRoots returns how many square roots of its workers the tightest class gets in addition.
// Its reserved requests get more behind a backlog of later tiers, which leaves no worker idle.
func (q *deadlineQueue) countSpareRoots() float64 {
	stage := q.pool.stage
	backlog := q.estimateServiceTime(sumLaterTiers(&stage.surplus.tiers))
	if q.plan.UrgentClass != noClass && stage.classes[q.plan.UrgentClass].reservedWork > 0 && backlog > q.plan.MaxBlockingTime {
		return 2
	}
	return 1
}
