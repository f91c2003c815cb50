package worker

import (
	"errors"
	"sync"
	"time"
)

// In a store that has partly failed, a readable object ends each outage, and the next one that hangs would hold the
// worker again. So for readCheckPeriod after a failed read, each object must first pass a probe that the worker does not wait long for.
const readCheckPeriod, minReadCheckTimeout = 5 * time.Minute, 250 * time.Millisecond

type readChecker struct {
	mutex    sync.Mutex
	failedAt time.Time
	// maxLatency is the longest time of a successful probe since failedAt.
	maxLatency time.Duration
}

func (c *readChecker) observeError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isOutage(err) && !errors.Is(err, errStoreUnavailable) {
		c.failedAt, c.maxLatency = time.Now(), 0
	}
}

// checkObject lets a probe that exceeds its timeout continue, so that a store that is only slow gets a longer one.
func (c *readChecker) checkObject(probe func() error) error {
	c.mutex.Lock()
	isNeeded, timeout := time.Since(c.failedAt) < readCheckPeriod, minReadCheckTimeout+2*c.maxLatency
	c.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	result := make(chan error, 1)
	go func() { result <- c.runProbe(probe) }()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return errStoreUnavailable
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
