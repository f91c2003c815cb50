package dispatch

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file moves the slots of workers with several stages between those stages. A stage's pressure is the slots
// that it needs over those that it has, at all its shards. Each shard gives the slots that it will have free first to
// any stage with a higher pressure that their worker hosts. That evens out the pressure as far as the workers' sets of stages allow.
// Reservations go before the pressures; see dispatcher_reserved_slots.go.

const (
	// shareInterval spaces a shard's comparisons, unless another stage is starved.
	shareInterval = 10 * time.Millisecond
	// A slot moves only if it is expected to be free within leadRoundTrips to a worker, which is before its next batch is prefetched.
	leadRoundTrips = 2
	// A move shows in the loads after settleRoundTrips to a worker and minSettleTime.
	settleRoundTrips, minSettleTime = 3, time.Millisecond
	// A stage gets slots from a pressure of minPressure on, if that exceeds the other stage's by pressureMargin.
	minPressure, pressureMargin = 0.25, 0.04
	// poolingAllowance times the square root of a need is added to it, because small pools queue longer.
	poolingAllowance = 0.5
	// Above a pressure of 1, only backlogWeight times the logarithm of the pressure of new requests counts. A
	// backlog then waits at its first stage, and does not take the slots of the requests that are under way.
	backlogWeight = 0.02
)

// stageDemand sums the loads of one stage's shards.
type stageDemand struct {
	pool                     *workerPool
	needed, continued, slots float64
	// impaired is the part of slots that impaired links waste.
	impaired float64
	reservedDemand
	isStarved bool
	// address is that of the shard that most needs a slot, and urgency its need for each one.
	address string
	urgency float64
}

func (s *stageDemand) addLoad(address string, load *wire.ShardLoad) {
	s.needed += float64(load.SharedNeed)
	s.continued += float64(load.SharedNeed * load.ContinuedShare)
	s.slots = max(s.slots, float64(load.AssignedWorkers))
	s.impaired += float64(load.ImpairedWorkers)
	s.isStarved = s.isStarved || load.IsStarved
	s.addReservedLoad(load)
	urgency := float64(load.NeededWorkers) / (float64(load.Workers+1) - float64(load.ImpairedWorkers))
	if load.IsStarved {
		urgency = math.Inf(1)
	}
	if s.address == "" || urgency > s.urgency {
		s.address, s.urgency = address, urgency
	}
}

// computePressure returns the stage's pressure with slotChange further slots.
func (s *stageDemand) computePressure(slotChange float64) float64 {
	if s.needed == 0 {
		return 0
	}
	pressure := s.computeNeedPerSlot(s.needed, slotChange)
	if limit := max(pressure*s.continued/s.needed, 1); pressure > limit {
		return limit + backlogWeight*math.Log(pressure/limit)
	}
	return pressure
}

func (s *stageDemand) computeNeedPerSlot(needed, slotChange float64) float64 {
	return (needed + poolingAllowance*math.Sqrt(needed)) / max(s.slots-s.impaired+slotChange, 0.5)
}

// countUsableSlots leaves out the slots of a canary that its selection cannot occupy.
func (s *hostedStage) countUsableSlots() int {
	slotCount := s.countAssignedSlots()
	if !s.scheduler.HasCanary() {
		return slotCount
	}
	canaryCount := s.pool.countSlotsOfVersion(s.scheduler.Chain().Stages[s.pool.index].Canary.Version)
	return slotCount - s.scheduler.CountUnusedCanaryWorkers(slotCount, min(canaryCount, slotCount))
}

// describeSharing completes the load of a stage that shares slots with others.
func (s *hostedStage) describeSharing(now time.Duration, load *wire.ShardLoad) {
	load.AssignedWorkers, load.IsStarved = uint32(s.countUsableSlots()), s.scheduler.LacksWorker()
	load.ReservedNeed, load.ReservedDeadlineUs = float32(s.scheduler.EstimateReservedNeed()), s.scheduler.GetReservedDeadline().Microseconds()
	load.BlockedDeadlineUs = s.scheduler.EstimateBlockedDeadline(now).Microseconds()
	load.SharedNeed, load.ContinuedShare = float32(s.scheduler.EstimateSharedNeed(now)), float32(s.scheduler.GetContinuedShare())
}

func (d *Dispatcher) sumDemand(now time.Duration, pool *workerPool) *stageDemand {
	demand := &stageDemand{pool: pool}
	if pool.stage != nil && (pool.role != wire.ShardRole_SHARD_ROLE_NONE || pool.stage.items.Len() > 0) {
		demand.addLoad(d.config.Address, pool.stage.describeLoad(now))
	}
	for _, shard := range d.router.shards.ListShards(pool.stageID) {
		if load := shard.GetLoad(pool.stageID); load != nil && d.router.shards.IsReachable(shard) {
			demand.addLoad(shard.Address, load)
		}
	}
	return demand
}

// listDemands returns the demand of pool, and then those of the stages that share its slots.
func (d *Dispatcher) listDemands(now time.Duration, pool *workerPool) []*stageDemand {
	demands := []*stageDemand{d.sumDemand(now, pool)}
	for index := range pool.sharingStages.All() {
		demands = append(demands, d.sumDemand(now, d.pools[index]))
	}
	return demands
}

