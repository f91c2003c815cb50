package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/recordstore"
	"example.com/vireo/internal/sys/pacedfs"
)

// Snapshot creates directory, which must not exist, with the state as of the
// returned index, which is durable. It holds only regular files, most of them
// hard links, and later changes to the ledger do not affect it.
//
// It flushes first, because a member needs several times more bytes and CPU time to
// replay an entry than to receive the outcomes in it.
func (l *Ledger) Snapshot(directory string) (index uint64, err error) {
	err = l.read(func(e *engine) error {
		return e.flush(func() error {
			index = e.progress.durable.Load().index
			return e.exportFiles(directory)
		})
	})
	if err != nil {
		return 0, fmt.Errorf("snapshot the ledger to %s: %w", directory, err)
	}
	return index, nil
}

func (e *engine) exportFiles(directory string) error {
	if err := e.db.Checkpoint(directory); err != nil {
		return err
	}
	if err := e.records.Export(e.manifest.Load(), directory); err != nil {
		return err
	}
	fs := e.options.FS
	if err := vfs.LinkOrCopy(fs, fs.PathJoin(e.directory, stateFileName), fs.PathJoin(directory, stateFileName)); err != nil {
		return err
	}
	return pacedfs.SyncDirectory(fs, directory)
}

// ReadSnapshotState returns the state of the snapshot in directory, without changing any file.
func ReadSnapshotState(directory string) (*wire.LedgerState, error) {
	return readStateFile(vfs.Default, directory)
}

// Restore replaces the state by the snapshot in directory, which the caller may
// delete afterwards. A crash leaves either state. An invalid snapshot gives an
// error and leaves the ledger usable.
func (l *Ledger) Restore(directory string) error {
	return l.replaceStore("the snapshot in "+directory, func(staging string) error { return l.importSnapshot(directory, staging) })
}

// Discard replaces the state by the empty one. A crash leaves either state.
func (l *Ledger) Discard() error { return l.replaceStore("an empty store", l.createEmptyStore) }

// replaceStore installs the store that fill writes to a new directory.
func (l *Ledger) replaceStore(description string, fill func(directory string) error) error {
	if err := l.progress.getError(); err != nil {
		return err
	}
	if err := l.stageStore(fill); err != nil {
		return fmt.Errorf("restore the ledger from %s: %w", description, err)
	}
	l.engineMutex.Lock()
	defer l.engineMutex.Unlock()
	err := l.stopEngine()
	if err == nil {
		err = l.installStore()
	}
	if err == nil {
		err = l.startEngine()
	}
	if err != nil {
		l.progress.fail(fmt.Errorf("install %s: %w", description, err))
	}
	return l.progress.getError()
}

// importSnapshot links the snapshot's files into staging and checks that they open.
func (l *Ledger) importSnapshot(snapshot, staging string) error {
	fs := l.options.FS
	names, err := fs.List(snapshot)
	if err != nil {
		return err
	}
	// List's order is unspecified, and a simulation needs a repeatable one.
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(staging, name)
		if err := vfs.LinkOrCopy(fs, fs.PathJoin(snapshot, name), path); err != nil {
			return err
		}
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	saved, err := readStateFile(fs, staging)
	if err != nil {
		return err
	}
	// A store that nothing was added to holds no resources.
	if _, err := recordstore.Open(fs, staging, saved.Records); err != nil {
		return err
	}
	options := newPebbleOptions(l.options, func(error) {})
	options.ReadOnly = true
	db, err := openDB(staging, saved.Index, options)
	if err != nil {
		return err
	}
	return db.Close()
}
