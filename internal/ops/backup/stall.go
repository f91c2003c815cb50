package backup

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// stallTimeout covers a sender's snapshot, and its verification of its largest file.
	stallTimeout       = time.Minute
	maxStalledAttempts = 3
)

// runWithStallTimeout cancels and repeats a transfer that reports no progress, or whose sender times out.
// The gateway then chooses among the members that answer.
func runWithStallTimeout(ctx context.Context, transfer func(ctx context.Context, reportProgress func()) error) (err error) {
	for range maxStalledAttempts {
		attempt, cancel := context.WithCancelCause(ctx)
		timer := time.AfterFunc(stallTimeout, func() {
			cancel(status.Errorf(codes.DeadlineExceeded, "the transfer made no progress for %v", stallTimeout))
		})
		err = transfer(attempt, func() { timer.Reset(stallTimeout) })
		if err != nil && attempt.Err() != nil {
			err = context.Cause(attempt)
		}
		timer.Stop()
		cancel(nil)
		if status.Code(err) != codes.DeadlineExceeded {
			break
		}
	}
	return err
}
