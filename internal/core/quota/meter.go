package quota

// Meter is one gateway's account of the work that it has admitted under the quota of one resource. For each
// tier it holds the time, in seconds, at which the work of that tier and those before it is due at their rate.
type Meter [TierCount]float64

// GetWait returns the seconds by which the work of tier's account is ahead of its rate.
func (m *Meter) GetWait(seconds float64, tier Tier) float64 { return max(m[tier]-seconds, 0) }

// Charge adds work to the accounts of tier and the later ones, whose rates are in work per second, or 0 for no limit.
// An account that earlier tiers overdraw gets at most maxWait ahead.
func (m *Meter) Charge(seconds float64, tier Tier, work float64, rates []float32, maxWait float64) {
	for account := int(tier); account < TierCount; account++ {
		if rates[account] > 0 {
			m[account] = min(max(m[account], seconds)+work/float64(rates[account]), seconds+maxWait)
		}
	}
}
