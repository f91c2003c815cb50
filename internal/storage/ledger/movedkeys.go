package ledger

import (
	"time"

	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

// GetMovedKeys returns the last logged MovedKeys, or nil.
func (l *Ledger) GetMovedKeys() *wire.MovedKeys { return l.head.movedKeys }

// FindExpiry returns a log clock at which no request that fence excludes is retained, among those applied
// before the call. isKnown is false while one of them is unfinished.
func (l *Ledger) FindExpiry(fence slot.Fence) (expiry time.Duration, isKnown bool, _ error) {
	if isWaiting, err := l.isAnyQueuedExcluded(fence); isWaiting || err != nil {
		return 0, false, err
	}
	unfinished, err := l.ListUnfinished()
	if err != nil {
		return 0, false, err
	}
	var decoder wire.AcceptDecoder
	for _, saved := range unfinished {
		accept, err := decoder.Decode(saved.Accept)
		if err != nil || fence.Excludes(slot.Hash(accept.Request.Stream, accept.Request.Key)) {
			return 0, false, err
		}
	}
	err = l.read(func(e *engine) error {
		e.inspectState(func(s *state) {
			expiry = e.records.GetMaxExpiry()
			// Only this cell knows that a moved key may have expired under a shorter retention.
			expiry = max(expiry, s.findIncreaseExpiry())
		})
		return l.progress.getError()
	})
	return expiry, err == nil, err
}
