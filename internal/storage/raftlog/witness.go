package raftlog

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"example.com/vireo/internal/storage/raftlog/replica"
)

const (
	witnessPattern = "vireo-*.witness"
	witnessBytes   = 16
	// witnessExpiry is the age at which the file of a node that no longer runs is deleted.
	witnessExpiry = 7 * 24 * time.Hour
)

// witnessFile is a replica.Witness in a memory-backed file system.
type witnessFile struct{ file *os.File }

// openWitness locks the node's file in directory, and returns the write that it holds.
func openWitness(directory, clusterID, name string) (*witnessFile, replica.WriteID, error) {
	if err := checkMemoryBacked(directory); err != nil {
		return nil, replica.WriteID{}, err
	}
	removeExpiredWitnesses(directory)
	digest := sha256.Sum256([]byte(clusterID + "\x00" + name))
	file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("vireo-%x.witness", digest[:16])), os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, replica.WriteID{}, err
	}
	w := &witnessFile{file}
	write, err := w.load()
	if err != nil {
		return nil, replica.WriteID{}, errors.Join(fmt.Errorf("%s: %w", file.Name(), err), file.Close())
	}
	return w, write, nil
}

func (w *witnessFile) load() (write replica.WriteID, err error) {
	info, err := w.file.Stat()
	if err != nil {
		return write, err
	}
	// Every user can create files in /dev/shm.
	if owner := info.Sys().(*syscall.Stat_t); int(owner.Uid) != os.Geteuid() || owner.Nlink != 1 || info.Mode() != 0o600 {
		return write, errors.New("expected a regular file with one name that only this user can access")
	}
	if err := syscall.Flock(int(w.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return write, fmt.Errorf("lock the file, which another process may be using: %w", err)
	}
	var content [witnessBytes]byte
	if _, err := w.file.ReadAt(content[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return write, err
	}
	write = replica.WriteID{Process: binary.LittleEndian.Uint64(content[:]), Count: binary.LittleEndian.Uint64(content[8:])}
	// This allocates the file's page, so that a full file system fails no later write.
	return write, w.Record(write)
}

func (w *witnessFile) Record(write replica.WriteID) error {
	var content [witnessBytes]byte
	binary.LittleEndian.PutUint64(content[:], write.Process)
	binary.LittleEndian.PutUint64(content[8:], write.Count)
	_, err := w.file.WriteAt(content[:], 0)
	return err
}

// Close accepts a nil receiver.
func (w *witnessFile) Close() error {
	if w == nil {
		return nil
	}
	return w.file.Close()
}

// removeExpiredWitnesses ignores errors, such as for other users' files.
func removeExpiredWitnesses(directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, witnessPattern))
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil && time.Since(info.ModTime()) > witnessExpiry {
			_ = os.Remove(path)
		}
	}
}
