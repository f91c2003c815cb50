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
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/stage"
)

func TestObjectStoreOfTheBatchNeedsNoLogNode(t *testing.T) {
	output := make([]byte, pb.MaxPayloadBytes+1)
	f := startReplica(t, stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{Output: output} }))
	message := newBatch(1, 1, "x")
	message.Batch.Store = &wire.StoreSettings{Url: "file://" + t.TempDir()}
	f.send(0, message)
	_, object := wire.DecodeOutput(f.expectResult(0, 1).Outputs[0])
	require.EqualValues(t, len(output), object.GetSizeBytes())
}

// startWithPayloadObject returns a replica, and an at_most_once batch whose payload is in an S3 server. serveObject answers its reads.
func startWithPayloadObject(t *testing.T, handler stage.Handler, serveObject func(http.ResponseWriter, []byte)) (*fixture, *wire.ToWorker) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	content := make([]byte, 1000)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/bucket/") {
			serveObject(response, content)
		} else {
			_, _ = io.WriteString(response, "<ListBucketResult></ListBucketResult>")
		}
	}))
	t.Cleanup(server.Close)
	f := startFixture(t, nil, map[string]stage.Handler{"scan": stage.HandlerFunc(func(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
		if clusterID, _, _ := strings.Cut(items[0].IdempotencyKey, ":"); string(items[0].Payload) == "cluster ID" {
			return []stage.Result{{Output: []byte(clusterID)}}, nil
		}
		return handler.HandleBatch(ctx, items)
	})})
	f.send(0, newBatch(1, 1, "cluster ID"))
	name, checksum := objectname.New(objectname.Owner{ClusterID: string(f.expectResult(0, 1).Outputs[0])}, "", ""), xxh3.Hash128(content).Bytes()
	message := newBatch(1, 2)
	message.Batch.Store = &wire.StoreSettings{Url: "s3://bucket?region=test&use_path_style=true&endpoint=" + server.URL, IsAtMostOnce: true}
	object := &pb.Object{Name: name.String(), SizeBytes: int64(len(content)), Checksum: checksum[:]}
	message.Batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{PayloadObject: object}}), nil, 0, 1)
	return f, message
}

func TestDownloadThatExceedsTheTimeoutIsNoDoubtAtAnAtMostOnceStage(t *testing.T) {
	const timeout = 4 * time.Second
	f, message := startWithPayloadObject(t, nil, func(response http.ResponseWriter, content []byte) {
		response.Header().Set("Content-Length", strconv.Itoa(len(content)))
		for index := 0; index < len(content) && http.NewResponseController(response).Flush() == nil; index++ {
			_, _ = response.Write(content[index:][:1])
			time.Sleep(10 * time.Millisecond)
		}
	})
	message.Batch.TimeoutUs = timeout.Microseconds()
	f.send(0, message)
	result := f.expectResult(0, 2)
	require.Equal(t, wire.ItemStatus_ITEM_STATUS_UNSTARTED, result.Statuses[0])
	require.True(t, result.IsDeclined)
}

func TestItemThatExpiresDuringADownloadDoesNotStart(t *testing.T) {
	handler := stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{} })
	f, message := startWithPayloadObject(t, handler, func(response http.ResponseWriter, content []byte) {
		time.Sleep(100 * time.Millisecond)
		_, _ = response.Write(content)
	})
	message.Batch.TimeoutUs = time.Minute.Microseconds()
	message.Batch.SetFailLate(50 * time.Millisecond)
	message.Batch.AddItem(message.Batch.Accepts[0], nil, 0, 1)
	f.send(0, message)
	require.Equal(t, []wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_POSTPONED, wire.ItemStatus_ITEM_STATUS_SUCCEEDED}, f.expectResult(0, 2).Statuses)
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
	require.NoError(t, os.Mkdir(directory, 0o700))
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
	const timeout = time.Second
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
