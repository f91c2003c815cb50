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

// decodeItems returns the items of batch at indexes, as the member with index member sees them.
func (e *executor) decodeItems(batch *wire.Batch, execution *worker.Execution, member int, indexes []int, inputs [][]byte) ([]Item, error) {
	stageName := e.members[member].name
	e.missing, e.skipping = nil, nil
	items := make([]Item, 0, len(indexes))
	// All keys of a batch share one allocation, which a Builder only appends to.
	var keys strings.Builder
	const typicalIDBytes = 32
	keys.Grow(len(indexes) * (len(e.clusterID) + len(stageName) + typicalIDBytes))
	var scratch [64]byte
	for _, index := range indexes {
		source, err := e.accepts.Decode(batch.Accepts[index])
		if err != nil {
			return nil, fmt.Errorf("decode item %d of batch %d: %w", index, batch.Id, err)
		}
		if slices.Contains(source.Origin.GetSkippedStages(), stageName) {
			e.skipping = append(e.skipping, index)
			continue
		}
		firstID, position := source.GetFirstID(), len(items)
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
			Payload: slices.Clip(request.GetPayload()), Input: slices.Clip(inputs[index]),
			SizeBytes: request.GetSizeBytes(), Type: request.GetType(), IsFirstStage: member == 0 && batch.StartsRoute(index),
			Deadline: execution.ArrivalTime.Add(wire.FromMicroseconds(batch.BudgetsUs[index])), ExpiresAt: batch.GetExpiryTime(index, execution.ClockOrigin),
			Attempt: int(batch.Attempts[index]), Traceparent: request.GetTraceparent(), Tracestate: request.GetTracestate(),
			Options: pb.MergeOptions(source.StreamOptions, request.Options),
		})
		if source.Origin != nil {
			items[position].RequestID = source.Id.Format()
		}
		if source.Part != nil {
			e.describePart(&items[position], index, source, stageName)
		}
		if request.PayloadObject != nil || wire.HasOutputMarker(inputs[index]) {
			e.noteObjects(&items[position], position, member, request.PayloadObject)
		}
	}
	return items, nil
}
