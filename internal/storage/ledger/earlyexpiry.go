package ledger

import (
	"cmp"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// earlyExpiryFormat is the first disk format in which outcomes leave the middle of a feed.
const earlyExpiryFormat = 3

// earlyExpiries tracks the outcomes whose retention ends before that of earlier ones, which happens after it is lowered.
// An offset moves from pending to held when its retention ends, and on to removed when every sink has acknowledged it.
type earlyExpiries struct {
	// pending is ordered by clock. Its elements are immutable.
	pending []*wire.EarlyExpiry
	held    offsetRanges
	// removed excludes the gaps of restores, and the ranges that end before the start of the feed.
	removed offsetRanges
}

// scheduleEarlyExpiry follows the extend of one outcome.
func (f *feedState) scheduleEarlyExpiry(clockUS int64, retention time.Duration) {
	minUS, maxUS := computeExpiryBounds(clockUS, retention)
	if f.expiries[len(f.expiries)-1].ClockUs <= maxUS {
		return
	}
	offset, pending := f.end-1, f.early.pending
	index, _ := slices.BinarySearchFunc(pending, minUS, func(expiry *wire.EarlyExpiry, clockUS int64) int {
		return cmp.Compare(expiry.ClockUs, clockUS)
	})
	for ; index < len(pending) && pending[index].ClockUs <= maxUS; index++ {
		if previous := pending[index]; previous.EndOffset == offset {
			pending[index] = &wire.EarlyExpiry{StartOffset: previous.StartOffset, EndOffset: f.end, ClockUs: previous.ClockUs}
			return
		}
	}
	f.early.pending = slices.Insert(pending, index, &wire.EarlyExpiry{StartOffset: offset, EndOffset: f.end, ClockUs: maxUS})
}

// trimEarlyExpiries takes the offset before which every sink has acknowledged the feed.
func (f *feedState) trimEarlyExpiries(clockUS int64, acknowledgedOffset uint64) {
	early := &f.early
	for len(early.pending) > 0 && early.pending[0].ClockUs <= clockUS {
		early.held = early.held.unite(newOffsetRanges(early.pending[0].StartOffset, early.pending[0].EndOffset))
		early.pending = early.pending[1:]
	}
	if len(early.held) > 0 && early.held[0].StartOffset < acknowledgedOffset {
		stillHeld := early.held.subtract(newOffsetRanges(0, acknowledgedOffset))
		early.removed = early.removed.unite(early.held.subtract(stillHeld))
		early.held = stillHeld
	}
	for len(early.removed) > 0 && early.removed[0].EndOffset <= f.start {
		early.removed = early.removed[1:]
	}
}
