package ledger

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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

func TestDiskIsExhaustedEarlierIfTheBacklogIsKnownNotToFit(t *testing.T) {
	disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
	f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
	isExhaustedAt := func(availableBytes uint64) bool {
		disk.availableBytes.Store(availableBytes)
		f.engine.checkFreeSpace()
		return f.IsDiskExhausted()
	}
	f.acceptBacklog("long", 10_000)
	require.False(t, isExhaustedAt(maxLastReserveBytes/4), "no request has run yet")
	require.True(t, isExhaustedAt(10_000_000), "whatever the estimate")
	f.finish("long", strings.Repeat("x", 100_000), "sample")
	require.True(t, isExhaustedAt(maxLastReserveBytes-1))
	require.False(t, isExhaustedAt(maxLastReserveBytes))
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
