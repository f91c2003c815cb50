package dispatch

import (
	"cmp"
	"slices"
	"time"

	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// This file counts a host's workers for its coordinator, and passes that one's orders on to them.

// partitionMoveTimeout is the time that a worker gets to reach another partition before others are sent instead.
const partitionMoveTimeout = 3 * time.Second

// workerGroup holds the linked workers of one kind.
type workerGroup struct {
	*wire.WorkerGroup
	// members are those whose home is the host's partition.
	members []*workerLink
}

func (d *Dispatcher) followBalanceOrder(now time.Duration, cell *cellSession, order *wire.BalanceOrder) {
	census := &wire.WorkerCensus{}
	for _, group := range d.groupWorkers() {
		census.Groups = append(census.Groups, group.WorkerGroup)
		for _, groupOrder := range order.Groups {
			if partition.DecodeKind(groupOrder.Kind) == partition.DecodeKind(group.Kind) {
				d.assignWorkers(now, group.members, groupOrder)
			}
		}
	}
	d.send(cell.link, &wire.DispatchMessage{Term: cell.term, Census: census})
}

// groupWorkers omits the workers that are only on their way to this partition, or have left it, and the stages that they cannot run now.
func (d *Dispatcher) groupWorkers() (groups []*workerGroup) {
	var workers []*workerLink
	kinds := map[*workerLink]partition.Kind{}
	for index, pool := range d.pools {
		canary := d.table.Chain.Stages[index].Canary
		for _, worker := range pool.links {
			if worker.countSlotsOf(pool) == 0 {
				continue
			}
			kind, isListed := kinds[worker]
			if !isListed {
				workers = append(workers, worker)
			}
			kind.Units, kind.Pool = kind.Units|1<<index, worker.hello.Pool
			if canary != nil && worker.getVersion(pool) == canary.Version {
				kind.CanaryUnits |= 1 << index
			}
			kinds[worker] = kind
		}
	}
	groupByKind := map[partition.Kind]*workerGroup{}
	for _, worker := range workers {
		position, slotCount := slices.Index(d.listServedPartitions(worker), uint32(d.config.Partition)), uint32(worker.countAvailableSlots())
		if position < 0 {
			continue
		}
		group := groupByKind[kinds[worker]]
		if group == nil {
			group = &workerGroup{WorkerGroup: &wire.WorkerGroup{Kind: kinds[worker].Encode()}}
			groups, groupByKind[kinds[worker]] = append(groups, group), group
		}
		if position > 0 {
			group.GuestSlotCount += slotCount
			continue
		}
		group.members = append(group.members, worker)
		group.WorkerCount++
		group.SlotCount += slotCount
		if worker.isFailing() {
			group.FailingWorkerCount++
		}
	}
	return groups
}

// isFailing reports whether the worker cannot use the object store, or has slots at some stage of this host, of which none had a success in its last batch.
func (w *workerLink) isFailing() bool {
	var failingStages, healthyStages route.Set
	for _, slot := range w.slots {
		switch {
		case slot.joined == nil:
		case slot.joined.scheduled.HasFailed():
			failingStages |= 1 << slot.pool.index
		default:
			healthyStages |= 1 << slot.pool.index
		}
	}
	return failingStages&^healthyStages != 0 || w.machine.StoreAccess.HasOutage
}

// listServedPartitions returns the worker's home first.
func (d *Dispatcher) listServedPartitions(worker *workerLink) []uint32 {
	if worker.partitions == nil {
		return []uint32{uint32(d.config.Partition)}
	}
	return listPartitions(worker.partitions)
}

func listPartitions(assignment *wire.PartitionAssignment) (partitions []uint32) {
	for _, seeds := range assignment.GetPartitions() {
		partitions = append(partitions, seeds.Partition)
	}
	return partitions
}

// rankForMove is highest for a worker that is on its way, so that a repeated move sends no others. It is lowest
// for the one that has last failed to leave, which may not reach the destination.
func (w *workerLink) rankForMove(now time.Duration) time.Duration {
	if now < w.moveFailsAt {
		return 1
	}
	return -w.moveFailsAt
}

func (d *Dispatcher) assignWorkers(now time.Duration, workers []*workerLink, order *wire.GroupOrder) {
	slices.SortStableFunc(workers, func(a, b *workerLink) int { return cmp.Compare(a.rankForMove(now), b.rankForMove(now)) })
	for _, move := range order.Moves {
		assignment, remainingSlots := &wire.PartitionAssignment{Partitions: []*wire.PartitionSeeds{move.Destination}}, int(move.SlotCount)
		for index := len(workers) - 1; index >= 0 && len(workers) > 1; index-- {
			if worker := workers[index]; !worker.isSilent && worker.countAvailableSlots() <= remainingSlots {
				remainingSlots -= worker.countAvailableSlots()
				if now >= worker.moveFailsAt {
					worker.moveFailsAt = now + partitionMoveTimeout
				}
				d.sendToWorker(worker, &wire.ToWorker{Partitions: assignment})
				workers = slices.Delete(workers, index, index+1)
			}
		}
	}
	expected := listPartitions(order.Assignment)
	for _, worker := range workers {
		if !slices.Equal(d.listServedPartitions(worker), expected) {
			d.sendToWorker(worker, &wire.ToWorker{Partitions: order.Assignment})
		}
	}
}

// computeMoveInterval is shorter for a worker that serves several partitions, since their requests wait for each
// of its moves. It still covers a join and a batch's trip, or they would take the worker from each other for ever.
func (s *workerSlot) computeMoveInterval() time.Duration {
	const minInterval, roundTripCount = moveInterval / 5, 4
	if len(s.worker.partitions.GetPartitions()) < 2 || s.pool.stage == nil || s.pool.stage.workerRoundTrip == 0 {
		return moveInterval
	}
	return min(max(roundTripCount*s.pool.stage.workerRoundTrip, minInterval), moveInterval)
}
