package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file makes a stage's workers follow its work. The shards, which are siblings, exchange their
// loads in pings. Each is due a share of the workers in proportion to those that it needs, and
// redirects its excess. Workers that no answering sibling has, it claims as it needs them.
//
// Each slot counts as a worker here, and moves by itself. A move costs it one round trip, which it also waits for any batch that is not prefetched.

const (
	// A shard keeps up to minExcessWorkers and excessShare more than it is due, so that noise moves no worker.
	minExcessWorkers, excessShare = 0.75, 0.03
	// moveInterval spaces the attempts to move one worker, which may not reach its target.
	moveInterval = 100 * time.Millisecond
	// sharedClaimDelay lets the shards of other stages answer a starved one.
	sharedClaimDelay = 20 * time.Millisecond
	// maxClaimDelay bounds the effect of a commit delay that was measured during an outage.
	maxClaimDelay = 2 * time.Second
	// claimInterval spaces a shard's searches for workers.
	claimInterval = 2 * time.Millisecond
	// A shard claims claimFactor times its need, which lags behind the traffic of a silent sibling.
	claimFactor = 4
	// Up to 1/transitDivisor of the workers may be missing from the loads only because they are moving.
	transitDivisor = 8
)

// sibling is another shard of a stage that answers.
type sibling struct {
	address                        string
	workers, needed                float64
	canaryWorkers, impairedWorkers float64
}

func (s sibling) computeUrgency() float64 { return s.needed / (s.workers - s.impairedWorkers + 1) }

func (d *Dispatcher) pingSiblings(stage *hostedStage) {
	d.router.shards.PingSiblings(stage.pool.stageID, stage.joinedCount)
}

func (d *Dispatcher) describeLoad(now time.Duration) *wire.HostLoad {
	load := &wire.HostLoad{Address: d.config.Address}
	for _, pool := range d.pools {
		if stage := pool.stage; stage != nil && !pool.isMostlySilent() { // the siblings claim the workers of a shard without a load
			shard := stage.describeLoad(now)
			shard.CongestionUs += d.load.delay.Microseconds()
			load.Shards = append(load.Shards, shard)
		}
	}
	return load
}

func (s *hostedStage) describeLoad(now time.Duration) *wire.ShardLoad {
	load := &wire.ShardLoad{
		Stage: s.pool.stageID, Workers: uint32(s.joinedCount), NeededWorkers: float32(s.estimateNeed(now)),
		CongestionUs: s.scheduler.EstimateCongestion().Microseconds(), WorkerRoundTripUs: s.workerRoundTrip.Microseconds(),
		CanaryWorkers: uint32(len(s.listCanaryWorkers())), ImpairedWorkers: float32(min(s.impairedWorkers, float64(s.joinedCount))),
	}
	if s.pool.sharingStages != 0 {
		s.describeSharing(now, load)
	}
	return load
}

// estimateNeed is never 0 for an active shard, so the workers of an idle stage wait at those.
func (s *hostedStage) estimateNeed(now time.Duration) float64 {
	needed := s.scheduler.EstimateNeededWorkers(now)
	if s.pool.role == wire.ShardRole_SHARD_ROLE_ACTIVE {
		needed++
	}
	return needed
}

// listSiblings also returns the workers that each shard is due per worker that it needs.
func (d *Dispatcher) listSiblings(now time.Duration, stage *hostedStage) (siblings []sibling, supply float64) {
	totalNeed, workerCount := stage.estimateNeed(now), float64(stage.pool.assignedCount)-stage.impairedWorkers
	for _, shard := range d.router.shards.ListShards(stage.pool.stageID) {
		if load := shard.GetLoad(stage.pool.stageID); load != nil && d.router.shards.IsReachable(shard) {
			siblings = append(siblings, sibling{shard.Address, float64(load.Workers), float64(load.NeededWorkers), float64(load.CanaryWorkers), float64(load.ImpairedWorkers)})
			workerCount -= float64(load.ImpairedWorkers)
			totalNeed += float64(load.NeededWorkers)
		}
	}
	return siblings, max(workerCount, 0) / max(totalNeed, 1)
}

// redirectExcessWorkers is called whenever a sibling's load has arrived.
func (d *Dispatcher) redirectExcessWorkers(now time.Duration, stage *hostedStage) {
	siblings, supply := d.listSiblings(now, stage)
	d.redirectCanaryWorker(now, stage, siblings)
	keptCount := supply*stage.estimateNeed(now)*(1+excessShare) + minExcessWorkers
	if stage.scheduler.EstimateNeededWorkers(now) >= minExcessWorkers {
		keptCount += stage.impairedWorkers
	}
	isMovable := func(worker *scheduler.Worker) bool { return getSession(worker).isMovable(now) && !worker.IsCanary() }
	for len(siblings) > 0 && float64(stage.joinedCount) > keptCount {
		slices.SortStableFunc(siblings, func(a, b sibling) int { return cmp.Compare(b.computeUrgency(), a.computeUrgency()) })
		neediest, spare := &siblings[0], d.findMovableWorker(now, stage, stage.pool, siblings[0].address, isMovable)
		if neediest.needed < minExcessWorkers || spare == nil {
			return
		}
		neediest.workers++
		slot := getSession(spare).slot
		slot.redirectableAt = now + moveInterval
		d.redirectSlot(now, slot, stage.pool, neediest.address)
	}
}

