package sim

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/protocol/wire"
)

// connectTime is how long a worker takes to reach a partition's shards through its log nodes.
const connectTime = 200 * time.Millisecond

func (c *Config) divideCells() ([]int, error) {
	return partition.DivideCells(len(c.Fleet), c.PartitionCount, c.Fleet.CountReplicas())
}

func (c *cluster) hasPartitions() bool { return slices.Max(c.partitions) > 0 }

// describePartition returns the arguments of dispatch.Leader.SetCells.
func (c *cluster) describePartition(index int) (cellCount int, config dispatch.PartitionConfig) {
	for _, other := range c.partitions {
		if other == index {
			cellCount++
		}
	}
	return cellCount, dispatch.PartitionConfig{Index: index, OtherCellCount: len(c.partitions) - cellCount, HasOthers: c.hasPartitions()}
}

// listPartitionStages returns the view of each partition's first cell, or nil for one without a leader.
func (c *cluster) listPartitionStages() [][]*pb.StageStatus {
	partitions := make([][]*pb.StageStatus, slices.Max(c.partitions)+1)
	for index := range partitions {
		if l := c.cells[slices.Index(c.partitions, index)].leader; l != nil {
			partitions[index] = l.core.ListStageStatus()
		}
	}
	return partitions
}

// listStageStatus sums listPartitionStages, or returns nil if that is incomplete.
func (c *cluster) listStageStatus() []*pb.StageStatus {
	var statuses []*pb.CellStatus
	for index, stages := range c.listPartitionStages() {
		if stages == nil {
			return nil
		}
		statuses = append(statuses, &pb.CellStatus{Partition: uint32(index), Stages: stages})
	}
	return timeline.MergeStages(statuses)
}

// publishLoad sends load, which may be nil, to every gateway that is up, and takes their answers.
func (l *leader) publishLoad(load *wire.PartitionLoad) {
	if load == nil {
		return
	}
	c := l.cluster
	for _, g := range l.cell.gateways {
		if c.gatewaysDownUntil[g.id] > max(c.now, 0) {
			continue
		}
		g.fromLeader.send(func() {
			others := c.relays[g.id].Exchange(c.getNodeTime(), load)
			g.sendToLeader(l, func() { l.core.ObservePartitionLoads(c.getNodeTime(), others) })
		})
	}
}

// startPartitionChecks lets the workers of a partition that is down find another.
func (c *cluster) startPartitionChecks() {
	var cells []*wire.PartitionSeeds
	for _, partition := range c.partitions {
		cells = append(cells, &wire.PartitionSeeds{Partition: uint32(partition)})
	}
	c.repeat(replica.PartitionCheckInterval, func() {
		for _, w := range c.workers {
			if session := w.session; session != nil {
				w.post(session, func() { session.CheckPartitions(cells) })
			}
		}
	})
}

// followPartitions opens and closes links as the session changes its partitions.
func (w *worker) followPartitions() {
	c, session := w.cluster, w.session
	if !c.hasPartitions() || session.TakeAddresses() == nil {
		return
	}
	needed := session.ListPartitions()
	if len(needed) == 0 {
		return
	}
	for _, closed := range slices.Clone(w.links) {
		if !slices.Contains(needed, uint32(closed.host.node.partition)) {
			closed.toHost.send(func() { closed.host.post(func() { closed.host.handleClose(closed.id) }) })
			w.links = slices.DeleteFunc(w.links, func(other *workerLink) bool { return other == closed })
			session.CloseLink(closed)
		}
	}
	if slices.ContainsFunc(needed, func(partition uint32) bool { return !slices.Contains(w.partitions, partition) }) {
		c.schedule(c.now+connectTime, func() { w.post(session, w.connectHosts) })
	}
	w.partitions = needed
}

// connectHosts opens the links that the worker lacks in its partitions.
func (w *worker) connectHosts() {
	for _, n := range w.cluster.nodes {
		if n.host != nil && !slices.ContainsFunc(w.links, func(open *workerLink) bool { return open.host == n.host }) {
			w.connect(n.host)
		}
	}
}
