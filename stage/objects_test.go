package stage_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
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
