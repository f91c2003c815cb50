package admission

import (
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// Of the requests that the model finds infeasible, one per probeInterval is admitted, and at most
	// one in probeRefusals. A pessimistic model would otherwise never see the evidence that corrects it.
	probeInterval = time.Second
	probeRefusals = 10
)

// streamTerms holds a stream's reservation in one partition, and its maxRate in the whole cluster.
type streamTerms struct {
	quota.Terms
	maxRate, maxLimitDebt float64
	// share is that of one gateway, and grant is from the cell that provides its tables.
	share float64
	grant *wire.StreamGrant
}

func computeTerms(stream *pb.Stream, keyShare, shortfall float64, gatewayCount int) streamTerms {
	// Each gateway may admit two requests, and the traffic of two intervals, before it learns of those of the others.
	computeMaxDebt := func(rate float64) float64 { return 2 * (float64(gatewayCount-1) + rate*DemandInterval.Seconds()) }
	reservedRate := keyShare * stream.ReservedRate
	return streamTerms{
		Terms: quota.Terms{
			ReservedRate: reservedRate, GuaranteedRate: reservedRate * (1 - shortfall),
			Deadline: convertToSeconds(max(stream.DeadlineUs, 1)), MaxDebt: computeMaxDebt(reservedRate),
		},
		maxRate: stream.MaxRate, maxLimitDebt: computeMaxDebt(stream.MaxRate) + 1,
	}
}

// getLimitBucketSize returns the burst that a stream may send: one second of its maxRate.
func (t streamTerms) getLimitBucketSize() float64 { return max(t.maxRate, quota.RandomRequests) }

// accountLevels holds a stream's buckets, or what is to be added to them.
type accountLevels struct {
	// Account counts multiples of the stream's usual work.
	quota.Account
	// limit counts requests, and drains at max_rate.
	limit float64
}

func decodeLevels(a *wire.StreamAccount) accountLevels {
	return accountLevels{
		quota.Account{Reserved: float64(a.Reserved), Burst: float64(a.Burst), Admitted: float64(a.Admitted), Surplus: float64(a.Surplus)}, float64(a.Limit),
	}
}

func decodeCharges(d *wire.StreamDemand) accountLevels {
	return accountLevels{
		quota.Account{Reserved: float64(d.Reserved), Burst: float64(d.Burst), Admitted: float64(d.Admitted), Surplus: float64(d.Surplus)}, float64(d.Limit),
	}
}

func (l *accountLevels) drain(elapsedSeconds float64, terms streamTerms) {
	l.Drain(elapsedSeconds, terms.Terms)
	// The first term applies a lowered max_rate.
	l.limit = max(min(l.limit, terms.getLimitBucketSize()+terms.maxLimitDebt)-terms.maxRate*elapsedSeconds, 0)
}

func (l *accountLevels) add(terms streamTerms, charges accountLevels, reservationWeight, limitWeight float64) {
	l.Add(terms.Terms, charges.Account, reservationWeight)
	l.limit += limitWeight * charges.limit
}

func (l *accountLevels) raiseTo(other accountLevels) {
	l.Reserved, l.Burst, l.limit = max(l.Reserved, other.Reserved), max(l.Burst, other.Burst), max(l.limit, other.limit)
	l.Admitted, l.Surplus = max(l.Admitted, other.Admitted), max(l.Surplus, other.Surplus)
}

// streamAccount is a gateway's copy of a sharedAccount. Each of its own requests that the
// sharedAccount does not include yet counts 1/share times, for those of the other gateways.
type streamAccount struct {
	accountLevels
	drainedAt time.Duration
	// settled is the last sharedAccount, from a Demand of settledAt. unsettledCount requests have been charged since.
	settled        *wire.StreamAccount
	settledAt      time.Duration
	unsettledCount float64

	// offer is part of the next Demand for the tables, or nil. One has had StageWork at workSentAt.
	offer      *wire.StreamDemand
	workSentAt time.Duration

	stream    uint32
	route     route.Set
	usualWork usualWork
}

func (a *streamAccount) followRoute(stages route.Set) {
	if a.route != stages {
		a.route, a.usualWork = stages, usualWork{}
	}
}

// followMeasurement discards, once, a usual work that consists of predictions from before the stream was measured.
// It keeps a mean over many requests that the recent ones confirm, since that is more precise than a new one.
func (a *streamAccount) followMeasurement(isMeasured bool) {
	if isMeasured && !a.usualWork.isMeasured {
		if a.usualWork.isUnusual() || a.usualWork.count < 2*meanSampleCount {
			a.usualWork = usualWork{}
		}
		a.usualWork.isMeasured = true
	}
}

