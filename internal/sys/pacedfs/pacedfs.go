// Package pacedfs is the file system for a log node's bulk work, which shares a
// disk with the syncs that every commit waits for. It divides large writes and
// deletions into small steps, between which those syncs get their turn. The
// measurements are in journal/commit-latency.md.
//
// A file is shortened only after its last name is durably gone, so neither a hard
// link nor a restart sees it shrink. A reader that still has it open does.
package pacedfs

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// WriteStepBytes occupies a disk for well under a millisecond.
	WriteStepBytes = 256 << 10
	// deleteStepBytes are freed at a time. On a disk that is mounted with discard,
	// freeing 64 MiB at once holds up every sync for 25 ms.
	deleteStepBytes = 2 << 20
)

// FS is the operating system's file system, with gradual deletion.
type FS struct{ vfs.FS }

// New returns the file system.
func New() FS { return FS{vfs.Default} }

// Remove returns once the file's space is free.
func (fs FS) Remove(path string) error {
	return releaseAfter(path, func() error { return fs.FS.Remove(path) })
}

// Rename returns once the space of the file that it replaces is free.
func (fs FS) Rename(oldPath, newPath string) error {
	return releaseAfter(newPath, func() error { return fs.FS.Rename(oldPath, newPath) })
}

// SyncDirectory makes the names in directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// releaseAfter keeps the file at path open during unlink, and then frees its space.
func releaseAfter(path string, unlink func() error) error {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() <= deleteStepBytes {
		return unlink()
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if err = unlink(); err == nil {
		err = shrinkOrphan(file)
	}
	return errors.Join(err, file.Close())
}

// shrinkOrphan empties file unless it has another name.
func shrinkOrphan(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return err
	}
	if err := SyncDirectory(vfs.Default, filepath.Dir(file.Name())); err != nil {
		return err
	}
	for size := info.Size() - deleteStepBytes; size > 0; size -= deleteStepBytes {
		startedAt := time.Now()
		if err := file.Truncate(size); err != nil {
			return err
		}
		// This leaves the disk idle for half of the time, whatever its speed.
		time.Sleep(time.Since(startedAt))
	}
	return nil
}

// Writer writes a new file with at most two steps in the disk's queue.
type Writer struct {
	vfs.File
	writtenBytes, startedBytes int64
}

// NewWriter takes ownership of file, which must be empty.
func NewWriter(file vfs.File) *Writer { return &Writer{File: file} }

// Write does not make data durable; it leaves little for Sync to do.
func (w *Writer) Write(data []byte) (count int, err error) {
	for step := range slices.Chunk(data, WriteStepBytes) {
		stepCount, err := w.File.Write(step)
		count, w.writtenBytes = count+stepCount, w.writtenBytes+int64(stepCount)
		if err == nil && w.writtenBytes-w.startedBytes >= WriteStepBytes {
			// SyncTo waits for the previous step and starts this one.
			w.startedBytes = w.writtenBytes
			_, err = w.SyncTo(w.writtenBytes)
		}
		if err != nil {
			return count, err
		}
	}
	return count, nil
}
