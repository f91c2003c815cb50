package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// A process stops between a write and its sync. The next one reads that frame from
// the page cache and acknowledges it, so a power loss must not remove it afterwards.
func TestFrameThatOpenReturnsSurvivesAPowerLoss(t *testing.T) {
	for name, test := range map[string]struct {
		// syncedFrameCount frames precede the one whose sync fails.
		syncedFrameCount uint64
		isFailing        func(errorfs.Op) bool
	}{
		"unsynced frame":        {1, func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSyncData }},
		"unsynced segment name": {4, func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSync && op.Path == testDirectory }},
	} {
		t.Run(name, func(t *testing.T) {
			disk, isStopping := newDisk(), false
			log, _, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isStopping && test.isFailing(op) {
					return errorfs.ErrInjected
				}
				return nil
			})), testDirectory, testSegmentBytes)
			require.NoError(t, err)
			for index := range test.syncedFrameCount {
				require.NoError(t, log.Append(buildFrame(index+1, 100)))
			}
			isStopping = true
			require.ErrorIs(t, log.Append(buildFrame(test.syncedFrameCount+1, 100)), errorfs.ErrInjected)
			require.NoError(t, log.Close())

			requireLastIndex(t, disk.CrashClone(vfs.CrashCloneCfg{}), test.syncedFrameCount, "after a power loss before Open")
			requireLastIndex(t, disk, test.syncedFrameCount+1, "at Open")
			requireLastIndex(t, disk.CrashClone(vfs.CrashCloneCfg{}), test.syncedFrameCount+1, "after a power loss after Open")
		})
	}
}

func requireLastIndex(t *testing.T, disk vfs.FS, expectedIndex uint64, description string) {
	t.Helper()
	lastIndex, err := readLastIndex(disk)
	require.NoError(t, err, description)
	require.Equal(t, expectedIndex, lastIndex, description)
}
