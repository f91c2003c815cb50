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

// hostedStage is one stage in one slot.
type hostedStage struct {
	name    string
	handler Handler
	backoff backoff
}

// executor adapts the handlers of one slot to the worker runtime, and enforces their contract.
type executor struct {
	// stages are in the order of the worker's hello.
	stages    []*hostedStage
	clusterID string
	logger    *slog.Logger
	objects   *worker.ObjectClient
	accepts   wire.AcceptDecoder
	// decoded holds the items of a batch of several members, as they were before the first handler got them.
	decoded []Item
	// values has an element for each item of the batch.
	values []memberValues
	// payloads holds, by item, each large payload of the batch.
	payloads map[int]*largePayload
	// missing lists the large content of the items that were built last.
	missing []itemObjects
	// inlineLimits holds, for each item of the batch that is a part, the size above which its output goes to the object store.
	inlineLimits map[int]int
}

func (e *executor) CheckReadiness(ctx context.Context, stageIndex int) error {
	stage := e.stages[stageIndex]
	if checker, hasCheck := stage.handler.(ReadinessChecker); hasCheck {
		if err := checker.CheckReadiness(ctx); err != nil {
			return fmt.Errorf("stage %q: %w", stage.name, err)
		}
	}
	return nil
}

// ExecuteBatch passes the batch through each of its members in turn. An item leaves it at the first one that does not pass it on.
func (e *executor) ExecuteBatch(execution *worker.Execution) (*wire.BatchResult, error) {
	batch, startTime := execution.Batch, time.Now()
	if !batch.HasEqualColumns() {
		return nil, fmt.Errorf("the columns of batch %d differ in length", batch.Id)
	}
	if batch.Store != nil {
		e.objects.ApplySettings(batch.Store)
	}
	defer e.releaseBatch()
	execution.StartMember(0, startTime)
	first := e.stages[batch.Stage]
	items, err := e.decodeItems(execution, first)
	if err != nil {
		return nil, err
	}
	encoded := wire.NewGroupResult(len(items), batch.CountMembers())
	first.backoff.observeBatch(batch)
	if batch.IsDeferredRetry {
		defer first.backoff.restore(first.backoff.clone())
	}
	wasPaused := first.backoff.isActive()
	encoded.DelayingItems = first.backoff.resumeForItems(items)
	wasPaused = wasPaused || len(encoded.DelayingItems) > 0
	if batch.CountMembers() > 1 {
		e.decoded = append(e.decoded, items...)
	}
	results, replicaError := e.runMember(execution, first, items)
	e.values = slices.Grow(e.values, len(items))[:len(items)]
	for item := range results {
		e.recordResult(encoded, item, 0, &results[item])
	}
	hasStarted := func(status wire.ItemStatus) bool { return status != wire.ItemStatus_ITEM_STATUS_UNSTARTED }
	if !slices.ContainsFunc(encoded.Statuses, hasStarted) {
		encoded.IsDeclined = replicaError != nil || e.isDeclined(execution, wasPaused)
	}
	if batch.CountMembers() > 1 {
		replicaError = e.runLaterMembers(execution, encoded, startTime, replicaError)
	}
	e.encodeOutputs(execution.GetContext(), batch, encoded)
	e.encodeResumeInputs(execution.GetContext(), batch, encoded)
	if droppedCount := limitResultSize(encoded); droppedCount > 0 {
		e.logger.Warn("results did not fit into one message and will be computed again; lower max_batch", "items", droppedCount, "limit_bytes", maxResultBytes)
	}
	if first.backoff.isActive() {
		encoded.BackoffUs = time.Until(first.backoff.endTime).Microseconds()
	}
	return encoded, replicaError
}

// releaseBatch keeps an idle slot from holding the memory of its last batch.
func (e *executor) releaseBatch() {
	clear(e.decoded)
	clear(e.values)
	e.decoded, e.values, e.payloads, e.missing, e.inlineLimits = e.decoded[:0], e.values[:0], nil, nil, nil
}

// isDeclined reports whether the handler is the reason why no item of the batch has started. wasPaused means that a backoff was active.
func (e *executor) isDeclined(execution *worker.Execution, wasPaused bool) bool {
	batch := execution.Batch
	if execution.GetContext().Err() != nil || wasPaused || batch.HasExpiredItem(time.Since(execution.ClockOrigin)) {
		return false
	}
	// A delay excuses the batch only while its items have time left, or one of them could be delayed for ever.
	isOverBudget := slices.ContainsFunc(batch.BudgetsUs, func(budgetUs int64) bool { return budgetUs <= 0 })
	return isOverBudget || e.stages[batch.Stage].backoff.endTime.Before(execution.ArrivalTime)
}

// runMember returns a result for each item, and the error after which the replica must exit or check its readiness, or nil.
func (e *executor) runMember(execution *worker.Execution, stage *hostedStage, items []Item) ([]Result, error) {
	results, err := e.runHandlerWithObjects(execution, stage, items)
	return results, cmp.Or(stage.observeErrors(items, results), err)
}

// observeErrors starts the backoff that results ask for. It returns an error of theirs after
// which the replica must exit or check its readiness, or nil.
func (s *hostedStage) observeErrors(items []Item, results []Result) (replicaError error) {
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
		s.backoff.observeError(err, &items[index])
	}
	return replicaError
}

// runHandler returns a result for each item, and also an error if the handler could start none.
func (e *executor) runHandler(ctx context.Context, stage *hostedStage, items []Item) ([]Result, error) {
	if stage.backoff.isActive() {
		return slices.Repeat([]Result{{Err: ErrNotStarted}}, len(items)), nil
	}
	results, err := e.callHandler(ctx, stage.handler, items)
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
		e.logger.Warn("a batch is in doubt", "stage", stage.name, "items", len(items), "error", err)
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
