package stage

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/sys/testwait"
)

// newStoreExecutor returns an executor for one item, whose S3 server passes every call but a listing to serveObject.
func newStoreExecutor(t *testing.T, serveObject http.HandlerFunc) *executor {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if strings.HasPrefix(request.URL.Path, "/bucket/") {
			response.Header().Set("ETag", `"1"`)
			serveObject(response, request)
		} else {
			_, _ = io.WriteString(response, "<ListBucketResult></ListBucketResult>")
		}
	}))
	t.Cleanup(server.Close)
	objects := &worker.ObjectClient{Lifetime: t.Context(), Opener: objectstore.NewOpener("cluster", ""), Logger: slog.New(slog.DiscardHandler)}
	objects.ApplySettings(&wire.StoreSettings{Url: "s3://bucket?region=test&anonymous=true&use_path_style=true&endpoint=" + server.URL})
	return &executor{objects: objects, values: make([]memberValues, 1)}
}

func TestFailedSplitDeletesItsStoredParts(t *testing.T) {
	const capacity = 3
	var writeCount, deleteCount atomic.Int64
	e := newStoreExecutor(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete {
			deleteCount.Add(1)
		} else if request.Method == http.MethodPut && writeCount.Add(1) > capacity {
			response.WriteHeader(http.StatusForbidden)
		}
	})
	e.values[0].parts = &wire.PartList{Remainder: &wire.Part{}}
	for range capacity + 1 {
		e.values[0].parts.Parts = append(e.values[0].parts.Parts, &wire.Part{Content: make([]byte, pb.MaxPayloadBytes+1)})
	}
	batch, encoded := new(wire.Batch), wire.NewBatchResult(1)
	batch.AddItem(wire.EncodeAccept(&wire.Accept{Id: &pb.RequestID{Term: 1}, Request: &pb.Request{Stream: "team"}}), nil, 0, 1)
	e.encodeParts(t.Context(), batch, encoded, 0)
	require.Equal(t, wire.ItemStatus_ITEM_STATUS_POSTPONED, encoded.Statuses[0])
	testwait.Until(t, "the stored parts are deleted", func() bool { return deleteCount.Load() == capacity })
}

func TestJoinAfterAnOutageProbesFewPartsAndIsPostponedByAHang(t *testing.T) {
	const partCount, content = 800, "content"
	var isDenying, isHanging atomic.Bool
	var readCount atomic.Int64
	e := newStoreExecutor(t, func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method != http.MethodGet:
		case isDenying.Load():
			response.WriteHeader(http.StatusForbidden)
		case isHanging.Load():
			<-request.Context().Done()
		default:
			readCount.Add(1)
			response.Header().Set("Content-Length", strconv.Itoa(len(content)))
			_, _ = io.WriteString(response, content)
		}
	})
	parts := storeParts(t, e, partCount, content)
	loadParts := func(parts []partObject) error {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		item := &Item{Stream: "team", Parts: make([]PartResult, partCount)}
		return e.classifyStoreError(ctx, e.loadItem(ctx, 20*time.Second, item, &itemObjects{parts: parts}))
	}
	isDenying.Store(true)
	require.ErrorIs(t, loadParts(parts[:1]), errPostponed)
	isDenying.Store(false)
	testwait.Until(t, "the join needs about one read for each part", func() bool {
		readCount.Store(0)
		return loadParts(parts[1:100]) == nil && readCount.Load() < 150
	})
	isHanging.Store(true)
	startedAt := time.Now()
	require.ErrorIs(t, loadParts(parts[100:]), errPostponed)
	require.Less(t, time.Since(startedAt), objectstore.MaxStallTimeout, "the join must not try every part")
}

