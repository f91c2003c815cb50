package stage_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/stage"
)

func TestObjectStoreOfTheBatchNeedsNoLogNode(t *testing.T) {
	output := make([]byte, pb.MaxPayloadBytes+1)
	f := startReplica(t, stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{Output: output} }))
	message := newBatch(1, 1, "x")
	message.Batch.Store = &wire.StoreSettings{Url: f.createStore(t)}
	f.send(0, message)
	_, object := wire.DecodeOutput(f.expectResult(0, 1).Outputs[0])
	require.EqualValues(t, len(output), object.GetSizeBytes())
}

// startStore returns the settings of an S3 server for an at_most_once batch. serveObject answers every call but a listing.
func startStore(t *testing.T, serveObject func(http.ResponseWriter)) *wire.StoreSettings {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/bucket/") {
			_, _ = io.Copy(io.Discard, request.Body)
			serveObject(response)
		} else {
			_, _ = io.WriteString(response, "<ListBucketResult></ListBucketResult>")
		}
	}))
	t.Cleanup(server.Close)
	return &wire.StoreSettings{Url: "s3://bucket?region=test&use_path_style=true&endpoint=" + server.URL, IsAtMostOnce: true}
}

// startWithPayloadObject returns a replica, and an at_most_once batch whose payload is in an S3 server. serveObject answers its reads.
func startWithPayloadObject(t *testing.T, handler stage.Handler, serveObject func(http.ResponseWriter, []byte)) (*fixture, *wire.ToWorker) {
	content := make([]byte, 1000)
	store := startStore(t, func(response http.ResponseWriter) { serveObject(response, content) })
	f := startFixture(t, nil, map[string]stage.Handler{"scan": stage.HandlerFunc(func(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
		if clusterID, _, _ := strings.Cut(items[0].IdempotencyKey, ":"); string(items[0].Payload) == "cluster ID" {
			return []stage.Result{{Output: []byte(clusterID)}}, nil
		}
		return handler.HandleBatch(ctx, items)
	})})
	f.send(0, newBatch(1, 1, "cluster ID"))
	name, checksum := objectname.New(objectname.Owner{ClusterID: string(f.expectResult(0, 1).Outputs[0])}, "", ""), xxh3.Hash128(content).Bytes()
	message := newBatch(1, 2)
	message.Batch.Store = store
	object := &pb.Object{Name: name.String(), SizeBytes: int64(len(content)), Checksum: checksum[:]}
	message.Batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{PayloadObject: object}}), nil, 0, 1)
	return f, message
}

func TestDownloadThatExceedsTheTimeoutUsesNoAttemptAndEnds(t *testing.T) {
	const timeout = 4 * time.Second
	for name, isAtMostOnce := range map[string]bool{"at_most_once": true, "other effects": false} {
		t.Run(name, func(t *testing.T) {
			handler := stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{} })
			f, message := startWithPayloadObject(t, handler, func(response http.ResponseWriter, content []byte) { sendSlowly(response, content, timeout) })
			message.Batch.TimeoutUs, message.Batch.Store.IsAtMostOnce = timeout.Microseconds(), isAtMostOnce
			message.Batch.AddItem(newBatch(1, 3, "small").Batch.Accepts[0], nil, 0, 1)
			f.send(0, proto.CloneOf(message))
			require.Equal(t, []wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_POSTPONED, succeeded}, f.expectResult(0, 2).Statuses)
			message.Batch.Id++
			require.Equal(t, []wire.ItemStatus{succeeded, succeeded}, f.runUntilNotPostponed(t, message).Statuses)
		})
	}
}

func TestItemThatExpiresDuringADownloadDoesNotStart(t *testing.T) {
	handler := stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{} })
	f, message := startWithPayloadObject(t, handler, func(response http.ResponseWriter, content []byte) {
		time.Sleep(100 * time.Millisecond)
		_, _ = response.Write(content)
	})
	message.Batch.TimeoutUs = time.Minute.Microseconds()
	message.Batch.SetExpiry(f.readClock() + 50*time.Millisecond)
	message.Batch.AddItem(message.Batch.Accepts[0], nil, 0, 1)
	f.send(0, message)
	require.Equal(t, []wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_UNSTARTED, wire.ItemStatus_ITEM_STATUS_SUCCEEDED}, f.expectResult(0, 2).Statuses)
}

