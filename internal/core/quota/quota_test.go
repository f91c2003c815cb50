package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testInterval  = 100 * time.Millisecond
	testDeadline  = 150 * time.Millisecond
	testMissShare = 0.003
)

// runResource gives resource 100 requests of tier per interval, of which computeMissShare miss, and returns the last limit.
func runResource(resource *Resource, duration time.Duration, tier Tier, computeMissShare func(usableShare float64) float64) Limit {
	limit := resource.Update(0, testMissShare)
	for range duration / testInterval {
		resource.Record(tier, testDeadline, Outcomes{Requests: 100, Misses: 100 * computeMissShare(limit.Shares[tier])})
		limit = resource.Update(testInterval, testMissShare)
	}
	return limit
}

func missAll(float64) float64  { return 1 }
func missNone(float64) float64 { return 0 }

func TestShareSettlesWhereTheMissesStart(t *testing.T) {
	var resource Resource
	missAbove := func(share float64) float64 { return max(share-0.7, 0) }
	runResource(&resource, 10*time.Second, TierReserved, missAbove)
	for range 100 {
		require.InDelta(t, 0.7, runResource(&resource, testInterval, TierReserved, missAbove).Shares[TierReserved], 0.05)
	}
}

func TestPauseLimitsNothing(t *testing.T) {
	var resource Resource
	require.Zero(t, runResource(&resource, 400*time.Millisecond, TierReserved, missAll).MaxWait)
	for range 10 {
		require.Zero(t, runResource(&resource, testInterval, TierReserved, missNone).MaxWait)
	}
}

func TestMissesLimitOnlyTheirOwnTierAndLaterOnes(t *testing.T) {
	var resource Resource
	limit := runResource(&resource, 2*time.Second, TierBurst, missAll)
	require.InDelta(t, 1, limit.Shares[TierReserved], 0)
	require.Less(t, limit.Shares[TierBurst], 0.5)
	require.InDelta(t, limit.Shares[TierBurst], limit.Shares[TierSurplus], 0)
}

func TestLooseRequestsDoNotHideTheMissesOfTightOnes(t *testing.T) {
	var resource Resource
	var limit Limit
	for range 50 {
		resource.Record(TierReserved, 2*time.Second, Outcomes{Requests: 1e5})
		limit = runResource(&resource, testInterval, TierReserved, func(float64) float64 { return 0.1 })
	}
	require.Less(t, limit.Shares[TierReserved], 0.9)
}

func TestOnlyUnevenRefusalsLowerTheShare(t *testing.T) {
	for looseRefusals, isLimited := range map[float64]bool{0: true, 60: false} {
		var resource Resource
		var limit Limit
		for range 50 {
			resource.Record(TierReserved, testDeadline, Outcomes{Requests: 100, Refusals: 30})
			resource.Record(TierReserved, 2*time.Second, Outcomes{Requests: 200, Refusals: looseRefusals})
			limit = resource.Update(testInterval, testMissShare)
		}
		require.Equal(t, isLimited, limit.MaxWait > 0)
	}
}

func TestSheddingEndsAtTheMinimumShareAndIsReleased(t *testing.T) {
	var resource Resource
	runResource(&resource, time.Second, TierReserved, missAll)
	require.True(t, resource.CanShedFor(testDeadline))
	require.InDelta(t, MinUsableShare, runResource(&resource, 3*time.Second, TierReserved, missAll).Shares[TierReserved], 0)
	require.False(t, resource.CanShedFor(testDeadline))
	require.Zero(t, runResource(&resource, 10*time.Second, TierReserved, missNone).MaxWait)
}

func TestMeterChargesLaterTiersToo(t *testing.T) {
	var meter Meter
	rates := []float32{0, 2, 1}
	meter.Charge(10, TierReserved, 1, rates, 5)
	meter.Charge(10, TierSurplus, 1, rates, 5)
	require.Equal(t, []float64{0, 0.5, 2}, []float64{meter.GetWait(10, TierReserved), meter.GetWait(10, TierBurst), meter.GetWait(10, TierSurplus)})
	meter.Charge(10, TierReserved, 100, rates, 5)
	require.InDelta(t, 4, meter.GetWait(11, TierSurplus), 0)
}

