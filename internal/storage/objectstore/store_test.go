package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
)

func openStore(t *testing.T) (*Store, objectname.Name) {
	store, err := NewOpener("cluster", "").GetStore(t.Context(), &pb.Chain{ObjectStore: &pb.ObjectStore{Url: "file://" + t.TempDir()}})
	require.NoError(t, err)
	return store, objectname.New(store.GetOwner(1), "team", "key")
}

func listNames(t *testing.T, store *Store, cell int) (names []objectname.Name) {
	for name, err := range store.List(t.Context(), store.GetOwner(cell)) {
		require.NoError(t, err)
		names = append(names, name)
	}
	return names
}

func TestLogIndexIsReadAfterTheContentAndBeforeTheObjectExists(t *testing.T) {
	store, name := openStore(t)
	source := strings.NewReader("content")
	object, err := store.Write(t.Context(), name, iotest.DataErrReader(source), func() uint64 {
		require.Zero(t, source.Len())
		require.Empty(t, listNames(t, store, 1))
		return 7
	})
	require.NoError(t, err)
	require.EqualValues(t, 7, object.LogIndex)
	require.Equal(t, []objectname.Name{name}, listNames(t, store, 1))
	require.Empty(t, listNames(t, store, 10))
	content, err := store.ReadAll(t.Context(), "team", object)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}

func TestFailedSourceLeavesNoFile(t *testing.T) {
	store, name := openStore(t)
	for _, cause := range []error{errors.New("reset"), io.ErrUnexpectedEOF, fmt.Errorf("handshake: %w", io.EOF)} {
		_, err := store.Write(t.Context(), name, io.MultiReader(strings.NewReader("part"), iotest.ErrReader(cause)), nil)
		require.ErrorIs(t, err, cause)
		files, err := os.ReadDir(filepath.Dir(filepath.Join(store.directory, name.String())))
		require.NoError(t, err)
		require.Empty(t, files)
	}
}

func TestReadRefusesForeignAndDamagedObjects(t *testing.T) {
	store, name := openStore(t)
	content := bytes.Repeat([]byte("content"), 100_000)
	object, err := store.Write(t.Context(), name, bytes.NewReader(content), nil)
	require.NoError(t, err)
	own := objectname.New(name.Owner, "other", "key").String()
	for _, text := range []string{object.Name, "", own + "/../../../../../" + object.Name, "../" + own, "x" + own, own + ".1.tmp"} {
		_, err := store.ReadAll(t.Context(), "other", &pb.Object{Name: text})
		require.ErrorIs(t, err, ErrForeign, text)
	}
	for _, damaged := range [][]byte{content[1:], append(bytes.Clone(content), 0), bytes.Replace(content, []byte("c"), []byte("C"), 1)} {
		require.NoError(t, os.WriteFile(filepath.Join(store.directory, object.Name), damaged, 0o600))
		_, err = store.ReadAll(t.Context(), "team", object)
		require.ErrorIs(t, err, ErrLost)
	}
	require.NoError(t, errors.Join(store.Delete(t.Context(), object.Name), store.Delete(t.Context(), object.Name)))
	_, err = store.ReadAll(t.Context(), "team", object)
	require.ErrorIs(t, err, ErrLost)
}

func TestListRemovesOnlyAbandonedPartialFiles(t *testing.T) {
	store, name := openStore(t)
	path, longAgo := filepath.Join(store.directory, name.String()), time.Now().Add(-2*abandonedFileAge)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	for suffix, modifiedAt := range map[string]time.Time{".1.tmp": longAgo, ".2.tmp": time.Now(), ".notes": longAgo} {
		require.NoError(t, errors.Join(os.WriteFile(path+suffix, nil, 0o600), os.Chtimes(path+suffix, modifiedAt, modifiedAt)))
	}
	require.Empty(t, listNames(t, store, 1))
	remaining, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Equal(t, []string{path + ".2.tmp", path + ".notes"}, remaining)
}
