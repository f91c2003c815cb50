package stage

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

func TestLargestAtMostOnceBatchFitsWithSkipTargetsAndEscapedOutputs(t *testing.T) {
	encoded, output := wire.NewBatchResult(route.MaxAtMostOnceBatch), wire.EncodeOutput(make([]byte, pb.MaxPayloadBytes), nil)
	for item := range encoded.Outputs {
		encoded.Outputs[item] = output
		encoded.SetSkipTarget(item, strings.Repeat("x", maxSkipTargetBytes))
	}
	require.Zero(t, limitResultSize(encoded))
}

// The object store is unavailable, so every input stays in the result.
func TestOversizedResultOfPartsFitsAFrameAndSeparatesNoItemFromItsEffects(t *testing.T) {
	large := make([]byte, 250_000)
	for _, secondOutputBytes := range []int{5000, len(large)} {
		newHandler := func(result Result) Handler { return PerItem(1, func(context.Context, Item) Result { return result }) }
		e := newTestExecutor(newHandler(Result{Output: large}), newHandler(Result{Output: large[:secondOutputBytes], Effect: large}),
			newHandler(Result{Err: Retryable(errors.New("busy"))}))
		e.objects = newTestObjectClient(t)
		batch := wire.NewBatch(1, 1, time.Hour, 256)
		batch.Store = &wire.StoreSettings{Url: "file://" + filepath.Join(t.TempDir(), "absent")}
		addLaterMembers(batch, 2)
		for range 256 {
			accept, _ := newScriptedAccept(1)
			batch.AddItem(accept, nil, 0, 1)
		}
		result, err := e.ExecuteBatch(newExecution(t, batch))
		require.NoError(t, err)
		require.Less(t, result.SizeVT(), transport.MaxFrameBytes)
		var states []string
		for item, status := range result.Statuses {
			states = append(states, fmt.Sprintln(status, result.GetEnteredCount(item), len(result.GetEffect(item, 1))))
		}
		require.Equal(t, []string{"ITEM_STATUS_RETRYABLE 3 250000\n", "ITEM_STATUS_UNSTARTED 1 0\n"}, slices.Compact(states))
	}
}
