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
	rateLimitSeconds = 1.0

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
	// latenessUsed is one that drains at this gateway's share of latenessRate, the last that a Grant listed.
	// Resends have their own, so that new requests do not keep them in doubt.
	latenessUsed, resendLatenessUsed, latenessRate float64
	// The next fields count multiples of usualWork. reservedUsed drains at the guaranteed rate, and burstUsed at what that leaves.
	reservedUsed, burstUsed float64
	// admitted is the recent admitted or reserved traffic, and surplus, over a longer time, its part beyond scheduler.TierReserved.
	admitted, surplus float64
	drainedAt         time.Duration
	usualWork         usualWork

	// offer is part of the Demand with offerSequence.
	offer         *wire.StreamDemand
	offerSequence uint64

	infeasibleCount   int // since firstInfeasibleAt
	firstInfeasibleAt time.Duration
}

// streamSettings holds one gateway's part of a stream's rates, per second, and its deadline in seconds.
// guaranteedRate is the part of reservedRate that the fleet can serve.
type streamSettings struct {
	reservedRate, guaranteedRate, maxRate, latenessRate, deadline float64
}

// getTimeUnit returns the seconds over which the reserved rate is a mean.
func (s streamSettings) getTimeUnit() float64 { return max(s.deadline, 1) }

// getReservedBucketSize returns the limit of streamAccount.reservedUsed.
func (s streamSettings) getReservedBucketSize() float64 {
	return s.guaranteedRate*s.deadline + randomRequests
}

// getMaxRateBucketSize returns the limit of streamAccount.limitUsed.
func (s streamSettings) getMaxRateBucketSize() float64 {
	return max(s.maxRate*rateLimitSeconds, randomRequests)
}

// getLatenessBucketSize returns the limit of streamAccount.latenessUsed.
func (s streamSettings) getLatenessBucketSize() float64 {
	return s.latenessRate * trialDuration.Seconds()
}

// getSurplusSeconds returns the time constant of streamAccount.surplus.
func (s streamSettings) getSurplusSeconds() float64 { return surplusDeadlines * s.getTimeUnit() }

// forgetIdleLimit drops a latenessRate that the leader has dropped too. No Grant lists an idle stream.
func (a *streamAccount) forgetIdleLimit(now time.Duration) {
	if now-a.drainedAt > latenessIdleTimeout {
		a.latenessRate = 0
	}
}

func (a *streamAccount) getSettings(stream *pb.Stream, defaultShare float64) streamSettings {
	share := cmp.Or(float64(a.grant.GetShare()), defaultShare)
	latenessRate := min(max(share*a.latenessRate, minGatewayLatenessRate), a.latenessRate)
	return streamSettings{
		reservedRate: share * stream.ReservedRate, guaranteedRate: share * stream.ReservedRate * float64(1-a.grant.GetReservationShortfall()),
		maxRate: share * stream.MaxRate, latenessRate: latenessRate, deadline: convertToSeconds(max(stream.DeadlineUs, 1)),
	}
}

func (a *streamAccount) drain(now time.Duration, settings streamSettings) {
	elapsed := max(now-a.drainedAt, 0).Seconds()
	used := a.reservedUsed - settings.guaranteedRate*elapsed
	a.reservedUsed, a.burstUsed = max(used, 0), max(a.burstUsed+min(used, 0)-burstRefill*settings.guaranteedRate*elapsed, 0)
	a.limitUsed = max(min(a.limitUsed, settings.getMaxRateBucketSize()+1)-settings.maxRate*elapsed, 0)
	for _, bucket := range [...]*float64{&a.latenessUsed, &a.resendLatenessUsed} {
		*bucket = max(min(*bucket, settings.getLatenessBucketSize()+1)-settings.latenessRate*elapsed, 0)
	}
	a.surplus *= computeDecay(elapsed, settings.getSurplusSeconds())
	a.admitted *= computeDecay(elapsed, settings.getTimeUnit())
	a.drainedAt = max(now, a.drainedAt)
}

