package recordstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictFromPageCache lets later writes reuse the file's cache pages. Old records
// are rarely read, and would otherwise push the index out of the cache.
func evictFromPageCache(file vfs.File) error {
	// This is only advice, and a file without a descriptor has no cache pages.
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	return nil
}

// startWriteback asks the kernel to write a range of the file, without waiting.
func startWriteback(file vfs.File, offset, sizeBytes int64) {
	// The fsync that follows reports any error.
	_ = unix.SyncFileRange(int(file.Fd()), offset, sizeBytes, unix.SYNC_FILE_RANGE_WRITE)
}