// shareSlots exchanges loads with the stages that share slots with stage, and gives them those that they need more.
func (d *Dispatcher) shareSlots(now time.Duration, stage *hostedStage) (wakeAt time.Duration) {
	pool := stage.pool
	if pool.sharingStages == 0 || stage.isRetired {
		return Never
	}
	if stage.scheduler.LacksWorker() && pool.assignedCount == 0 {
		return d.requestSlot(now, stage)
	}
	if now < stage.shareAt || stage.joinedCount == 0 {
		return Never
	}
	stage.shareAt = now + shareInterval
	if stage.items.Len() > 0 {
		d.pingSharingStages(pool, false)
	}
	demands := d.listDemands(now, pool)
	demands[0].slots = float64(stage.countUsableSlots())
	for _, target := range demands[1:] {
		if now >= target.pool.settledAt {
			d.giveSlots(now, stage, demands, target)
		}
	}
	return Never
}

// requestSlot shows the load of a stage without any slot to the others at once.
func (d *Dispatcher) requestSlot(now time.Duration, stage *hostedStage) (wakeAt time.Duration) {
	if now < stage.requestAt {
		return stage.requestAt
	}
	stage.requestAt = now + shareInterval
	d.pingSharingStages(stage.pool, true)
	d.noteStarvedStage(now, stage.pool)
	return now
}

// noteStarvedStage makes the stages of this host that share slots with pool compare their pressures at once.
func (d *Dispatcher) noteStarvedStage(now time.Duration, pool *workerPool) {
	for index := range pool.sharingStages.All() {
		if other := d.pools[index].stage; other != nil {
			other.shareAt = now
		}
	}
}

// pingSharingStages leaves out the shards that have no slot to give and have shown no need.
func (d *Dispatcher) pingSharingStages(pool *workerPool, isUrgent bool) {
	for index := range pool.sharingStages.All() {
		other := d.pools[index]
		shards := d.router.shards.ListShards(other.stageID)
		for _, shard := range shards {
			load := shard.GetLoad(other.stageID)
			hasSlots := other.assignedCount > 0 && (shard.Rank == shards[0].Rank || load.GetWorkers() > 0)
			if hasSlots || load.GetIsStarved() || load.GetSharedNeed() > minPressure/4 {
				shard.RequestPing(isUrgent)
			}
		}
	}
}

// giveSlots moves the part of the difference between two stages that falls to the shard stage.
// demands is the result of listDemands for it.
func (d *Dispatcher) giveSlots(now time.Duration, stage *hostedStage, demands []*stageDemand, target *stageDemand) {
	if target.address == "" {
		return
	}
	source := demands[0]
	// Each slot of this shard stands for so many of its stage, since the other shards give theirs too.
	weight := max(source.slots/float64(stage.joinedCount), 1)
	for moved := 0.0; ; moved += weight {
		isDue := isMoveDue(demands, source, target, moved)
		spare := d.findSharedWorker(now, stage, target, isDue)
		if spare == nil {
			source.slots, source.joined = source.slots-moved, source.joined-moved
			if isDue && moved == 0 {
				stage.shareAt = now // so that it gets the next slot to finish
			}
			return
		}
		slot := getSession(spare).slot
		slot.redirectableAt = now + moveInterval
		d.redirectSlot(now, slot, target.pool, target.address)
		d.router.shards.GetPeer(target.address).RequestPing(false)
		target.pool.settledAt = now + minSettleTime + settleRoundTrips*stage.workerRoundTrip
		stage.shareAt = max(stage.shareAt, target.pool.settledAt)
		if spare.Machine.Versions[target.pool.index] == d.findLimitedVersion(target.pool) {
			return
		}
	}
}

// isMoveDue reports whether source gives target a further slot, after moved ones.
func isMoveDue(demands []*stageDemand, source, target *stageDemand, moved float64) bool {
	switch {
	case target.isStarved && target.slots+moved == 0:
		return true
	case target.blocks(source) && countSpareUnblockedSlots(demands, target)-moved < 1:
		return false
	case source.blocks(target) && countSpareUnblockedSlots(demands, source)+moved < 0 && source.slots-moved > 1:
		return true
	}
	if isTargetShort := target.lacksReservedSlots(moved); isTargetShort != source.lacksReservedSlots(-moved-1) {
		return isTargetShort
	}
	pressure := target.computePressure(moved + 0.5)
	return pressure >= minPressure && isHigherPressure(pressure, source.computePressure(-moved-0.5))
}

// isHigherPressure applies the margin to the pressures as they were before backlogWeight.
func isHigherPressure(pressure, other float64) bool {
	if other > 1 {
		return pressure > other+pressureMargin*backlogWeight
	}
	return pressure > min(other*(1+pressureMargin), 1+pressureMargin*backlogWeight)
}

