package stage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
)

// This file replaces references by content before a handler runs, and large outputs by
// references after it. Neither an outage of the store nor a slow download uses up an attempt.

const (
	// maxLoadedBytes bounds the large payloads and inputs of one batch, unless one item has more.
	maxLoadedBytes      = 256 << 20
	concurrentTransfers = worker.ConcurrentTransfers
	storeRetryDelay     = 50 * time.Millisecond
)

// errPostponed takes an item out of its queue, where it would block the small ones behind it.
var errPostponed = errors.New("the item waits for the object store")

var errTransferTimeout = InDoubt(errors.New("the stage's timeout passed during a transfer to the object store"))

var errObjectLost = errors.New("the payload or the input is missing or damaged in the object store")

// PayloadUser is implemented by a Handler that may not need Item.Payload. If UsesPayload is
// false, a payload of more than 256 KiB is not downloaded for it, and Item.Payload is empty,
// except at a request's first stage, which has no other content.
type PayloadUser interface {
	UsesPayload() bool
}

func (s *hostedStage) usesPayload() bool {
	user, canTell := s.handler.(PayloadUser)
	return !canTell || user.UsesPayload()
}

// largePayload is downloaded once for all members of a batch. content is nil until then.
type largePayload struct {
	object  *pb.Object
	content []byte
}

func (p *largePayload) getObject() *pb.Object {
	if p == nil {
		return nil
	}
	return p.object
}

// itemObjects names what the item at position still lacks. payload and input may be nil.
type itemObjects struct {
	position int
	payload  *largePayload
	input    *pb.Object
	parts    []partObject
	err      error
}

// listObjects returns the objects in the order of their downloads.
func (o *itemObjects) listObjects() []*pb.Object {
	objects := []*pb.Object{o.payload.getObject(), o.input}
	for _, part := range o.parts {
		objects = append(objects, part.object)
	}
	return slices.DeleteFunc(objects, func(object *pb.Object) bool { return object == nil })
}

// noteObjects lists what the batch's item with that index lacks for stage, the first member.
func (e *executor) noteObjects(item *Item, index int, stage *hostedStage, payload *pb.Object) {
	objects := itemObjects{position: index}
	switch list := wire.DecodePartList(item.Input); {
	case item.Part != nil && item.IsFirstStage: // the input is plain content
	case list != nil:
		objects.input, objects.parts = decodeParts(item, list)
	default:
		item.Input, objects.input = wire.DecodeOutput(item.Input)
	}
	if payload != nil {
		if e.payloads == nil {
			e.payloads = map[int]*largePayload{}
		}
		e.payloads[index] = &largePayload{object: payload}
		if item.IsFirstStage || stage.usesPayload() {
			objects.payload = e.payloads[index]
		}
	}
	if objects.payload != nil || objects.input != nil || len(objects.parts) > 0 {
		e.missing = append(e.missing, objects)
	}
}

// runHandlerWithObjects is runHandler for items that may lack content or have expired. The downloads
// and the handler each have the stage's timeout.
func (e *executor) runHandlerWithObjects(execution *worker.Execution, stage *hostedStage, items []Item) ([]Result, error) {
	ctx, missing := execution.GetContext(), e.missing
	if len(missing) == 0 && len(execution.Batch.ExpiresAtUs) == 0 {
		return e.runHandler(ctx, stage, items)
	}
	if len(missing) > 0 {
		e.loadObjects(ctx, items, missing)
	}
	isOutOfTime := ctx.Err() != nil
	results := make([]Result, len(items))
	for _, objects := range missing {
		results[objects.position].Err = objects.err
	}
	var loaded []Item
	var positions []int
	for position := range items {
		if isOutOfTime {
			results[position].Err = cmp.Or(results[position].Err, ErrNotStarted)
		} else if results[position].Err == nil && items[position].hasExpired() {
			results[position].Err = ErrNotStarted // its dispatcher applies fail_late
		} else if results[position].Err == nil {
			loaded, positions = append(loaded, items[position]), append(positions, position)
		}
	}
	if len(loaded) == 0 {
		return results, nil
	}
	if len(missing) > 0 {
		execution.FinishDownloads()
	}
	loadedResults, err := e.runHandler(execution.GetContext(), stage, loaded)
	for index, result := range loadedResults {
		results[positions[index]] = result
	}
	return results, err
}

// loadObjects completes items, or sets the errors in missing.
func (e *executor) loadObjects(ctx context.Context, items []Item, missing []itemObjects) {
	// The downloads end before the batch times out, so that the handler runs for the items that are complete.
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-worker.GetTimeout(ctx)/8))
	defer cancel()
	var loads errgroup.Group
	loads.SetLimit(concurrentTransfers)
	loadedBytes := int64(0)
	for index := range missing {
		objects := &missing[index]
		sizeBytes := worker.SumObjectSizes(objects.listObjects())
		if index > 0 && loadedBytes+sizeBytes > maxLoadedBytes {
			objects.err = ErrNotStarted
			continue
		}
		loadedBytes += sizeBytes
		loads.Go(func() error {
			objects.err = e.classifyStoreError(ctx, e.loadItem(ctx, worker.GetTimeout(ctx), &items[objects.position], objects))
			return nil
		})
	}
	_ = loads.Wait() // the loads return no error
}

