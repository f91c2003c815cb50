package ledger

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
