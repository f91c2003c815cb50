package ledger

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

func TestTablesThatAreOlderThanTheStateFileAreRefused(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f := newFixture(t, testDirectory, Options{FS: disk, Synchronous: true})
	require.NoError(t, f.Flush())
	olderDisk := disk.CrashClone(vfs.CrashCloneCfg{})
	f.advanceClock(time.Second)
	require.NoError(t, f.Flush())
	stateFilePath := disk.PathJoin(f.engine.directory, stateFileName)
	require.NoError(t, vfs.CopyAcrossFS(disk, stateFilePath, olderDisk, stateFilePath))

	_, err := Open(testDirectory, Options{FS: olderDisk, Synchronous: true})
	require.ErrorContains(t, err, "its tables end at log index 1 and its state file at 2")
}

func TestLedgerClosesWhileACompactionWaitsForAFullDisk(t *testing.T) {
	// The disk has room for the table of Flush, but not for that of the range deletion which follows it.
	var isFlushing, isFull atomic.Bool
	f := newFixture(t, testDirectory, Options{PersistInterval: time.Hour, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFlushing.Load() && strings.Contains(op.Path, stateFileName) {
			isFull.Store(true)
		}
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, tableSuffix) && isFull.Load() && t.Context().Err() == nil {
			return syscall.ENOSPC
		}
		return nil
	}))})
	f.finish("short", "result", "key")
	f.advanceClock(2 * time.Minute)
	isFlushing.Store(true)
	require.NoError(t, f.Flush())
	testwait.Until(t, "the compaction's flush fails", func() bool { return f.progress.getError() != nil })
	require.ErrorIs(t, f.Apply(nil), syscall.ENOSPC)
	closed := make(chan error, 1)
	go func() { closed <- f.Close() }()
	testwait.Until(t, "Close returns", func() bool { return len(closed) > 0 })
}
