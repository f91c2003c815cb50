package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
)

func openStore(t *testing.T) (*Store, objectname.Name) {
	url := "file://" + t.TempDir()
	require.NoError(t, NewOpener("cluster", "").PrepareStore(t.Context(), &pb.Chain{ObjectStore: &pb.ObjectStore{Url: url}}))
	store := openURL(t, url, "")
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

func writeObject(t *testing.T, store *Store) *pb.Object {
	object, err := store.Write(t.Context(), objectname.New(store.GetOwner(1), "team", "key"), strings.NewReader("content"), nil)
	require.NoError(t, err)
	return object
}

func openURL(t *testing.T, url, roleDirectory string) *Store {
	store, err := NewOpener("cluster", roleDirectory).GetStore(t.Context(), &pb.Chain{ObjectStore: &pb.ObjectStore{Url: url}})
	require.NoError(t, err)
	return store
}

func requireOutage(t *testing.T, store *Store, object *pb.Object) {
	_, err := store.ReadAll(t.Context(), "team", object)
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrLost)
	require.Error(t, store.CheckAccess(t.Context()))
	_, err = store.Write(t.Context(), objectname.New(store.GetOwner(1), "team", "key"), strings.NewReader("content"), nil)
	require.Error(t, err)
}

func TestEmptyMountPointIsAnOutage(t *testing.T) {
	store, _ := openStore(t)
	object, unmounted := writeObject(t, store), filepath.Join(t.TempDir(), "unmounted")
	require.NoError(t, errors.Join(os.Rename(store.directory, unmounted), os.Mkdir(store.directory, 0o700)))
	requireOutage(t, store, object)
	require.NoError(t, errors.Join(os.Remove(store.directory), os.Rename(unmounted, store.directory)))
	_, err := store.ReadAll(t.Context(), "team", object)
	require.NoError(t, err)
}

func TestProcessThatStartsDuringAnOutageWritesNothingToTheMountPoint(t *testing.T) {
	mountPoint := t.TempDir()
	opener, chain := NewOpener("cluster", ""), &pb.Chain{ObjectStore: &pb.ObjectStore{Url: "file://" + mountPoint}}
	_, err := opener.GetStore(t.Context(), chain)
	require.ErrorContains(t, err, "mount the store")
	require.NotErrorIs(t, err, ErrLost)
	require.NoDirExists(t, filepath.Join(mountPoint, "cluster"))

	require.NoError(t, os.Mkdir(filepath.Join(mountPoint, "cluster"), 0o700))
	store, err := opener.GetStore(t.Context(), chain)
	require.NoError(t, err)
	writeObject(t, store)
}

func TestSecondRestoreFindsTheCopiesOfTheFirst(t *testing.T) {
	original, name := openStore(t)
	first, second := *original, *original
	first.restoreID, second.restoreID = 10, 20
	object, err := first.Write(t.Context(), name, strings.NewReader("content"), nil)
	require.NoError(t, err)
	content, err := second.ReadAll(t.Context(), "team", object)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoError(t, first.Delete(t.Context(), object.Name))
	_, err = second.ReadAll(t.Context(), "team", object)
	require.ErrorIs(t, err, ErrLost)
}

func TestProxyWithoutARouteIsAnOutage(t *testing.T) {
	var hasRoute atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if hasRoute.Load() && request.URL.Query().Has("list-type") {
			fmt.Fprint(response, "<ListBucketResult></ListBucketResult>")
			return
		}
		response.WriteHeader(http.StatusNotFound)
	}))
	defer server.Close()
	store := openEndpoint(t, server.URL)
	object := &pb.Object{Name: objectname.New(store.GetOwner(1), "team", "key").String()}
	requireOutage(t, store, object)
	hasRoute.Store(true)
	_, err := store.ReadAll(t.Context(), "team", object)
	require.ErrorIs(t, err, ErrLost)
}

