package ledger

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

func TestDamagedRecordThatNobodyReadsFailsTheLedger(t *testing.T) {
	f := newFixture(t, t.TempDir(), Options{ScrubInterval: time.Millisecond})
	f.finish("long", "result", "key")
	require.NoError(t, f.Flush())
	paths, err := filepath.Glob(filepath.Join(f.engine.directory, "records-*"))
	require.NoError(t, err)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("damage"), 16)
	require.NoError(t, err)
	testwait.Until(t, "the ledger fails", func() bool { return f.Apply(nil) != nil })
	require.ErrorContains(t, f.Apply(nil), paths[0]+": the file is corrupt")
}

// damageFile inverts a byte near the start of the first file in directory that matches pattern.
func damageFile(t *testing.T, directory, pattern string) (name string) {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[16] ^= 0xff
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	return filepath.Base(paths[0])
}

// forEachFileKind runs test with a flushed ledger that no background task changes.
func forEachFileKind(t *testing.T, test func(t *testing.T, f *fixture, pattern string)) {
	for _, pattern := range []string{"records-*", "index-*", "*.sst"} {
		t.Run(pattern, func(t *testing.T) {
			f := newFixture(t, t.TempDir(), Options{Synchronous: true})
			f.finish("long", "result", "key")
			require.NoError(t, f.Flush())
			require.NoError(t, f.engine.scrubFiles(t.Context()))
			test(t, f, pattern)
		})
	}
}

func TestScrubFindsDamagedAndMissingFilesOfEveryKind(t *testing.T) {
	forEachFileKind(t, func(t *testing.T, f *fixture, pattern string) {
		name := damageFile(t, f.engine.directory, pattern)
		require.ErrorContains(t, f.engine.scrubFiles(t.Context()), name+": the file is corrupt")
		require.NoError(t, os.Remove(filepath.Join(f.engine.directory, name)))
		require.ErrorIs(t, f.engine.scrubFiles(t.Context()), os.ErrNotExist)
	})
}

func TestDamagedSnapshotFailsOnlyItsSender(t *testing.T) {
	forEachFileKind(t, func(t *testing.T, f *fixture, pattern string) {
		directory := filepath.Join(t.TempDir(), "snapshot")
		_, err := f.Snapshot(directory)
		require.NoError(t, err)
		require.NoError(t, VerifySnapshot(t.Context(), directory))
		name := damageFile(t, f.engine.directory, pattern)
		require.ErrorContains(t, VerifySnapshot(t.Context(), directory), name+": the file is corrupt")
		require.Error(t, f.NewSnapshotVerifier(directory, false)(t.Context(), name))
		require.NoError(t, f.Apply(nil))
		require.Error(t, f.NewSnapshotVerifier(directory, true)(t.Context(), name))
		require.ErrorContains(t, f.Apply(nil), name)
	})
}

// exhaustedFS fails each Open, and counts those failures, once isExhausted is set.
type exhaustedFS struct {
	vfs.FS
	isExhausted  atomic.Bool
	failureCount atomic.Int64
}

func (fs *exhaustedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if fs.isExhausted.Load() {
		fs.failureCount.Add(1)
		return nil, &os.PathError{Op: "open", Path: name, Err: syscall.EMFILE}
	}
	return fs.FS.Open(name, options...)
}

func TestLackOfFileDescriptorsIsNotTakenForDamage(t *testing.T) {
	fs := &exhaustedFS{FS: vfs.NewMem()}
	f := newFixture(t, testDirectory, Options{FS: fs, ScrubInterval: time.Millisecond})
	f.finish("long", "result", "key")
	_, err := f.Snapshot("/snapshot")
	require.NoError(t, err)
	fs.isExhausted.Store(true)
	defer fs.isExhausted.Store(false)
	require.ErrorIs(t, f.NewSnapshotVerifier("/snapshot", true)(t.Context(), stateFileName), syscall.EMFILE)
	require.NoError(t, f.Apply(nil))
	testwait.Until(t, "several passes of the scrubber have failed", func() bool { return fs.failureCount.Load() > 10 || f.Apply(nil) != nil })
	require.NoError(t, f.Apply(nil))
}
