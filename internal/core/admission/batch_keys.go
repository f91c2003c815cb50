package admission

import (
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// stageKeys is what a gateway knows about the batch keys at a stage with batch_by.
type stageKeys struct {
	reserved quota.ReservedKeys
	// sharedUntil holds, by the hash of a key, until when requests can share the last setup that one has paid for.
	sharedUntil map[uint64]time.Duration
	// keptCount is its length after the last removal of expired keys.
	keptCount int
}

// unsharedKey is a key for which a request pays a whole setup.
type unsharedKey struct {
	stage int
	hash  uint64
}

// findUnsharedKeys returns the request's batch keys that no recent request has had, and the first tier that it may have.
func (g *Gate) findUnsharedKeys(now time.Duration, request *Request) (unshared []unsharedKey, firstTier quota.Tier) {
	for stage := range (g.routes[request.Stream] & g.keyedStages).All() {
		keys := &g.pool.batchKeys[stage]
		key := route.ComputeBatchKey(g.chain.Stages[stage].BatchBy, request.Options, g.chain.Streams[request.Stream].Options)
		firstTier = keys.reserved.LimitTier(now, uint32(request.Stream), key, firstTier)
		if hash := xxhash.Sum64String(key); now >= keys.sharedUntil[hash] {
			unshared = append(unshared, unsharedKey{stage, hash})
		}
	}
	return unshared, firstTier
}

// addUnsharedSetups raises cost to a whole setup for each of keys. A reservation covers those of its own requests,
// since they would get the other reservations refused if they counted in the reserved backlog.
func (p *pool) addUnsharedSetups(cost *prediction, tier quota.Tier, keys []unsharedKey) {
	if tier == quota.TierReserved {
		return
	}
	for _, key := range keys {
		setupWork := min(cost.visits[key.stage], 1) * p.model.SetupCost(key.stage).Seconds()
		cost.work[key.stage] = max(cost.work[key.stage], cost.itemWork[key.stage]+setupWork)
	}
}

// recordPaidSetups follows the admission of a request of class. Requests share a batch only if they wait together,
// so a setup lasts for the part of the deadline that a backlog may still fill in an overload.
func (p *pool) recordPaidSetups(now time.Duration, class int, paid []unsharedKey) {
	for _, key := range paid {
		keys := &p.batchKeys[key.stage]
		if keys.sharedUntil == nil {
			keys.sharedUntil = map[uint64]time.Duration{}
		}
		if len(keys.sharedUntil) > 2*keys.keptCount {
			maps.DeleteFunc(keys.sharedUntil, func(_ uint64, until time.Duration) bool { return until <= now })
			keys.keptCount = len(keys.sharedUntil)
		}
		keys.sharedUntil[key.hash] = now + wire.FromMicroseconds(p.backlogs.grant.ClassDeadlinesUs[class])/(1+overloadMargin)
	}
}
