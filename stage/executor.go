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
	"example.com/vireo/internal/transport"
	"example.com/vireo/internal/wire"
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
}

func (e *executor) CheckReadiness(ctx context.Context) error {
	if checker, hasCheck := e.handler.(ReadinessChecker); hasCheck {
		return checker.CheckReadiness(ctx)
	}
	return nil
}

func (e *executor) ExecuteBatch(ctx context.Context, batch *wire.Batch, arrivalTime time.Time) ([]*wire.ItemResult, error) {
	items := e.decodeItems(batch.Items, arrivalTime)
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

func (e *executor) decodeItems(sources []*wire.Item, arrivalTime time.Time) []Item {
	items := make([]Item, len(sources))
	// All keys of a batch share one allocation, which a Builder only appends to.
	var keys strings.Builder
	const typicalIDBytes = 24
	keys.Grow(len(sources) * (len(e.clusterID) + len(e.stageName) + typicalIDBytes))
	var scratch [64]byte
	for index, source := range sources {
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
			Payload: slices.Clip(request.GetPayload()), Input: slices.Clip(source.Input),
			SizeBytes: request.GetSizeBytes(), Type: request.GetType(),
			Deadline: arrivalTime.Add(time.Duration(source.BudgetUs) * time.Microsecond),
			Attempt:  int(source.Attempt), Traceparent: request.GetTraceparent(),
		}
	}
	return items
}

func encodeResults(results []Result) []*wire.ItemResult {
	storage, encoded := make([]wire.ItemResult, len(results)), make([]*wire.ItemResult, len(results))
	totalBytes := 0
	for index, result := range results {
		target := &storage[index]
		encoded[index] = target
		switch sizeBytes := len(result.Output) + len(result.Effect); {
		case result.Err != nil:
			encodeError(target, result.Err)
		case max(len(result.Output), len(result.Effect)) > pb.MaxPayloadBytes:
			encodeError(target, fmt.Errorf("output has %d bytes and effect has %d, limit is %d each; pass larger data by reference",
				len(result.Output), len(result.Effect), pb.MaxPayloadBytes))
		case totalBytes+sizeBytes > maxResultBytes:
			// The item ran and its result is lost, so it is retried in a smaller batch.
			encodeError(target, InDoubt(fmt.Errorf("the batch's results exceed %d bytes; lower max_batch", maxResultBytes)))
		default:
			totalBytes += sizeBytes
			target.Output, target.Effect, target.Final = result.Output, result.Effect, result.Final
		}
	}
	return encoded
}

func encodeError(target *wire.ItemResult, err error) {
	message := err.Error()
	message = strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], "")
	target.Error = &pb.Error{Code: pb.CodeStageError, Message: message}
	_, target.InDoubt = errors.AsType[inDoubtError](err)
	if !target.InDoubt {
		_, target.Retryable = errors.AsType[retryableError](err)
	}
}
