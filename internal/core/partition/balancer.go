package partition

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

const (
	// Interval is the time between two calls of Balancer.Update.
	Interval = 250 * time.Millisecond
	// An imbalance must last for settleTime, while the number of slots changes by at most maxSlotChange. Workers that
	// are starting, or reconnecting after a fault, thus take none from other partitions.
	settleTime, maxSlotChange = 2 * time.Second, 0.05
	// moveTime is how long workers take to connect to their new partition and to appear in its load.
	moveTime = time.Second
	// needWindow is the time for which the desired replicas hold a peak.
	needWindow = 30 * time.Second
)

// Kind is the comparable form of wire.WorkerKind.
type Kind struct {
	Units, CanaryUnits uint64
	Pool               uint32
}

func (k Kind) getStableUnits() uint64 { return k.Units &^ k.CanaryUnits }

// DecodeKind accepts nil.
func DecodeKind(kind *wire.WorkerKind) Kind {
	return Kind{kind.GetUnits(), kind.GetCanaryUnits(), kind.GetPool()}
}

// Encode is the inverse of DecodeKind.
func (k Kind) Encode() *wire.WorkerKind {
	return &wire.WorkerKind{Units: k.Units, CanaryUnits: k.CanaryUnits, Pool: k.Pool}
}

// Balancer is a coordinator's part. Its zero value is ready, and it is not safe for concurrent use.
type Balancer struct {
	loads loadTable
	// cellCounts has the last of each partition that has ever had a load.
	cellCounts map[uint32]uint32
	timers     map[Kind]kindTimers
	// updatedAt is the time of the last Update, and the own need is reliable from needKnownAt.
	updatedAt, needKnownAt time.Duration
}

type kindTimers struct {
	// The partition has had workers to give since imbalancedAt, when the cluster had slotCount slots.
	imbalancedAt time.Duration
	slotCount    float64
	movableAt    time.Duration
}

// ObserveLoads takes a Relay's answer. It reports whether keys have moved, so that Update should not wait for its Interval.
func (b *Balancer) ObserveLoads(now time.Duration, loads []*wire.PartitionLoad) (isUrgent bool) {
	for _, load := range loads {
		b.loads.store(now, load)
	}
	return slices.ContainsFunc(b.loads.listRecent(now), func(load timedLoad) bool {
		previous, isKnown := b.cellCounts[load.Seeds.GetPartition()]
		return isKnown && previous != load.CellCount
	})
}

// SumOthers returns the slots that run a unit, and its desired replicas, in all partitions but own. One that is
// down has no slots, but keeps its desired replicas, so that an autoscaler does not shrink the fleet before it is back.
func (b *Balancer) SumOthers(now time.Duration, own uint32, unit int) (slotCount, desiredCount uint32) {
	others := slices.DeleteFunc(slices.Clone(b.loads), func(load timedLoad) bool { return load.Seeds.GetPartition() == own })
	for _, load := range others {
		if unit < len(load.DesiredReplicas) {
			desiredCount += load.DesiredReplicas[unit]
		}
	}
	_, slots := loadTable(others.listRecent(now)).sumGroups(func(kind Kind) bool { return kind.Units>>unit&1 != 0 })
	return uint32(slots), desiredCount
}

// Update returns an order for each kind of which own has workers, or none while it hears of no other partition.
// It sets own.IsNeedUncertain.
func (b *Balancer) Update(now time.Duration, own *wire.PartitionLoad) (orders []*wire.GroupOrder) {
	b.loads.store(now, own)
	loads := loadTable(b.loads.listRecent(now))
	isNew := b.cellCounts == nil || now-b.updatedAt >= loadLifetime
	haveKeysMoved := b.updateCellCounts(loads)
	if isNew || haveKeysMoved {
		b.needKnownAt = now + needWindow
	}
	b.updatedAt, own.IsNeedUncertain = now, now < b.needKnownAt
	previousTimers := b.timers
	b.timers = map[Kind]kindTimers{}
	ownIndex := slices.IndexFunc(loads, func(load timedLoad) bool { return load.PartitionLoad == own })
	for _, group := range own.Groups {
		if group.WorkerCount == 0 || len(loads) == 1 {
			continue
		}
		kind := DecodeKind(group.Kind)
		order := &wire.GroupOrder{Kind: group.Kind, Assignment: &wire.PartitionAssignment{Partitions: []*wire.PartitionSeeds{own.Seeds}}}
		orders = append(orders, order)
		isShared := loads.needsSharing(kind)
		for index, other := range loads {
			if index != ownIndex && (isShared || group.FailingWorkerCount < group.WorkerCount && other.hasOnlyFailingWorkers(kind.getStableUnits())) {
				order.Assignment.Partitions = append(order.Assignment.Partitions, other.Seeds)
			}
		}
		if isShared {
			continue
		}
		timers := previousTimers[kind]
		for index, slots := range timers.selectMoves(now, loads.listShares(kind), ownIndex, haveKeysMoved) {
			if slots > 0 {
				order.Moves = append(order.Moves, &wire.WorkerMove{Destination: loads[index].Seeds, SlotCount: roundSlots(slots)})
			}
		}
		b.timers[kind] = timers
	}
	return orders
}

