package dispatch

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/protocol/wire"
)

// This file connects a coordinator to its partition.Balancer. In each round it sends the hosts their orders,
// and they answer with the census for the next round.

const (
	censusLifetime = 4 * partition.Interval
	maxSeedCount   = 3
)

// PartitionConfig relates a cell's partition to the cluster. Its zero value describes the only partition.
type PartitionConfig struct {
	Index int
	// OtherCellCount is the number of cells in other partitions that own keys.
	OtherCellCount int
	// HasOthers includes a partition that is being added, and IsBeingAdded means that this one owns no keys yet.
	HasOthers, IsBeingAdded bool
}

type hostCensus struct {
	*wire.WorkerCensus
	receivedAt time.Duration
}

type balancing struct {
	partition.Balancer
	roundAt time.Duration
	// isCounting means that the previous round has asked for the censuses.
	isCounting bool
	censuses   map[LinkID]hostCensus
	// groups is the result of the last round.
	groups []*wire.WorkerGroup
}

// SetCells changes the number of cells that share the stages, and their part in the cluster. UpdateChain must follow.
func (l *Leader) SetCells(cellCount int, config PartitionConfig) {
	l.config.CellCount, l.config.Partition = cellCount, config
	l.balancing.roundAt = l.tickedAt
	l.admission.SetCellCount(l.countClusterCells())
	l.planner.SetCellCount(cellCount)
}

func (l *Leader) countClusterCells() int {
	return l.config.CellCount + l.config.Partition.OtherCellCount
}

// scaleReservations returns chain with the reserved rates that reach this partition.
func (l *Leader) scaleReservations(chain *pb.Chain) *pb.Chain {
	if l.config.Partition.OtherCellCount == 0 {
		return chain
	}
	chain = proto.CloneOf(chain)
	for _, stream := range chain.Streams {
		stream.ReservedRate *= float64(l.config.CellCount) / float64(l.countClusterCells())
	}
	return chain
}

// SumOtherPartitions returns their part of the workers and of the desired replicas of a stage, as a coordinator knows it.
func (l *Leader) SumOtherPartitions(now time.Duration, stageIndex int) (slotCount, desiredCount uint32) {
	return l.balancing.SumOthers(now, uint32(l.config.Partition.Index), stageIndex)
}

// ObservePartitionLoads takes a gateway's answer to LeaderOutput.PartitionLoad.
func (l *Leader) ObservePartitionLoads(now time.Duration, loads []*wire.PartitionLoad) {
	if l.balancing.ObserveLoads(now, loads) {
		l.balancing.roundAt = now
	}
}

func (l *Leader) balanceWorkers(now time.Duration) {
	b := &l.balancing
	if !l.config.Partition.HasOthers || now < b.roundAt {
		return
	}
	b.roundAt = now + partition.Interval
	if !l.IsCoordinator() || now < l.joinedAt {
		b.isCounting, b.groups = false, nil
		return
	}
	var sources map[partition.Kind]*host
	var orders []*wire.GroupOrder
	b.groups, sources = l.mergeCensuses(now)
	if b.isCounting {
		l.pending.PartitionLoad = l.describePartition()
		orders = b.Update(now, l.pending.PartitionLoad)
	}
	b.isCounting = true
	for _, h := range l.hosts {
		if h.isResponsive() && slices.Max(h.reported.LinkedWorkers) > 0 || b.censuses[h.link].GetGroups() != nil {
			isForOther := func(order *wire.GroupOrder) bool { return sources[partition.DecodeKind(order.Kind)] != h }
			l.send(h.link, &wire.DispatchMessage{BalanceOrder: &wire.BalanceOrder{Groups: slices.DeleteFunc(slices.Clone(orders), isForOther)}})
		}
	}
}

// mergeCensuses takes the workers of each kind from the host that reaches most of them, and drops the outdated censuses.
func (l *Leader) mergeCensuses(now time.Duration) (groups []*wire.WorkerGroup, sources map[partition.Kind]*host) {
	censuses, sources := map[LinkID]hostCensus{}, map[partition.Kind]*host{}
	for _, h := range l.hosts {
		census, exists := l.balancing.censuses[h.link]
		if !exists || now-census.receivedAt >= censusLifetime {
			continue
		}
		censuses[h.link] = census
		for _, group := range census.Groups {
			kind := partition.DecodeKind(group.Kind)
			index := slices.IndexFunc(groups, func(other *wire.WorkerGroup) bool { return partition.DecodeKind(other.Kind) == kind })
			if index < 0 {
				groups, sources[kind] = append(groups, group), h
				continue
			}
			failingCount := max(group.FailingWorkerCount, groups[index].FailingWorkerCount) // only a worker's shard sees its failures
			if group.SlotCount+group.GuestSlotCount > groups[index].SlotCount+groups[index].GuestSlotCount {
				groups[index], sources[kind] = group, h
			}
			groups[index] = proto.CloneOf(groups[index])
			groups[index].FailingWorkerCount = failingCount
		}
	}
	l.balancing.censuses = censuses
	return groups, sources
}

func (l *Leader) handleCensus(now time.Duration, h *host, census *wire.WorkerCensus) {
	if census != nil && l.balancing.censuses != nil {
		l.balancing.censuses[h.link] = hostCensus{census, now}
	}
}

func (l *Leader) describePartition() *wire.PartitionLoad {
	load := &wire.PartitionLoad{Seeds: &wire.PartitionSeeds{Partition: uint32(l.config.Partition.Index)}, Groups: l.balancing.groups}
	if !l.config.Partition.IsBeingAdded {
		load.CellCount = uint32(l.config.CellCount)
	}
	for _, hello := range l.ListServingHosts() {
		if !hello.IsDedicated && len(load.Seeds.Addresses) < maxSeedCount {
			load.Seeds.Addresses = append(load.Seeds.Addresses, hello.Address)
		}
	}
	for index, stage := range l.planner.Stats() {
		load.DesiredReplicas = append(load.DesiredReplicas, stage.DesiredReplicas)
		load.ArrivalWorkers = append(load.ArrivalWorkers, l.planner.EstimateArrivalWorkers(index))
		load.WaitingCounts = append(load.WaitingCounts, l.countWaitingAtStage(index, l.isLimitedByWorkers))
	}
	return load
}

func (l *Leader) countGuestSlots(stageIndex int) (count uint32) {
	for _, group := range l.balancing.groups {
		if group.Kind.GetUnits()>>stageIndex&1 != 0 {
			count += group.GuestSlotCount
		}
	}
	return count
}