func TestMissingPayloadIsNoDoubtAtAnAtMostOnceStage(t *testing.T) {
	f, message := startWithPayloadObject(t, nil, func(response http.ResponseWriter, _ []byte) {
		http.Error(response, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	})
	f.send(0, message)
	require.Equal(t, []wire.ItemStatus{failed}, f.expectResult(0, 2).Statuses)
}

func TestReplicaRunsFurtherBatchesWhileAnOutputWaitsForTheStore(t *testing.T) {
	buffer := bytes.Repeat([]byte("output"), pb.MaxPayloadBytes)
	checksum := xxh3.Hash128(buffer).Bytes()
	f := startReplica(t, stage.HandlerFunc(func(_ context.Context, items []stage.Item) ([]stage.Result, error) {
		if len(items) == 1 {
			clear(buffer)
			return []stage.Result{{}}, nil
		}
		return []stage.Result{{Output: buffer}, {Output: buffer[:3]}}, nil
	}))
	directory, message := filepath.Join(t.TempDir(), "unmounted"), newBatch(1, 1, "large", "small")
	message.Batch.Store = &wire.StoreSettings{Url: "file://" + directory, IsAtMostOnce: true}
	f.send(0, message)
	for received := f.receive(0); received.Join.GetEpoch() != 2; received = f.receive(0) {
		require.Nil(t, received.Result)
	}
	f.send(0, newBatch(2, 2, ""))
	f.expectResult(0, 2)

	f.drain()
	for received := f.receive(0); !received.Leave.GetIsFinal(); received = f.receive(0) {
		require.Nil(t, received.Result)
	}
	require.NoError(t, os.MkdirAll(filepath.Join(directory, f.cell.ClusterID), 0o700))
	outputs := f.expectResult(0, 1).Outputs
	_, object := wire.DecodeOutput(outputs[0])
	require.Equal(t, checksum[:], object.GetChecksum())
	require.Equal(t, "out", string(outputs[1]))
}

// runUntilNotPostponed sends the batch of message again and again, and returns the first result whose item is not postponed.
func (f *fixture) runUntilNotPostponed(t *testing.T, message *wire.ToWorker) (result *wire.BatchResult) {
	testwait.Until(t, "the item is not postponed", func() bool {
		f.send(0, proto.CloneOf(message))
		result = f.expectResult(0, message.Batch.Id)
		message.Batch.Id++
		return result.Statuses[0] != wire.ItemStatus_ITEM_STATUS_POSTPONED
	})
	return result
}

func TestStoreThatPausesForLongerThanTheTimeoutStrandsNoItem(t *testing.T) {
	// A batch waits for the store for a quarter of timeout. If this process stalls for the rest, the batch times out unstarted.
	const timeout = 4 * time.Second
	for name, test := range map[string]struct {
		promptBytes int
		lastByte    byte
		expected    wire.ItemStatus
	}{
		"slow first byte":  {0, 0, wire.ItemStatus_ITEM_STATUS_SUCCEEDED},
		"slow second byte": {1, 0, wire.ItemStatus_ITEM_STATUS_SUCCEEDED},
		"slow and damaged": {0, 1, failed},
	} {
		t.Run(name, func(t *testing.T) {
			handler := stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{} })
			f, message := startWithPayloadObject(t, handler, func(response http.ResponseWriter, content []byte) {
				response.Header().Set("Content-Length", strconv.Itoa(len(content)))
				_, _ = response.Write(content[:test.promptBytes])
				_ = http.NewResponseController(response).Flush()
				time.Sleep(timeout)
				_, _ = response.Write(slices.Concat(content[test.promptBytes+1:], []byte{test.lastByte}))
			})
			message.Batch.TimeoutUs = timeout.Microseconds()
			require.Equal(t, test.expected, f.runUntilNotPostponed(t, message).Statuses[0])
		})
	}
}

func sendSlowly(response http.ResponseWriter, content []byte, duration time.Duration) {
	response.Header().Set("Content-Length", strconv.Itoa(len(content)))
	for index := 0; index < len(content) && http.NewResponseController(response).Flush() == nil; index++ {
		_, _ = response.Write(content[index:][:1])
		time.Sleep(duration / time.Duration(len(content)))
	}
}

