package raftlog_test

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/storage/raftlog/snapshot"
	"example.com/vireo/internal/sys/testwait"
)

// diskFilledByLog has no available space while the segment at segmentPath exists.
type diskFilledByLog struct {
	vfs.FS
	segmentPath string
}

func (d diskFilledByLog) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if _, err := d.Stat(d.segmentPath); err == nil {
		return vfs.DiskUsage{}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 30}, nil
}

// startWithoutRoom starts a stale member whose state alone is smaller than the snapshot.
func (c *testCluster) startWithoutRoom(t *testing.T, stale *testNode, adjust func(*raftlog.Options)) {
	segments, err := filepath.Glob(filepath.Join(stale.getLogDirectory(), "*.wal"))
	require.NoError(t, err)
	c.configure = func(options *raftlog.Options) {
		useSmallLimits(options)
		options.FS, options.Limits.MinLogBytes = diskFilledByLog{vfs.Default, segments[len(segments)-1]}, 1<<30
		adjust(options)
	}
	c.start(stale)
}

func TestMemberWithoutRoomForASnapshotCompletesAMajority(t *testing.T) {
	c := newCluster(t, 3)
	stale := c.startWithStaleMember(t)
	leader, _ := c.waitForLeader()
	for _, node := range c.listRunning() {
		if node != leader {
			c.stop(node)
		}
	}
	c.startWithoutRoom(t, stale, func(*raftlog.Options) {})
	testwait.Until(t, "the stale member has every value", func() bool {
		leader.ConfirmDisk() // the test's nodes have no witness
		stale.ConfirmDisk()
		return stale.machine.hasValue(c.committed[len(c.committed)-1])
	})
	c.commit(1, 100)
}

type fullDisk struct{ vfs.FS }

func (fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
}

func TestSpareWithoutRoomGivesWayToAnother(t *testing.T) {
	c := newCluster(t, 3)
	c.startWithStaleMember(t)
	full, healthy := c.addNode(), c.addNode()
	c.start(healthy)
	c.configure = func(options *raftlog.Options) { options.FS = fullDisk{vfs.Default} }
	c.start(full)
	testwait.Until(t, "the second spare has every value", func() bool {
		leader, _ := c.waitForLeader()
		leader.ReplaceLostMember([]raftlog.Spare{{Member: full.Member}, {Member: healthy.Member}}, nil)
		return healthy.machine.hasValue(c.committed[len(c.committed)-1])
	})
}

// blockedMachine never finishes verifying a snapshot.
type blockedMachine struct {
	raftlog.StateMachine
	isVerifying *atomic.Bool
}

func (m blockedMachine) NewSnapshotVerifier(string, bool) snapshot.Verifier {
	return func(ctx context.Context, _ string) error {
		m.isVerifying.Store(true)
		<-ctx.Done()
		return ctx.Err()
	}
}

func TestMemberThatHasDiscardedItsStateStopsAndCannotBeRecovered(t *testing.T) {
	c := newCluster(t, 3)
	stale := c.startWithStaleMember(t)
	var isVerifying atomic.Bool
	c.startWithoutRoom(t, stale, func(options *raftlog.Options) {
		options.StateMachine = blockedMachine{options.StateMachine, &isVerifying}
	})
	testwait.Until(t, "the snapshot has arrived", isVerifying.Load)
	c.stop(stale)
	require.ErrorIs(t, raftlog.ForceRecovery(stale.getLogDirectory(), &logpb.Position{}, 0), replica.ErrStateDiscarded)
	c.configure = useSmallLimits
	c.start(stale)
	c.waitUntilHealthy()
}