func TestErrorPageWithStatusOKIsAnOutage(t *testing.T) {
	const page = "<html><body>Back soon</body></html>"
	var listing atomic.Value
	listing.Store(page)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			fmt.Fprint(response, listing.Load())
		} else {
			fmt.Fprint(response, page)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	store := openEndpoint(t, server.URL)
	object := &pb.Object{Name: objectname.New(store.GetOwner(1), "team", "key").String(), SizeBytes: 1 << 20}
	requireOutage(t, store, object)
	for listedBytes, isLost := range map[int64]bool{object.SizeBytes: false, int64(len(page)): true} {
		listing.Store(fmt.Sprintf("<ListBucketResult><Contents><Key>%s</Key><Size>%d</Size>"+
			"<LastModified>2026-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>", object.Name, listedBytes))
		_, err := store.ReadAll(t.Context(), "team", object)
		require.Error(t, err)
		require.Equal(t, isLost, errors.Is(err, ErrLost), "%v", err)
	}
}

func TestErrorPageWithAnySuccessStatusConfirmsNoWrite(t *testing.T) {
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	for _, statusCode := range []int{http.StatusCreated, http.StatusAccepted, http.StatusNonAuthoritativeInfo} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			http.Error(response, "Back soon", statusCode)
		}))
		t.Cleanup(server.Close)
		store := openEndpoint(t, server.URL)
		_, err := store.Write(t.Context(), objectname.New(store.GetOwner(0), "team", "key"), strings.NewReader("content"), nil)
		require.ErrorContains(t, err, "no S3 result")
	}
}

func TestWriteWithoutAnETagIsConfirmedOnlyByARead(t *testing.T) {
	for readContent, isConfirmed := range map[string]bool{"": false, "content": true} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				fmt.Fprint(response, readContent)
			}
		}))
		t.Cleanup(server.Close)
		store := openEndpoint(t, server.URL)
		_, err := store.Write(t.Context(), objectname.New(store.GetOwner(0), "team", "key"), strings.NewReader("content"), nil)
		require.Equal(t, isConfirmed, err == nil, "%v", err)
	}
}

func TestWriteThatAProxyDiscardsIsAnOutage(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			fmt.Fprint(response, "<ListBucketResult></ListBucketResult>")
		} else if request.Method == http.MethodGet {
			response.WriteHeader(http.StatusNotFound)
		}
	}))
	defer server.Close()
	store := openEndpoint(t, server.URL)
	_, err := store.Write(t.Context(), objectname.New(store.GetOwner(0), "team", "key"), strings.NewReader("content"), nil)
	require.ErrorContains(t, err, "no ETag")
	require.NotErrorIs(t, err, ErrLost)
}

func TestCheckOfANewStoreWritesNothing(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, NewOpener("cluster", "").CheckStore(t.Context(), &pb.Chain{ObjectStore: &pb.ObjectStore{Url: "file://" + directory}}))
	require.NoDirExists(t, filepath.Join(directory, "cluster"))
}

func openEndpoint(t *testing.T, endpoint string) *Store {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	return openURL(t, "s3://bucket?region=test&use_path_style=true&endpoint="+endpoint, "")
}

func TestListContinuesAfterAPartialFileIsRenamed(t *testing.T) {
	store, _ := openStore(t)
	paths := []string{filepath.Join(store.directory, writeObject(t, store).Name), filepath.Join(store.directory, writeObject(t, store).Name)}
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path+".1.tmp", nil, 0o600))
	}
	var isDone atomic.Bool
	renamed := make(chan error)
	go func() {
		var err error
		for err == nil && !isDone.Load() {
			err = errors.Join(os.Rename(paths[0]+".1.tmp", paths[0]+".2.tmp"), os.Rename(paths[0]+".2.tmp", paths[0]+".1.tmp"))
		}
		renamed <- err
	}()
	defer func() {
		isDone.Store(true)
		require.NoError(t, <-renamed)
	}()
	for range 500 {
		require.Len(t, listNames(t, store, 1), len(paths))
	}
}

