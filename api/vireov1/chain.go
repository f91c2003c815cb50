package vireov1

// DefaultPolicy is the scheduling policy that an empty Chain.Policy selects.
const DefaultPolicy = "deadline"

// LocalObjectStoreURL selects the directory "objects" in the data directory of `vireo up`.
const LocalObjectStoreURL = "local"

// IsExternal reports whether the stage writes to a system outside the cluster.
func (mode EffectMode) IsExternal() bool {
	return mode == EffectMode_EFFECT_MODE_IDEMPOTENT || mode == EffectMode_EFFECT_MODE_AT_MOST_ONCE
}

// IsUnused reports whether the stage is inactive, and has neither workers nor requests.
func (s *StageStatus) IsUnused() bool {
	return s.GetInactive() && s.GetWorkers() == 0 && s.GetQueued() == 0 && s.GetUnfinishedRequests() == 0
}

// SumReservedRates returns the requests/s that all streams reserve.
func (x *Chain) SumReservedRates() (rate float64) {
	for _, stream := range x.GetStreams() {
		rate += stream.GetReservedRate()
	}
	return rate
}

// CountActiveAddedCells returns the number of added cells that own keys.
func (x *Chain) CountActiveAddedCells() (count int) {
	for _, cell := range x.GetAddedCells() {
		if cell.GetActive() {
			count++
		}
	}
	return count
}
