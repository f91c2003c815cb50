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

// Terms holds one partition's part of a stream's reservation, in usual requests per second, and its deadline in seconds.
type Terms struct {
	// GuaranteedRate is the part of ReservedRate that the resources can serve.
	ReservedRate, GuaranteedRate, Deadline float64
	// MaxDebt is the amount by which gateways that admit at the same time can overdraw the bucket.
	MaxDebt float64
}

// GetPeriod returns the seconds over which the reserved rate is a mean.
func (t Terms) GetPeriod() float64 { return max(t.Deadline, 1) }

func (t Terms) getBucketSize() float64 { return t.GuaranteedRate*t.Deadline + RandomRequests }

// Account gives a stream's requests their tiers in one partition. Amounts are multiples of the stream's usual request.
type Account struct {
	// Reserved drains at the guaranteed rate, and Burst at what that leaves.
	Reserved, Burst float64
	// Admitted is the recent admitted or reserved traffic, and Surplus, over a longer time, its part beyond TierReserved.
	Admitted, Surplus float64
}

// Drain lets elapsedSeconds pass.
func (a *Account) Drain(elapsedSeconds float64, terms Terms) {
	used := a.Reserved - terms.GuaranteedRate*elapsedSeconds
	a.Reserved = max(used, 0)
	a.Burst = max(a.Burst+min(used, 0)-burstRefill*terms.GuaranteedRate*elapsedSeconds, 0)
	a.Surplus *= math.Exp(-elapsedSeconds / (surplusPeriods * terms.GetPeriod()))
	a.Admitted *= math.Exp(-elapsedSeconds / terms.GetPeriod())
}

// FollowTerms keeps a stream with recent surplus from gaining unused credit when its rate or deadline rises.
// Until it had filled the larger buckets, all of a flood would count as reserved.
// When they fall, any stream keeps as much unused credit as fits, and no debt from the larger buckets.
func (a *Account) FollowTerms(previous, next Terms) {
	resizeBucket := func(level, previousSize, size float64) float64 {
		switch {
		case size < previousSize:
			return min(max(level+size-previousSize, 0), size)
		case a.Surplus > RandomRequests:
			return level + size - previousSize
		}
		return level
	}
	previousAmount, amount := previous.GuaranteedRate*previous.GetPeriod(), next.GuaranteedRate*next.GetPeriod()
	a.Reserved = resizeBucket(a.Reserved, previous.getBucketSize(), next.getBucketSize())
	a.Burst = resizeBucket(a.Burst, savedPeriods*previousAmount, savedPeriods*amount)
	a.Admitted = resizeBucket(a.Admitted, previousAmount, amount)
}

// FitsBucket reports whether amount is reserved even without the part of the reservation that the stream has left unused.
func (a *Account) FitsBucket(terms Terms, amount float64) bool {
	return terms.GuaranteedRate > 0 && a.Reserved+amount <= terms.getBucketSize()
}

// SelectTier returns the first tier that amount fits.
func (a *Account) SelectTier(terms Terms, amount float64, mayUseSavings bool) Tier {
	periodAmount := terms.GuaranteedRate * terms.GetPeriod()
	switch {
	case a.FitsBucket(terms, amount):
		return TierReserved
	case !mayUseSavings:
		return TierSurplus
	case a.Admitted+amount <= periodAmount:
		return TierReserved
	case a.Burst+amount <= savedPeriods*periodAmount:
		return TierBurst
	}
	return TierSurplus
}

// ComputeCharge returns what a request adds to an Account. A refused one uses up its bucket too,
// or all of a flood would compete with the reserved requests and bursts of other streams.
func ComputeCharge(tier Tier, amount float64, isAdmitted bool) (charge Account) {
	switch {
	case tier == TierReserved:
		return Account{Reserved: amount, Admitted: amount}
	case isAdmitted:
		charge.Admitted, charge.Surplus = amount, amount
	}
	if tier == TierBurst {
		charge.Burst = amount
	}
	return charge
}

// Add adds charge weight times.
func (a *Account) Add(terms Terms, charge Account, weight float64) {
	a.Reserved = min(a.Reserved+weight*charge.Reserved, terms.getBucketSize()+terms.MaxDebt)
	a.Burst += weight * charge.Burst
	a.Admitted += weight * charge.Admitted
	a.Surplus += weight * charge.Surplus
}

// ComputeRank grows from 0 with the stream's recent traffic in a later tier, relative to its reservation. Streams that
// compete for a full queue are refused by rank, and so end up with surpluses in proportion to their reservations.
func (a *Account) ComputeRank(terms Terms, tier Tier) float64 {
	excess := a.Surplus
	if tier == TierBurst { // this counts refused bursts too, so a flood outranks a peak from its start
		excess = a.Burst
	}
	return math.Log1p(excess / (surplusShare*terms.ReservedRate*(surplusPeriods*terms.GetPeriod()) + RandomRequests))
}
