package objectstore

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
)

func TestSlowUploadIsNoStall(t *testing.T) {
	const stallTimeout, chunkBytes, chunkCount = 2 * time.Second, 64 << 10, 192
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("ETag", `"1"`)
		// The end is read at once, since the client cannot see it leave this side's buffer.
		for range chunkCount / 4 {
			time.Sleep(8 * stallTimeout / chunkCount)
			_, _ = io.CopyN(io.Discard, request.Body, chunkBytes)
		}
		_, _ = io.Copy(io.Discard, request.Body)
	}))
	defer server.Close()
	store := openEndpoint(t, server.URL).LimitStallTimeout(stallTimeout)
	_, err := store.Write(t.Context(), objectname.New(store.GetOwner(0), "team", "key"), bytes.NewReader(make([]byte, chunkCount*chunkBytes)), nil)
	require.NoError(t, err)
}

func TestUploadThatAProxyBuffersIsNoStall(t *testing.T) {
	const stallTimeout = 2 * time.Second
	for name, test := range map[string]struct {
		sizeBytes                int
		isStoreSilent, isStalled bool
	}{
		"the store answers":           {sizeBytes: 2 << 20},
		"the store is silent":         {sizeBytes: 2 << 20, isStoreSilent: true, isStalled: true},
		"the size explains no delays": {sizeBytes: 1 << 10, isStalled: true},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				response.Header().Set("ETag", `"1"`)
				_, _ = io.Copy(io.Discard, request.Body)
				switch {
				case request.Method == http.MethodGet && !test.isStoreSilent:
					_, _ = io.WriteString(response, "<ListBucketResult/>")
				case test.isStalled:
					<-request.Context().Done()
				default:
					time.Sleep(stallTimeout * 3 / 2)
				}
			}))
			defer server.Close()
			store := openEndpoint(t, server.URL).LimitStallTimeout(stallTimeout)
			write := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 6*stallTimeout)
				defer cancel()
				_, err := store.Write(ctx, objectname.New(store.GetOwner(0), "team", "key"), bytes.NewReader(make([]byte, test.sizeBytes)), nil)
				return err
			}
			require.ErrorContains(t, write(), "no progress", "a store that lists and confirms no write must delay its first writer only briefly")
			if err := write(); test.isStalled {
				require.ErrorContains(t, err, "no progress")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestSmallerUploadDoesNotEndTheAllowanceForABufferingProxy(t *testing.T) {
	const stallTimeout, largeBytes = 2 * time.Second, 2 << 20
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("ETag", `"1"`)
		if sizeBytes, _ := io.Copy(io.Discard, request.Body); sizeBytes >= largeBytes {
			time.Sleep(stallTimeout * 3 / 2)
		} else if request.Method == http.MethodGet {
			_, _ = io.WriteString(response, "<ListBucketResult/>")
		}
	}))
	defer server.Close()
	store := openEndpoint(t, server.URL).LimitStallTimeout(stallTimeout)
	write := func(sizeBytes int) error {
		_, err := store.Write(t.Context(), objectname.New(store.GetOwner(0), "team", "key"), bytes.NewReader(make([]byte, sizeBytes)), nil)
		return err
	}
	require.ErrorContains(t, write(largeBytes), "no progress")
	require.NoError(t, write(largeBytes/4))
	require.NoError(t, write(largeBytes))
}

// replaceWithFIFO makes each open of path block until the test ends, as on a hard mount whose server is down.
func replaceWithFIFO(t *testing.T, path string) {
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	t.Cleanup(func() {
		writer, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
	})
}

func TestSilentDirectoryFailsAtTheStallTimeout(t *testing.T) {
	store, name := openStore(t)
	object := writeObject(t, store)
	store = store.LimitStallTimeout(50 * time.Millisecond)
	replaceWithFIFO(t, filepath.Join(store.directory, object.Name))
	_, err := store.ReadAll(t.Context(), "team", object)
	require.ErrorContains(t, err, "no progress")

	store, _ = openStore(t)
	store = store.LimitStallTimeout(50 * time.Millisecond)
	replaceWithFIFO(t, filepath.Join(store.directory, store.clusterID))
	_, err = store.Write(t.Context(), name, strings.NewReader("content"), nil)
	require.ErrorContains(t, err, "no progress")
	require.Error(t, store.CheckAccess(t.Context()))
}

func TestSweepOfASilentDirectoryEndsWithItsContext(t *testing.T) {
	store, name := openStore(t)
	replaceWithFIFO(t, filepath.Join(store.directory, store.clusterID))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	var hasReturned atomic.Bool
	go func() {
		defer hasReturned.Store(true)
		assert.Error(t, store.ClaimGeneration(ctx, 1, 7))
		for _, err := range store.List(ctx, name.Owner) {
			assert.Error(t, err)
		}
	}()
	require.Eventually(t, hasReturned.Load, MaxStallTimeout, 10*time.Millisecond)
}

func TestLocalStoreIsAddedOnlyToALocalCluster(t *testing.T) {
	directory, chain := t.TempDir(), &pb.Chain{ObjectStore: &pb.ObjectStore{Url: pb.LocalObjectStoreURL}}
	opener := NewOpener("cluster", filepath.Join(directory, "cluster", "log"))
	require.ErrorContains(t, opener.CheckStore(t.Context(), chain), "vireo up")
	require.NoError(t, os.Mkdir(filepath.Join(directory, LocalDirectoryName), 0o700))
	require.NoError(t, opener.CheckStore(t.Context(), chain))
}

// slowFile syncs at 10 Mbit/s.
type slowFile struct {
	dirtyBytes, syncedBytes int
	longestSyncTime         time.Duration
}

func (f *slowFile) Write(data []byte) (int, error) {
	f.dirtyBytes += len(data)
	return len(data), nil
}

func (f *slowFile) Sync() error {
	syncTime := time.Duration(f.dirtyBytes) * 800 * time.Nanosecond
	time.Sleep(syncTime)
	f.dirtyBytes, f.syncedBytes, f.longestSyncTime = 0, f.syncedBytes+f.dirtyBytes, max(f.longestSyncTime, syncTime)
	return nil
}

func TestSlowSyncIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, content := new(slowFile), make([]byte, 32<<20+1)
		require.NoError(t, copyAndSync(file, bytes.NewReader(content)))
		require.Equal(t, len(content), file.syncedBytes)
		require.Less(t, file.longestSyncTime, MaxStallTimeout/2)
	})
}
