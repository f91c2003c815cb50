package stage_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

// echoHandler returns each payload itself, and keeps its items unless it borrows them.
type echoHandler struct {
	borrowsItems bool
	kept         chan []stage.Item
}

func (h *echoHandler) BorrowsItems() bool { return h.borrowsItems }

func (h *echoHandler) HandleBatch(_ context.Context, items []stage.Item) ([]stage.Result, error) {
	results := make([]stage.Result, len(items))
	for index, item := range items {
		results[index] = stage.Result{Output: item.Payload, Effect: item.Input}
	}
	if !h.borrowsItems {
		h.kept <- items
	}
	return results, nil
}

const echoBatchCount = 40

func listEchoPayloads(batchID uint64) (payloads []string) {
	for index := range 2 + batchID%5 {
		payloads = append(payloads, strings.Repeat(fmt.Sprint(batchID, "/", index, " "), 60))
	}
	return payloads
}

// runEchoBatches keeps further batches arriving while each one runs. The first item of each is forwarded.
func (f *fixture) runEchoBatches() {
	const openBatchCount = 3
	for id := uint64(1); id < echoBatchCount+openBatchCount; id++ {
		if id <= echoBatchCount {
			message := newGroupBatch(listEchoPayloads(id)...)
			message.Batch.Id, message.Batch.IsTransactional = id, []bool{true, true, true}
			message.Batch.Forwardings = []*wire.Forwarding{{
				Address: f.cell.GetAddress(1), Indexes: []uint32{0}, QueueUs: []uint32{0},
				Transfer: &wire.Transfer{Stage: 3, Items: []*wire.Item{{Route: []uint32{0, 1, 2, 3}}}},
			}}
			f.send(0, message)
		}
		if id < openBatchCount {
			continue
		}
		finishedID := id - openBatchCount + 1
		payloads, result, forwarded := listEchoPayloads(finishedID), f.expectResult(0, finishedID), f.receive(1).Transfer.Items[0]
		require.Equal(f, payloads[0], string(forwarded.Input))
		require.Contains(f, string(forwarded.Accept), payloads[0])
		for index := 1; index < len(payloads); index++ {
			require.Equal(f, payloads[index], string(result.Outputs[index]))
			require.Equal(f, payloads[index], string(result.GetEffect(index, 2)))
		}
	}
}

func TestResultsMayAliasBorrowedItems(t *testing.T) {
	startGroup(t, func(string) stage.Handler { return &echoHandler{borrowsItems: true} }).runEchoBatches()
}

func TestOneHandlerThatKeepsItemsTurnsTheReuseOff(t *testing.T) {
	kept := make(chan []stage.Item, echoBatchCount)
	startGroup(t, func(name string) stage.Handler { return &echoHandler{borrowsItems: name != "b", kept: kept} }).runEchoBatches()
	for id := uint64(1); id <= echoBatchCount; id++ {
		for index, item := range <-kept {
			require.Equal(t, listEchoPayloads(id)[index], string(item.Payload))
			require.True(t, strings.HasSuffix(item.IdempotencyKey, ":b"), item.IdempotencyKey)
		}
	}
}

// failingHandler keeps the payload of a failed item, like a call that it has abandoned.
type failingHandler struct{ kept chan []byte }

func (failingHandler) BorrowsItems() bool { return true }

func (h failingHandler) HandleBatch(_ context.Context, items []stage.Item) ([]stage.Result, error) {
	h.kept <- items[0].Payload
	return []stage.Result{{Err: errors.New("cause")}}, nil
}

func TestFrameOfAFailedItemIsNotReused(t *testing.T) {
	handler := failingHandler{make(chan []byte, echoBatchCount)}
	f := startReplica(t, handler)
	for id := uint64(1); id <= echoBatchCount; id++ {
		f.send(0, newBatch(1, id, strings.Repeat(fmt.Sprint(id), 400)))
		f.expectResult(0, id)
	}
	for id := 1; id <= echoBatchCount; id++ {
		require.Equal(t, strings.Repeat(fmt.Sprint(id), 400), string(<-handler.kept))
	}
}