func TestFailLateItemDoesNotStartAfterADownloadThatOutlastsTheTimeout(t *testing.T) {
	handler := newGatedHandler()
	close(handler.released)
	f, message := startWithPayloadObject(t, handler, func(response http.ResponseWriter, content []byte) { sendSlowly(response, content, 2*time.Second) })
	message.Batch.TimeoutUs = time.Second.Microseconds()
	message.Batch.SetExpiry(f.readClock() + 500*time.Millisecond)
	f.send(0, message)
	f.expectResult(0, 2)
	require.Empty(t, handler.started)
}

func TestDownloadHoldsSmallItemsForAtMostTheTimeout(t *testing.T) {
	for name, isHanging := range map[string]bool{"slow": false, "hanging": true} {
		t.Run(name, func(t *testing.T) {
			handler := newGatedHandler()
			close(handler.released)
			f, message := startWithPayloadObject(t, handler, func(response http.ResponseWriter, content []byte) {
				if isHanging {
					<-t.Context().Done()
				} else {
					sendSlowly(response, content, objectstore.MaxStallTimeout)
				}
			})
			message.Batch.TimeoutUs = time.Second.Microseconds()
			startedAt := time.Now()
			f.send(0, message)
			f.send(0, newBatch(1, 3, "small"))
			handler.expectStart(t, "small")
			require.Less(t, time.Since(startedAt), objectstore.MaxStallTimeout)
		})
	}
}

func TestFailedUploadDoesNotCountTowardTheRetriesOfItsOutput(t *testing.T) {
	const timeout = 4 * time.Second
	var hasFailed atomic.Bool
	message := newBatch(1, 1, "x")
	message.Batch.TimeoutUs = timeout.Microseconds()
	message.Batch.Store = startStore(t, func(response http.ResponseWriter) {
		if hasFailed.Swap(true) {
			response.Header().Set("ETag", `"1"`)
			return
		}
		time.Sleep(timeout)
		response.WriteHeader(http.StatusForbidden)
	})
	f := startFixture(t, nil, map[string]stage.Handler{"scan": stage.PerItem(1, func(context.Context, stage.Item) stage.Result {
		return stage.Result{Output: make([]byte, pb.MaxPayloadBytes+1)}
	})})
	f.send(0, message)
	require.Equal(t, wire.ItemStatus_ITEM_STATUS_SUCCEEDED, f.receiveUntil(func(received *wire.FromWorker) bool { return received.Result != nil }).Result.Statuses[0])
}

func (f *fixture) receiveUntil(matches func(*wire.FromWorker) bool) *wire.FromWorker {
	for {
		if received := f.receive(0); matches(received) {
			return received
		}
	}
}

func TestReplicaReturnsAfterAFaultOfItsServiceWhileAnOutputWaitsForTheStore(t *testing.T) {
	f := startReplica(t, &recoveringHandler{Handler: stage.HandlerFunc(func(_ context.Context, items []stage.Item) ([]stage.Result, error) {
		switch string(items[0].Payload) {
		case "large":
			return []stage.Result{{Output: make([]byte, pb.MaxPayloadBytes+1)}}, nil
		case "unavailable":
			return nil, stage.ErrUnavailable
		}
		return []stage.Result{{}}, nil
	})})
	message := newBatch(1, 1, "large")
	message.Batch.TimeoutUs = time.Hour.Microseconds()
	message.Batch.Store = &wire.StoreSettings{Url: "file://" + filepath.Join(t.TempDir(), "unmounted"), IsAtMostOnce: true}
	for _, message := range []*wire.ToWorker{message, newBatch(2, 2, "unavailable")} {
		f.send(0, message)
		f.receiveUntil(func(received *wire.FromWorker) bool { return received.Join.GetEpoch() == message.Batch.Epoch+1 })
	}
	f.send(0, newBatch(3, 3, "small"))
	f.expectResult(0, 3)
}

func TestItemThatExpiresBehindOthersDoesNotStart(t *testing.T) {
	const expiry, unstarted = 100 * time.Millisecond, wire.ItemStatus_ITEM_STATUS_UNSTARTED
	perItem := stage.PerItem(1, func(context.Context, stage.Item) stage.Result { time.Sleep(2 * expiry); return stage.Result{} })
	f := startReplica(t, stage.HandlerFunc(func(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
		if len(items) == 1 {
			return make([]stage.Result, 1), nil
		}
		return perItem.HandleBatch(ctx, items)
	}))
	running, prefetched := newBatch(1, 1, "first", "expiring"), newBatch(1, 2, "expiring")
	running.Batch.SetExpiry(f.readClock() + expiry)
	running.Batch.AddItem(running.Batch.Accepts[0], nil, 0, 1)
	prefetched.Batch.SetExpiry(f.readClock())
	f.send(0, running)
	f.send(0, prefetched)
	require.Equal(t, []wire.ItemStatus{succeeded, unstarted, succeeded}, f.expectResult(0, 1).Statuses)
	result := f.expectResult(0, 2)
	require.Equal(t, []wire.ItemStatus{unstarted}, result.Statuses)
	require.False(t, result.IsDeclined, "the handler is not the cause")
}