func TestJoinGetsItsPartsFromAStoreWhoseDownloadsPause(t *testing.T) {
	const partCount, content, stallTimeout = 40, "content", 50 * time.Millisecond
	for name, pauseInterval := range map[string]int64{"every download": 1, "some downloads": 7} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var readCount atomic.Int64
			e := newStoreExecutor(t, func(response http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodGet {
					return
				}
				response.Header().Set("Content-Length", strconv.Itoa(len(content)))
				_, _ = io.WriteString(response, content[:1])
				if readCount.Add(1)%pauseInterval == 0 {
					_ = http.NewResponseController(response).Flush()
					time.Sleep(6 * stallTimeout)
				}
				_, _ = io.WriteString(response, content[1:])
			})
			item, parts := &Item{Stream: "team", Parts: make([]PartResult, partCount)}, storeParts(t, e, partCount, content)
			testwait.Until(t, "an attempt reads all parts", func() bool {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				return e.loadItem(ctx, 4*stallTimeout, item, &itemObjects{parts: parts}) == nil
			})
			for _, part := range item.Parts {
				require.Equal(t, content, string(part.Output))
			}
		})
	}
}

func TestJoinGetsItsPartsFromAStoreThatFailsSomeReads(t *testing.T) {
	const partCount, content, failureInterval = 40, "content", 5
	var readCount atomic.Int64
	e := newStoreExecutor(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			return
		}
		if readCount.Add(1)%failureInterval == 0 {
			response.WriteHeader(http.StatusForbidden) // the S3 client does not retry this status
		} else {
			_, _ = io.WriteString(response, content)
		}
	})
	item, parts := &Item{Stream: "team", Parts: make([]PartResult, partCount)}, storeParts(t, e, partCount, content)
	testwait.Until(t, "an attempt reads all parts", func() bool { return attemptLoad(t, e, item, &itemObjects{parts: parts}) == nil })
	for _, part := range item.Parts {
		require.Equal(t, content, string(part.Output))
	}
}

// With a prefetch for each, large results would use up the memory limit and leave no room for the payload.
func TestJoinPrefetchesItsPayloadAndPartsTogether(t *testing.T) {
	const partCount, content = 20, "content"
	for name, failedIndex := range map[string]int{"the payload fails": 0, "a part fails": partCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isDenied atomic.Value // of func(objectName string) bool
			var readNames sync.Map
			e := newStoreExecutor(t, func(response http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodGet {
					return
				}
				if objectName := strings.TrimPrefix(request.URL.Path, "/bucket/"); isDenied.Load().(func(string) bool)(objectName) {
					response.WriteHeader(http.StatusForbidden)
				} else {
					readNames.Store(objectName, true)
					_, _ = io.WriteString(response, content)
				}
			})
			objects := &itemObjects{payload: &largePayload{object: storeParts(t, e, 1, content)[0].object}, parts: storeParts(t, e, partCount, content)}
			item, allObjects := &Item{Stream: "team", Parts: make([]PartResult, partCount)}, objects.listObjects()
			failedName := allObjects[failedIndex].Name
			isDenied.Store(func(objectName string) bool { return objectName == failedName })
			require.Error(t, attemptLoad(t, e, item, objects))
			readNames.Clear()
			require.Error(t, attemptLoad(t, e, item, objects))

			isDenied.Store(func(string) bool { return false })
			testwait.Until(t, "all objects are prefetched", func() bool {
				return !slices.ContainsFunc(allObjects, func(object *pb.Object) bool { _, isRead := readNames.Load(object.Name); return !isRead })
			})
			isDenied.Store(func(objectName string) bool { return objectName != failedName }) // only a probe may have read that one so far
			testwait.Until(t, "an attempt takes the prefetched content", func() bool { return attemptLoad(t, e, item, objects) == nil })
			require.Equal(t, content, string(item.Payload))
		})
	}
}

// attemptLoad loads item in a batch of its own.
func attemptLoad(t *testing.T, e *executor, item *Item, objects *itemObjects) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	return e.loadItem(ctx, time.Minute, item, objects)
}

func storeParts(t *testing.T, e *executor, partCount int, content string) (parts []partObject) {
	for index := range partCount {
		object, err := e.objects.WriteOutput(t.Context(), &pb.RequestID{Term: 1}, &pb.Request{Stream: "team"}, []byte(content))
		require.NoError(t, err)
		parts = append(parts, partObject{index, object})
	}
	return parts
}
