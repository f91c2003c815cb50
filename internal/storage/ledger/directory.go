package ledger

import (
	"errors"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/pacedfs"
)

// A store is a flat directory of Pebble's files, the record store's files and
// the state file. A new store,
// whether empty or restored, is built as stagingName, committed by a rename to
// incomingName, and then replaces storeName. Open completes that sequence or
// discards its uncommitted start.
const (
	storeName    = "store"
	incomingName = "store.incoming"
	stagingName  = "store.staging"
	lockName     = "LOCK"

	privateDirectoryMode = 0o700
	privateFileMode      = 0o600
)

// privateFS creates files and directories that only their owner can access.
type privateFS struct{ vfs.FS }

func (fs privateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(name, privateFileMode); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (fs privateFS) MkdirAll(directory string, _ os.FileMode) error {
	return fs.FS.MkdirAll(directory, privateDirectoryMode)
}

func lockDirectory(fs vfs.FS, directory string) (io.Closer, error) {
	if err := fs.MkdirAll(directory, privateDirectoryMode); err != nil {
		return nil, err
	}
	if err := pacedfs.SyncDirectory(fs, fs.PathDir(directory)); err != nil {
		return nil, err
	}
	return fs.Lock(fs.PathJoin(directory, lockName))
}

func renameDurably(fs vfs.FS, oldPath, newPath string) error {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return pacedfs.SyncDirectory(fs, fs.PathDir(newPath))
}

// prepareStore leaves storeName as the only store in the directory.
func (l *Ledger) prepareStore() error {
	fs := l.options.FS
	if l.options.SnapshotRoot != "" {
		if err := fs.RemoveAll(l.options.SnapshotRoot); err != nil {
			return err
		}
	}
	names, err := fs.List(l.directory)
	if err != nil {
		return err
	}
	if !slices.Contains(names, incomingName) {
		if slices.Contains(names, storeName) {
			// A partial state file may hold all the space that the node needs to start.
			return errors.Join(fs.RemoveAll(fs.PathJoin(l.directory, stagingName)), fs.RemoveAll(fs.PathJoin(l.directory, storeName, stateFileName+newFileSuffix)))
		}
		if err := l.stageStore(l.createEmptyStore); err != nil {
			return err
		}
	}
	return l.installStore()
}

// stageStore commits the store that fill writes to a new directory.
func (l *Ledger) stageStore(fill func(directory string) error) error {
	fs := l.options.FS
	staging := fs.PathJoin(l.directory, stagingName)
	if err := fs.RemoveAll(staging); err != nil {
		return err
	}
	if err := fs.MkdirAll(staging, privateDirectoryMode); err != nil {
		return err
	}
	if err := fill(staging); err != nil {
		return err
	}
	if err := pacedfs.SyncDirectory(fs, staging); err != nil {
		return err
	}
	return renameDurably(fs, staging, fs.PathJoin(l.directory, incomingName))
}

func (l *Ledger) installStore() error {
	fs := l.options.FS
	store := fs.PathJoin(l.directory, storeName)
	if err := fs.RemoveAll(store); err != nil {
		return err
	}
	return renameDurably(fs, fs.PathJoin(l.directory, incomingName), store)
}

func (l *Ledger) createEmptyStore(directory string) error {
	options := newPebbleOptions(l.options, l.progress.fail)
	options.ErrorIfNotExists = false
	db, err := pebble.Open(directory, options)
	if err != nil {
		return err
	}
	content, err := encodeState(&wire.LedgerState{})
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	return writeStateFile(l.options.FS, directory, content)
}

// ReadDurablePosition returns the DurablePosition that Open would give the ledger in directory. It changes no file.
func ReadDurablePosition(directory string) (index, term uint64, err error) {
	for _, name := range []string{incomingName, storeName} {
		saved, err := readStateFile(vfs.Default, vfs.Default.PathJoin(directory, name))
		if !errors.Is(err, os.ErrNotExist) {
			return saved.GetIndex(), saved.GetTerm(), err
		}
	}
	return 0, 0, nil
}
