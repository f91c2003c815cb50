package stage

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
)

// This file runs the members of a batch after the first. An item that does not enter one is handed back: it has
// succeeded at the member before, and continues in the queue of its next stage. So the rules for an item that cannot
// start, such as fail_late, backoffs and outages of the store, apply at first members only.

// runLaterMembers takes the error of the first member, and returns that of the last one that it has started.
func (e *executor) runLaterMembers(execution *worker.Execution, encoded *wire.BatchResult, startTime time.Time, replicaError error) error {
	batch, now := execution.Batch, time.Now()
	encoded.StageRunUs[0] = now.Sub(startTime).Microseconds()
	remaining := make([]int, len(encoded.Statuses))
	for item := range remaining {
		remaining[item] = item
	}
	for member := 1; member < batch.CountMembers() && replicaError == nil; member++ {
		stage, workerTime := e.stages[batch.GetMemberStage(member)], now.Sub(execution.ClockOrigin)
		remaining = slices.DeleteFunc(remaining, func(item int) bool {
			return !e.canContinue(batch, encoded, item, member) || batch.HasExpired(item, workerTime)
		})
		if len(remaining) == 0 || !execution.ReadyStages.Contains(batch.GetMemberStage(member)) || stage.backoff.delaysAnyStream() {
			break
		}
		execution.StartMember(member, now)
		var results []Result
		results, replicaError = e.runMember(execution, stage, e.continueItems(e.stages[batch.Stage], stage, remaining))
		hasEntered := false
		for position, item := range remaining {
			if result := &results[position]; wasStarted(*result) && !errors.Is(result.Err, errPostponed) {
				e.recordResult(encoded, item, member, result)
				hasEntered = true
			}
		}
		memberStartTime := now
		now = time.Now()
		if hasEntered {
			encoded.StageRunUs[member] = now.Sub(memberStartTime).Microseconds()
		}
	}
	return replicaError
}

// canContinue reports whether item has passed the member before member. A large output goes to the object store first, so that a retry has its input.
func (e *executor) canContinue(batch *wire.Batch, encoded *wire.BatchResult, item, member int) bool {
	return encoded.Statuses[item] == wire.ItemStatus_ITEM_STATUS_SUCCEEDED && encoded.GetEnteredCount(item) == member &&
		len(e.values[item].output) <= pb.MaxPayloadBytes && (batch.IsTransactional[member-1] || len(encoded.GetEffect(item, member-1)) == 0)
}

// encodeResumeInputs follows encodeOutputs, which can turn a result into an error. An input above the inline limit of its part goes to
// the object store, as it would have between two workers. It stays inline if that fails, since it has at most pb.MaxPayloadBytes.
func (e *executor) encodeResumeInputs(ctx context.Context, batch *wire.Batch, encoded *wire.BatchResult) {
	var largeItems []int
	for item := range encoded.EnteredStages {
		if !encoded.NeedsResumeInput(item, batch.IsTransactional) {
			continue
		}
		input := e.values[item].input
		encoded.SetResumeInput(item, wire.EncodeOutput(input, nil))
		if len(input) > e.getInlineLimit(item) {
			largeItems = append(largeItems, item)
		}
	}
	if len(largeItems) == 0 {
		return
	}
	worker.RunTransfer(ctx, func(ctx context.Context) {
		var writes errgroup.Group
		writes.SetLimit(concurrentTransfers)
		for _, item := range largeItems {
			writes.Go(func() error {
				if object, err := e.writeOutput(ctx, batch, item, e.values[item].input); err == nil {
					encoded.ResumeInputs[item] = wire.EncodeOutput(nil, object)
				}
				return nil
			})
		}
		_ = writes.Wait() // the writes return no error
	})
}
