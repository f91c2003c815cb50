package raftlog_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/sys/testwait"
)

func TestEntriesOfEverySizeReachEveryMember(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(20, 100)
	c.commit(1, 1<<20)
	if !testing.Short() {
		c.commit(1, 16<<20)
	}
	c.waitUntilHealthy()
}

// The copy is Raft's, whose documentation does not promise it.
func TestProposalDoesNotRetainItsBuffer(t *testing.T) {
	c := startCluster(t, 3)
	testwait.Until(t, "a proposal commits with its original content", func() bool {
		leader, term := c.waitForLeader()
		buffer := []byte("proposed")
		leader.Propose(term, buffer)
		copy(buffer, "replaced")
		require.False(t, leader.machine.hasValue("replaced"))
		return leader.machine.hasValue("proposed")
	})
}

func TestOneMemberCellSurvivesRestart(t *testing.T) {
	c := startCluster(t, 1)
	c.commit(5, 100)
	_, firstTerm := c.waitForLeader()
	c.stop(c.nodes...)
	c.start(c.nodes...)
	leader, term := c.waitForLeader()
	if term <= firstTerm || !leader.machine.hasValue(c.committed[5]) {
		t.Fatalf("term %d after term %d began without the committed entries", term, firstTerm)
	}
	require.NoError(t, leader.ReadBarrier(t.Context(), term))
}

func TestStoppedLeaderIsReplacedAndRejoins(t *testing.T) {
	c := startCluster(t, 3)
	for range 3 {
		leader := c.waitUntilHealthy()
		c.commit(3, 100)
		c.stop(leader)
		if term := leader.machine.getLeadingTerm(); term != 0 {
			t.Fatalf("Run returned without EndLeading(%d)", term)
		}
		c.commit(3, 100)
		c.start(leader)
	}
	c.waitUntilHealthy()
}

func TestTransferEndsTheTermAndFailsItsBarriers(t *testing.T) {
	c := startCluster(t, 3)
	leader, term := c.waitForLeader()
	require.NoError(t, leader.ReadBarrier(t.Context(), term))
	require.NoError(t, leader.TransferLeadership(t.Context()))
	if err := leader.ReadBarrier(t.Context(), term); !errors.Is(err, raftlog.ErrNotLeader) {
		t.Fatalf("ReadBarrier after the transfer returned %v, expected ErrNotLeader", err)
	}
	leader.Propose(term, []byte("stale"))
	c.commit(1, 100)
	if c.waitUntilHealthy().machine.hasValue("stale") {
		t.Fatal("a proposal of an ended term was applied")
	}
}

func TestResignationEndsOnlyItsTerm(t *testing.T) {
	c := startCluster(t, 1)
	leader, term := c.waitForLeader()
	leader.Resign(term - 1)
	require.NoError(t, leader.ReadBarrier(t.Context(), term))
	leader.Resign(term)
	testwait.Until(t, "a later term begins", func() bool { return leader.machine.getLeadingTerm() > term })
}

func TestLeaderWithoutQuorumAnswersItsWaiters(t *testing.T) {
	c := startCluster(t, 3)
	leader, term := c.waitForLeader()
	c.stop(c.listOthers(leader)...)
	leader.Propose(term, []byte("uncommitted"))
	if err := leader.ReadBarrier(t.Context(), term); !errors.Is(err, raftlog.ErrNotLeader) {
		t.Fatalf("ReadBarrier returned %v, expected ErrNotLeader", err)
	}
	testwait.Until(t, "EndLeading is called", func() bool { return leader.machine.getLeadingTerm() == 0 })
	if leader.machine.hasValue("uncommitted") {
		t.Fatal("an entry was applied without a quorum")
	}
}

func useSmallLimits(options *raftlog.Options) {
	options.Limits = replica.Limits{
		TailBytes: 8 << 10, ReadBytes: 16 << 10, SegmentBytes: 32 << 10, MinLogBytes: 1, MaxLogBytes: 128 << 10, ExpiryPeriod: time.Hour,
	}
}

func TestLaggingMemberCatchesUpFromDisk(t *testing.T) {
	c := newCluster(t, 3)
	c.configure = useSmallLimits
	c.start(c.nodes...)
	follower := c.listOthers(c.waitUntilHealthy())[0]
	c.stop(follower)
	c.commit(40, 2<<10)
	c.start(follower)
	c.waitUntilHealthy()
	if follower.machine.restoreCount != 0 {
		t.Fatal("a snapshot was sent although the log held every entry")
	}
}