// loadItem completes item. timeout is that of its stage.
func (e *executor) loadItem(ctx context.Context, timeout time.Duration, item *Item, objects *itemObjects) error {
	allObjects := objects.listObjects()
	readObject := func(object *pb.Object) ([]byte, error) {
		return e.objects.ReadObject(ctx, timeout/4, item.Stream, object, allObjects) // a stall is reported before the batch times out
	}
	return e.objects.RunDownloads(ctx, timeout, item.Stream, allObjects, func() (err error) {
		if objects.payload != nil {
			item.Payload, err = readObject(objects.payload.object)
			objects.payload.content = item.Payload
			item.copyPartPayload()
		}
		if err == nil && objects.input != nil {
			item.Input, err = readObject(objects.input)
		}
		if err != nil {
			return err
		}
		return loadParts(item, objects.parts, readObject)
	})
}

// loadParts starts no read after one has failed, since each could wait as long.
func loadParts(item *Item, parts []partObject, readObject func(*pb.Object) ([]byte, error)) error {
	var reads errgroup.Group
	reads.SetLimit(concurrentTransfers)
	var hasFailed atomic.Bool
	for _, part := range parts {
		reads.Go(func() (err error) {
			if hasFailed.Load() {
				return nil // Wait returns the error of an earlier read
			}
			item.Parts[part.index].Output, err = readObject(part.object)
			hasFailed.CompareAndSwap(false, err != nil)
			return err
		})
	}
	return reads.Wait()
}

// classifyStoreError returns the item's error after a transfer.
func (e *executor) classifyStoreError(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, objectstore.ErrLost) || errors.Is(err, objectstore.ErrForeign):
		e.logger.Error("the object store lacks the content of a request", "error", err)
		if worker.IsAtMostOnce(ctx) {
			return errObjectLost // a retryable error would end as effect_unknown
		}
		return Retryable(errObjectLost)
	}
	return errPostponed
}

func newOversizeError(output []byte) error {
	return fmt.Errorf("output has %d bytes, limit is %d without object_store in the cluster file", len(output), pb.MaxPayloadBytes)
}

// largeOutput is the output of item, until it is stored or has failed.
type largeOutput struct {
	item    int
	content []byte
}

// getInlineLimit returns the size above which an output of item goes to the object store.
func (e *executor) getInlineLimit(item int) int {
	return cmp.Or(e.inlineLimits[item], pb.MaxPayloadBytes)
}

// encodeOutputs adds the outputs to encoded, in the form in which they travel. Those that
// cannot be computed again wait for the object store until the stage's timeout.
func (e *executor) encodeOutputs(ctx context.Context, batch *wire.Batch, encoded *wire.BatchResult) {
	var pending []largeOutput
	for item := range e.values {
		switch values := &e.values[item]; {
		case values.parts != nil:
			e.encodeParts(ctx, batch, encoded, item)
		case len(values.output) > e.getInlineLimit(item):
			pending = append(pending, largeOutput{item, values.output})
		case values.output != nil:
			encoded.Outputs[item] = wire.EncodeOutput(values.output, nil)
		}
	}
	if len(pending) == 0 {
		return
	}
	startTime := time.Now()
	deadline, _ := ctx.Deadline()
	worker.RunTransfer(ctx, func(ctx context.Context) { pending = e.storeOutputs(ctx, batch, encoded, pending) })
	if len(pending) == 0 || !worker.IsAtMostOnce(ctx) {
		failOutputs(encoded, errPostponed, pending...)
		return
	}
	copyHandlerBuffers(encoded, pending)
	deadline = deadline.Add(time.Since(startTime))
	worker.FinishInBackground(ctx, func(ctx context.Context) {
		for len(pending) > 0 && ctx.Err() == nil && time.Now().Before(deadline) {
			time.Sleep(storeRetryDelay)
			pending = e.storeOutputs(ctx, batch, encoded, pending)
		}
		failOutputs(encoded, errTransferTimeout, pending...)
	})
}

// copyHandlerBuffers lets the handler reuse its buffers in the next batch.
func copyHandlerBuffers(encoded *wire.BatchResult, pending []largeOutput) {
	for index := range pending {
		pending[index].content = bytes.Clone(pending[index].content)
	}
	for _, column := range [][][]byte{encoded.Outputs, encoded.Effects} {
		for index := range column {
			column[index] = bytes.Clone(column[index])
		}
	}
}

// storeOutputs returns those of outputs that an outage has kept from the store.
func (e *executor) storeOutputs(ctx context.Context, batch *wire.Batch, encoded *wire.BatchResult, outputs []largeOutput) []largeOutput {
	var writes errgroup.Group
	writes.SetLimit(concurrentTransfers)
	for index, output := range outputs {
		writes.Go(func() error {
			switch object, err := e.writeOutput(ctx, batch, output.item, output.content); {
			case err == nil:
				encoded.Outputs[output.item] = wire.EncodeOutput(nil, object)
			case errors.Is(err, objectstore.ErrNotConfigured):
				failOutputs(encoded, newOversizeError(output.content), output)
			default:
				return nil
			}
			outputs[index].content = nil
			return nil
		})
	}
	_ = writes.Wait() // the writes return no error
	return slices.DeleteFunc(outputs, func(output largeOutput) bool { return output.content == nil })
}

func failOutputs(encoded *wire.BatchResult, err error, outputs ...largeOutput) {
	for _, output := range outputs {
		encodeError(encoded, output.item, classifyError(err), err.Error())
	}
}

func (e *executor) writeOutput(ctx context.Context, batch *wire.Batch, item int, output []byte) (*pb.Object, error) {
	accept, err := new(wire.AcceptDecoder).Decode(batch.Accepts[item])
	if err != nil {
		return nil, err
	}
	return e.objects.WriteOutput(ctx, accept.GetOwnerID(), accept.Request, output)
}
