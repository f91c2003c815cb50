package replica

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/protocol/wire"
)

// This file holds what differs for a worker with several stages. Each slot serves one of them at a time, at
// one shard, and starts at the first. The shards move it between stages as they do between siblings.

// setDirectory takes the directory of one stage. h.directory has the hosts of all stages, and the highest role.
func (h *host[Link]) setDirectory(directory *wire.Directory) {
	h.stageDirectories[directory.Stage] = directory
	if len(h.stageDirectories) == 1 {
		h.directory = directory
		return
	}
	merged := proto.CloneOf(directory)
	for _, other := range h.stageDirectories {
		merged.Role = max(merged.Role, other.GetRole())
		merged.Addresses = append(merged.Addresses, other.GetAddresses()...)
	}
	slices.Sort(merged.Addresses)
	merged.Addresses = slices.Compact(merged.Addresses)
	h.directory = merged
}

func (h *host[Link]) getRole(stage int) wire.ShardRole { return h.stageDirectories[stage].GetRole() }

func (s *Session[Link]) hasStage(stage uint32) bool { return int(stage) < s.hello.CountStages() }

// changeStage makes a slot join stage next, and tells the hosts.
func (s *Session[Link]) changeStage(l *slot[Link], stage int) {
	if stage != l.stage && !l.isLeaving {
		s.EndEpoch(l.index)
		l.stage = stage
		for _, h := range s.hosts {
			h.hasStaleStages = true
		}
		s.announceStages()
	}
}

// announceStages omits the leaders that only get copies of reports, since slots change stages thousands of times a second in a fleet.
func (s *Session[Link]) announceStages() {
	var staleHosts []*host[Link]
	for _, h := range s.hosts {
		if h.hasStaleStages && (!s.IsOptional(h.address) || s.isServing(h)) {
			h.hasStaleStages, staleHosts = false, append(staleHosts, h)
		}
	}
	if len(staleHosts) > 0 {
		s.announceSlots(staleHosts...)
	}
}

// listSlotStages returns nil while all slots are at the first stage.
func (s *Session[Link]) listSlotStages() []uint32 {
	if slices.MaxFunc(s.slots, func(a, b *slot[Link]) int { return cmp.Compare(a.stage, b.stage) }).stage == 0 {
		return nil
	}
	stages := make([]uint32, len(s.slots))
	for index, l := range s.slots {
		stages[index] = uint32(l.stage)
	}
	return stages
}
