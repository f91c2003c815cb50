package scheduler

import "time"

// A request of TierSurplus is deferred by surplusDeferralFactor times as much as one of TierBurst.
const surplusDeferralFactor = 4

// TierLoad describes the queued requests of one tier. Work is their predicted item cost.
type TierLoad struct {
	Count int64
	Work  time.Duration
}

func (l *TierLoad) add(sign int64, other TierLoad) {
	l.Count += sign * other.Count
	l.Work += time.Duration(sign) * other.Work
}

// queuedSurplus counts the requests beyond TierReserved that wait for a batch.
type queuedSurplus struct {
	tiers       [TierCount]TierLoad
	streamTiers [][TierCount]TierLoad
}

// add takes a sign of 1 for a request that enters a queue, and -1 for one that leaves it.
func (s *queuedSurplus) add(sign int64, request *Request) {
	if request.Tier != TierReserved {
		s.tiers[request.Tier].add(sign, TierLoad{1, request.cost})
		s.getStream(request.Stream)[request.Tier].add(sign, TierLoad{1, request.cost})
	}
}

func (s *queuedSurplus) getStream(stream int) *[TierCount]TierLoad {
	if missingCount := stream + 1 - len(s.streamTiers); missingCount > 0 {
		s.streamTiers = append(s.streamTiers, make([][TierCount]TierLoad, missingCount)...)
	}
	return &s.streamTiers[stream]
}

// computeDeferral orders a request beyond its reservation later by the time that its stream's queued surplus needs, so a
// flood waits behind everyone and a small burst behind no one. A deferred request runs out of slack, and
// moves to the late queue, while the reserved requests beside it still have that much left.
func (q *deadlineQueue) computeDeferral(request *Request, slack time.Duration) time.Duration {
	if request.Tier == TierReserved {
		return 0
	}
	stage := q.pool.stage
	queued := stage.surplus.getStream(request.Stream)
	backlog := (queued[TierBurst].Work + queued[TierSurplus].Work - request.cost) / time.Duration(max(stage.usableWorkers, 1))
	if request.Tier == TierBurst {
		return max(min(backlog, slack/2, q.plan.EfficientSlack), 0)
	}
	return max(min(surplusDeferralFactor*backlog, request.History.TotalTime/2), 0)
}

// countSpareRoots returns how many square roots of its workers the tightest class gets in addition.
// Its reserved requests get more behind a backlog of later tiers, which leaves no worker idle.
func (q *deadlineQueue) countSpareRoots() float64 {
	stage := q.pool.stage
	backlog := (stage.surplus.tiers[TierBurst].Work + stage.surplus.tiers[TierSurplus].Work) / time.Duration(max(stage.usableWorkers, 1))
	if q.plan.UrgentClass != noClass && stage.classes[q.plan.UrgentClass].reservedWork > 0 && backlog > q.plan.MaxBlockingTime {
		return 2
	}
	return 1
}
