package scheduler

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// This file divides the slots of the workers with several stages among those stages, so that prices, admission
// and the desired replicas count each slot once. The shards move the real slots by themselves.

const (
	// minSpareShare of the fleet counts as spare even when it is saturated, so that a stage without traffic keeps some capacity.
	minSpareShare = 0.02
	// Without a backlog, evenSpareShare of the spare slots is divided evenly, and the rest as the reservations would use it.
	evenSpareShare = 0.2
	// Backlogs that take the whole fleet priorTime get half of the spare slots. They are smoothed over backlogTimeConstant.
	priorTime, backlogTimeConstant = 20 * time.Millisecond, 100 * time.Millisecond
	// Within its reservations, a stage gets reservedHeadroom times its present work even from a saturated fleet.
	reservedHeadroom = 1.25
	// divisionRounds lets the shares converge where the workers' sets of stages overlap.
	divisionRounds = 16
)

// SlotGroup counts the slots that host one set of several stages.
type SlotGroup struct {
	Stages                 route.Set
	SlotCount, WorkerCount int
}

// slotShare is a stage's traffic, and the slots that follow from it.
type slotShare struct {
	// capacity is slotFraction times workerCount. That fraction is 1 if no other stage shares a slot.
	capacity, slotFraction float64
	linkedCount            int
	// The rates are per second. meanRate is servedRate over a longer time.
	reservedRate, servedRate, refusedRate, meanRate float64
	// admittedWork is from SetAdmittedWork, and meanBacklog is that smoothed.
	admittedWork, meanBacklog float64
	// workSum and requestSum decay alike, and only with traffic.
	workSum, requestSum float64
	// The counters as they were at the last Update.
	sampledWork                   time.Duration
	sampledRequests, sampledItems uint64
	sampledRefusals               float64
}

func (s *plannedStage) measureTraffic(elapsed time.Duration) {
	servedRate := float64(s.totals.Items-s.sampledItems) / elapsed.Seconds()
	s.servedRate = smooth(s.servedRate, servedRate, elapsed, priceFallTimeConstant)
	s.meanRate = smooth(s.meanRate, servedRate, elapsed, trafficTimeConstant)
	s.refusedRate = smooth(s.refusedRate, (s.refusedCount-s.sampledRefusals)/elapsed.Seconds(), elapsed, demandTimeConstant)
	s.meanBacklog = smooth(s.meanBacklog, s.admittedWork, elapsed, backlogTimeConstant)
	if requestCount := s.totals.Requests - s.sampledRequests; requestCount > 0 {
		kept := smooth(1, 0, elapsed, priceFallTimeConstant)
		s.workSum = kept*s.workSum + (s.totals.sumWork() - s.sampledWork).Seconds()
		s.requestSum = kept*s.requestSum + float64(requestCount)
	}
	s.sampledWork, s.sampledRequests, s.sampledItems, s.sampledRefusals = s.totals.sumWork(), s.totals.Requests, s.totals.Items, s.refusedCount
}

// SetAdmittedWork takes, for each stage, the worker seconds of admitted work that has yet to start there, wherever it is.
func (p *Planner) SetAdmittedWork(getWork func(stage int) float64) {
	for index, stage := range p.stages {
		stage.admittedWork = getWork(index)
	}
}

// estimateRequestWork returns seconds.
func (s *plannedStage) estimateRequestWork() float64 {
	if s.requestSum > 0 && s.workSum > 0 {
		return s.workSum / s.requestSum
	}
	return max(s.measured.MeanItemCost+s.costs.SetupCost()/time.Duration(s.maxBatch), time.Microsecond).Seconds()
}

// mergeSlotGroups takes each group from the shard that has links to most of its slots.
func (p *Planner) mergeSlotGroups() {
	p.slotGroups = p.slotGroups[:0]
	for _, stage := range p.stages {
		stage.linkedCount = 0
		for _, shard := range stage.shards {
			stage.linkedCount = max(stage.linkedCount, shard.Shard.LinkedWorkers)
			for _, group := range shard.Shard.SlotGroups {
				group.Stages &= route.NewFullSet(len(p.stages))
				if index := slices.IndexFunc(p.slotGroups, func(other SlotGroup) bool { return other.Stages == group.Stages }); index >= 0 {
					p.slotGroups[index].SlotCount = max(p.slotGroups[index].SlotCount, group.SlotCount)
					p.slotGroups[index].WorkerCount = max(p.slotGroups[index].WorkerCount, group.WorkerCount)
				} else {
					p.slotGroups = append(p.slotGroups, group)
				}
			}
		}
	}
}

// ListMachines describes the workers with several stages.
func (p *Planner) ListMachines() (machines []*pb.MachineGroup) {
	for _, group := range p.slotGroups {
		described := &pb.MachineGroup{Machines: uint32(group.WorkerCount), Slots: uint32(group.SlotCount)}
		for index := range group.Stages.All() {
			described.Stages = append(described.Stages, p.chain.GetStages()[index].GetName())
		}
		machines = append(machines, described)
	}
	return machines
}

// countSlotsWith returns the shared slots that host all of stages.
func (p *Planner) countSlotsWith(stages route.Set) (count int) {
	for _, group := range p.slotGroups {
		if group.Stages&stages == stages {
			count += group.SlotCount
		}
	}
	return count
}