func TestReservationFactorSparesTheStreamsThatUseLess(t *testing.T) {
	reservations := []Reservation{{Amount: 10, UsedShare: 1}, {Amount: 10, UsedShare: 0.2}, {Amount: 30, UsedShare: 1}}
	require.InDelta(t, 1, FindReservationFactor(reservations, 42), 0)
	require.InDelta(t, 0.5, FindReservationFactor(reservations, 22), 1e-9)
}

func TestAccountUsesTheReservationAndThenItsSavings(t *testing.T) {
	var account Account
	var counts [TierCount]int
	terms := Terms{ReservedRate: 10, GuaranteedRate: 10, Deadline: 2}
	for range 1000 {
		tier := account.SelectTier(terms, 1, true)
		account.Add(terms, ComputeCharge(tier, 1, true), 1)
		counts[tier]++
	}
	require.Equal(t, [TierCount]int{24, 200, 776}, counts)
	account.Drain(1, terms)
	require.Equal(t, TierReserved, account.SelectTier(terms, 10, false))
	require.Equal(t, TierSurplus, account.SelectTier(terms, 11, false))
}

func TestRefusedBurstsRaiseTheRankOfAFlood(t *testing.T) {
	var flood, peak Account
	terms := Terms{ReservedRate: 10, GuaranteedRate: 10, Deadline: 1}
	for index := range 100 {
		flood.Add(terms, ComputeCharge(flood.SelectTier(terms, 1, true), 1, false), 1)
		if index < 40 {
			peak.Add(terms, ComputeCharge(peak.SelectTier(terms, 1, true), 1, true), 1)
		}
	}
	require.Greater(t, flood.ComputeRank(terms, TierBurst), peak.ComputeRank(terms, TierBurst))
}

func TestQuotaEndsThoughAFewMissesRemain(t *testing.T) {
	var resource Resource
	require.Less(t, runResource(&resource, 3*time.Second, TierReserved, missAll).Shares[TierReserved], 0.5)
	limit := runResource(&resource, 12*time.Second, TierReserved, func(float64) float64 { return testMissShare / 2 })
	require.EqualValues(t, 1, limit.Shares[TierReserved])
}

func TestRevertedTermsLeaveTheBurstTier(t *testing.T) {
	terms := Terms{ReservedRate: 10, GuaranteedRate: 10, Deadline: 2}
	original := Account{Reserved: 20, Burst: 30, Admitted: 15, Surplus: 30}
	for _, raised := range []Terms{{ReservedRate: 10, GuaranteedRate: 10, Deadline: 600}, {ReservedRate: 1000, GuaranteedRate: 1000, Deadline: 2}} {
		account := original
		account.FollowTerms(terms, raised)
		account.FollowTerms(raised, terms)
		require.Equal(t, original, account)

		// A shortfall lowers GuaranteedRate between the two changes.
		account.FollowTerms(terms, raised)
		raised.GuaranteedRate /= 2
		account.FollowTerms(raised, terms)
		account.Drain(10, terms)
		require.Equal(t, TierBurst, account.SelectTier(terms, 30, true))
	}
}

func TestLoweredTermsGiveAFloodNoCredit(t *testing.T) {
	terms, lowered := Terms{ReservedRate: 10, GuaranteedRate: 10, Deadline: 60}, Terms{ReservedRate: 10, GuaranteedRate: 10, Deadline: 2}
	var account Account
	for range 10_000 {
		account.Add(terms, ComputeCharge(account.SelectTier(terms, 1, true), 1, true), 1)
	}
	account.FollowTerms(terms, lowered)
	require.Equal(t, TierSurplus, account.SelectTier(lowered, 1, true))
}
