package stage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestDelayForADeferredRetryIsReportedAndStartsNoBackoff(t *testing.T) {
	e := newTestExecutor(PerItem(1, handleScriptedItem))
	batch := &wire.Batch{TimeoutUs: stageTimeout.Microseconds(), IsDeferredRetry: true}
	batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{Payload: []byte("limit:1h")}}), nil, time.Second, 2)
	result, err := e.ExecuteBatch(newExecution(t, batch))
	require.NoError(t, err)
	require.Equal(t, []uint32{0}, result.DelayingItems)
	require.Positive(t, result.BackoffUs)
	require.Equal(t, "succeeded", executePayloads(t, e, time.Minute, "ok").statuses)
}
