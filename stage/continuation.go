package stage

import (
	"errors"
	"slices"
	"time"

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
			return !canContinue(encoded, item, member) || batch.HasExpired(item, workerTime)
		})
		if len(remaining) == 0 || !execution.ReadyStages.Contains(batch.GetMemberStage(member)) || stage.backoff.delaysAnyStream() {
			break
		}
		execution.StartMember(member, now)
		var results []Result
		results, replicaError = e.runMember(execution, stage, e.continueItems(e.stages[batch.Stage], stage, remaining, encoded.Outputs))
		hasEntered := false
		for position, item := range remaining {
			if result := &results[position]; wasStarted(*result) && !errors.Is(result.Err, errPostponed) {
				e.encodeResult(encoded, item, member, result)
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
func canContinue(encoded *wire.BatchResult, item, member int) bool {
	return encoded.Statuses[item] == wire.ItemStatus_ITEM_STATUS_SUCCEEDED && encoded.GetEnteredCount(item) == member &&
		len(encoded.Outputs[item]) <= pb.MaxPayloadBytes
}
