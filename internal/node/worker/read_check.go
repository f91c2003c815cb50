package worker

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// In a store that has partly failed, a readable object ends each outage, and the next one that hangs would hold the
// worker again. So for readCheckPeriod after a failed read, each object must first pass a probe that the worker does not wait long for,
// and its download may pause for no longer either. The longer waits happen in the background, and extend those limits if they succeed.
// A read that follows a successful one within readCheckTimeout skips the probe, which would double the round trips of a join.
const readCheckPeriod, readCheckTimeout = 5 * time.Minute, 250 * time.Millisecond

var errCheckTimeout = fmt.Errorf("%w: the first byte of an object is overdue", errStoreUnavailable)

type readChecker struct {
	mutex                 sync.Mutex
	failedAt, succeededAt time.Time
	// Since the last observeError, maxLatency is the longest time of a successful probe, and maxGap the longest pause of a whole download.
	maxLatency, maxGap time.Duration
}

func (c *readChecker) observeError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isOutage(err) && !errors.Is(err, errStoreUnavailable) {
		c.failedAt, c.maxLatency, c.maxGap = time.Now(), 0, 0
	}
}

// observeRead takes the result of a batch's download.
func (c *readChecker) observeRead(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.succeededAt = (time.Time{}); err == nil {
		c.succeededAt = time.Now()
	}
}

// observeDownload takes one that ran in the background.
func (c *readChecker) observeDownload(maxGap time.Duration, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isOutage(err) {
		c.failedAt = time.Now()
	} else {
		c.maxGap = max(c.maxGap, maxGap)
	}
}

// limitStallTimeout returns the longest pause of a download that a batch waits for.
func (c *readChecker) limitStallTimeout(stallTimeout time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.failedAt) >= readCheckPeriod {
		return stallTimeout
	}
	return min(stallTimeout, readCheckTimeout+2*c.maxGap)
}

// addLatency extends timeout to at most 3/4 of the time that ctx has left, so that a stall is reported before the batch times out.
func (c *readChecker) addLatency(ctx context.Context, timeout time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	extended := timeout + 2*c.maxLatency
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		extended = min(extended, time.Until(deadline)/4*3)
	}
	return max(timeout, extended)
}

// checkObject lets a probe that exceeds its timeout continue, so that a store that is only slow gets a longer one.
func (c *readChecker) checkObject(ctx context.Context, stallTimeout time.Duration, probe func() error) error {
	c.mutex.Lock()
	isNeeded := time.Since(c.failedAt) < readCheckPeriod && time.Since(c.succeededAt) >= readCheckTimeout
	c.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	result := make(chan error, 1)
	go func() { result <- c.runProbe(probe) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(c.addLatency(ctx, min(stallTimeout, readCheckTimeout))):
		return errCheckTimeout
	}
}

func (c *readChecker) runProbe(probe func() error) error {
	startedAt := time.Now()
	err := probe()
	if c.observeError(err); !isOutage(err) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.maxLatency = max(c.maxLatency, time.Since(startedAt))
	}
	return err
}