func TestBatchHandlerRunsAfterDownloadsThatTakeHalfOfTheTimeout(t *testing.T) {
	const partCount = 10
	handler := stage.HandlerFunc(func(_ context.Context, items []stage.Item) ([]stage.Result, error) {
		return make([]stage.Result, len(items)), nil
	})
	f, message := startWithPayloadObject(t, handler, func(response http.ResponseWriter, content []byte) {
		response.Header().Set("Content-Length", strconv.Itoa(len(content)))
		for part := range slices.Chunk(content, len(content)/partCount) {
			time.Sleep(5 * time.Second / partCount)
			_, _ = response.Write(part)
			_ = http.NewResponseController(response).Flush()
		}
	})
	message.Batch.TimeoutUs = 10 * time.Second.Microseconds()
	message.Batch.AddItem(newBatch(1, 3, "small").Batch.Accepts[0], nil, 0, 1)
	f.send(0, message)
	require.Equal(t, []wire.ItemStatus{succeeded, succeeded}, f.expectResult(0, 2).Statuses)
}

func TestHandlerHasItsWholeTimeoutAfterTheDownloads(t *testing.T) {
	const timeout, downloadTime = time.Hour, 200 * time.Millisecond
	downloadedAt := make(chan time.Time, 1)
	handler := stage.HandlerFunc(func(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
		deadline, _ := ctx.Deadline()
		if remaining := deadline.Sub(<-downloadedAt); remaining < timeout {
			t.Errorf("the handler has %v after the download, expected %v", remaining, timeout)
		}
		return make([]stage.Result, len(items)), nil
	})
	f, message := startWithPayloadObject(t, handler, func(response http.ResponseWriter, content []byte) {
		time.Sleep(downloadTime)
		downloadedAt <- time.Now()
		_, _ = response.Write(content)
	})
	message.Batch.TimeoutUs = timeout.Microseconds()
	f.send(0, message)
	report := f.receive(0)
	require.Equal(t, message.Batch.Id, report.DownloadedBatch)
	require.GreaterOrEqual(t, report.DownloadUs, downloadTime.Microseconds())
	require.Equal(t, []wire.ItemStatus{succeeded}, f.expectResult(0, 2).Statuses)
}

// createStore returns the URL of a directory that a leader has prepared.
func (f *fixture) createStore(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, f.cell.ClusterID), 0o700))
	return "file://" + directory
}

func TestWorkerDownloadsOneDocumentAtATimeAfterATimeout(t *testing.T) {
	const timeout, postponed = 4 * time.Second, wire.ItemStatus_ITEM_STATUS_POSTPONED
	var readCount atomic.Int64
	f, message := startWithPayloadObject(t, nil, func(response http.ResponseWriter, content []byte) {
		readCount.Add(1)
		sendSlowly(response, content, 2*timeout)
	})
	message.Batch.TimeoutUs = timeout.Microseconds()
	f.send(0, proto.CloneOf(message))
	require.Equal(t, []wire.ItemStatus{postponed}, f.expectResult(0, 2).Statuses)

	accept, err := new(wire.AcceptDecoder).Decode(message.Batch.Accepts[0])
	require.NoError(t, err)
	next := newBatch(1, 3)
	next.Batch.Store, next.Batch.TimeoutUs = message.Batch.Store, message.Batch.TimeoutUs
	name, _ := objectname.Parse(accept.Request.PayloadObject.Name)
	for range 8 {
		name.Nonce++
		object := proto.CloneOf(accept.Request.PayloadObject)
		object.Name = name.String()
		next.Batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{PayloadObject: object}}), nil, 0, 1)
	}
	f.send(0, next)
	require.Equal(t, slices.Repeat([]wire.ItemStatus{postponed}, 8), f.expectResult(0, 3).Statuses)
	require.LessOrEqual(t, readCount.Load(), int64(4), "each batch has one download and one prefetch")
}
