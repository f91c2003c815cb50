package cell

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// A request's due time is on the log clock of the term that accepted it. The log clock omits
// outages, for the sake of retention, so a later term adds its lag before it compares the two.

// maxClockLagCount bounds the log entry and the ledger's state. A term without a lag gets the lower one of a later term.
const maxClockLagCount = 256

// maxClockPauseCount keeps the cursor of start=now short. A rewind over more pauses starts too early.
const maxClockPauseCount = 4

// clockLags is immutable.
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

// listPauses returns the last maxClockPauseCount lags that have a known end. lags is sorted by term.
func (lags clockLags) listPauses() (pauses []*pb.ClockPause) {
	for _, lag := range lags {
		if lag.EndClockUs != 0 {
			pauses = append(pauses, &pb.ClockPause{EndClockUs: lag.EndClockUs, MinLagUs: lag.LagUs})
		}
	}
	return pauses[max(len(pauses)-maxClockPauseCount, 0):]
}

// computeClockLags returns the lags of a new term whose log clock is clock at the local time now.
func computeClockLags(logged ledger.ClockState, clock, now time.Duration, anchors ...clockAnchor) (lags clockLags) {
	var increase time.Duration
	var added clockLags
	for _, anchor := range anchors {
		if estimate, isKnown := anchor.estimate(now); isKnown && estimate > clock {
			lag := &wire.ClockLag{MaxTerm: anchor.term, LagUs: (estimate - clock).Microseconds(), AddedClockUs: clock.Microseconds()}
			if anchor.term >= logged.MaxTerm { // a term's first entry has no outcome, so its outcomes are later than clock
				lag.EndClockUs = max(clock.Microseconds()+1, logged.MaxClock.Microseconds())
			}
			added = append(added, lag)
			// Lags that a term after the anchor's has logged may already include a part of this difference.
			if anchor.term >= logged.LostTerm {
				increase = max(increase, estimate-clock)
			}
		}
	}
	for _, previous := range logged.Lags {
		lags = append(lags, &wire.ClockLag{
			MaxTerm: previous.MaxTerm, LagUs: previous.LagUs + increase.Microseconds(), AddedClockUs: cmp.Or(previous.AddedClockUs, clock.Microseconds()),
			EndClockUs: previous.EndClockUs,
		})
	}
	lags = append(lags, added...)
	slices.SortStableFunc(lags, func(a, b *wire.ClockLag) int { return cmp.Compare(a.MaxTerm, b.MaxTerm) })
	for len(lags) > maxClockLagCount {
		index := lags.findLeastNeeded(clock)
		lags = slices.Delete(lags, index, index+1)
	}
	return lags
}

// findLeastNeeded returns the lag whose removal extends deadlines least. lags is sorted by term.
// The highest lag stays, since it gives the dispatchers' clock, and so does the last.
func (lags clockLags) findLeastNeeded(clock time.Duration) (leastIndex int) {
	leastError := time.Duration(math.MaxInt64)
	highestIndex := slices.IndexFunc(lags, func(lag *wire.ClockLag) bool { return wire.FromMicroseconds(lag.LagUs) == lags.find(0) })
	for index, lag := range lags[:len(lags)-1] {
		laterLag := lags[index+1:].find(0)
		// Earlier removals may have given this lag to terms whose own was almost that of its predecessor.
		maxError := lags[max(index-1, 0):].find(0) - laterLag
		isCovered := wire.FromMicroseconds(lag.LagUs) <= laterLag
		isEveryRequestOverdue := clock-wire.FromMicroseconds(lag.AddedClockUs) > pb.MaxBackgroundDeadline
		if isCovered || isEveryRequestOverdue {
			maxError = 0
		}
		if index != highestIndex && maxError < leastError {
			leastIndex, leastError = index, maxError
		}
	}
	return leastIndex
}
