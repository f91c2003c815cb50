package stage

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"

	"golang.org/x/sync/errgroup"
)

// PerItem returns a Handler for a stage that gains nothing from batching. It
// calls handleItem for up to concurrency items at a time. A panic leaves only
// its own item in doubt.
func PerItem(concurrency int, handleItem func(ctx context.Context, item Item) Result) Handler {
	return HandlerFunc(func(ctx context.Context, items []Item) ([]Result, error) {
		results := make([]Result, len(items))
		var group errgroup.Group
		group.SetLimit(max(concurrency, 1))
		for index, item := range items {
			group.Go(func() error {
				defer recoverPanic(slog.Default(), &results[index].Err)
				results[index] = handleItem(ctx, item)
				return nil
			})
		}
		return results, group.Wait()
	})
}

// recoverPanic, when deferred, turns a panic into an error in doubt. The panic's
// value may hold any request's payload, so only its type is reported.
func recoverPanic(logger *slog.Logger, err *error) {
	if value := recover(); value != nil {
		logger.Error("the handler panicked", "type", fmt.Sprintf("%T", value), "stack", string(debug.Stack()))
		*err = InDoubt(fmt.Errorf("handler panicked: %T", value))
	}
}
