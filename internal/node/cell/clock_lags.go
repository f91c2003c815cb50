package cell

import (
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// A request's due time is on the log clock of the term that accepted it. The log clock omits
// outages, for the sake of retention, so a later term adds its lag before it compares the two.

// maxClockLagCount bounds the log entry and the ledger's state. A term without a lag gets the lower one of a later term.
const maxClockLagCount = 32

// clockLags is immutable. The order is that of their addition.
type clockLags []*wire.ClockLag

// find returns a lower bound of the clock of term minus the present log clock.
func (lags clockLags) find(term uint64) (lag time.Duration) {
	for _, candidate := range lags {
		if candidate.MaxTerm >= term {
			lag = max(lag, wire.FromMicroseconds(candidate.LagUs))
		}
	}
	return lag
}

// computeClockLags returns the lags of a new term whose log clock is clock at the local time now.
func computeClockLags(logged ledger.ClockState, clock, now time.Duration, anchors ...clockAnchor) (lags clockLags) {
	var increase time.Duration
	var added clockLags
	for _, anchor := range anchors {
		if estimate, isKnown := anchor.estimate(now); isKnown && estimate > clock {
			added = append(added, &wire.ClockLag{MaxTerm: anchor.term, LagUs: (estimate - clock).Microseconds()})
			// Lags that a term after the anchor's has logged may already include a part of this difference.
			if anchor.term >= logged.LostTerm {
				increase = max(increase, estimate-clock)
			}
		}
	}
	for _, previous := range logged.Lags {
		lags = append(lags, &wire.ClockLag{MaxTerm: previous.MaxTerm, LagUs: previous.LagUs + increase.Microseconds()})
	}
	lags = append(lags, added...)
	if excessCount := len(lags) - maxClockLagCount; excessCount > 0 {
		return slices.Delete(lags, 1, 1+excessCount) // the first one gives the dispatchers' clock
	}
	return lags
}
