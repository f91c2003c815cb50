package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

func TestLeaderListsTheDiskSpaceOfActiveVoters(t *testing.T) {
	h := newLeader(t)
	require.Empty(t, h.ListDiskSpaces())
	own, other := &logpb.DiskSpace{FreeBytes: 1}, &logpb.DiskSpace{FreeBytes: 2}
	h.SetHealth(Health{DiskSpace: own})
	require.Same(t, own, h.buildHealth().DiskSpace)
	for _, follower := range h.leadership.followers {
		follower.health = &logpb.Health{DiskSpace: other}
	}
	require.Subset(t, h.ListDiskSpaces().Active, []*logpb.DiskSpace{own, other})
	h.ticks += activeTicks
	require.Equal(t, []*logpb.DiskSpace{own}, h.ListDiskSpaces().Active)
	require.Contains(t, h.ListDiskSpaces().Silent, other)
	h.ticks += diskSpaceTicks
	require.Empty(t, h.ListDiskSpaces().Silent)
}
