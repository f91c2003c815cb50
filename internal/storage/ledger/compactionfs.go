package ledger

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/sys/pacedfs"
)

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// compactionRetryDelay is needed because Pebble repeats a failed compaction of level 0 at once.
	compactionRetryDelay = time.Second
)

// errCompactionPostponed is no failure of the ledger. Pebble deletes the outputs, and tries again later.
var errCompactionPostponed = errors.New("the disk has no room for the compaction")

// compactionFS ends a compaction before it takes the space that the other writes need.
type compactionFS struct {
	vfs.FS
	hasRoom      func() bool
	wasPostponed atomic.Bool
}

func (fs *compactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	if fs.wasPostponed.Swap(false) {
		time.Sleep(compactionRetryDelay)
	}
	return &compactionFile{File: file, fs: fs}, nil
}

type compactionFile struct {
	vfs.File
	fs             *compactionFS
	uncheckedBytes int
}

func (f *compactionFile) Write(data []byte) (int, error) {
	if f.uncheckedBytes += len(data); f.uncheckedBytes >= pacedfs.WriteStepBytes {
		if f.uncheckedBytes = 0; !f.fs.hasRoom() {
			return 0, f.fs.postponeCompaction()
		}
	}
	writtenBytes, err := f.File.Write(data)
	if errors.Is(err, syscall.ENOSPC) {
		err = f.fs.postponeCompaction()
	}
	return writtenBytes, err
}

func (fs *compactionFS) postponeCompaction() error {
	fs.wasPostponed.Store(true)
	return errCompactionPostponed
}
