package pacedfs

import (
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSyncToIsNoFullSyncOnAFileSystemOtherThanExt4(t *testing.T) {
	path := fmt.Sprintf("/dev/shm/vireo-pacedfs-test-%d", os.Getpid())
	file, err := New().Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer os.Remove(path)
	defer file.Close()
	_, err = file.Write([]byte("content"))
	require.NoError(t, err)
	isFullSync, err := file.SyncTo(1)
	require.NoError(t, err)
	require.False(t, isFullSync)
}
