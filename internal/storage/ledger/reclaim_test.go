package ledger

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

// smallDiskFS has a margin of 1 MiB.
type smallDiskFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (fs smallDiskFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.availableBytes.Load(), TotalBytes: 12 << 20}, nil
}

func newSmallDiskFixture(t *testing.T) (_ *fixture, availableBytes *atomic.Uint64) {
	disk := smallDiskFS{vfs.NewMem(), &atomic.Uint64{}}
	disk.availableBytes.Store(10 << 20)
	return newFixture(t, testDirectory, Options{FS: disk, Synchronous: true}), disk.availableBytes
}

func (f *fixture) countUndoBytes() uint64 {
	require.NoError(f.t, f.engine.db.Flush())
	sizeBytes, err := f.engine.db.EstimateDiskUsage([]byte{undoPrefix}, []byte{undoPrefix + 1})
	require.NoError(f.t, err)
	return sizeBytes
}

func TestUndoRecordsDoNotAccumulateOnANearlyFullDisk(t *testing.T) {
	f, availableBytes := newSmallDiskFixture(t)
	ids, accepts := f.makeQueuedAccepts(50, 0)
	f.commit(&wire.LogEntry{QueuedAccepts: accepts})
	require.NoError(t, f.Flush())
	availableBytes.Store(600 << 10)
	for index, id := range ids {
		f.commit(&wire.LogEntry{StartedAccepts: accepts[index : index+1], Completions: []*wire.Completion{{Id: id}}})
		require.Less(t, f.countUndoBytes(), uint64(1<<20/minReclaimedDivisor+testPayloadBytes))
	}
}

// A release of disk format 3 rolled the queues back at each start, until the disk was full.
func TestOpenOnAFullDiskReclaimsDeletedUndoRecords(t *testing.T) {
	f, availableBytes := newSmallDiskFixture(t)
	_, accepts := f.makeQueuedAccepts(50, 0)
	f.commit(&wire.LogEntry{QueuedAccepts: accepts})
	require.NoError(t, f.Flush())
	f.commit(&wire.LogEntry{StartedAccepts: accepts})
	require.NoError(t, f.engine.db.Flush())
	require.NoError(t, f.engine.db.Delete(makeUndoKey(uint64(len(f.log))), pebble.NoSync))
	require.Greater(t, f.countUndoBytes(), uint64(50*testPayloadBytes))

	availableBytes.Store(1 << 10)
	f.log = f.log[:len(f.log)-1]
	f.restart()
	require.Less(t, f.countUndoBytes(), uint64(testPayloadBytes))
}
