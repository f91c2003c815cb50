package stage

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
)

// decodeItems returns the items of the batch as its first member sees them.
func (e *executor) decodeItems(execution *worker.Execution, stage *hostedStage) ([]Item, error) {
	batch, stageName := execution.Batch, stage.name
	items := make([]Item, 0, len(batch.Accepts))
	// All keys of a batch share one allocation, which a Builder only appends to.
	var keys strings.Builder
	const typicalIDBytes = 32
	keys.Grow(len(batch.Accepts) * (len(e.clusterID) + len(stageName) + typicalIDBytes))
	var scratch [64]byte
	for index := range batch.Accepts {
		source, err := e.accepts.Decode(batch.Accepts[index])
		if err != nil {
			return nil, fmt.Errorf("decode item %d of batch %d: %w", index, batch.Id, err)
		}
		firstID := source.GetFirstID()
		id := strconv.AppendUint(scratch[:0], uint64(firstID.GetCell()), 10)
		id = strconv.AppendUint(append(id, '-'), firstID.GetTerm(), 10)
		id = strconv.AppendUint(append(id, '-'), firstID.GetSequence(), 10)
		keyStart := keys.Len()
		keys.WriteString(e.clusterID)
		keys.WriteByte(':')
		keys.Write(id)
		keys.WriteByte(':')
		keys.WriteString(stageName)
		key, request := keys.String()[keyStart:], source.Request
		items = append(items, Item{
			RequestID: key[len(e.clusterID)+1:][:len(id)], IdempotencyKey: key,
			Stream: request.GetStream(), Key: request.GetKey(),
			// The decoder leaves the following items in these slices' spare capacity.
			Payload: slices.Clip(request.GetPayload()), Input: slices.Clip(batch.Inputs[index]),
			SizeBytes: request.GetSizeBytes(), Type: request.GetType(), IsFirstStage: batch.StartsRoute(index),
			Deadline: execution.ArrivalTime.Add(wire.FromMicroseconds(batch.BudgetsUs[index])), ExpiresAt: batch.GetExpiryTime(index, execution.ClockOrigin),
			Attempt: int(batch.Attempts[index]), Traceparent: request.GetTraceparent(), Tracestate: request.GetTracestate(),
			Options: pb.MergeOptions(source.StreamOptions, request.Options),
		})
		if source.Origin != nil {
			items[index].RequestID = source.Id.Format()
		}
		if source.Part != nil {
			e.describePart(&items[index], index, source, stageName)
		}
		if request.PayloadObject != nil || wire.HasOutputMarker(batch.Inputs[index]) {
			e.noteObjects(&items[index], index, stage, request.PayloadObject)
		}
	}
	return items, nil
}

// continueItems returns the items at indexes as stage sees them, which is a later member of a batch that began at first.
func (e *executor) continueItems(first, stage *hostedStage, indexes []int) []Item {
	e.missing = nil
	items := make([]Item, len(indexes))
	var keys strings.Builder
	keys.Grow(len(indexes) * (len(e.decoded[indexes[0]].IdempotencyKey) + len(stage.name)))
	for position, index := range indexes {
		item := &items[position]
		*item = e.decoded[index]
		keyStart := keys.Len()
		keys.WriteString(item.IdempotencyKey[:len(item.IdempotencyKey)-len(first.name)])
		keys.WriteString(stage.name)
		item.IdempotencyKey, item.Input = keys.String()[keyStart:], slices.Clip(e.values[index].output)
		item.IsFirstStage, item.Parts, item.Attempt = false, nil, 1
		if payload := e.payloads[index]; payload != nil && stage.usesPayload() {
			if item.Payload = payload.content; payload.content == nil {
				e.missing = append(e.missing, itemObjects{position: position, payload: payload})
			}
		}
	}
	return items
}
