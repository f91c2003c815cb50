package client

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	pb "example.com/vireo/api/vireov1"
)

// SubmitMany submits up to pb.MaxBulkCount requests as Submit does with NoWait, and returns their answers in order.
// A request waits for the answer to an earlier one with its key.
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
	window := semaphore.NewWeighted(maxSlowQueuedBytes)
	var waits sync.WaitGroup
	lastAnswered := make(map[[2]string]chan struct{}, len(calls)) // by stream and key
	for index, call := range calls {
		sizeBytes := int64(call.getSizeBytes())
		if reader := call.request.PayloadReader; reader != nil {
			sizeBytes += reader.Size()
		}
		sizeBytes = min(sizeBytes, maxSlowQueuedBytes/3) // three uploads at once
		if err := window.Acquire(ctx, sizeBytes); err != nil {
			call.finishUnresolved(StatusRefused, &Error{pb.CodeUnavailable, err.Error()})
			continue
		}
		name := [2]string{call.request.Stream, call.request.Key}
		previousAnswered, answered := lastAnswered[name], make(chan struct{})
		lastAnswered[name] = answered
		waits.Go(func() {
			defer window.Release(sizeBytes)
			defer close(answered)
			if previousAnswered != nil {
				<-previousAnswered
				if err := ctx.Err(); err != nil {
					call.finishUnresolved(StatusRefused, &Error{pb.CodeUnavailable, err.Error()})
					return
				}
			}
			answer, err := c.waitForAnswer(ctx, call)
			if answers[index] = answer; err != nil && answer.Error == nil {
				answers[index].Error = &Error{pb.CodeUnavailable, err.Error()}
			}
		})
	}
	waits.Wait()
	return answers, nil
}
