package recordstore

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/slot"
)

// interruptedStore has mergeRunCount runs of one record each, which expire after a minute.
type interruptedStore struct {
	*Store
	// interrupt, if not nil, is called once, just before the store opens a run. It
	// stands for a concurrent call between the selection of a run and its read.
	interrupt func()
}

func newInterruptedStore(t *testing.T) *interruptedStore {
	s := &interruptedStore{}
	s.Store = openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if interrupt := s.interrupt; interrupt != nil && op.Kind == errorfs.OpOpen && strings.Contains(op.Path, runPrefix) {
			s.interrupt = nil
			interrupt()
		}
		return nil
	})), nil)
	for number := range mergeRunCount {
		require.NoError(t, s.Add(makeDigest(number), []byte("value"), 0, time.Minute))
		persistStore(t, s.Store, 0)
	}
	t.Cleanup(func() {
		require.Nil(t, s.interrupt, "the store opened no run")
		require.NoError(t, s.Close())
	})
	return s
}

func TestLookupFindsARecordWhoseRunAMergeRemovesMeanwhile(t *testing.T) {
	store := newInterruptedStore(t)
	store.interrupt = func() {
		require.NoError(t, store.Merge(t.Context()))
		require.Len(t, persistStore(t, store.Store, 0).Classes[0].Runs, 1)
	}
	values, err := store.Lookup([]slot.Digest{makeDigest(0)}, 0)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("value")}, values)
}

func TestRunsThatExpireDuringTheirMergeAreRemovedAfterIt(t *testing.T) {
	store := newInterruptedStore(t)
	store.interrupt = func() { persistStore(t, store.Store, time.Hour) }
	require.NoError(t, store.Merge(t.Context()))
	persistStore(t, store.Store, time.Hour)
	names, err := store.directory.fs.List("/")
	require.NoError(t, err)
	require.Empty(t, names)
}
