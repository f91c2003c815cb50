package pacedfs

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Create returns a file whose SyncTo only paces its writeback. That of vfs.Default
// does a full sync on any file system but ext4.
func (fs FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return writebackFile{created}, nil
}

type writebackFile struct{ vfs.File }

// SyncTo waits for the writeback that is under way before offset, and starts the rest.
// A file system that does not implement that leaves all of the work to Sync.
func (f writebackFile) SyncTo(offset int64) (isFullSync bool, err error) {
	err = unix.SyncFileRange(int(f.Fd()), 0, offset, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	// Any other error must be returned: the wait has consumed it, so Sync would not report it.
	if err == unix.ENOSYS || err == unix.EOPNOTSUPP {
		err = nil
	}
	return false, err
}
