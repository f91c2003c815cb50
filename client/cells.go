package client

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const cellPollInterval = 20 * time.Millisecond

// FollowCells calls run on a goroutine for each cell, and for each one that is added later. It waits until
// ctx ends or a call fails, cancels the other calls, and returns the first error once all have returned.
func (c *Client) FollowCells(ctx context.Context, run func(ctx context.Context, cell int) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	ticker := time.NewTicker(cellPollInterval)
	defer ticker.Stop()
	for startedCount := 0; ; {
		for ; startedCount < c.CountCells(); startedCount++ {
			cell := startedCount
			calls.Go(func() error { return run(ctx, cell) })
		}
		select {
		case <-ctx.Done():
			return cmp.Or(calls.Wait(), ctx.Err())
		case <-ticker.C:
		}
	}
}
