package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// maxCommonDeadline is the longest Request.Deadline that is valid in every stream.
const maxCommonDeadline = 24 * time.Hour

// SubmitMany submits up to pb.MaxBulkCount requests as Submit does with NoWait, and returns their answers in order.
// The requests of a key are submitted in order. One that repeats the key's accepted request is its duplicate, and one that
// follows an unknown request is unknown; neither is sent. It limits the bytes in flight. After ctx has ended, or after
// Config.ResendTimeout of resends without an answer, a request that was not sent is StatusRefused, or StatusUnknown
// if it is a resend. The error means that none was sent.
func (c *Client) SubmitMany(ctx context.Context, requests []Request) ([]Answer, error) {
	if len(requests) > pb.MaxBulkCount {
		return nil, &Error{pb.CodePayloadTooLarge, fmt.Sprintf("the call has %d requests; expected at most %d", len(requests), pb.MaxBulkCount)}
	}
	answers, calls := make([]Answer, len(requests)), make([]*call, len(requests))
	for index, request := range requests { // every deadline counts from now
		request.NoWait = true
		calls[index] = newCall(request, false, HandlerFunc(func(answer Answer) { answers[index] = answer }))
	}
	// A gateway holds a resend while its cell has no leader, so new requests have a window of their own.
	windowsByResend := map[bool]*bulkWindow{false: newBulkWindow(ctx, c), true: newBulkWindow(ctx, c)}
	var keys sync.WaitGroup
	for _, indexes := range groupIndexesByKey(calls) {
		keys.Go(func() {
			// decisiveIndex is that of the key's first request that may be accepted. An error or a refusal has created nothing.
			decisiveIndex := -1
			for _, index := range indexes {
				switch {
				case decisiveIndex >= 0 && answers[decisiveIndex].Status == StatusUnknown:
					calls[index].finishUnresolved(StatusUnknown, answers[decisiveIndex].Error)
				case decisiveIndex >= 0 && hasValidRanges(&requests[index]) && hasSameContent(ctx, &requests[decisiveIndex], &requests[index]):
					answers[index] = answers[decisiveIndex]
					answers[index].Duplicate, answers[index].Attempts = true, 0
				default:
					windowsByResend[requests[index].Resend].submitCall(ctx, calls[index])
				}
				if status := answers[index].Status; decisiveIndex < 0 && status != StatusError && status != StatusRefused {
					decisiveIndex = index
				}
			}
		})
	}
	keys.Wait()
	for _, window := range windowsByResend {
		window.stop(nil)
	}
	return answers, nil
}

// groupIndexesByKey keeps the order of calls, within a group and among the groups' first indexes.
func groupIndexesByKey(calls []*call) (groups [][]int) {
	groupIndexes := make(map[[2]string]int, len(calls))
	for index, call := range calls {
		name := [2]string{call.request.Stream, call.request.Key}
		if _, isKnown := groupIndexes[name]; !isKnown {
			groupIndexes[name], groups = len(groups), append(groups, nil)
		}
		groups[groupIndexes[name]] = append(groups[groupIndexes[name]], index)
	}
	return groups
}

// hasValidRanges is false if a gateway may reject one of the fields that are not part of the content.
func hasValidRanges(request *Request) bool {
	return request.Deadline >= 0 && request.Deadline <= maxCommonDeadline && request.PartCount <= pb.MaxPartCount && request.Generation == 0
}

// hasSameContent returns false if a payload cannot be read before ctx ends.
func hasSameContent(ctx context.Context, first, second *Request) bool {
	firstPayload, secondPayload := openPayload(first), openPayload(second)
	sizeBytes := firstPayload.Size()
	if first.Type != second.Type || !maps.Equal(first.Options, second.Options) || sizeBytes != secondPayload.Size() ||
		cmp.Or(first.SizeBytes, sizeBytes) != cmp.Or(second.SizeBytes, sizeBytes) {
		return false
	}
	if first.PayloadReader == second.PayloadReader {
		return bytes.Equal(first.Payload, second.Payload)
	}
	chunkBytes := min(sizeBytes, pb.MaxPayloadBytes)
	firstChunk, secondChunk := make([]byte, chunkBytes), make([]byte, chunkBytes)
	for remainingBytes := sizeBytes; remainingBytes > 0; remainingBytes -= chunkBytes {
		chunkBytes = min(chunkBytes, remainingBytes)
		_, firstError := io.ReadFull(firstPayload, firstChunk[:chunkBytes])
		_, secondError := io.ReadFull(secondPayload, secondChunk[:chunkBytes])
		if cmp.Or(firstError, secondError, ctx.Err()) != nil || !bytes.Equal(firstChunk[:chunkBytes], secondChunk[:chunkBytes]) {
			return false
		}
	}
	return true
}

// openPayload returns a reader with an offset of its own.
func openPayload(request *Request) *io.SectionReader {
	if reader := request.PayloadReader; reader != nil {
		return io.NewSectionReader(reader, 0, reader.Size())
	}
	return io.NewSectionReader(bytes.NewReader(request.Payload), 0, int64(len(request.Payload)))
}
