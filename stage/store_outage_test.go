package stage_test

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testxfail"
	"example.com/vireo/stage"
)

func TestAtMostOnceOutputOutlastsAnOutageOfTheStore(t *testing.T) {
	const timeout = 3 * time.Second
	var runCount atomic.Int32
	f := startReplica(t, stage.PerItem(1, func(context.Context, stage.Item) stage.Result {
		runCount.Add(1)
		return stage.Result{Output: make([]byte, pb.MaxPayloadBytes+1)}
	}))
	directory, message := filepath.Join(t.TempDir(), "unmounted"), newBatch(1, 1, "large")
	message.Batch.TimeoutUs = timeout.Microseconds()
	message.Batch.Store = &wire.StoreSettings{Url: "file://" + directory, IsAtMostOnce: true}
	// The outage ends only for a worker that keeps the output well beyond timeout.
	outageEnd := time.AfterFunc(10*timeout, func() { _ = os.MkdirAll(filepath.Join(directory, f.cell.ClusterID), 0o700) })
	defer outageEnd.Stop()
	f.send(0, message)
	result := f.receiveUntil(func(received *wire.FromWorker) bool { return received.Result != nil }).Result
	require.EqualValues(t, 1, runCount.Load())
	testxfail.ExpectFailure(t, "KN11", func(t assert.TestingT) {
		assert.Equal(t, []wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_SUCCEEDED}, result.Statuses)
	})
}
