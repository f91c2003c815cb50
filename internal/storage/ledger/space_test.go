package ledger

import (
	"crypto/rand"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

func TestDiskIsFullWithoutRoomToFinishTheBacklog(t *testing.T) {
	disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
	disk.availableBytes.Store(maxReservedBytes + 1_000_000)
	f, id := newFixture(t, testDirectory, Options{FS: disk}), &pb.RequestID{Term: 2}
	f.finish("long", "result", "sample")
	f.commit(&wire.LogEntry{Accepts: []*wire.Accept{{Id: id, Request: &pb.Request{Stream: "long", Payload: make([]byte, 100_000)}}}})
	for step := range uint32(2) {
		f.commit(&wire.LogEntry{Checkpoints: []*wire.Checkpoint{{Id: id, Step: step + 1, Input: make([]byte, 100_000)}}})
		testwait.Until(t, "IsStorageFull is true", f.IsStorageFull)
		require.NoError(t, f.Flush())
		f.restart()
		require.True(t, f.IsStorageFull())
	}
	f.commit(&wire.LogEntry{Completions: []*wire.Completion{{Id: id}}})
	disk.availableBytes.Store(maxReservedBytes)
	testwait.Until(t, "IsStorageFull is false", func() bool { return !f.IsStorageFull() })
}

// acceptBacklog logs requestCount requests without payloads, and returns their IDs.
func (f *fixture) acceptBacklog(stream string, requestCount int) (ids []*pb.RequestID) {
	entry := &wire.LogEntry{}
	for range requestCount {
		f.sequence++
		ids = append(ids, &pb.RequestID{Term: 1, Sequence: f.sequence})
		entry.Accepts = append(entry.Accepts, &wire.Accept{Id: ids[len(ids)-1], Request: &pb.Request{Stream: stream}})
	}
	f.commit(entry)
	return ids
}

func TestDiskIsFullWithoutRoomForTheResultsOfTheBacklog(t *testing.T) {
	disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
	disk.availableBytes.Store(maxReservedBytes + 20_000_000)
	f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
	expectFull := func(expected bool, cause string) {
		t.Helper()
		require.NoError(t, f.Flush())
		f.restart()
		require.Equal(t, expected, f.IsStorageFull(), cause)
	}
	f.acceptBacklog("short", 1000)
	expectFull(true, "the size of the results is unknown")
	f.finish("short", "result", "sample")
	expectFull(false, "the results are small")

	f.finish("long", strings.Repeat("x", 50_000), "sample")
	failures := &wire.LogEntry{}
	for _, id := range f.acceptBacklog("long", 1000) {
		failures.Completions = append(failures.Completions, &wire.Completion{Id: id, Outcome: &wire.PackedOutcome{Error: &pb.Error{Code: pb.CodeCancelled}}})
	}
	expectFull(true, "the results of one stream are large")
	f.commit(failures)
	expectFull(false, "that stream has no backlog")
	f.acceptBacklog("long", 100)
	expectFull(true, "failures do not lower the expected size")
}

func TestFreeDiskSpaceExcludesOnlyWhatIsLoggedAndUnwritten(t *testing.T) {
	const availableBytes, outputBytes = 10_000_000, 100_000
	disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
	disk.availableBytes.Store(availableBytes)
	f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
	expectUnwritten := func(expectedBytes int, cause string) {
		t.Helper()
		f.engine.measureDiskSpace()
		require.InDelta(t, availableBytes-expectedBytes, f.GetDiskSpace().FreeBytes, outputBytes/10, cause)
		require.Equal(t, f.StoredIndex(), f.GetDiskSpace().Index)
		require.NoError(t, f.Flush())
	}
	f.finish("long", strings.Repeat("x", outputBytes), "sample")
	expectUnwritten(outputBytes, "the effect is in a memtable")
	id := f.acceptBacklog("long", 100)[0]
	expectUnwritten(0, "the expected outputs do not count")
	f.commit(&wire.LogEntry{Checkpoints: []*wire.Checkpoint{{Id: id, Step: 1, Input: make([]byte, outputBytes)}}})
	expectUnwritten(2*outputBytes, "two state files will hold the checkpoint")
	expectUnwritten(outputBytes, "one of them exists")
	f.restart()
	expectUnwritten(outputBytes, "after a restart")
	f.commit(&wire.LogEntry{Completions: []*wire.Completion{{Id: id}}})
	expectUnwritten(0, "the request has finished")
}

func TestPersistWaitsUntilTheStateFits(t *testing.T) {
	disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
	disk.availableBytes.Store(50_000)
	f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
	isDurable := func() bool {
		index, _ := f.DurablePosition()
		return index == f.StoredIndex()
	}
	id := f.acceptBacklog("long", 1)[0]
	f.commit(&wire.LogEntry{Checkpoints: []*wire.Checkpoint{{Id: id, Step: 1, Input: make([]byte, 100_000)}}})
	f.advanceClock(time.Minute)
	require.False(t, isDurable())
	f.commit(&wire.LogEntry{Completions: []*wire.Completion{{Id: id}}})
	require.True(t, isDurable())
	f.finish("long", strings.Repeat("x", minEarlyPersistBytes/2), "large")
	require.True(t, isDurable(), "a log that exceeds the free space does not wait for PersistInterval")
}

func TestCompactionWaitsForDiskSpace(t *testing.T) {
	disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
	disk.availableBytes.Store(10_000_000)
	f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
	value := make([]byte, 200_000)
	_, _ = rand.Read(value)
	for offset := range uint64(2) { // tables with several outcome feeds overlap
		for _, stream := range []string{"a", "b"} {
			require.NoError(t, f.engine.db.Set(makeFeedKey(stream, offset), value, pebble.NoSync))
		}
		require.NoError(t, f.Flush())
	}
	compactFeeds := func() error { return f.engine.db.Compact(t.Context(), makeFeedPrefix("a"), makeFeedPrefix("c"), false) }
	require.ErrorIs(t, compactFeeds(), errCompactionPostponed)
	disk.availableBytes.Store(maxMarginBytes)
	require.NoError(t, compactFeeds())
	require.NoError(t, f.Flush(), "the ledger has not failed")
}

func TestOpenRemovesAPartialStateFile(t *testing.T) {
	f := newMemoryFixture(t)
	fs := f.options.FS
	path := fs.PathJoin(testDirectory, storeName, stateFileName)
	require.NoError(t, vfs.Copy(fs, path, path+newFileSuffix))
	f.restart()
	_, err := fs.Stat(path + newFileSuffix)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestEffectsOfEarlierCheckpointsAndOfFailuresAreReserved(t *testing.T) {
	for _, failure := range []*pb.Error{nil, {Code: pb.CodeStageError}} {
		disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
		disk.availableBytes.Store(maxReservedBytes + 20_000_000)
		f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
		f.finish("long", "result", "sample")
		id := f.acceptBacklog("long", 1000)[0]
		f.commit(&wire.LogEntry{Checkpoints: []*wire.Checkpoint{
			{Id: id, Step: 1, Effects: []*wire.StageEffect{{Data: make([]byte, 100_000)}}}, {Id: id, Step: 2},
		}})
		require.NoError(t, f.Flush())
		f.restart()
		require.False(t, f.IsStorageFull())
		f.commit(&wire.LogEntry{Completions: []*wire.Completion{{Id: id, Outcome: &wire.PackedOutcome{Error: failure}}}})
		f.engine.checkFreeSpace()
		require.True(t, f.IsStorageFull(), failure)
	}
}

func TestSnapshotWithoutDiskSpaceDoesNotFailTheLedger(t *testing.T) {
	disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
	disk.availableBytes.Store(50_000)
	f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
	id := f.acceptBacklog("long", 1)[0]
	f.commit(&wire.LogEntry{Checkpoints: []*wire.Checkpoint{{Id: id, Step: 1, Input: make([]byte, 100_000)}}})
	_, err := f.Snapshot("/snapshot")
	require.ErrorIs(t, err, ErrNoDiskSpace)
	require.ErrorIs(t, f.Flush(), ErrNoDiskSpace)
	disk.availableBytes.Store(200_000)
	_, err = f.Snapshot("/snapshot")
	require.NoError(t, err)
}

func TestExpiredOutcomesLeaveTheDiskWhileTheStateDoesNotFit(t *testing.T) {
	memory := vfs.NewCrashableMem()
	disk := diskUsageFS{memory, &atomic.Uint64{}}
	disk.availableBytes.Store(50_000)
	f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
	f.finish("long", "kept", "a")
	keptBytes := f.countFileBytes("records-")
	f.finish("short", "listed in the state file", "b")
	require.NoError(t, f.Flush())
	id := f.acceptBacklog("long", 1)[0]
	f.commit(&wire.LogEntry{Checkpoints: []*wire.Checkpoint{{Id: id, Step: 1, Input: make([]byte, 100_000)}}})
	for _, key := range makeKeys("later", 5) { // their index files are merged
		f.finish("short", "not listed", key)
		f.advanceClock(GetRetention(f.engine.writer.state.streams["short"]))
		require.Equal(t, keptBytes, f.countFileBytes("records-"))
		require.NoError(t, f.engine.scrubFiles(t.Context()))
	}

	disk.FS = memory.CrashClone(vfs.CrashCloneCfg{})
	f.options.FS = disk
	for range 2 {
		f.restart()
		f.expectResult("long", "a", "kept")
		f.expectResult("short", "b", "")
	}
	disk.availableBytes.Store(200_000)
	require.NoError(t, f.Flush())
	names, err := disk.List(f.engine.directory)
	require.NoError(t, err)
	require.NotContains(t, strings.Join(names, " "), "EXPIRED")
}

func TestStateFileYieldsToOtherWrites(t *testing.T) {
	for name, writeError := range map[string]error{"the space shrinks": nil, "a write fails": syscall.ENOSPC} {
		disk, isInterrupted := diskUsageFS{availableBytes: &atomic.Uint64{}}, false
		disk.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileWrite || !strings.HasSuffix(operation.Path, stateFileName+newFileSuffix) || !isInterrupted {
				return nil
			}
			disk.availableBytes.Store(500_000)
			return writeError
		}))
		disk.availableBytes.Store(2_000_000)
		f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
		f.commit(&wire.LogEntry{Checkpoints: []*wire.Checkpoint{{Id: f.acceptBacklog("long", 1)[0], Step: 1, Input: make([]byte, 1_000_000)}}})
		isInterrupted = true
		require.ErrorIs(t, f.Flush(), ErrNoDiskSpace, name)
		require.Zero(t, f.countFileBytes(stateFileName+newFileSuffix), name)
		isInterrupted = false
		disk.availableBytes.Store(2_000_000)
		require.NoError(t, f.Flush(), name)
	}
}