func TestDeadMemberCannotGrowTheLogAndReturnsBySnapshot(t *testing.T) {
	c := newCluster(t, 3)
	c.configure = useSmallLimits
	c.start(c.nodes...)
	follower := c.listOthers(c.waitUntilHealthy())[0]
	c.stop(follower)
	c.commit(100, 8<<10)
	c.commit(1, 100)
	for _, node := range c.listRunning() {
		testwait.Until(t, "the log is compacted", func() bool {
			require.NoError(t, node.machine.flush())
			segments, err := filepath.Glob(filepath.Join(node.getLogDirectory(), "*.wal"))
			require.NoError(t, err)
			// MaxLogBytes is four segments; the oldest and the open one come on top.
			return len(segments) <= 6
		})
	}
	c.start(follower)
	c.waitUntilHealthy()
	if follower.machine.restoreCount == 0 {
		t.Fatal("the member caught up without a snapshot")
	}
	c.commit(2, 100)
	c.stop(c.nodes...)
	c.start(c.nodes...)
	c.waitUntilHealthy()
}

// smallDisk reports a fixed amount of available space.
type smallDisk struct {
	vfs.FS
	availableBytes, totalBytes uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.availableBytes, TotalBytes: d.totalBytes}, nil
}

// startWithStaleMember returns a stopped member that needs a snapshot.
func (c *testCluster) startWithStaleMember(t *testing.T) *testNode {
	if c.configure == nil {
		c.configure = useSmallLimits
	}
	c.start(c.nodes...)
	leader := c.waitUntilHealthy()
	stale := c.listOthers(leader)[0]
	c.commit(5, 8<<10)
	c.stop(stale)
	c.commit(100, 8<<10)
	for _, node := range c.listRunning() {
		testwait.Until(t, "the log is compacted", func() bool {
			require.NoError(t, node.machine.flush())
			segments, err := filepath.Glob(filepath.Join(node.getLogDirectory(), "*.wal"))
			require.NoError(t, err)
			return len(segments) <= 6
		})
	}
	return stale
}

func TestSnapshotOnASmallDiskNeedsNoRoomForAWholeSegment(t *testing.T) {
	c := newCluster(t, 3)
	stale := c.startWithStaleMember(t)
	c.configure = func(options *raftlog.Options) {
		useSmallLimits(options)
		options.FS, options.Limits.SegmentBytes = smallDisk{vfs.Default, 10 << 20, 300 << 20}, 64<<20
	}
	c.start(stale)
	c.waitUntilHealthy()
}

func TestQuietCellErasesOldEntries(t *testing.T) {
	c := newCluster(t, 3)
	c.configure = func(options *raftlog.Options) {
		options.Limits = replica.Limits{ReadBytes: 1 << 20, SegmentBytes: 1 << 20, MinLogBytes: 1 << 30, MaxLogBytes: 1 << 30, ExpiryPeriod: 200 * time.Millisecond}
	}
	c.start(c.nodes...)
	c.commit(1, 100)
	c.waitUntilHealthy()
	holdsEntry := func(node *testNode) bool {
		paths, err := filepath.Glob(filepath.Join(node.getLogDirectory(), "0*"))
		require.NoError(t, err)
		return slices.ContainsFunc(paths, func(path string) bool {
			data, err := os.ReadFile(path)
			return err != nil || bytes.Contains(data, []byte(c.committed[1]))
		})
	}
	for _, node := range c.nodes {
		testwait.Until(t, "the entry is on disk", func() bool { return holdsEntry(node) })
		require.NoError(t, node.machine.flush())
		testwait.Until(t, "the entry is erased", func() bool { return !holdsEntry(node) })
	}
	c.stop(c.nodes...)
	c.start(c.nodes...)
	c.waitUntilHealthy()
}

// injectSyncFault runs fault before each data sync of the node that victim names.
func injectSyncFault(victim *atomic.Value, fault func() error) func(*raftlog.Options) {
	return func(options *raftlog.Options) {
		name := options.Name
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && victim.Load() == name {
				return fault()
			}
			return nil
		}))
	}
}

