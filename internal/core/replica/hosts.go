package replica

import (
	"hash/crc32"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// This file decides which hosts a worker has links to, and which of them it serves.

// RejectionDelay is the time that the hosts get to learn of a new stage.
const RejectionDelay = time.Second

// host is an open link to a log node or a dispatcher.
type host[Link comparable] struct {
	link    Link
	address string
	// epoch is that of the last join, until the host releases it. Closing the link before
	// that would put the host's batches in doubt.
	epoch uint64
	// directory is nil until the host has sent one.
	directory   *wire.Directory
	hasRejected bool
}

// ListKnownAddresses returns the hosts of the last directories.
func (s *Session[Link]) ListKnownAddresses() []string { return s.knownAddresses }

// SetSeeds replaces the addresses of the log nodes. It closes no link on which the worker serves.
func (s *Session[Link]) SetSeeds(seeds []string) {
	if !slices.Equal(seeds, s.seeds) {
		s.seeds, s.hasNewAddresses = seeds, true
	}
}

// TakeAddresses returns the hosts to keep links to, or nil if they have not changed. It
// leaves out the seeds while a shard that hears every cell serves the worker, since the
// keepalives of a whole fleet would be a load on the log nodes.
func (s *Session[Link]) TakeAddresses() []string {
	if !s.hasNewAddresses {
		return nil
	}
	s.hasNewAddresses = false
	addresses := slices.Clone(s.knownAddresses)
	if s.needsSeeds() {
		addresses = append(addresses, s.seeds...)
	}
	for _, h := range s.hosts {
		if s.isServing(h) {
			addresses = append(addresses, h.address)
		}
	}
	return addresses
}

// IsOptional reports whether a link to address would only carry copies of reports.
func (s *Session[Link]) IsOptional(address string) (isOptional bool) {
	for _, h := range s.hosts {
		if slices.Contains(h.directory.GetOptionalAddresses(), address) {
			isOptional = true
		} else if slices.Contains(h.directory.GetAddresses(), address) {
			return false
		}
	}
	return isOptional && !s.needsSeeds()
}

// needsLink is false for a host that TakeAddresses omits. Its link is about to close, which loses what has not been written.
func (s *Session[Link]) needsLink(h *host[Link]) bool {
	return slices.Contains(s.knownAddresses, h.address) || s.isServing(h) || slices.Contains(s.seeds, h.address) && s.needsSeeds()
}

func (s *Session[Link]) isServing(h *host[Link]) bool { return h.epoch != 0 || h == s.shard }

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
	added := &host[Link]{link: link, address: address}
	s.hosts = append(s.hosts, added)
	s.send(added, &wire.FromWorker{Hello: s.hello})
}

// CloseLink reports the end of a link.
func (s *Session[Link]) CloseLink(link Link) {
	s.revokeBatches(func(batch Batch[Link]) bool { return batch.host.link == link })
	s.hosts = slices.DeleteFunc(s.hosts, func(h *host[Link]) bool { return h.link == link })
	if s.shard != nil && s.shard.link == link {
		s.shard, s.hasJoined = nil, false
	}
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
	case message.Directory != nil:
		h.directory = message.Directory
		s.followDirectories()
	case message.Redirect != nil && s.isCurrent(h, message.Redirect.Epoch):
		s.hasJoined = false
		if target := s.findHost(message.Redirect.Address); target != nil && target.directory != nil && !target.directory.IsClosing {
			s.shard = target
		}
	case message.Claim != nil && (s.shard == nil || !slices.Contains(message.Claim.ExemptAddresses, s.shard.address)):
		s.changeShard(h)
	case message.ReleasedEpoch != 0 && message.ReleasedEpoch == h.epoch:
		s.hasJoined = s.hasJoined && h != s.shard
		h.epoch = 0
		s.hasNewAddresses = s.hasNewAddresses || !slices.Contains(s.knownAddresses, h.address)
	}
}

// followDirectories leaves a shard that is closing, or that has a lower role than another. Among
// equals the worker chooses by a hash, so a fleet that starts spreads evenly.
func (s *Session[Link]) followDirectories() {
	var addresses, previous []string
	var best *host[Link]
	var bestKey []uint64
	for _, h := range s.hosts {
		// Most hosts list the same addresses.
		if listed := h.directory.GetAddresses(); len(listed) > 0 && !slices.Equal(listed, previous) {
			addresses, previous = append(addresses, listed...), listed
		}
		if h.directory.GetRole() == wire.ShardRole_SHARD_ROLE_NONE {
			continue
		}
		key := []uint64{uint64(h.directory.GetRole()), uint64(crc32.ChecksumIEEE([]byte(h.address))) * s.hello.Incarnation}
		if slices.Compare(key, bestKey) > 0 {
			best, bestKey = h, key
		}
	}
	if len(addresses) > 0 {
		slices.Sort(addresses)
		s.knownAddresses = slices.Compact(addresses)
	}
	s.hasNewAddresses = true
	if s.shard == nil || s.shard.directory.GetIsClosing() || best != nil && best.directory.Role > s.shard.directory.GetRole() {
		s.changeShard(best)
	}
}

// changeShard accepts a nil target.
func (s *Session[Link]) changeShard(target *host[Link]) {
	if target != s.shard && !s.isLeaving {
		s.EndEpoch()
		s.shard = target
	}
}

// EndEpoch makes the next StartBatch join again. The shard then sends further batches, and still awaits the results of the earlier epoch.
func (s *Session[Link]) EndEpoch() {
	if s.hasJoined && !s.isLeaving {
		s.send(s.shard, &wire.FromWorker{Leave: &wire.Leave{}})
		s.hasJoined = false
	}
}