func TestDiskCapacityIncludesTheFilesOfTheLedger(t *testing.T) {
	const capacityBytes = 2_000_000
	disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
	disk.availableBytes.Store(capacityBytes)
	f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
	f.finish("long", strings.Repeat("x", 200_000), "a")
	require.NoError(t, f.Flush())
	disk.availableBytes.Store(uint64(capacityBytes - f.countFileBytes("")))
	f.engine.measureDiskSpace()
	require.EqualValues(t, capacityBytes, f.GetDiskSpace().CapacityBytes)
}

func TestSnapshotMayNotKeepDeletedFilesOnAFullDisk(t *testing.T) {
	disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
	disk.availableBytes.Store(50e9)
	f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
	f.finish("short", strings.Repeat("x", 200_000), "a")
	_, err := f.Snapshot("/snapshot")
	require.NoError(t, err)
	checkSpace := func(availableBytes uint64) error {
		disk.availableBytes.Store(availableBytes)
		f.engine.measureDiskSpace()
		f.progress.diskMarginBytes.Store(400_000)
		return f.CheckSnapshotSpace("/snapshot")
	}
	require.NoError(t, checkSpace(300_000), "the snapshot takes no space")
	f.advanceClock(GetRetention(f.engine.writer.state.streams["short"]))
	require.NoError(t, checkSpace(500_000))
	require.ErrorContains(t, checkSpace(300_000), "deleted files")
}

func TestReplacedStateFileDoesNotCancelASnapshot(t *testing.T) {
	disk := diskUsageFS{vfs.Default, &atomic.Uint64{}}
	disk.availableBytes.Store(50e9)
	f := newFixture(t, disk.PathJoin(t.TempDir(), "ledger"), Options{FS: disk, Synchronous: true})
	f.commit(&wire.LogEntry{Accepts: []*wire.Accept{{Id: &pb.RequestID{Term: 2}, Request: &pb.Request{Stream: "long", Payload: make([]byte, 200_000)}}}})
	directory := disk.PathJoin(t.TempDir(), "snapshot")
	_, err := f.Snapshot(directory)
	require.NoError(t, err)
	f.finish("long", "result", "a")
	require.NoError(t, f.Flush())
	f.progress.diskSpace.Store(nil)
	f.progress.diskMarginBytes.Store(100_000)
	require.NoError(t, f.CheckSnapshotSpace(directory))
	require.NoError(t, f.CheckTransferSpace(directory))
}