// claimWorkers returns the time of the next call. A shard without a usable worker takes one
// even from a sibling that answers, so every queue makes progress whatever the shards know of each other.
func (d *Dispatcher) claimWorkers(now time.Duration, stage *hostedStage) (wakeAt time.Duration) {
	if !stage.scheduler.LacksWorker() {
		stage.unservedAt = Never
	} else if stage.unservedAt == Never {
		stage.unservedAt = now
	}
	if stage.joinedCount >= len(stage.pool.slots) || !stage.scheduler.HasQueued() {
		return Never
	}
	isStarved := stage.scheduler.IsStarved()
	if now >= stage.claimAt {
		stage.claimAt = now + claimInterval
		exemptAddresses, missingCount := d.planClaims(now, stage)
		if isStarved {
			exemptAddresses, missingCount = nil, max(missingCount, 1)
		}
		d.sendClaims(now, stage, exemptAddresses, missingCount)
	}
	if isStarved {
		return now + moveInterval/4
	}
	return Never
}

// computeClaimDelay returns the time that another shard needs to give a worker of pool its first batch. At an
// at_most_once stage that includes a commit, or two shards could take a worker from each other for ever.
func (d *Dispatcher) computeClaimDelay(pool *workerPool) time.Duration {
	return moveInterval + d.computeIntentDelay(pool)
}

// computeIntentDelay is 0 unless the stage is at_most_once.
func (d *Dispatcher) computeIntentDelay(pool *workerPool) time.Duration {
	var commitDelay time.Duration
	if d.table.Chain.Stages[pool.index].Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE {
		for _, cell := range d.cells {
			commitDelay = max(commitDelay, cell.reports.acknowledgementDelay)
		}
	}
	return min(intentDelayFactor*commitDelay, maxClaimDelay)
}

// planClaims returns how many of the workers that have not joined stage should have an open claim.
func (d *Dispatcher) planClaims(now time.Duration, stage *hostedStage) (exemptAddresses []string, count int) {
	siblings, supply := d.listSiblings(now, stage)
	absentCount := float64(stage.pool.assignedCount - stage.joinedCount)
	unservedCount := absentCount
	for _, other := range siblings {
		unservedCount -= other.workers
		exemptAddresses = append(exemptAddresses, other.address)
	}
	if unservedCount*transitDivisor <= float64(stage.pool.assignedCount) {
		return exemptAddresses, 0
	}
	missingCount := min(supply, claimFactor)*stage.estimateNeed(now) - float64(stage.joinedCount)
	// The shard cannot tell which of the absent workers are exempt.
	return exemptAddresses, int(math.Ceil(missingCount * absentCount / unservedCount))
}

// sendClaims takes the slots in turn, so that one that does not answer holds nothing up. It takes one from
// another stage only if the shard has had no worker for sharedClaimDelay, since that stage's shards choose better.
func (d *Dispatcher) sendClaims(now time.Duration, stage *hostedStage, exemptAddresses []string, count int) {
	slots, takesAny, limitedVersion := stage.pool.slots, now-stage.unservedAt >= sharedClaimDelay, d.findLimitedVersion(stage.pool)
	for index := 0; index < len(slots) && count > 0; index++ {
		if now < slots[index].claimableAt && slots[index].pool == stage.pool {
			count--
		}
	}
	claimIndex, protected := &stage.claimIndex, route.Set(0)
	if takesAny && stage.pool.sharingStages != 0 {
		claimIndex = &stage.sharedClaimIndex
		if stage.hasRunningBatch() { // slots that are leaving still run its batches
			protected = d.listProtectedStages(now, stage)
		}
	}
	for remaining := len(slots); remaining > 0 && count > 0; remaining-- {
		*claimIndex = (*claimIndex + 1) % len(slots)
		slot := slots[*claimIndex]
		isAllowed := slot.pool == stage.pool || takesAny && (stage.joinedCount == 0 || slot.worker.getVersion(stage.pool) != limitedVersion)
		if isAllowed && !protected.Contains(slot.pool.index) && slot.isClaimable(now, stage.pool) && d.servesPartition(slot.worker) {
			slot.claimableAt = now + slot.computeMoveInterval()
			if slot.pool != stage.pool {
				slot.reclaimableAt, stage.unservedAt = slot.claimableAt, slot.claimableAt-sharedClaimDelay
			}
			claim := &wire.Claim{Slot: slot.index, Stage: slot.worker.findStageIndex(stage.pool), ExemptAddresses: exemptAddresses}
			d.sendToWorker(slot.worker, &wire.ToWorker{Claim: claim})
			d.pingWorker(now, slot.worker) // a standby has no other measurement of the link
			count--
		}
	}
}
