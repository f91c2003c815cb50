package stage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
)

var errDeadlinePassed = errors.New("the deadline had passed, and the stream has fail_late")

// member is one stage of what a replica runs.
type member struct {
	name    string
	handler Handler
}

// executor adapts the handlers of a stage or a group to the worker runtime, and
// enforces their contract.
type executor struct {
	members   []member
	clusterID string
	logger    *slog.Logger
	accepts   wire.AcceptDecoder
	backoff   backoff
	objects   *worker.ObjectClient
	// missing lists the large content of the items that were decoded last.
	missing []itemObjects
	// skipping lists the items that decodeItems has omitted, because they are retries that resume at a later member.
	skipping []int
	// inlineLimits holds, for each item of the batch that is a part, the size above which its output goes to the object store.
	inlineLimits map[int]int
}

func (e *executor) CheckReadiness(ctx context.Context) error {
	for _, member := range e.members {
		if checker, hasCheck := member.handler.(ReadinessChecker); hasCheck {
			if err := checker.CheckReadiness(ctx); err != nil {
				return fmt.Errorf("stage %q: %w", member.name, err)
			}
		}
	}
	return nil
}

// ExecuteBatch passes the batch through each member in turn. An item leaves it at the
// first member that does not pass it on.
//
// If a later member is unavailable, its items are returned as if they had not started.
// That is safe because every stage of a group may run twice.
func (e *executor) ExecuteBatch(execution *worker.Execution) (*wire.BatchResult, error) {
	batch, ctx := execution.Batch, execution.StartMember(0, time.Now())
	if !batch.HasEqualColumns() {
		return nil, fmt.Errorf("the columns of batch %d differ in length", batch.Id)
	}
	if batch.Store != nil {
		e.objects.ApplySettings(batch.Store)
	}
	encoded := wire.NewGroupResult(len(batch.Accepts), len(e.members))
	// Until an item has left, its output is the next member's input.
	copy(encoded.Outputs, batch.Inputs)
	remaining := make([]int, len(batch.Accepts))
	for index := range remaining {
		remaining[index] = index
	}
	var replicaError error
	e.backoff.observeBatch(batch)
	wasPaused := e.backoff.isActive()
	for index := 0; index < len(e.members) && len(remaining) > 0; index++ {
		startTime := time.Now()
		if index > 0 {
			if remaining = e.failExpiredItems(batch, encoded, index, remaining, startTime.Sub(execution.ClockOrigin)); len(remaining) == 0 {
				break
			}
		}
		items, err := e.decodeItems(batch, execution, index, remaining, encoded.Outputs)
		if err != nil {
			return nil, err
		}
		entering := e.passSkippingItems(encoded, index, remaining)
		if len(entering) == 0 {
			continue
		}
		if index == 0 {
			encoded.DelayingItems = e.backoff.resumeForItems(items, entering)
			wasPaused = wasPaused || len(encoded.DelayingItems) > 0
		}
		results, err := e.runMemberWithObjects(ctx, batch, e.members[index], items)
		replicaError = errors.Join(replicaError, cmp.Or(e.observeErrors(items, results), err))
		if index < len(e.members)-1 {
			e.failOversizeOutputs(results)
		}
		for position, item := range entering {
			if index > 0 && items[position].hasExpired() && (errors.Is(results[position].Err, errPostponed) || !wasStarted(results[position])) {
				e.failExpiredItems(batch, encoded, index, []int{item}, time.Since(execution.ClockOrigin)) // keeps the effects of the earlier members
				continue
			}
			e.encodeResult(encoded, item, index, &results[position])
		}
		remaining = slices.DeleteFunc(remaining, func(item int) bool { return encoded.Statuses[item] != wire.ItemStatus_ITEM_STATUS_SUCCEEDED })
		if len(e.members) > 1 {
			encoded.StageRunUs[index] = time.Since(startTime).Microseconds()
		}
	}
	hasStarted := func(status wire.ItemStatus) bool { return status != wire.ItemStatus_ITEM_STATUS_UNSTARTED }
	if !slices.ContainsFunc(encoded.Statuses, hasStarted) {
		encoded.IsDeclined = replicaError != nil || e.isDeclined(ctx, batch, execution, wasPaused)
	}
	e.encodeOutputs(ctx, batch, encoded)
	if droppedCount := limitResultSize(encoded); droppedCount > 0 {
		e.logger.Warn("results did not fit into one message and will be computed again; lower max_batch", "items", droppedCount, "limit_bytes", maxResultBytes)
	}
	if e.backoff.isActive() {
		encoded.BackoffUs = time.Until(e.backoff.endTime).Microseconds()
	}
	return encoded, replicaError
}

