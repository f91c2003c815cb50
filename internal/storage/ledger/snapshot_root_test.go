package ledger

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOpenRemovesStaleSnapshotsUnderItsLockAndBeforeItWrites(t *testing.T) {
	const snapshotDirectory = "/snapshots/local"
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll(snapshotDirectory, privateDirectoryMode))
	checkedDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			_, err := disk.Stat(snapshotDirectory)
			assert.ErrorIs(t, err, os.ErrNotExist, "at the creation of %s", operation.Path)
		}
		return nil
	}))
	options := Options{FS: checkedDisk, SnapshotRoot: "/snapshots"}
	f := newFixture(t, testDirectory, options)

	_, err := f.Snapshot("/snapshots/current")
	require.NoError(t, err)
	_, err = Open(testDirectory, options)
	require.ErrorContains(t, err, "another process")
	_, err = disk.Stat("/snapshots/current")
	require.NoError(t, err)
}
