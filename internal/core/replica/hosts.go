package replica

import (
	"hash/crc32"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// This file decides which hosts a worker has links to, and which of them each slot serves.

// RejectionDelay is the time that the hosts get to learn of a new stage.
const RejectionDelay = time.Second

// host is an open link to a log node or a dispatcher.
type host[Link comparable] struct {
	link    Link
	address string
	// epochs has that of each slot's last join, until the host releases it. Closing the link before
	// that would put the host's batches in doubt.
	epochs []uint64
	// slotStatus is what the host was last told, or nil.
	slotStatus *wire.SlotStatus
	// hasStaleStages means that announceStages has omitted the host since a slot changed its stage.
	hasStaleStages bool
	// directory is nil until the host has sent one. It merges stageDirectories.
	directory        *wire.Directory
	stageDirectories []*wire.Directory
	hasRejected      bool
}

// ListKnownAddresses returns the hosts of the last directories.
// After a change of partitions it returns none.
func (s *Session[Link]) ListKnownAddresses() []string {
	if s.partitions.isAssigned {
		return nil
	}
	return s.knownAddresses
}

// SetSeeds replaces the addresses of the log nodes. It closes no link on which the worker serves.
func (s *Session[Link]) SetSeeds(seeds []string) {
	if !slices.Equal(seeds, s.seeds) && !s.partitions.isAssigned {
		s.seeds, s.hasNewAddresses = seeds, true
	}
}

// TakeAddresses returns the hosts to keep links to, or nil if they have not changed. It
// leaves out all but the backup seed while a shard that hears every cell serves the worker, since the
// keepalives of a whole fleet would be a load on the log nodes.
func (s *Session[Link]) TakeAddresses() []string {
	if !s.hasNewAddresses {
		return nil
	}
	s.hasNewAddresses = false
	addresses := slices.Concat(s.knownAddresses, s.listPartitionSeeds())
	if s.needsSeeds() {
		addresses = append(addresses, s.seeds...)
	}
	if seed := s.selectBackupSeed(); seed != "" {
		addresses = append(addresses, seed)
	}
	for _, h := range s.hosts {
		if s.isServing(h) {
			addresses = append(addresses, h.address)
		}
	}
	for _, leader := range s.leaders {
		addresses = append(addresses, leader.address)
	}
	return addresses
}

// needsLink is false for a host that TakeAddresses omits. Its link is about to close, which loses what has not been written.
func (s *Session[Link]) needsLink(h *host[Link]) bool {
	return slices.Contains(s.knownAddresses, h.address) || s.findLeader(h.address) >= 0 || s.isServing(h) ||
		slices.Contains(s.seeds, h.address) && (s.needsSeeds() || h.address == s.selectBackupSeed())
}

func (s *Session[Link]) isServing(h *host[Link]) bool {
	return h.hasOpenEpoch() || slices.ContainsFunc(s.slots, func(l *slot[Link]) bool { return l.shard == h })
}

func (h *host[Link]) hasOpenEpoch() bool { return slices.Max(h.epochs) != 0 }

func (s *Session[Link]) needsSeeds() bool {
	return !slices.ContainsFunc(s.hosts, func(h *host[Link]) bool {
		return h.directory.GetRole() != wire.ShardRole_SHARD_ROLE_NONE && !h.directory.IsCellMissing
	})
}

// IsRejected reports whether some host has rejected the worker, and none accepts it. A host that has not heard of a new stage
// yet rejects its workers, so the caller exits only if this holds RejectionDelay after a rejection.
func (s *Session[Link]) IsRejected() bool {
	return slices.ContainsFunc(s.hosts, func(h *host[Link]) bool { return h.hasRejected }) &&
		!slices.ContainsFunc(s.hosts, func(h *host[Link]) bool { return h.directory != nil })
}

// AddLink reports a new link to the host at address.
func (s *Session[Link]) AddLink(link Link, address string) {
	added := &host[Link]{link: link, address: address, epochs: make([]uint64, len(s.slots))}
	added.stageDirectories = make([]*wire.Directory, s.hello.CountStages())
	s.hosts = append(s.hosts, added)
	s.send(added, &wire.FromWorker{Hello: s.hello})
	s.announceSlots(added)
	s.announcePartitions(added)
	if s.hasAnnouncedDrain {
		s.send(added, &wire.FromWorker{IsDraining: true})
	}
}

// CloseLink reports the end of a link.
func (s *Session[Link]) CloseLink(link Link) {
	for _, l := range s.slots {
		s.revokeBatches(l, func(batch Batch[Link]) bool { return batch.host.link == link })
		if l.shard != nil && l.shard.link == link {
			l.shard, l.hasJoined = nil, false
		}
	}
	s.hosts = slices.DeleteFunc(s.hosts, func(h *host[Link]) bool { return h.link == link })
	s.followDirectories()
}

func (s *Session[Link]) findHost(address string) *host[Link] {
	for _, h := range s.hosts {
		if h.address == address {
			return h
		}
	}
	return nil
}

func (s *Session[Link]) handleMembership(h *host[Link], message *wire.ToWorker) {
	switch {
	case message.Rejection != "":
		h.hasRejected = true
	case !s.hasStage(max(message.Directory.GetStage(), message.Redirect.GetStage(), message.Claim.GetStage())):
	case message.Directory != nil:
		h.setDirectory(message.Directory)
		s.followDirectories()
	case s.isForeign(h) && (message.Partitions != nil || message.Claim != nil):
	case len(message.Partitions.GetPartitions()) > 0:
		s.setTarget(message.Partitions.Partitions)
	case message.Redirect != nil:
		s.followRedirect(h, message.Redirect)
	case message.Claim != nil:
		s.followClaim(h, message.Claim)
	case message.ReleasedEpoch != 0 && slices.Contains(h.epochs, message.ReleasedEpoch):
		l := s.slots[slices.Index(h.epochs, message.ReleasedEpoch)]
		l.hasJoined = l.hasJoined && h != l.shard
		h.epochs[l.index] = 0
		s.hasNewAddresses = s.hasNewAddresses || !slices.Contains(s.knownAddresses, h.address)
	}
}

func (s *Session[Link]) followClaim(h *host[Link], claim *wire.Claim) {
	candidates := claim.CandidateSlots
	if len(candidates) == 0 {
		candidates = []uint32{claim.Slot}
	}
	for _, index := range candidates {
		if int(index) >= len(s.slots) {
			continue
		}
		l := s.slots[index]
		isExempt := l.shard != nil && slices.Contains(claim.ExemptAddresses, l.shard.address) || len(claim.CandidateSlots) > 0 && !l.isIdle()
		if !isExempt && !l.isPromisedToOtherPartition(h) && !l.unreadyStages.Contains(int(claim.Stage)) {
			s.changeShard(l, h)
			s.changeStage(l, int(claim.Stage))
			return
		}
	}
}

func (s *Session[Link]) followRedirect(h *host[Link], redirect *wire.Redirect) {
	l := s.findJoinedSlot(h, redirect.Epoch)
	if l == nil {
		return
	}
	l.hasJoined = false
	target := s.findHost(redirect.Address)
	if target != nil && target.directory != nil && !target.directory.IsClosing && !l.unreadyStages.Contains(int(redirect.Stage)) {
		l.shard = target
		s.changeStage(l, int(redirect.Stage))
	}
}

// followDirectories leaves a shard that is closing, or that has a lower role than another. Among
// equals the worker chooses by a hash, so a fleet that starts spreads evenly, and its slots start at one shard.
func (s *Session[Link]) followDirectories() {
	var addresses, previous []string
	s.updatePartitions()
	for _, h := range s.hosts {
		if s.isForeign(h) {
			continue
		}
		// Most hosts list the same addresses.
		if listed := h.directory.GetAddresses(); len(listed) > 0 && !slices.Equal(listed, previous) {
			addresses, previous = append(addresses, listed...), listed
		}
	}
	if len(addresses) > 0 {
		slices.Sort(addresses)
		s.knownAddresses = slices.Compact(addresses)
	}
	s.hasNewAddresses = true
	s.announceStages() // a leader may have become a shard
	for stage := range s.hello.CountStages() {
		best := s.findBestShard(stage)
		for _, l := range s.slots {
			if l.stage != stage {
				continue
			}
			if l.shard == nil || l.shard.directory.GetIsClosing() || s.isForeign(l.shard) || best != nil && best.getRole(stage) > l.shard.getRole(stage) {
				s.changeShard(l, best)
			}
		}
	}
}

// findBestShard returns nil if no host has a role in stage.
func (s *Session[Link]) findBestShard(stage int) (best *host[Link]) {
	var bestKey []uint64
	for _, h := range s.hosts {
		if s.isForeign(h) || h.getRole(stage) == wire.ShardRole_SHARD_ROLE_NONE || h.directory.IsClosing {
			continue
		}
		key := []uint64{uint64(h.getRole(stage)), uint64(crc32.ChecksumIEEE([]byte(h.address))) * s.hello.Incarnation}
		if slices.Compare(key, bestKey) > 0 {
			best, bestKey = h, key
		}
	}
	return best
}

// changeShard accepts a nil target.
func (s *Session[Link]) changeShard(l *slot[Link], target *host[Link]) {
	if target != l.shard && !l.isLeaving {
		s.EndEpoch(l.index)
		l.shard = target
	}
}

// EndEpoch makes a slot's next StartBatch join again. The shard then sends further batches, and still awaits the results of the earlier epoch.
func (s *Session[Link]) EndEpoch(slotIndex int) {
	if l := s.slots[slotIndex]; l.hasJoined && !l.isLeaving {
		s.send(l.shard, &wire.FromWorker{Leave: &wire.Leave{Slot: uint32(slotIndex)}})
		l.hasJoined = false
	}
}
