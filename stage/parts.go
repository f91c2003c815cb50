package stage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
)

// maxPartSizeBytes limits Part.SizeBytes, as a gateway limits that of a request.
const maxPartSizeBytes = 1 << 40

// Part is a piece of a document, such as a page or an attachment. It passes the stages up to
// the join as an item of its own.
type Part struct {
	// Name is optional, and has at most 256 bytes of UTF-8.
	Name    string
	Payload []byte
	// Type defaults to that of the request, and SizeBytes to the length of Payload.
	Type      string
	SizeBytes int64
}

// PartInfo says which part of its request an item is.
type PartInfo struct {
	// Index counts from 0.
	Index, Count int
	Name         string
}

// PartResult is how a part has ended.
type PartResult struct {
	Name, Type string
	Output     []byte
	// Err is nil unless the part has failed, which a join sees only with on_part_failure: continue.
	Err *PartError
}

// PartError has the code and the message with which a whole request would have failed.
type PartError struct{ Code, Message string }

func (err *PartError) Error() string { return err.Code + ": " + err.Message }

// describePart completes item, the one of its batch at index, whose accept is that of a part.
func (e *executor) describePart(item *Item, index int, accept *wire.Accept, stageName string) {
	origin := accept.Part
	item.Part = &PartInfo{Index: int(origin.Index), Count: int(origin.Count), Name: origin.Name}
	item.RequestID = origin.ParentId.Format()
	item.IdempotencyKey = fmt.Sprintf("%s:%s.%d:%s", e.clusterID, origin.FirstId.Format(), origin.Index, stageName)
	item.copyPartPayload()
	if e.objects.HasStore() {
		if e.inlineLimits == nil {
			e.inlineLimits = map[int]int{}
		}
		e.inlineLimits[index] = wire.ComputeInlineLimit(int(origin.Count))
	}
}

// copyPartPayload makes a part's payload the input of its first stage, since the previous stage has produced it.
func (item *Item) copyPartPayload() {
	if item.Part != nil && item.IsFirstStage {
		item.Input = item.Payload
	}
}

// partObject is a result that belongs in the Output of Item.Parts[index].
type partObject struct {
	index  int
	object *pb.Object
}

// decodeParts replaces the input of item by the content of list. It returns what item then lacks.
func decodeParts(item *Item, list *wire.PartList) (input *pb.Object, results []partObject) {
	item.Input, item.Parts = slices.Clip(list.Remainder.GetContent()), make([]PartResult, len(list.Parts))
	for index, part := range list.Parts {
		item.Parts[index] = PartResult{Name: part.Name, Type: part.Type, Output: slices.Clip(part.Content)}
		if part.Error != nil {
			item.Parts[index].Err = &PartError{Code: part.Error.Code, Message: part.Error.Message}
		} else if part.Object != nil {
			results = append(results, partObject{index, part.Object})
		}
	}
	return list.Remainder.GetObject(), results
}

// buildPartList returns the output of a result with parts, or an error if they exceed a limit.
func (e *executor) buildPartList(result *Result) (*wire.PartList, error) {
	switch {
	case result.Final || result.SkipTo != "":
		return nil, errors.New("a result with parts cannot be final or have skip_to")
	case len(result.Parts) > pb.MaxPartCount:
		return nil, fmt.Errorf("the result has %d parts, limit is %d", len(result.Parts), pb.MaxPartCount)
	}
	list, totalBytes := &wire.PartList{Remainder: &wire.Part{Content: result.Output}}, len(result.Output)
	for index, part := range result.Parts {
		if len(part.Name) > pb.MaxPartNameBytes || len(part.Type) > pb.MaxTypeBytes || !utf8.ValidString(part.Name) || !utf8.ValidString(part.Type) {
			return nil, fmt.Errorf("the name and type of part %d must be UTF-8 of at most %d and %d bytes", index, pb.MaxPartNameBytes, pb.MaxTypeBytes)
		}
		if part.SizeBytes < 0 || part.SizeBytes > maxPartSizeBytes {
			return nil, fmt.Errorf("size_bytes of part %d is %d, expected 0 to %d", index, part.SizeBytes, int64(maxPartSizeBytes))
		}
		totalBytes += len(part.Payload)
		list.Parts = append(list.Parts, &wire.Part{Name: part.Name, Type: part.Type, SizeBytes: cmp.Or(part.SizeBytes, int64(len(part.Payload))), Content: part.Payload})
	}
	if totalBytes > pb.MaxObjectBytes || totalBytes > pb.MaxPayloadBytes && !e.objects.HasStore() {
		return nil, fmt.Errorf("the output and the parts have %d bytes, limit is %d, or %d with object_store in the cluster file",
			totalBytes, pb.MaxPayloadBytes, pb.MaxObjectBytes)
	}
	return list, nil
}

// encodeParts sets the output of item, which has ITEM_STATUS_SPLIT, after it has replaced the large contents by references.
func (e *executor) encodeParts(ctx context.Context, batch *wire.Batch, encoded *wire.BatchResult, item int) {
	list := e.values[item].parts
	if !e.objects.HasStore() {
		encoded.Outputs[item] = wire.EncodePartList(list)
		return
	}
	var err error
	worker.RunTransfer(ctx, func(ctx context.Context) {
		var writes errgroup.Group
		writes.SetLimit(concurrentTransfers)
		storeContent := func(part *wire.Part, inlineLimit int) {
			if content := part.Content; len(content) > inlineLimit {
				part.Content = nil
				writes.Go(func() (err error) {
					part.Object, err = e.writeOutput(ctx, batch, item, content)
					return err
				})
			}
		}
		storeContent(list.Remainder, pb.MaxPayloadBytes)
		for _, part := range list.Parts {
			storeContent(part, wire.ComputeInlineLimit(len(list.Parts)))
		}
		if err = writes.Wait(); err != nil {
			objects := []*pb.Object{list.Remainder.Object}
			for _, part := range list.Parts {
				objects = append(objects, part.Object)
			}
			e.objects.DiscardOutputs(objects)
		}
	})
	switch {
	case err == nil:
		encoded.Outputs[item] = wire.EncodePartList(list)
	case !worker.IsAtMostOnce(ctx):
		failOutputs(encoded, errPostponed, largeOutput{item: item})
	default:
		failOutputs(encoded, errors.New("an at_most_once stage cannot return parts"), largeOutput{item: item})
	}
}