// isDeclined reports whether the handler is the reason why no item of batch has started. wasPaused means that a backoff was active.
func (e *executor) isDeclined(ctx context.Context, batch *wire.Batch, execution *worker.Execution, wasPaused bool) bool {
	if slices.ContainsFunc(e.missing, func(objects itemObjects) bool { return errors.Is(objects.err, errDownloadTimeout) }) {
		return true
	}
	if ctx.Err() != nil || wasPaused || batch.HasExpiredItem(time.Since(execution.ClockOrigin)) {
		return false
	}
	// A delay excuses the batch only while its items have time left, or one of them could be delayed for ever.
	isOverBudget := slices.ContainsFunc(batch.BudgetsUs, func(budgetUs int64) bool { return budgetUs <= 0 })
	return isOverBudget || e.backoff.endTime.Before(execution.ArrivalTime)
}

// failExpiredItems fails those of items that fail_late keeps from entering member, and returns the others.
func (e *executor) failExpiredItems(batch *wire.Batch, encoded *wire.BatchResult, member int, items []int, workerTime time.Duration) []int {
	return slices.DeleteFunc(items, func(item int) bool {
		if !batch.HasExpired(item, workerTime) {
			return false
		}
		recordMemberInput(encoded, item, member)
		encodeError(encoded, item, wire.ItemStatus_ITEM_STATUS_FAILED, fmt.Sprintf("stage %q: %v", e.members[member].name, errDeadlinePassed))
		encoded.ExpiredItems = append(encoded.ExpiredItems, uint32(item))
		return true
	})
}

// observeErrors starts the backoff that results ask for. It returns an error of theirs after
// which the replica must exit or check its readiness, or nil.
func (e *executor) observeErrors(items []Item, results []Result) (replicaError error) {
	for index := range results {
		err := results[index].Err
		switch {
		case err == nil:
			continue
		case errors.Is(err, ErrBatchTimeout):
			return ErrBatchTimeout
		case errors.Is(err, ErrUnavailable):
			replicaError = err
		}
		e.backoff.observeError(err, &items[index])
	}
	return replicaError
}

// runMember returns a result for each item, and also an error if the handler could start none.
func (e *executor) runMember(ctx context.Context, member member, items []Item) ([]Result, error) {
	// A later member finishes the items that have come this far, unless another one has used up the timeout.
	isFirst := member.name == e.members[0].name
	if (isFirst && e.backoff.isActive()) || (!isFirst && ctx.Err() != nil) {
		return slices.Repeat([]Result{{Err: ErrNotStarted}}, len(items)), nil
	}
	results, err := e.callHandler(ctx, member.handler, items)
	hasTimedOut := func(result Result) bool {
		return errors.Is(result.Err, ErrItemTimeout) || (!wasStarted(result) && errors.Is(result.Err, context.DeadlineExceeded))
	}
	if worker.GetContextError(ctx) != nil && (err != nil || len(results) != len(items) || !slices.ContainsFunc(results, hasTimedOut)) {
		return slices.Repeat([]Result{{Err: InDoubt(ErrBatchTimeout)}}, len(items)), nil
	}
	if errors.Is(err, ErrUnavailable) {
		cause := ErrUnavailable.Error()
		if len(items) == 1 { // the cause may quote one request, and a batch mixes streams
			cause = err.Error()
		}
		return slices.Repeat([]Result{{Err: fmt.Errorf("%w: %s", ErrNotStarted, cause)}}, len(items)), err
	}
	if err == nil && len(results) != len(items) {
		err = fmt.Errorf("handler returned %d results for %d items", len(results), len(items))
	}
	if err != nil {
		e.logger.Warn("a batch is in doubt", "stage", member.name, "items", len(items), "error", err)
		// The cause may quote one request, and a batch mixes streams.
		if len(items) > 1 {
			err = errors.New("handler failed for the whole batch; see the worker's log")
		}
		results = slices.Repeat([]Result{{Err: InDoubt(err)}}, len(items))
	}
	if ctx.Err() != nil && !slices.ContainsFunc(results, wasStarted) && !isServiceError(results[0].Err) {
		return results, results[0].Err
	}
	return results, nil
}

func wasStarted(result Result) bool {
	return result.Err == nil || classifyError(result.Err) != wire.ItemStatus_ITEM_STATUS_UNSTARTED
}

func (e *executor) callHandler(ctx context.Context, handler Handler, items []Item) (results []Result, err error) {
	defer recoverPanic(e.logger, &err)
	return handler.HandleBatch(ctx, items)
}