// updateCellCounts reports whether the addition of a cell has begun a partition, or moved keys.
func (b *Balancer) updateCellCounts(loads loadTable) (hasChanged bool) {
	if b.cellCounts == nil {
		b.cellCounts = map[uint32]uint32{}
	}
	for _, load := range loads {
		previous, isKnown := b.cellCounts[load.Seeds.GetPartition()]
		hasChanged = hasChanged || isKnown && previous != load.CellCount || !isKnown && load.CellCount == 0
		b.cellCounts[load.Seeds.GetPartition()] = load.CellCount
	}
	return hasChanged
}

// selectMoves returns the slots that the partition at ownIndex gives now to each one.
func (t *kindTimers) selectMoves(now time.Duration, shares []share, ownIndex int, isUrgent bool) []float64 {
	var slotCount float64
	for _, s := range shares {
		slotCount += s.slots
	}
	moves := planMoves(slices.Clone(shares), true)[ownIndex]
	if slices.Max(moves) == 0 || math.Abs(slotCount-t.slotCount) > maxSlotChange*slotCount {
		t.imbalancedAt, t.slotCount = now, slotCount
	}
	switch {
	case isUrgent || now-t.imbalancedAt >= settleTime:
		t.imbalancedAt = now
	case now >= t.movableAt:
		moves = planMoves(shares, false)[ownIndex]
	default:
		return nil
	}
	if slices.Max(moves) > 0 {
		t.movableAt = now + moveTime
	}
	return moves
}

// sumGroups adds up the groups of all partitions whose kind is selected.
func (t loadTable) sumGroups(isSelected func(Kind) bool) (workerCount int, slots float64) {
	for _, load := range t {
		for _, group := range load.Groups {
			if isSelected(DecodeKind(group.Kind)) {
				workerCount += int(group.WorkerCount)
				slots += float64(group.SlotCount)
			}
		}
	}
	return workerCount, slots
}

// isScarce reports whether some partition cannot have a worker of kind.
func (t loadTable) isScarce(kind Kind) bool {
	workerCount, _ := t.sumGroups(func(other Kind) bool { return other == kind })
	return workerCount < len(t)
}

// needsSharing reports whether the workers of kind must serve all partitions, because some would lack one of their stages otherwise.
// A canary stands in for no stable worker, and is needed everywhere only if its stage has none.
func (t loadTable) needsSharing(kind Kind) bool {
	if !t.isScarce(kind) {
		return false
	}
	uncoveredUnits := kind.Units
	for _, load := range t {
		for _, group := range load.Groups {
			switch other := DecodeKind(group.Kind); {
			case other.Pool != kind.Pool || group.WorkerCount == 0:
			case t.isScarce(other):
				uncoveredUnits &^= other.getStableUnits() & kind.CanaryUnits
			default:
				uncoveredUnits &^= other.getStableUnits() | other.CanaryUnits&kind.CanaryUnits
			}
		}
	}
	return uncoveredUnits != 0
}

// hasOnlyFailingWorkers reports whether the partition has workers for one of units, which are all failing. It then gets guests,
// and no further workers: its documents may be the cause, and would make it take one after another.
func (l timedLoad) hasOnlyFailingWorkers(units uint64) bool {
	var failingUnits, servedUnits uint64
	for _, group := range l.Groups {
		if group.FailingWorkerCount < group.WorkerCount {
			servedUnits |= group.Kind.GetUnits()
		} else if group.WorkerCount > 0 {
			failingUnits |= group.Kind.GetUnits()
		}
	}
	return units&failingUnits&^servedUnits != 0
}

// listShares divides the desired replicas of a stage between the kinds that run it, in proportion to their slots.
// While the needs are uncertain, a partition is taken to need at least its keys' share of the arrivals at all partitions.
func (t loadTable) listShares(kind Kind) []share {
	_, kindSlots := t.sumGroups(func(other Kind) bool { return other == kind })
	_, stageSlots := t.sumGroups(func(other Kind) bool { return other.Units&kind.Units != 0 })
	areNeedsKnown := !slices.ContainsFunc(t, func(load timedLoad) bool { return load.IsNeedUncertain })
	var arrivalWorkers, cellCount float64
	for _, load := range t {
		arrivalWorkers += sumUnits(load.ArrivalWorkers, kind)
		cellCount += float64(load.CellCount)
	}
	shares := make([]share, len(t))
	for index, load := range t {
		s := &shares[index]
		s.cellCount = int(load.CellCount)
		s.workerCount, s.slots = t[index : index+1].sumGroups(func(other Kind) bool { return other == kind })
		s.need, s.waitingCount = sumUnits(load.DesiredReplicas, kind), sumUnits(load.WaitingCounts, kind)
		if !areNeedsKnown {
			s.need = max(s.need, arrivalWorkers*float64(s.cellCount)/max(cellCount, 1))
		}
		s.need *= kindSlots / max(stageSlots, 1)
	}
	setTargets(shares, areNeedsKnown)
	return shares
}

// sumUnits adds up the values of the units that kind runs.
func sumUnits[T uint32 | uint64 | float32](values []T, kind Kind) (sum float64) {
	for unit, value := range values {
		if kind.Units>>unit&1 != 0 {
			sum += float64(value)
		}
	}
	return sum
}
