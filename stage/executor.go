package stage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// Error messages are retained with outcomes, which must stay small.
	maxErrorBytes = 1024
	// maxResultBytes leaves room in a frame for the errors of the other items.
	maxResultBytes = transport.MaxFrameBytes / 2
)

// executor adapts a Handler to the worker runtime, and enforces its contract.
type executor struct {
	handler   Handler
	clusterID string
	stageName string
	logger    *slog.Logger
	accepts   wire.AcceptDecoder
}

func (e *executor) CheckReadiness(ctx context.Context) error {
	if checker, hasCheck := e.handler.(ReadinessChecker); hasCheck {
		return checker.CheckReadiness(ctx)
	}
	return nil
}

func (e *executor) ExecuteBatch(ctx context.Context, batch *wire.Batch, arrivalTime time.Time) (*wire.BatchResult, error) {
	items, err := e.decodeItems(batch, arrivalTime)
	if err != nil {
		return nil, err
	}
	results, err := e.callHandler(ctx, items)
	if errors.Is(err, ErrUnavailable) {
		return nil, err
	}
	if err == nil && len(results) != len(items) {
		err = fmt.Errorf("handler returned %d results for %d items", len(results), len(items))
	}
	if err != nil {
		e.logger.Warn("a batch is in doubt", "items", len(items), "error", err)
		// The cause may quote one request, and a batch mixes streams.
		if len(items) > 1 {
			err = errors.New("handler failed for the whole batch; see the worker's log")
		}
		results = make([]Result, len(items))
		for index := range results {
			results[index].Err = InDoubt(err)
		}
	}
	return encodeResults(results), nil
}

func (e *executor) callHandler(ctx context.Context, items []Item) (results []Result, err error) {
	defer recoverPanic(e.logger, &err)
	return e.handler.HandleBatch(ctx, items)
}

func (e *executor) decodeItems(batch *wire.Batch, arrivalTime time.Time) ([]Item, error) {
	if !batch.HasEqualColumns() {
		return nil, fmt.Errorf("the columns of batch %d differ in length", batch.Id)
	}
	items := make([]Item, len(batch.Accepts))
	// All keys of a batch share one allocation, which a Builder only appends to.
	var keys strings.Builder
	const typicalIDBytes = 32
	keys.Grow(len(items) * (len(e.clusterID) + len(e.stageName) + typicalIDBytes))
	var scratch [64]byte
	for index, encoded := range batch.Accepts {
		source, err := e.accepts.Decode(encoded)
		if err != nil {
			return nil, fmt.Errorf("decode item %d of batch %d: %w", index, batch.Id, err)
		}
		id := strconv.AppendUint(scratch[:0], uint64(source.Id.GetCell()), 10)
		id = strconv.AppendUint(append(id, '-'), source.Id.GetTerm(), 10)
		id = strconv.AppendUint(append(id, '-'), source.Id.GetSequence(), 10)
		keyStart := keys.Len()
		keys.WriteString(e.clusterID)
		keys.WriteByte(':')
		keys.Write(id)
		keys.WriteByte(':')
		keys.WriteString(e.stageName)
		key, request := keys.String()[keyStart:], source.Request
		items[index] = Item{
			RequestID: key[len(e.clusterID)+1:][:len(id)], IdempotencyKey: key,
			Stream: request.GetStream(), Key: request.GetKey(),
			// The decoder leaves the following items in these slices' spare capacity.
			Payload: slices.Clip(request.GetPayload()), Input: slices.Clip(batch.Inputs[index]),
			SizeBytes: request.GetSizeBytes(), Type: request.GetType(),
			Deadline: arrivalTime.Add(time.Duration(batch.BudgetsUs[index]) * time.Microsecond),
			Attempt:  int(batch.Attempts[index]), Traceparent: request.GetTraceparent(),
		}
	}
	return items, nil
}

func encodeResults(results []Result) *wire.BatchResult {
	encoded, totalBytes := wire.NewBatchResult(len(results)), 0
	for index, result := range results {
		switch sizeBytes := len(result.Output) + len(result.Effect); {
		case result.Err != nil:
			encodeError(encoded, index, result.Err)
		case max(len(result.Output), len(result.Effect)) > pb.MaxPayloadBytes:
			encodeError(encoded, index, fmt.Errorf("output has %d bytes and effect has %d, limit is %d each; pass larger data by reference",
				len(result.Output), len(result.Effect), pb.MaxPayloadBytes))
		case totalBytes+sizeBytes > maxResultBytes:
			// The item ran and its result is lost, so it is retried in a smaller batch.
			encodeError(encoded, index, InDoubt(fmt.Errorf("the batch's results exceed %d bytes; lower max_batch", maxResultBytes)))
		default:
			totalBytes += sizeBytes
			encoded.Outputs[index], encoded.Effects[index] = result.Output, result.Effect
			if result.Final {
				encoded.Statuses[index] = wire.ItemStatus_ITEM_STATUS_FINAL
			}
		}
	}
	return encoded
}

func encodeError(encoded *wire.BatchResult, index int, err error) {
	status, message := wire.ItemStatus_ITEM_STATUS_FAILED, err.Error()
	if _, isInDoubt := errors.AsType[inDoubtError](err); isInDoubt {
		status = wire.ItemStatus_ITEM_STATUS_IN_DOUBT
	} else if _, isRetryable := errors.AsType[retryableError](err); isRetryable {
		status = wire.ItemStatus_ITEM_STATUS_RETRYABLE
	}
	encoded.Statuses[index] = status
	encoded.Outputs[index] = []byte(strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], ""))
}
