package worker

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// The downloads of all slots share a link. If they all start, they can all time out, and a prefetch helps only
// if its request returns to this worker. So for readCheckPeriod after a timeout, their number restarts at one and rises with each success.
// A measured rate cannot replace that probing: a store's rate per connection looks like a saturated link.

// RunDownloads calls read, which reads all objects of one item, within the worker's limit. timeout is that of the item's stage.
// If they arrive too slowly for ctx, it prefetches them for a later batch. It fails at once while one of them awaits a probe or a prefetch.
func (c *ObjectClient) RunDownloads(ctx context.Context, timeout time.Duration, stream string, objects []*pb.Object, read func() error) error {
	isPrefetched, isPending := c.findSuspensions(objects)
	if isPending {
		return errStoreUnavailable
	}
	finish := func(bool, bool) {}
	if !isPrefetched {
		if finish = c.downloadLimiter.startDownload(ctx, timeout, SumObjectSizes(objects)); finish == nil {
			return errStoreUnavailable
		}
	}
	startedAt := time.Now()
	err := read()
	isTooSlow := isOutage(err) && GetContextError(ctx) != nil && time.Since(startedAt) >= timeout/2 // otherwise it began late in its batch
	if finish(err == nil, isTooSlow); isTooSlow {
		c.suspendReads(0, stream, nil, objects)
	}
	return err
}

type downloadLimiter struct {
	mutex sync.Mutex
	// activeSizes has the size in bytes of each running download.
	activeSizes []int64
	// limitBytesPerSecond, times a stage's timeout, limits sumCompetingBytesLocked until readCheckPeriod after timedOutAt.
	limitBytesPerSecond float64
	timedOutAt          time.Time
	// finished is nil, or a channel that the end of the next download closes.
	finished chan struct{}
}

// sumCompetingBytesLocked returns what the running downloads receive, at equal rates, while one of sizeBytes completes.
func (l *downloadLimiter) sumCompetingBytesLocked(sizeBytes int64) (totalBytes int64) {
	for _, activeBytes := range l.activeSizes {
		totalBytes += min(activeBytes, sizeBytes)
	}
	return totalBytes
}

// startDownload returns nil if the download cannot start within an eighth of timeout. One that is alone always starts.
func (l *downloadLimiter) startDownload(ctx context.Context, timeout time.Duration, sizeBytes int64) (finish func(hasSucceeded, isTooSlow bool)) {
	ctx, cancel := context.WithTimeout(ctx, timeout/8)
	defer cancel()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for time.Since(l.timedOutAt) < readCheckPeriod && float64(l.sumCompetingBytesLocked(sizeBytes))/timeout.Seconds() > l.limitBytesPerSecond {
		if ctx.Err() != nil {
			return nil
		}
		l.waitForFinishLocked(ctx)
	}
	l.activeSizes = append(l.activeSizes, sizeBytes)
	startBytes := l.sumCompetingBytesLocked(sizeBytes)
	return func(hasSucceeded, isTooSlow bool) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if isTooSlow { // downloads of this size now run one at a time
			l.timedOutAt, l.limitBytesPerSecond = time.Now(), float64(sizeBytes)/2/timeout.Seconds()
		} else if hasSucceeded { // startBytes includes this download, so one more may run than at its start
			l.limitBytesPerSecond = max(l.limitBytesPerSecond, float64(startBytes)/timeout.Seconds())
		}
		index := slices.Index(l.activeSizes, sizeBytes)
		l.activeSizes = slices.Delete(l.activeSizes, index, index+1)
		if l.finished != nil {
			close(l.finished)
			l.finished = nil
		}
	}
}

// waitForFinishLocked releases the mutex until a download or ctx ends.
func (l *downloadLimiter) waitForFinishLocked(ctx context.Context) {
	if l.finished == nil {
		l.finished = make(chan struct{})
	}
	finished := l.finished
	l.mutex.Unlock()
	defer l.mutex.Lock()
	select {
	case <-finished:
	case <-ctx.Done():
	}
}
