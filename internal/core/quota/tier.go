package quota

// Tier is a request's standing against its stream's reservation.
type Tier uint8

// The tiers, from the most protected.
const (
	// TierReserved is inside the reserved rate.
	TierReserved Tier = iota
	// TierBurst is inside the part of the reservation that the stream has recently left unused.
	TierBurst
	TierSurplus
	TierCount = int(iota)
)

// NewTier decodes a Tier. An unknown number is TierSurplus.
func NewTier(number uint32) Tier { return Tier(min(number, uint32(TierSurplus))) }