// addUnsettled charges requestCount requests. The first counts only once against the reservation, since it shows no rise of the traffic.
func (a *streamAccount) addUnsettled(terms streamTerms, charges accountLevels, requestCount float64) {
	weight := 1 / terms.share
	reservationWeight := weight
	if a.unsettledCount == 0 && requestCount > 0 {
		reservationWeight -= (weight - 1) / requestCount
	}
	a.add(terms, charges, reservationWeight, weight)
	a.unsettledCount += requestCount
}

func (a *streamAccount) chargeReservation(terms streamTerms, charge quota.Account) {
	a.addUnsettled(terms, accountLevels{Account: charge}, 1)
	a.offer.Reserved += float32(charge.Reserved)
	a.offer.Burst += float32(charge.Burst)
	a.offer.Admitted += float32(charge.Admitted)
	a.offer.Surplus += float32(charge.Surplus)
}

// checkRateLimit reports whether max_rate leaves room for a request.
func (a *streamAccount) checkRateLimit(terms streamTerms) bool {
	hasRoom := a.limit < terms.getLimitBucketSize()
	a.offer.IsRateLimited = a.offer.IsRateLimited || !hasRoom
	return hasRoom
}

func (a *streamAccount) chargeRateLimit(terms streamTerms) {
	if terms.maxRate > 0 {
		a.limit += 1 / terms.share
		a.offer.Limit++
	}
}

// selectKind withholds an unused reservation from a stream with unusual requests, and during a shortage.
func (a *streamAccount) selectKind(terms streamTerms, amount float64) wire.AdmissionKind {
	mayUseSavings := !a.usualWork.isUnusual() && terms.grant.GetReservationShortfall() == 0
	return wire.AdmissionKind(a.SelectTier(terms.Terms, amount, mayUseSavings))
}

// describeClaim takes the time that the request can wait in all, and still be on time.
func (a *streamAccount) describeClaim(terms streamTerms, tier quota.Tier, amount float64, spareTime time.Duration) claim {
	described := claim{tier: tier, amount: amount, correction: 1, maxWait: max(maxLimitShare*spareTime.Seconds(), minimumWork)}
	described.fitsBucket = tier == quota.TierReserved && a.FitsBucket(terms.Terms, amount)
	if described.fitsBucket && terms.grant.GetReservationShortfall() == 0 {
		described.guaranteedWait = min(described.maxWait, terms.Deadline)
	}
	if levels := terms.grant.GetCorrections(); int(tier) < len(levels) {
		described.correction = math.Exp(float64(levels[tier]))
	}
	if tier != quota.TierReserved {
		described.rank = a.ComputeRank(terms.Terms, tier)
		if a.usualWork.isUnusual() {
			described.correction *= unusualWaitFactor
		}
	}
	return described
}

// cellStream holds what follows from a stream's outcomes in one cell, whose hosts may be slower than those of the others.
type cellStream struct {
	// grant is nil while all of its values are 0.
	grant *wire.StreamGrant
	// latenessUsed is a leaky bucket that drains at the gateway's share of grant.LatenessRate.
	// Resends have their own, so that new requests do not keep them in doubt.
	latenessUsed, resendLatenessUsed float64
	drainedAt                        time.Duration

	infeasibleCount   int // since firstInfeasibleAt
	firstInfeasibleAt time.Duration
	// hasProbeCredit means that a probe was on time since the last isProbeDue. A sparse stream then needs no refusals for its next one.
	hasProbeCredit bool
}

func (s *cellStream) getLatenessBucket(isResend bool) *float64 {
	if isResend {
		return &s.resendLatenessUsed
	}
	return &s.latenessUsed
}

// checkLatenessLimit reports whether the limit, if any, leaves room for a request at a gateway with share of the stream.
func (s *cellStream) checkLatenessLimit(now time.Duration, share float64, isResend bool) bool {
	cellRate := float64(s.grant.GetLatenessRate())
	if cellRate == 0 {
		return true
	}
	rate := min(max(share*cellRate, minGatewayLatenessRate), cellRate)
	size := rate * trialDuration.Seconds()
	for _, bucket := range [...]*float64{&s.latenessUsed, &s.resendLatenessUsed} {
		*bucket = max(min(*bucket, size+1)-rate*max(now-s.drainedAt, 0).Seconds(), 0)
	}
	s.drainedAt = max(now, s.drainedAt)
	return *s.getLatenessBucket(isResend) <= size
}

func (s *cellStream) chargeLatenessLimit(isResend bool) {
	if s.grant.GetLatenessRate() > 0 {
		*s.getLatenessBucket(isResend)++
	}
}

// isProbeDue counts a request that the model finds infeasible.
func (s *cellStream) isProbeDue(now time.Duration) bool {
	if s.hasProbeCredit {
		s.hasProbeCredit = false
		return true
	}
	if s.infeasibleCount++; s.infeasibleCount == 1 {
		s.firstInfeasibleAt = now
	}
	if s.infeasibleCount < probeRefusals || now-s.firstInfeasibleAt < probeInterval {
		return false
	}
	s.infeasibleCount = 0
	return true
}
