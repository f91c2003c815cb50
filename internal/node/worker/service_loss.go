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

// isOnlyServiceLoss waits until serviceLossWindow after lostAt, and reports whether no other
// slot has lost its service meanwhile, except for a hedge of the same request. batch has one item.
func (l *slot) isOnlyServiceLoss(batch *wire.Batch, startedAt, lostAt time.Duration) bool {
	time.Sleep(time.Until(l.startTime.Add(lostAt + serviceLossWindow)))
	return !slices.ContainsFunc(l.slots, func(other *slot) bool {
		loss := other.lastServiceLoss.Load()
		return loss != nil && loss.lostAt >= max(startedAt, lostAt-serviceLossWindow) && !bytes.Equal(loss.accept, batch.Accepts[0])
	})
}
