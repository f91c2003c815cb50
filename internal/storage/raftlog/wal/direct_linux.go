package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassPageCache makes I/O on file direct, which requires aligned buffers. The
// log is rarely read, and on a virtual machine a new cache page can cost more
// than the write itself (journal/log-storage.md).
func bypassPageCache(file vfs.File) {
	// A file system without direct I/O refuses, and works correctly without it.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}
