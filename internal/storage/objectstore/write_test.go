package objectstore

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/objectname"
)

func measureLiveHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestEstimateCoversTheBuffersOfAnS3Write(t *testing.T) {
	const toleranceBytes = 4 << 20
	var heapBytes atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		heapBytes.CompareAndSwap(0, measureLiveHeapBytes())
		response.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	store, content := openEndpoint(t, server.URL), make([]byte, 17<<20)
	for _, sizeBytes := range []int64{15 << 20, 16 << 20, 17 << 20} {
		heapBytes.Store(0)
		initialBytes := measureLiveHeapBytes()
		_, err := store.Write(t.Context(), objectname.New(store.GetOwner(0), "team", "key"), bytes.NewReader(content[:sizeBytes]), nil)
		require.Error(t, err)
		require.Less(t, heapBytes.Load()-initialBytes, store.EstimateBufferBytes(sizeBytes)+toleranceBytes, "a write of %d bytes", sizeBytes)
	}
	runtime.KeepAlive(content)
}
