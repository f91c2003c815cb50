package client

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/semaphore"

	pb "example.com/vireo/api/vireov1"
)

// SubmitMany submits up to pb.MaxBulkCount requests as Submit does with NoWait, and returns their answers in order.
// A request waits for the earlier ones with its key and other content. If those are refused or unknown, so is it.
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
	for _, round := range divideIntoRounds(calls) {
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
func divideIntoRounds(calls []*call) (rounds [][]roundEntry) {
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
		case hasSameContent(&calls[state.indexes[0]].request, &call.request):
		case hasSameContent(&calls[state.firstIndex].request, &call.request):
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

// hasSameContent does not read a PayloadReader, so it takes two of them for different content.
func hasSameContent(first, second *Request) bool {
	return first.Type == second.Type && first.SizeBytes == second.SizeBytes && first.PayloadReader == second.PayloadReader &&
		bytes.Equal(first.Payload, second.Payload) && maps.Equal(first.Options, second.Options)
}

// submitRound returns once each call of round has its answer.
func (c *Client) submitRound(ctx context.Context, round []roundEntry, calls []*call, answers []Answer) {
	window := semaphore.NewWeighted(maxSlowQueuedBytes)
	var waits sync.WaitGroup
	for _, entry := range round {
		index, call := entry.index, calls[entry.index]
		if previous := findUnresolvedAnswer(answers, entry.previousIndexes); previous != nil {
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

// findUnresolvedAnswer returns an unknown answer among indexes, or else a refusal, or nil.
func findUnresolvedAnswer(answers []Answer, indexes []int) (unresolved *Answer) {
	for _, index := range indexes {
		if status := answers[index].Status; status == StatusUnknown || status == StatusRefused && unresolved == nil {
			unresolved = &answers[index]
		}
	}
	return unresolved
}
