package replica

import (
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// This file decides which partitions a worker serves. It leaves one only after it has reached a shard
// of the next, and then as it leaves any shard: each slot finishes its batches first.

const (
	// PartitionCheckInterval is the time between two calls of CheckPartitions.
	PartitionCheckInterval = time.Second
	// A worker tries to reach a partition for maxPartitionChecks, which outlasts an election and a restart.
	maxPartitionChecks = 5
)

type partitionState struct {
	// served has the home first. It begins as the partition of the first directory.
	served []*wire.PartitionSeeds
	// target, if set, replaces served once the worker reaches a shard of its home.
	target []*wire.PartitionSeeds
	// isAssigned means that served has replaced the caller's seeds.
	isAssigned bool
	// checkCount counts the checks since the target was set, or the home last had a shard.
	checkCount int
	// searchIndex selects the next cell to ask.
	searchIndex uint64
}

// CheckPartitions gives up a target that the worker does not reach. If it does not reach its home, it tries
// one of cells, which has the seeds of every cell that the caller knows.
func (s *Session[Link]) CheckPartitions(cells []*wire.PartitionSeeds) {
	p := &s.partitions
	hasShard := len(p.served) > 0 && s.hasShardIn(p.served[0].Partition)
	p.checkCount++
	if hasShard && p.target == nil {
		p.checkCount = 0
	}
	hasChoice := p.isAssigned || slices.ContainsFunc(cells, func(cell *wire.PartitionSeeds) bool { return cell.Partition > 0 })
	switch {
	case p.checkCount < maxPartitionChecks:
	case hasShard:
		s.setTarget(nil)
	case hasChoice && len(cells) > 0:
		s.setTarget([]*wire.PartitionSeeds{s.selectSearchedCell(cells)})
	}
}

// ListPartitions returns those in which the worker needs links, or none before its first directory. It can repeat one.
func (s *Session[Link]) ListPartitions() (partitions []uint32) {
	for _, seeds := range slices.Concat(s.partitions.served, s.partitions.target) {
		partitions = append(partitions, seeds.Partition)
	}
	for _, h := range s.hosts {
		if s.isForeign(h) && s.isServing(h) {
			partitions = append(partitions, h.directory.Partition)
		}
	}
	return partitions
}

// selectSearchedCell skips the partitions that the worker has just failed to reach, unless there is no other.
func (s *Session[Link]) selectSearchedCell(cells []*wire.PartitionSeeds) *wire.PartitionSeeds {
	p := &s.partitions
	others := slices.DeleteFunc(slices.Clone(cells), func(cell *wire.PartitionSeeds) bool {
		return p.isLinked(cell.Partition) || len(cell.Addresses) > 0 && slices.Contains(s.seeds, cell.Addresses[0])
	})
	if len(others) > 0 {
		cells = others
	}
	p.searchIndex++
	return cells[(s.hello.Incarnation>>32+p.searchIndex)%uint64(len(cells))]
}

func (s *Session[Link]) setTarget(target []*wire.PartitionSeeds) {
	s.partitions.target, s.partitions.checkCount = target, 0
	s.followDirectories()
}

// updatePartitions precedes the choice of shards.
func (s *Session[Link]) updatePartitions() {
	p := &s.partitions
	for _, h := range s.hosts {
		if len(p.served) == 0 && h.directory != nil {
			p.served = []*wire.PartitionSeeds{{Partition: h.directory.Partition}}
		}
	}
	if len(p.target) > 0 && s.hasShardIn(p.target[0].Partition) {
		p.served, p.target, p.isAssigned = p.target, nil, true
		s.seeds = p.served[0].Addresses
		s.announcePartitions(s.hosts...)
	}
}

// announcePartitions keeps the hosts of other partitions from counting the worker as their own.
func (s *Session[Link]) announcePartitions(hosts ...*host[Link]) {
	if p := &s.partitions; len(p.served) > 0 && (p.isAssigned || p.target != nil) {
		for _, h := range hosts {
			s.send(h, &wire.FromWorker{Partitions: &wire.PartitionAssignment{Partitions: p.served}})
		}
	}
}

func (s *Session[Link]) hasShardIn(partition uint32) bool {
	return slices.ContainsFunc(s.hosts, func(h *host[Link]) bool {
		return h.directory.GetRole() != wire.ShardRole_SHARD_ROLE_NONE && h.directory.Partition == partition
	})
}

func (p *partitionState) isLinked(partition uint32) bool {
	isSame := func(seeds *wire.PartitionSeeds) bool { return seeds.Partition == partition }
	return slices.ContainsFunc(p.served, isSame) || slices.ContainsFunc(p.target, isSame)
}

// isForeign reports whether h belongs to a partition that the worker neither serves nor moves to.
func (s *Session[Link]) isForeign(h *host[Link]) bool {
	return h.directory != nil && !s.partitions.isLinked(h.directory.Partition)
}

// listPartitionSeeds returns the seeds of the partitions in which the worker has yet to reach a shard.
func (s *Session[Link]) listPartitionSeeds() (addresses []string) {
	for _, seeds := range slices.Concat(s.partitions.served, s.partitions.target) {
		if !s.hasShardIn(seeds.Partition) {
			addresses = append(addresses, seeds.Addresses...)
		}
	}
	return addresses
}

// isPromisedToOtherPartition lets the first of the claims during a batch win, so that the partitions take turns.
func (l *slot[Link]) isPromisedToOtherPartition(claimant *host[Link]) bool {
	return l.shard != nil && !l.hasJoined && l.shard.directory.GetPartition() != claimant.directory.GetPartition()
}