func TestStuckDiskMovesLeadership(t *testing.T) {
	var victim atomic.Value
	release := make(chan struct{})
	defer close(release)
	c := newCluster(t, 3)
	c.configure = injectSyncFault(&victim, func() error { <-release; return nil })
	c.start(c.nodes...)
	leader := c.waitUntilHealthy()
	victim.Store(leader.Name)
	c.commit(3, 100)
	testwait.Until(t, "another node leads", func() bool {
		current, _ := c.waitForLeader()
		return current != leader
	})
	c.commit(3, 100)
}

func TestFullDiskStopsTheNode(t *testing.T) {
	var victim atomic.Value
	c := newCluster(t, 3)
	c.configure = injectSyncFault(&victim, func() error { return syscall.ENOSPC })
	c.start(c.nodes...)
	leader := c.waitUntilHealthy()
	victim.Store(leader.Name)
	c.commit(3, 100)
	if err := c.waitForExit(leader); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Run returned %v, expected ENOSPC", err)
	}
	c.waitUntilHealthy()
}

func TestLeaderIsReplacedByNewMember(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(5, 100)
	old, _ := c.waitForLeader()
	replacement := c.addNode()
	c.start(replacement)
	waitForReason(t, replacement, "not a member")
	testwait.Until(t, "the old member has left", func() bool {
		leader, _ := c.waitForLeader()
		err := leader.ReplaceMember(old.Name, replacement.Member)
		if err != nil && !errors.Is(err, raftlog.ErrChangeInProgress) && !errors.Is(err, raftlog.ErrNotLeader) {
			t.Fatal(err)
		}
		if leader.Status().NeedsTransfer {
			require.NoError(t, leader.TransferLeadership(t.Context()))
		}
		return !slices.ContainsFunc(leader.Status().Members, func(member raftlog.MemberStatus) bool { return member.Name == old.Name })
	})
	waitForReason(t, old, "not a member")
	c.stop(old)
	c.stop(c.listOthers(c.waitUntilHealthy())[0])
	c.commit(1, 100)
}

func TestInvalidReplacementIsRefused(t *testing.T) {
	c := startCluster(t, 3)
	leader, _ := c.waitForLeader()
	for expected, replacement := range map[string]struct {
		oldName string
		raftlog.Member
	}{
		"no member":         {"log-9", raftlog.Member{Name: "new", Address: "127.0.0.1:1"}},
		"already has":       {"log-0", raftlog.Member{Name: "log-1", Address: "127.0.0.1:1"}},
		"belongs to member": {"log-0", raftlog.Member{Name: "new", Address: c.nodes[1].Address}},
		"are required":      {"log-0", raftlog.Member{Name: "new"}},
	} {
		if err := leader.ReplaceMember(replacement.oldName, replacement.Member); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ReplaceMember(%v) returned %v, expected %q", replacement, err, expected)
		}
	}
}

func TestSecondStopIsUnsafe(t *testing.T) {
	c := startCluster(t, 3)
	leader, _ := c.waitForLeader()
	followers := c.listOthers(leader)
	testwait.Until(t, "stopping the leader is safe", func() bool { return leader.CheckSafeToStop(leader.Name) == nil })
	c.stop(followers[0])
	testwait.Until(t, "the answer names the stopped node", func() bool {
		err := leader.CheckSafeToStop(followers[1].Name)
		return err != nil && strings.Contains(err.Error(), followers[0].Name)
	})
	testwait.Until(t, "stopping the stopped node is safe", func() bool { return leader.CheckSafeToStop(followers[0].Name) == nil })
}

func TestReplacementAtAMistypedAddressGetsNoVote(t *testing.T) {
	c := startCluster(t, 3)
	leader, _ := c.waitForLeader()
	old, replacement, unused := c.listOthers(leader)[0], c.addNode(), c.addNode()
	c.start(replacement)
	waitForReason(t, replacement, "not a member")
	replaceMember := func(address string) (members []raftlog.MemberStatus) {
		leader, _ := c.waitForLeader()
		_ = leader.ReplaceMember(old.Name, raftlog.Member{Name: replacement.Name, Address: address}) // the caller repeats it
		return leader.Status().Members
	}
	testwait.Until(t, "the replacement is logged", func() bool { return len(replaceMember(unused.Address)) == 4 })
	require.Never(t, func() bool { return len(leader.Status().Members) == 3 }, 2*time.Second, 10*time.Millisecond)
	testwait.Until(t, "the corrected replacement has finished", func() bool { return len(replaceMember(replacement.Address)) == 3 })
}
