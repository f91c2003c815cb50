package admission

import (
	"cmp"
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

const (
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
	// reservation counts multiples of usualWork.
	reservation quota.Account
	drainedAt   time.Duration
	usualWork   usualWork

	// offer is part of the Demand with offerSequence.
	offer         *wire.StreamDemand
	offerSequence uint64

	infeasibleCount   int // since firstInfeasibleAt
	firstInfeasibleAt time.Duration
}

// streamSettings holds one gateway's part of a stream's rates, per second.
type streamSettings struct {
	quota.Terms
	maxRate, latenessRate float64
}

// getMaxRateBucketSize returns the limit of streamAccount.limitUsed.
func (s streamSettings) getMaxRateBucketSize() float64 {
	return max(s.maxRate*rateLimitSeconds, quota.RandomRequests)
}

// getLatenessBucketSize returns the limit of streamAccount.latenessUsed.
func (s streamSettings) getLatenessBucketSize() float64 {
	return s.latenessRate * trialDuration.Seconds()
}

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
		Terms: quota.Terms{
			ReservedRate: share * stream.ReservedRate, GuaranteedRate: share * stream.ReservedRate * float64(1-a.grant.GetReservationShortfall()),
			Deadline: convertToSeconds(max(stream.DeadlineUs, 1)),
		},
		maxRate: share * stream.MaxRate, latenessRate: latenessRate,
	}
}

func (a *streamAccount) drain(now time.Duration, settings streamSettings) {
	elapsed := max(now-a.drainedAt, 0).Seconds()
	a.reservation.Drain(elapsed, settings.Terms)
	a.limitUsed = max(min(a.limitUsed, settings.getMaxRateBucketSize()+1)-settings.maxRate*elapsed, 0)
	for _, bucket := range [...]*float64{&a.latenessUsed, &a.resendLatenessUsed} {
		*bucket = max(min(*bucket, settings.getLatenessBucketSize()+1)-settings.latenessRate*elapsed, 0)
	}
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

// selectKind withholds an unused reservation from a stream with unusual requests, and during a shortage.
func (a *streamAccount) selectKind(settings streamSettings, amount float64) wire.AdmissionKind {
	mayUseSavings := !a.usualWork.isUnusual() && a.grant.GetReservationShortfall() == 0
	return wire.AdmissionKind(a.reservation.SelectTier(settings.Terms, amount, mayUseSavings))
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

func (a *streamAccount) describeClaim(settings streamSettings, tier quota.Tier, amount float64) claim {
	described := claim{tier: tier, amount: amount, correction: 1}
	described.fitsBucket = tier == quota.TierReserved && a.reservation.FitsBucket(settings.Terms, amount)
	if described.fitsBucket && a.grant.GetReservationShortfall() == 0 {
		described.guaranteedWait = settings.Deadline
	}
	if levels := a.grant.GetCorrections(); int(tier) < len(levels) {
		described.correction = math.Exp(float64(levels[tier]))
	}
	if tier != quota.TierReserved {
		described.rank = a.reservation.ComputeRank(settings.Terms, tier)
		if a.usualWork.isUnusual() {
			described.correction *= unusualWaitFactor
		}
	}
	return described
}

// charge counts an admitted request.
func (a *streamAccount) charge(settings streamSettings, tier quota.Tier, cost *prediction, amount float64, isResend bool) {
	if cost.isWarm {
		a.usualWork.add(cost, settings.ReservedRate)
	}
	if settings.maxRate > 0 {
		a.limitUsed++
	}
	if settings.latenessRate > 0 {
		*a.getLatenessBucket(isResend)++
	}
	a.reservation.Charge(settings.Terms, tier, amount)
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
