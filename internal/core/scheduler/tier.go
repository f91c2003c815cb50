package scheduler

import "example.com/vireo/internal/core/quota"

// Tier is quota.Tier.
type Tier = quota.Tier

// The tiers of package quota.
const (
	TierReserved = quota.TierReserved
	TierBurst    = quota.TierBurst
	TierSurplus  = quota.TierSurplus
	TierCount    = quota.TierCount
)

// NewTier decodes a Tier.
func NewTier(number uint32) Tier { return quota.NewTier(number) }