// divideSlots sets each stage's capacity, so that stages which share slots are equally loaded as far as the groups allow.
func (p *Planner) divideSlots() {
	for _, stage := range p.stages {
		stage.capacity, stage.slotFraction = float64(stage.workerCount), 1
	}
	if len(p.slotGroups) == 0 {
		return
	}
	slotCount := float64(p.countSlotsWith(0)) + floats.Sum(p.listOwnCounts())
	for index, capacity := range p.ComputeCapacities(p.computeWeights(slotCount)) {
		if stage := p.stages[index]; stage.workerCount > 0 {
			stage.capacity, stage.slotFraction = capacity, capacity/float64(stage.workerCount)
		}
	}
}

// listOwnCounts returns the slots of each stage that host no other.
func (p *Planner) listOwnCounts() []float64 {
	counts := make([]float64, len(p.stages))
	for index, stage := range p.stages {
		counts[index] = float64(max(stage.linkedCount-p.countSlotsWith(1<<index), 0))
	}
	return counts
}

// ComputeCapacities returns the workers of each stage if the shared slots follow weights, which has an element for each stage.
func (p *Planner) ComputeCapacities(weights []float64) []float64 {
	ownCounts := p.listOwnCounts()
	counts := slices.Clone(ownCounts)
	shares := make([][]float64, len(p.slotGroups))
	for round := range divisionRounds {
		previous := counts
		counts = slices.Clone(ownCounts)
		for position, group := range p.slotGroups {
			if round == 0 {
				shares[position] = slices.Clone(weights)
			}
			var sum float64
			for index := range group.Stages.All() {
				if round > 0 {
					shares[position][index] *= weights[index] / max(previous[index], minSlope)
				}
				sum += shares[position][index]
			}
			for index := range group.Stages.All() {
				shares[position][index] /= max(sum, minSlope)
				counts[index] += shares[position][index] * float64(group.SlotCount)
			}
		}
	}
	for index, stage := range p.stages {
		if p.countSlotsWith(1<<index) > 0 && stage.workerCount > 0 {
			counts[index] *= p.computeUsableShare(index)
		} else {
			counts[index] = float64(stage.workerCount)
		}
	}
	return counts
}

// computeWeights gives each stage its present work, and room to grow within its reservations. The rest of slotCount goes where
// admitted work waits. A backlog gets no more than that, or one route's flood would take the capacity of the others.
func (p *Planner) computeWeights(slotCount float64) []float64 {
	weights, spareCount := make([]float64, len(p.stages)), slotCount
	reservedSum, backlogSum := minSlope, 0.0
	for index, stage := range p.stages {
		rate := max(stage.servedRate, min(reservedHeadroom*stage.servedRate+stage.refusedRate, stage.reservedRate))
		weights[index] = rate * stage.estimateRequestWork()
		spareCount -= weights[index]
		reservedSum += (stage.reservedRate + stage.meanRate) * stage.estimateRequestWork()
		backlogSum += stage.meanBacklog
	}
	priorWork := priorTime.Seconds() * max(slotCount, 1)
	for index, stage := range p.stages {
		reservedShare := (stage.reservedRate + stage.meanRate) * stage.estimateRequestWork() / reservedSum
		priorShare := evenSpareShare/float64(len(p.stages)) + (1-evenSpareShare)*reservedShare
		weights[index] += max(spareCount, minSpareShare*slotCount) * (priorShare*priorWork + stage.meanBacklog) / (priorWork + backlogSum)
	}
	p.raiseToReservedNeeds(weights, slotCount)
	return weights
}

// raiseToReservedNeeds gives each stage the slots that the shards keep for its reserved requests, unless those need all of
// slotCount. It takes them from the weights beyond those needs. The square root allows for the longer queues of a small pool.
func (p *Planner) raiseToReservedNeeds(weights []float64, slotCount float64) {
	needs, excesses, isShort := make([]float64, len(weights)), make([]float64, len(weights)), false
	scale := slotCount / max(floats.Sum(weights), minSlope)
	for index, stage := range p.stages {
		needs[index] = stage.measured.ReservedDemand + math.Sqrt(stage.measured.ReservedDemand)
		excesses[index] = max(scale*weights[index]-needs[index], 0)
		isShort = isShort || scale*weights[index] < needs[index]
	}
	if remaining := slotCount - floats.Sum(needs); isShort && remaining > 0 {
		floats.AddScaledTo(weights, needs, remaining/max(floats.Sum(excesses), minSlope), excesses)
	}
}

// computeUsableShare returns the part of the slots of the stage at index that is not stuck or slow, at whichever stage.
func (p *Planner) computeUsableShare(index int) float64 {
	own, lostCount := p.stages[index], 0.0
	for other, stage := range p.stages {
		sharedCount := p.countSlotsWith(1<<index | 1<<other)
		if other == index {
			sharedCount = stage.linkedCount
		}
		lostCount += float64(max(stage.linkedCount-stage.workerCount, 0)*sharedCount) / float64(max(stage.linkedCount, 1))
	}
	return max(float64(own.linkedCount)-lostCount, 1) / float64(max(own.linkedCount, 1))
}

// countWholeWorkers returns capacity, rounded up.
func (s *slotShare) countWholeWorkers() int { return int(math.Ceil(s.capacity)) }
