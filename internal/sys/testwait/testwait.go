// Package testwait lets a test wait for a condition instead of for a fixed time.
package testwait

import (
	"testing"
	"time"
)

const (
	// timeout is long enough for a stalled machine; only a failing test reaches it.
	timeout         = time.Minute
	maxPollInterval = 20 * time.Millisecond
)

// Until polls isTrue and fails the test on timeout. isTrue runs on the caller's
// goroutine, so it may fail the test too.
func Until(tb testing.TB, description string, isTrue func() bool) {
	tb.Helper()
	deadline := time.Now().Add(timeout)
	for interval := time.Millisecond; !isTrue(); interval = min(2*interval, maxPollInterval) {
		if time.Now().After(deadline) {
			tb.Fatalf("timed out waiting until %s", description)
		}
		time.Sleep(interval)
	}
}
