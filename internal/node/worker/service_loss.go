package worker

import (
	"bytes"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// A service that crashes closes all its connections at once, and one that fails for a document closes only that one's.
// Only the worker can tell those apart, since its slots may serve different shards.

// serviceLossWindow is the longest time between two slots' errors from one crash.
const serviceLossWindow = 100 * time.Millisecond

// serviceLoss is the last batch in which a slot lost its service.
type serviceLoss struct {
	lostAt time.Duration
	// accept is that of the batch's only item, or nil if it had several.
	accept []byte
}

func (l *slot) recordServiceLoss(batch *wire.Batch, lostAt time.Duration) {
	loss := &serviceLoss{lostAt: lostAt}
	if len(batch.Accepts) == 1 {
		loss.accept = batch.Accepts[0]
	}
	l.lastServiceLoss.Store(loss)
}

// isOnlyServiceLoss reports whether the service has passed its check after the loss, and no other slot has lost it until
// serviceLossWindow after lostAt, except for a hedge of the same request. batch has one item.
func (l *slot) isOnlyServiceLoss(batch *wire.Batch, startedAt, lostAt time.Duration) bool {
	l.mutex.Lock()
	isReady := l.core.GetReadyStages(l.index).Contains(int(batch.Stage))
	l.mutex.Unlock()
	if !isReady { // a service can exit for a document that it has already answered
		return false
	}
	time.Sleep(time.Until(l.startTime.Add(lostAt + serviceLossWindow)))
	return !slices.ContainsFunc(l.slots, func(other *slot) bool {
		loss := other.lastServiceLoss.Load()
		return loss != nil && loss.lostAt >= max(startedAt, lostAt-serviceLossWindow) && !bytes.Equal(loss.accept, batch.Accepts[0])
	})
}
