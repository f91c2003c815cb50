package quota

import (
	"maps"
	"time"
)

// A reservation is charged as if its requests shared batches, so a stream that gave each request its own key
// would take the workers of other reservations. It therefore covers MaxReservedKeys at a time, each until
// it has been unused for ReservedKeyLifetime.
const (
	MaxReservedKeys     = 32
	ReservedKeyLifetime = time.Second
)

// ReservedKeys holds, by stream, when each covered batch key was last used at one stage. Its zero value is empty.
type ReservedKeys map[uint32]map[string]time.Duration

// LimitTier returns tier, or TierSurplus if stream has too many keys other than key.
func (k *ReservedKeys) LimitTier(now time.Duration, stream uint32, key string, tier Tier) Tier {
	if tier == TierSurplus {
		return tier
	}
	if *k == nil {
		*k = ReservedKeys{}
	}
	usedAt := (*k)[stream]
	if usedAt == nil {
		usedAt = map[string]time.Duration{}
		(*k)[stream] = usedAt
	}
	if _, isCovered := usedAt[key]; !isCovered {
		maps.DeleteFunc(usedAt, func(_ string, at time.Duration) bool { return now-at >= ReservedKeyLifetime })
		if len(usedAt) >= MaxReservedKeys {
			return TierSurplus
		}
	}
	usedAt[key] = now
	return tier
}
