package ledger

import (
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
	f, id := newFixture(t, testDirectory, Options{FS: disk}), &pb.RequestID{Term: 1}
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
