package admission

import (
	"cmp"
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// randomRequests is what a slow stream exceeds its rate by from randomness alone.
	randomRequests = 4
	// rateLimitSeconds of its max_rate is the burst that a stream may send.
	rateLimitSeconds = 0.04
	// usualWorkSeconds of reserved traffic define a stream's usual request.
	usualWorkSeconds = 600
	// A request moves that mean as one of at most maxUsualRatio times the usual work does.
	maxUsualRatio = 4

	// Of the requests that the model finds infeasible, one per probeInterval is admitted, and at most
	// one in probeRefusals. A pessimistic model would otherwise never see the evidence that corrects it.
	probeInterval = time.Second
	probeRefusals = 10
)

// streamAccount is what one gateway knows about one stream.
type streamAccount struct {
	// grant is nil until a Grant lists the stream.
	grant *wire.StreamGrant

	// limitUsed is a leaky bucket of requests that drains at max_rate.
	limitUsed float64
	// The next fields count multiples of usualWork. reservedUsed drains at the guaranteed rate, and burstUsed at what that leaves.
	reservedUsed, burstUsed float64
	// surplus and surge are the recent and the latest admitted traffic that did not fit reservedUsed.
	surplus, surge float64
	// reserved is the admitted reserved traffic of the last recentWorkTime.
	reserved float64
	// offered decays like surge, and includes refused requests.
	offered   float64
	drainedAt time.Duration
	// usualWork is the mean over usualCount requests.
	usualWork, usualCount float64

	// offer is part of the Demand with offerSequence.
	offer         *wire.StreamDemand
	offerSequence uint64

	infeasibleCount   int // since firstInfeasibleAt
	firstInfeasibleAt time.Duration
}

// streamSettings holds one gateway's part of a stream's rates, per second, and its deadline in seconds.
// guaranteedRate is the part of reservedRate that the fleet can serve.
type streamSettings struct {
	reservedRate, guaranteedRate, maxRate, deadline float64
}

// getSurplusSeconds returns the time constant of streamAccount.surplus.
func (s streamSettings) getSurplusSeconds() float64 { return surplusDeadlines * max(s.deadline, 1) }

func (a *streamAccount) getSettings(stream *pb.Stream, defaultShare float64) streamSettings {
	share := cmp.Or(float64(a.grant.GetShare()), defaultShare)
	return streamSettings{
		reservedRate: share * stream.ReservedRate, guaranteedRate: share * stream.ReservedRate * float64(1-a.grant.GetReservationShortfall()),
		maxRate: share * stream.MaxRate, deadline: convertToSeconds(max(stream.DeadlineUs, 1)),
	}
}

func (a *streamAccount) drain(now time.Duration, settings streamSettings) {
	elapsed := max(now-a.drainedAt, 0).Seconds()
	used := a.reservedUsed - settings.guaranteedRate*elapsed
	a.reservedUsed, a.burstUsed = max(used, 0), max(a.burstUsed+min(used, 0)-burstRefill*settings.guaranteedRate*elapsed, 0)
	a.limitUsed = max(a.limitUsed-settings.maxRate*elapsed, 0)
	a.surplus *= computeDecay(elapsed, settings.getSurplusSeconds())
	kept := computeDecay(elapsed, surgeDeadlineShare*settings.deadline)
	a.surge, a.offered = kept*a.surge, kept*a.offered
	a.reserved *= computeDecay(elapsed, recentWorkTime.Seconds())
	a.drainedAt = max(now, a.drainedAt)
}

// recordOffer adds a request of the stream at index to demand, and returns its work in multiples of usualWork.
func (a *streamAccount) recordOffer(index int, cost *prediction, demand *wire.Demand) (amount float64) {
	if a.offerSequence != demand.Sequence {
		a.offer = &wire.StreamDemand{Stream: uint32(index), StageWork: make([]float32, cost.route.Last()+1)}
		a.offerSequence, demand.Streams = demand.Sequence, append(demand.Streams, a.offer)
	}
	a.offer.Requests++
	if !cost.isWarm || a.usualWork == 0 {
		return 1
	}
	amount = max(cost.totalWork, minimumWork) / a.usualWork
	a.offered += amount
	a.offer.UsualRequests += float32(amount)
	for stage := range a.offer.StageWork {
		a.offer.StageWork[stage] += float32(cost.work[stage])
	}
	return amount
}

// selectKind returns the first bucket that a request of amount fits. A burst is charged
// even if it is then refused, so that a flood soon becomes surplus.
func (a *streamAccount) selectKind(settings streamSettings, amount float64) wire.AdmissionKind {
	rate := settings.guaranteedRate
	switch {
	case rate > 0 && a.reservedUsed+amount <= rate*settings.deadline+randomRequests:
		return wire.AdmissionKind_ADMISSION_KIND_RESERVED
	case a.burstUsed+amount <= rate*savedDeadlines*max(settings.deadline, 1) && a.grant.GetReservationShortfall() == 0:
		a.burstUsed += amount
		return wire.AdmissionKind_ADMISSION_KIND_BURST
	}
	return wire.AdmissionKind_ADMISSION_KIND_SURPLUS
}

func (a *streamAccount) isRateLimited(settings streamSettings) bool {
	return settings.maxRate > 0 && a.limitUsed >= settings.maxRate*rateLimitSeconds+randomRequests
}

// describeClaim ranks surplus relative to the reservation. Streams that compete for a
// full queue therefore end up with surpluses in proportion to their reservations.
func (a *streamAccount) describeClaim(settings streamSettings, tier scheduler.Tier, amount float64) claim {
	described := claim{tier: tier, correction: 1}
	if tier == scheduler.TierReserved && a.grant.GetReservationShortfall() == 0 {
		described.guaranteedWait = settings.deadline
	}
	if levels := a.grant.GetCorrections(); int(tier) < len(levels) {
		described.correction = math.Exp(float64(levels[tier]))
	}
	if tier != scheduler.TierReserved {
		described.surge, described.reservedRate = a.surge/amount, a.reserved/amount/recentWorkTime.Seconds()
		described.offeredRate = a.offered / amount / (surgeDeadlineShare * settings.deadline)
		described.rank = math.Log1p(a.surplus / (surplusShare*settings.reservedRate*settings.getSurplusSeconds() + randomRequests))
	}
	return described
}

// charge counts an admitted request.
func (a *streamAccount) charge(settings streamSettings, tier scheduler.Tier, cost *prediction, amount float64) {
	if cost.isWarm {
		a.usualCount = min(a.usualCount+1, max(settings.reservedRate, 1)*usualWorkSeconds)
		a.usualWork += (cost.totalWork*min(maxUsualRatio/amount, 1) - a.usualWork) / a.usualCount
	}
	if settings.maxRate > 0 {
		a.limitUsed++
	}
	if tier == scheduler.TierReserved {
		a.reservedUsed += amount
		a.reserved += amount
	} else {
		a.surplus += amount
		a.surge += amount
	}
}

// isProbeDue counts a request that the model finds infeasible.
func (a *streamAccount) isProbeDue(now time.Duration) bool {
	if a.infeasibleCount++; a.infeasibleCount == 1 {
		a.firstInfeasibleAt = now
	}
	if a.infeasibleCount < probeRefusals || now-a.firstInfeasibleAt < probeInterval {
		return false
	}
	a.infeasibleCount = 0
	return true
}
