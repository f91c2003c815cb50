package cell

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
)

func TestFreeDiskSpaceOfACell(t *testing.T) {
	var account diskAccount
	account.recordCommit(11, 100)
	account.recordCommit(12, 20)
	const proposedBytes = 125 // a third entry is uncommitted
	for name, test := range map[string]struct {
		spaces   []*logpb.DiskSpace
		expected int64
	}{
		"uncommitted entries are deducted": {[]*logpb.DiskSpace{{Index: 12, FreeBytes: 1000}}, 980},
		"later entries are deducted":       {[]*logpb.DiskSpace{{Index: 11, FreeBytes: 1000}}, 900},
		"measured in an earlier term":      {[]*logpb.DiskSpace{{Index: 5, FreeBytes: 1000}}, 500},
		"both of two members count":        {[]*logpb.DiskSpace{{FreeBytes: 9000}, {FreeBytes: 1000}}, 500},
		"a majority has smaller disks":     {[]*logpb.DiskSpace{{FreeBytes: 9000}, {FreeBytes: 1000}, {FreeBytes: 1000}}, 500},
		"a minority has a smaller disk":    {[]*logpb.DiskSpace{{FreeBytes: 9000}, {FreeBytes: 9000}, {FreeBytes: 1000, ReclaimableBytes: 100}}, 8500},
		"a minority has a longer log":      {[]*logpb.DiskSpace{{FreeBytes: 9000}, {FreeBytes: 9000}, {FreeBytes: 1000, ReclaimableBytes: 8100}}, 500},
	} {
		require.Equal(t, test.expected, account.computeFreeBytes(replica.DiskSpaces{Active: test.spaces}, proposedBytes, 0), name)
	}
	require.EqualValues(t, 500, account.computeFreeBytes(replica.DiskSpaces{
		Active: []*logpb.DiskSpace{{FreeBytes: 9000}, {FreeBytes: 9000}}, Silent: []*logpb.DiskSpace{{FreeBytes: 1000, ReclaimableBytes: 8100}},
	}, proposedBytes, 0), "a silent member has a longer log")
	require.EqualValues(t, 100, account.countUnmeasuredBytes(replica.DiskSpaces{Active: []*logpb.DiskSpace{{Index: 11}, {Index: 12}}}, proposedBytes))
}

func TestMemberThatDeletesExpiredFilesLaterLimitsTheFreeSpace(t *testing.T) {
	const marginBytes = 1000
	for capacityBytes, expected := range map[int64]int64{20_000: 100, 19_500: 100, 18_000: 9000} {
		ahead := &logpb.DiskSpace{FreeBytes: 9000, CapacityBytes: 20_000}
		spaces := replica.DiskSpaces{Active: []*logpb.DiskSpace{ahead, ahead, {FreeBytes: 100, CapacityBytes: capacityBytes}}}
		require.Equal(t, expected, new(diskAccount).computeFreeBytes(spaces, 0, marginBytes), capacityBytes)
	}
}

func TestLagOfAMemberDoesNotUseUpTheFreeSpace(t *testing.T) {
	var account diskAccount
	account.recordCommit(11, 1_000_000)
	current := &logpb.DiskSpace{Index: 11, FreeBytes: 9000, CapacityBytes: 20_000}
	spaces := replica.DiskSpaces{Active: []*logpb.DiskSpace{current, current, {Index: 10, FreeBytes: 9000, CapacityBytes: 20_000}}}
	require.EqualValues(t, 8000, account.computeFreeBytes(spaces, 1_000_000, 1000))
	require.EqualValues(t, 8000, account.computeAcceptBytes(spaces.Active, 1_000_000, 1000), "only the margin is deducted")
	spaces.Active[2].FreeBytes = 1500
	require.EqualValues(t, 500, account.computeAcceptBytes(spaces.Active, 1_000_000, 1000), "its measurement still counts")
}

func TestDiskThatLimitsTheOutputsAlsoEndsAdmission(t *testing.T) {
	const marginBytes = 1000
	for name, test := range map[string]struct {
		freeBytes, capacityBytes, backlogBytes int64
		expected                               bool
	}{
		"a slightly smaller disk":        {900, 19_100, 0, true},
		"one with room":                  {1200, 19_400, 0, false},
		"one without room for a backlog": {1200, 19_400, 300, true},
		"a much smaller disk":            {100, 18_300, 0, false},
	} {
		larger := &logpb.DiskSpace{FreeBytes: 1800, CapacityBytes: 20_000}
		spaces := replica.DiskSpaces{Active: []*logpb.DiskSpace{larger, larger, {FreeBytes: test.freeBytes, CapacityBytes: test.capacityBytes}}}
		require.Equal(t, test.expected, isComparableDiskFull(spaces, marginBytes, test.backlogBytes), name)
	}
}

func TestLeaderWithALargerDiskUsesTheMarginOfTheMajority(t *testing.T) {
	for _, test := range []struct{ leaderBytes, followerBytes, expected int64 }{{256, 42, 42}, {42, 256, 42}, {256, 0, 256}} {
		follower := &logpb.DiskSpace{MarginBytes: test.followerBytes}
		spaces := replica.DiskSpaces{Active: []*logpb.DiskSpace{{MarginBytes: test.leaderBytes}, follower, follower}}
		require.Equal(t, test.expected, limitMarginBytes(spaces, test.leaderBytes), "%+v", test)
	}
}