// findSharedWorker returns the slot of stage to give to target next, or nil. The slots of a canary can run only its
// selection, so a stage gets its share of those whatever the pressures, and no more. The others move if isDue is set.
// A surplus slot of this stage's canary is idle here, so it goes to any stage with work that has no such limit.
func (d *Dispatcher) findSharedWorker(now time.Duration, stage *hostedStage, target *stageDemand, isDue bool) *scheduler.Worker {
	needsCanary := d.countMissingCanarySlots(target.pool, target.slots) > 0 && stage.joinedCount > 1
	takesCanary := d.countMissingCanarySlots(stage.pool, float64(stage.pool.assignedCount)) < 0 && d.findLimitedVersion(stage.pool) != noVersion &&
		target.computePressure(0.5) >= minPressure
	if !isDue && !needsCanary && !takesCanary {
		return nil
	}
	limitedVersion, keepsCanary := d.findLimitedVersion(target.pool), d.countMissingCanarySlots(stage.pool, float64(stage.pool.assignedCount)) >= 0
	return d.findMovableWorker(now, stage, target.pool, target.address, func(worker *scheduler.Worker) bool {
		// A slot that left during a long batch would look like a loss to its scheduler, and the need may have passed by its end.
		if !worker.IsFreeBy(now + leadRoundTrips*stage.workerRoundTrip) {
			return false
		}
		version := worker.Machine.Versions[target.pool.index]
		if !getSession(worker).slot.canRun(target.pool) || !getSession(worker).isMovable(now) || worker.IsCanary() && keepsCanary && !target.isStarved {
			return false
		}
		if version == limitedVersion {
			return needsCanary
		}
		return isDue || takesCanary && worker.IsCanary()
	})
}

// noVersion is not valid UTF-8, so no hello has it.
const noVersion = "\xff"

// findLimitedVersion returns the version of pool's canary if that may run only some requests, and otherwise noVersion.
func (d *Dispatcher) findLimitedVersion(pool *workerPool) string {
	if canary := d.table.Chain.Stages[pool.index].Canary; canary != nil && !scheduler.SelectsEveryRequest(canary) {
		return canary.Version
	}
	return noVersion
}

// countMissingCanarySlots is negative if pool has more slots of its canary than the canary's share of slotCount.
func (d *Dispatcher) countMissingCanarySlots(pool *workerPool, slotCount float64) int {
	canary := d.table.Chain.Stages[pool.index].Canary
	if canary == nil {
		return 0
	}
	if scheduler.SelectsEveryRequest(canary) {
		return -1
	}
	return max(int(math.Ceil(canary.Share*slotCount)), 1) - pool.countSlotsOfVersion(canary.Version)
}

// countSlotsOfVersion counts only the slots that are assigned to p.
func (p *workerPool) countSlotsOfVersion(version string) (count int) {
	for _, slot := range p.slots {
		if slot.pool == p && slot.worker.getVersion(p) == version {
			count++
		}
	}
	return count
}

// setSlotPool follows a slot that serves, or will join, the stage of pool.
func (d *Dispatcher) setSlotPool(now time.Duration, slot *workerSlot, pool *workerPool) {
	if slot.pool == pool {
		return
	}
	if slot.isAvailable() {
		slot.pool.assignedCount--
		pool.assignedCount++
	}
	slot.pool, slot.redirectableAt, slot.reclaimableAt = pool, now, now+d.computeClaimDelay(pool)
}

// updateSlotGroups follows a change of p.slots.
func (p *workerPool) updateSlotGroups() {
	p.assignedCount, p.sharingStages, p.slotGroups = 0, 0, nil
	var lastWorkers []*workerLink // by group; the slots of a worker are adjacent
	for _, slot := range p.slots {
		if slot.pool == p {
			p.assignedCount++
		}
		stages := slot.stages
		if stages.Len() == 1 {
			continue
		}
		p.sharingStages |= stages &^ (1 << p.index)
		index := slices.IndexFunc(p.slotGroups, func(group scheduler.SlotGroup) bool { return group.Stages == stages })
		if index < 0 {
			index, p.slotGroups = len(p.slotGroups), append(p.slotGroups, scheduler.SlotGroup{Stages: stages})
			lastWorkers = append(lastWorkers, nil)
		}
		if lastWorkers[index] != slot.worker {
			lastWorkers[index] = slot.worker
			p.slotGroups[index].WorkerCount++
		}
		p.slotGroups[index].SlotCount++
	}
}

func (p *workerPool) reportSlotGroups(report *wire.StageReport) {
	for _, group := range p.slotGroups {
		report.SharedStageSets = append(report.SharedStageSets, uint32(group.Stages))
		report.SharedSlotCounts = append(report.SharedSlotCounts, uint32(group.SlotCount))
		report.SharedWorkerCounts = append(report.SharedWorkerCounts, uint32(group.WorkerCount))
	}
}

func listSlotGroups(report *wire.StageReport) (groups []scheduler.SlotGroup) {
	for index := range min(len(report.SharedStageSets), len(report.SharedSlotCounts), len(report.SharedWorkerCounts)) {
		groups = append(groups, scheduler.SlotGroup{
			Stages: route.Set(report.SharedStageSets[index]), SlotCount: int(report.SharedSlotCounts[index]), WorkerCount: int(report.SharedWorkerCounts[index]),
		})
	}
	return groups
}