func TestOnlyItsOwnerCanReadAnObjectFile(t *testing.T) {
	store, _ := openStore(t)
	info, err := os.Stat(filepath.Join(store.directory, writeObject(t, store).Name))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestLocalStoreOfARestoredDirectoryIsInsideIt(t *testing.T) {
	dataDirectory := filepath.Join(t.TempDir(), "restored")
	roleDirectory := filepath.Join(dataDirectory, "gateway")
	require.NoError(t, os.MkdirAll(filepath.Join(dataDirectory, "objects", "cluster"), 0o700))
	store := openURL(t, pb.LocalObjectStoreURL, roleDirectory)
	object := writeObject(t, store)
	require.FileExists(t, filepath.Join(dataDirectory, "objects", object.Name))
	require.Len(t, listNames(t, store, 1), 1)
	require.NoError(t, store.Delete(t.Context(), object.Name))
	require.NoFileExists(t, filepath.Join(dataDirectory, "objects", object.Name))
}

func TestEmptyObjectsDirectoryDoesNotMoveALocalStore(t *testing.T) {
	parent := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(parent, "restored", "objects"), 0o700))
	store := openURL(t, pb.LocalObjectStoreURL, filepath.Join(parent, "restored", "gateway"))
	require.FileExists(t, filepath.Join(parent, "objects", writeObject(t, store).Name), "a rollback looks nowhere else")
}

func TestLocalStoreBesideARestoredDirectoryStaysThere(t *testing.T) {
	parent := t.TempDir()
	roleDirectory := filepath.Join(parent, "restored", "gateway")
	earlier := writeObject(t, openURL(t, pb.LocalObjectStoreURL, roleDirectory))
	require.NoError(t, os.MkdirAll(filepath.Join(parent, "restored", "objects"), 0o700))
	store := openURL(t, pb.LocalObjectStoreURL, roleDirectory)
	_, err := store.ReadAll(t.Context(), "team", earlier)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(parent, "objects", writeObject(t, store).Name), "a rollback looks nowhere else")
	require.Len(t, listNames(t, store, 1), 2)
	require.NoError(t, store.Delete(t.Context(), earlier.Name))
	require.Len(t, listNames(t, store, 1), 1)
	require.NoFileExists(t, filepath.Join(parent, "objects", earlier.Name))
}

func TestUnmountedLocalStoreIsNeitherFilledNorTakenForLost(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		dataDirectory := filepath.Join(t.TempDir(), "data")
		roleDirectory, objects, volume := filepath.Join(dataDirectory, "cluster", "gateway"), filepath.Join(dataDirectory, "objects"), filepath.Join(dataDirectory, "volume")
		require.NoError(t, os.MkdirAll(objects, 0o700))
		if isRestored {
			roleDirectory = filepath.Join(dataDirectory, "gateway")
			require.NoError(t, os.Mkdir(filepath.Join(objects, "cluster"), 0o700))
		}
		idle := openURL(t, pb.LocalObjectStoreURL, roleDirectory)
		object := writeObject(t, openURL(t, pb.LocalObjectStoreURL, roleDirectory))
		require.NoError(t, errors.Join(os.Rename(objects, volume), os.Mkdir(objects, 0o700)))

		name, _ := objectname.Parse(object.Name)
		_, err := idle.Write(t.Context(), name, strings.NewReader("later"), nil)
		require.ErrorContains(t, err, "mount the store")
		restarted, chain := NewOpener("cluster", roleDirectory), &pb.Chain{ObjectStore: &pb.ObjectStore{Url: pb.LocalObjectStoreURL}}
		_, err = restarted.GetStore(t.Context(), chain)
		require.ErrorContains(t, err, "mount the store")

		require.NoError(t, errors.Join(os.Remove(objects), os.Rename(volume, objects)))
		store, err := restarted.GetStore(t.Context(), chain)
		require.NoError(t, err)
		_, err = store.ReadAll(t.Context(), "team", object)
		require.NoError(t, err)
	}
}
