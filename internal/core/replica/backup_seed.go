package replica

import (
	"slices"

	"example.com/vireo/internal/protocol/wire"
)

// selectBackupSeed returns the seed to keep a link to while the worker has links only to its own shards, or else "".
// If those are all cut off, this link shows the leader that the workers are alive, and carries the next directory.
// A seed that already has a link is preferred, since it needs no handshake.
func (s *Session[Link]) selectBackupSeed() (address string) {
	for _, h := range s.hosts {
		if h.directory == nil || h.directory.Role != wire.ShardRole_SHARD_ROLE_NONE || s.isForeign(h) {
			continue
		}
		if slices.Contains(s.knownAddresses, h.address) {
			return "" // a shard of a following stage has the same effect
		}
		if address == "" && slices.Contains(s.seeds, h.address) {
			address = h.address
		}
	}
	if address != "" {
		return address
	}
	for offset := range uint64(len(s.seeds)) {
		seed := s.seeds[(s.hello.Incarnation>>32+offset)%uint64(len(s.seeds))]
		if !slices.Contains(s.knownAddresses, seed) {
			return seed
		}
	}
	return ""
}
