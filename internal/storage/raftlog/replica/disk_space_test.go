package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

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

func TestLeaderOmitsTheDiskSpaceOfStuckVoters(t *testing.T) {
	h := newLeader(t)
	space := &logpb.DiskSpace{FreeBytes: 2}
	follower := h.leadership.followers[secondID]
	follower.health = &logpb.Health{DiskSpace: space}
	require.Contains(t, h.ListDiskSpaces().Active, space)
	follower.stalledTicks = stuckTicks
	require.Empty(t, h.ListDiskSpaces())
	follower.stalledTicks = 0
	require.Contains(t, h.ListDiskSpaces().Active, space)
}

func TestFollowerAppendsOnlyWhatItsMeasuredDiskSpaceCovers(t *testing.T) {
	const entryBytes = 1000
	h := newVoter(t, nil)
	measureAt := func(index uint64) {
		h.SetHealth(Health{DiskSpace: &logpb.DiskSpace{Index: index, FreeBytes: (1 + 2.5*diskBytesPerEntryByte) * entryBytes, MarginBytes: 2 * entryBytes}})
	}
	sendEntries := func() (lastIndex uint64) {
		for range 10 {
			last := h.log.getLastPosition()
			entry := &logpb.Entry{Index: last.Index + 1, Term: 2, Data: make([]byte, entryBytes)}
			h.receive(raftpb.MsgApp, &logpb.RaftMessage{From: secondID, Term: 2, Index: last.Index, LogTerm: last.Term, Commit: entry.Index, Entries: []*logpb.Entry{entry}})
		}
		return h.log.terms.GetLastIndex()
	}
	measureAt(1)
	require.Equal(t, uint64(4), sendEntries())
	measureAt(4)
	require.Equal(t, uint64(7), sendEntries())
}
