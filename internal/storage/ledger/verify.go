package ledger

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/storage/raftlog/snapshot"
	"example.com/vireo/internal/storage/recordstore"
)

const tableSuffix = ".sst"

// NewSnapshotVerifier returns a verifier for the files of the snapshot in directory. isLocal means that they are
// hard links to this ledger's files, whose damage fails the ledger.
func (l *Ledger) NewSnapshotVerifier(directory string, isLocal bool) snapshot.Verifier {
	verify := newVerifier(l.options.FS, directory)
	return func(ctx context.Context, name string) error {
		err := verify(ctx, name)
		if err != nil && isLocal && ctx.Err() == nil && !isResourceShortage(err) {
			l.progress.fail(fmt.Errorf("verify a snapshot of %s: %w", l.directory, err))
		}
		return err
	}
}

// isResourceShortage reports whether err concerns the process, and says nothing about a file.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// VerifySnapshot verifies the checksums inside the files of the snapshot in directory, without changing any.
func VerifySnapshot(ctx context.Context, directory string) error {
	files, err := snapshot.ListFiles(vfs.Default, directory)
	if err != nil {
		return err
	}
	return newVerifier(vfs.Default, directory).VerifyFiles(ctx, files)
}

// newVerifier skips Pebble's manifest, which a checkpoint verifies as it writes a new one.
func newVerifier(fs vfs.FS, directory string) snapshot.Verifier {
	state, err := readStateFile(fs, directory)
	recordVerifiers := recordstore.NewVerifiers(fs, directory, state.GetRecords())
	return func(ctx context.Context, name string) error {
		switch {
		case err != nil:
			return fmt.Errorf("read %s: %w", fs.PathJoin(directory, stateFileName), err)
		case recordVerifiers[name] != nil:
			return recordVerifiers[name](ctx)
		case strings.HasSuffix(name, tableSuffix):
			return verifyTable(ctx, fs, fs.PathJoin(directory, name))
		}
		return nil
	}
}

// verifyTable reads every block of one of Pebble's tables, bypassing Pebble's cache.
func verifyTable(ctx context.Context, fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := newPebbleOptions(Options{FS: fs}.withDefaults(), func(error) {})
	options.EnsureDefaults()
	reader, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		err = errors.Join(err, readable.Close())
	} else {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	}
	if err != nil {
		return fmt.Errorf("read %s: the file is corrupt: %w", path, err)
	}
	return nil
}