// recordOffer adds a request of the stream at index to demand, and returns its work in multiples of usualWork.
func (a *streamAccount) recordOffer(index int, cost *prediction, demand *wire.Demand) (amount float64) {
	if a.offerSequence != demand.Sequence {
		a.offer = &wire.StreamDemand{Stream: uint32(index), LatenessRate: float32(a.latenessRate), StageWork: make([]float32, cost.route.Last()+1)}
		a.offerSequence, demand.Streams = demand.Sequence, append(demand.Streams, a.offer)
	}
	a.offer.Requests++
	if !cost.isWarm || a.usualWork.count == 0 {
		return 1
	}
	amount = a.usualWork.computeAmount(cost)
	a.offer.UsualRequests += float32(amount)
	for stage := range a.offer.StageWork {
		a.offer.StageWork[stage] += float32(cost.work[stage])
	}
	return amount
}

// selectKind returns the first tier that a request of amount fits. A burst is charged even if it is then refused,
// so that a flood soon becomes surplus. An unused reservation is not available to a stream with unusual requests.
func (a *streamAccount) selectKind(settings streamSettings, amount float64) wire.AdmissionKind {
	unitAmount := settings.guaranteedRate * settings.getTimeUnit()
	switch {
	case settings.guaranteedRate > 0 && a.reservedUsed+amount <= settings.getReservedBucketSize():
		return wire.AdmissionKind_ADMISSION_KIND_RESERVED
	case a.usualWork.isUnusual() || a.grant.GetReservationShortfall() > 0:
		return wire.AdmissionKind_ADMISSION_KIND_SURPLUS
	case a.admitted+amount <= unitAmount:
		return wire.AdmissionKind_ADMISSION_KIND_RESERVED
	case a.burstUsed+amount <= savedDeadlines*unitAmount:
		a.burstUsed += amount
		return wire.AdmissionKind_ADMISSION_KIND_BURST
	}
	return wire.AdmissionKind_ADMISSION_KIND_SURPLUS
}

func (a *streamAccount) isRateLimited(settings streamSettings) bool {
	return settings.maxRate > 0 && a.limitUsed >= settings.getMaxRateBucketSize()
}

func (a *streamAccount) getLatenessBucket(isResend bool) *float64 {
	if isResend {
		return &a.resendLatenessUsed
	}
	return &a.latenessUsed
}

func (a *streamAccount) isLimitedByLateness(settings streamSettings, isResend bool) bool {
	return settings.latenessRate > 0 && *a.getLatenessBucket(isResend) > settings.getLatenessBucketSize()
}

// describeClaim ranks surplus relative to the reservation. Streams that compete for a
// full queue therefore end up with surpluses in proportion to their reservations.
func (a *streamAccount) describeClaim(settings streamSettings, tier scheduler.Tier, amount float64) claim {
	described := claim{tier: tier, amount: amount, correction: 1}
	described.fitsBucket = tier == scheduler.TierReserved && a.reservedUsed+amount <= settings.getReservedBucketSize()
	if described.fitsBucket && a.grant.GetReservationShortfall() == 0 {
		described.guaranteedWait = settings.deadline
	}
	if levels := a.grant.GetCorrections(); int(tier) < len(levels) {
		described.correction = math.Exp(float64(levels[tier]))
	}
	if tier != scheduler.TierReserved {
		excess := a.surplus
		if tier == scheduler.TierBurst { // this counts refused bursts too, so a flood outranks a peak from its start
			excess = a.burstUsed
		}
		described.rank = math.Log1p(excess / (surplusShare*settings.reservedRate*settings.getSurplusSeconds() + randomRequests))
		if a.usualWork.isUnusual() {
			described.correction *= unusualWaitFactor
		}
	}
	return described
}

// charge counts an admitted request.
func (a *streamAccount) charge(settings streamSettings, tier scheduler.Tier, cost *prediction, amount float64, isResend bool) {
	if cost.isWarm {
		a.usualWork.add(cost, settings.reservedRate)
	}
	if settings.maxRate > 0 {
		a.limitUsed++
	}
	if settings.latenessRate > 0 {
		*a.getLatenessBucket(isResend)++
	}
	a.chargeReservation(settings, tier, amount)
}

func (a *streamAccount) chargeReservation(settings streamSettings, tier scheduler.Tier, amount float64) {
	a.admitted += amount
	if tier == scheduler.TierReserved {
		a.reservedUsed = min(a.reservedUsed+amount, settings.getReservedBucketSize())
	} else {
		a.surplus += amount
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
