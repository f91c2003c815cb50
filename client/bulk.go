package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"sync"

	"golang.org/x/sync/semaphore"

	pb "example.com/vireo/api/vireov1"
)

// SubmitMany submits up to pb.MaxBulkCount requests as Submit does with NoWait, and returns their answers in order.
// A request waits for the earlier ones with its key and other content. It does not overtake one that is unknown, and is then unknown too.
// It limits the bytes in flight, so that a large call does not fill the send queue. After ctx has ended, a request
// that was not sent is StatusRefused, or StatusUnknown if it is a resend. The error means that none was sent.
func (c *Client) SubmitMany(ctx context.Context, requests []Request) ([]Answer, error) {
	if len(requests) > pb.MaxBulkCount {
		return nil, &Error{pb.CodePayloadTooLarge, fmt.Sprintf("the call has %d requests; expected at most %d", len(requests), pb.MaxBulkCount)}
	}
	answers, calls := make([]Answer, len(requests)), make([]*call, len(requests))
	for index, request := range requests { // every deadline counts from now
		request.NoWait = true
		calls[index] = newCall(request, false, HandlerFunc(func(answer Answer) { answers[index] = answer }))
	}
	for _, round := range divideIntoRounds(ctx, calls) {
		c.submitRound(ctx, round, calls, answers)
	}
	return answers, nil
}

// roundEntry has the index of a call, and those of the calls with its key in the round before.
type roundEntry struct {
	index           int
	previousIndexes []int
}

// divideIntoRounds puts the calls with the content of their key's first one into round 0, so that a gateway can join them.
// Each further change of a key's content starts a round.
func divideIntoRounds(ctx context.Context, calls []*call) (rounds [][]roundEntry) {
	type keyState struct {
		round, firstIndex        int
		indexes, previousIndexes []int
	}
	states := make(map[[2]string]keyState, len(calls)) // by stream and key
	for index, call := range calls {
		name := [2]string{call.request.Stream, call.request.Key}
		state, isKnown := states[name]
		switch {
		case !isKnown:
			state.firstIndex = index
		case hasSameContent(ctx, &calls[state.indexes[0]].request, &call.request):
		case state.round > 0 && hasSameContent(ctx, &calls[state.firstIndex].request, &call.request):
			rounds[0] = append(rounds[0], roundEntry{index: index})
			continue
		default:
			state.round, state.indexes, state.previousIndexes = state.round+1, nil, state.indexes
		}
		state.indexes = append(state.indexes, index)
		if states[name] = state; state.round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[state.round] = append(rounds[state.round], roundEntry{index, state.previousIndexes})
	}
	return rounds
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

// submitRound returns once each call of round has its answer.
func (c *Client) submitRound(ctx context.Context, round []roundEntry, calls []*call, answers []Answer) {
	window := semaphore.NewWeighted(maxSlowQueuedBytes)
	var waits sync.WaitGroup
	for _, entry := range round {
		index, call := entry.index, calls[entry.index]
		if previous := findUnknownAnswer(answers, entry.previousIndexes); previous != nil {
			call.finishUnresolved(previous.Status, previous.Error)
			continue
		}
		sizeBytes := int64(call.getSizeBytes())
		if reader := call.request.PayloadReader; reader != nil {
			sizeBytes += reader.Size()
		}
		sizeBytes = min(sizeBytes, maxSlowQueuedBytes/3) // three uploads at once
		if err := window.Acquire(ctx, sizeBytes); err != nil {
			call.finishUnresolved(StatusRefused, &Error{pb.CodeUnavailable, err.Error()})
			continue
		}
		waits.Go(func() {
			defer window.Release(sizeBytes)
			answer, err := c.waitForAnswer(ctx, call)
			if answers[index] = answer; err != nil && answer.Error == nil {
				answers[index].Error = &Error{pb.CodeUnavailable, err.Error()}
			}
		})
	}
	waits.Wait()
}

// findUnknownAnswer returns an unknown answer among indexes, or nil.
func findUnknownAnswer(answers []Answer, indexes []int) *Answer {
	for _, index := range indexes {
		if answers[index].Status == StatusUnknown {
			return &answers[index]
		}
	}
	return nil
}
