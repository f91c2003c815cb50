package quota

import "math"

const (
	// RandomRequests is what a slow stream exceeds its rate by from randomness alone.
	RandomRequests = 4
	// A stream saves up to savedPeriods of its unused reservation for bursts. burstRefill of the reserved
	// rate is saved in any case, or the savings of a stream at exactly that rate would be a random walk.
	savedPeriods = 10.0
	burstRefill  = 0.05
	// A stream's surplus is remembered for surplusPeriods. It is compared with surplusShare of the reserved traffic of that time.
	surplusPeriods = 3.0
	surplusShare   = 0.3
)

// Terms holds one gateway's part of a stream's reservation, in usual requests per second, and its deadline in seconds.
type Terms struct {
	// GuaranteedRate is the part of ReservedRate that the resources can serve.
	ReservedRate, GuaranteedRate, Deadline float64
}

// GetPeriod returns the seconds over which the reserved rate is a mean.
func (t Terms) GetPeriod() float64 { return max(t.Deadline, 1) }

func (t Terms) getBucketSize() float64 { return t.GuaranteedRate*t.Deadline + RandomRequests }

// Account gives a stream's requests their tiers at one gateway. Amounts are multiples of the stream's usual request.
type Account struct {
	// reservedUsed drains at the guaranteed rate, and burstUsed at what that leaves.
	reservedUsed, burstUsed float64
	// admitted is the recent admitted or reserved traffic, and surplus, over a longer time, its part beyond TierReserved.
	admitted, surplus float64
}

// Drain lets elapsedSeconds pass.
func (a *Account) Drain(elapsedSeconds float64, terms Terms) {
	used := a.reservedUsed - terms.GuaranteedRate*elapsedSeconds
	a.reservedUsed = max(used, 0)
	a.burstUsed = max(a.burstUsed+min(used, 0)-burstRefill*terms.GuaranteedRate*elapsedSeconds, 0)
	a.surplus *= math.Exp(-elapsedSeconds / (surplusPeriods * terms.GetPeriod()))
	a.admitted *= math.Exp(-elapsedSeconds / terms.GetPeriod())
}

// FitsBucket reports whether amount is reserved even without the part of the reservation that the stream has left unused.
func (a *Account) FitsBucket(terms Terms, amount float64) bool {
	return terms.GuaranteedRate > 0 && a.reservedUsed+amount <= terms.getBucketSize()
}

// SelectTier returns the first tier that amount fits. A burst is charged even if it is then refused, so that a flood soon becomes surplus.
func (a *Account) SelectTier(terms Terms, amount float64, mayUseSavings bool) Tier {
	periodAmount := terms.GuaranteedRate * terms.GetPeriod()
	switch {
	case a.FitsBucket(terms, amount):
		return TierReserved
	case !mayUseSavings:
		return TierSurplus
	case a.admitted+amount <= periodAmount:
		return TierReserved
	case a.burstUsed+amount <= savedPeriods*periodAmount:
		a.burstUsed += amount
		return TierBurst
	}
	return TierSurplus
}

// Charge counts a request that was admitted, or that was refused in TierReserved.
func (a *Account) Charge(terms Terms, tier Tier, amount float64) {
	a.admitted += amount
	if tier == TierReserved {
		a.reservedUsed = min(a.reservedUsed+amount, terms.getBucketSize())
	} else {
		a.surplus += amount
	}
}

// ComputeRank grows from 0 with the stream's recent traffic in a later tier, relative to its reservation. Streams that
// compete for a full queue are refused by rank, and so end up with surpluses in proportion to their reservations.
func (a *Account) ComputeRank(terms Terms, tier Tier) float64 {
	excess := a.surplus
	if tier == TierBurst { // this counts refused bursts too, so a flood outranks a peak from its start
		excess = a.burstUsed
	}
	return math.Log1p(excess / (surplusShare*terms.ReservedRate*(surplusPeriods*terms.GetPeriod()) + RandomRequests))
}
