package ledger

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// After a stream's retention is lowered, later records of its outcome feed expire before earlier ones. They become a gap, but
// stay in the store until the start of the feed passes them, because a build that applies the log without such gaps reads them.

// appendOutcome is extend for one record of an outcome feed.
func (f *feedState) appendOutcome(clockUS int64, retention time.Duration) {
	f.extend(1, clockUS, retention)
	expiryUS := clockUS + retention.Microseconds()
	maxExpiryUS := expiryUS + retention.Microseconds()/expiriesPerRetention
	if f.expiries[len(f.expiries)-1].ClockUs <= maxExpiryUS {
		return
	}
	added := &wire.EarlyExpiry{StartOffset: f.end - 1, EndOffset: f.end, ClockUs: maxExpiryUS}
	f.earlyExpiries = appendEarlyExpiry(f.earlyExpiries, added, expiryUS, maxExpiryUS)
}

// appendEarlyExpiry extends the last of expiries instead, if that is adjacent and has a clock in [minClockUS, maxClockUS].
func appendEarlyExpiry(expiries []*wire.EarlyExpiry, added *wire.EarlyExpiry, minClockUS, maxClockUS int64) []*wire.EarlyExpiry {
	if index := len(expiries) - 1; index >= 0 {
		if last := expiries[index]; last.EndOffset == added.StartOffset && minClockUS <= last.ClockUs && last.ClockUs <= maxClockUS {
			return append(expiries[:index], &wire.EarlyExpiry{StartOffset: last.StartOffset, EndOffset: added.EndOffset, ClockUs: last.ClockUs})
		}
	}
	return append(expiries, added)
}

// updateExpiredGaps follows trim. It moves the offsets that have expired, and that every sink has acknowledged, from earlyExpiries to gaps.
func (f *feedState) updateExpiredGaps(clockUS int64) {
	remaining := f.earlyExpiries[:0]
	for _, expiry := range f.earlyExpiries {
		if expiry.ClockUs > clockUS {
			remaining = append(remaining, expiry)
			continue
		}
		gapEnd := max(f.limitBySinks(expiry.EndOffset), expiry.StartOffset)
		if gapEnd > expiry.StartOffset {
			f.addExpiredGap(expiry.StartOffset, gapEnd)
		}
		if gapEnd < expiry.EndOffset {
			remaining = appendEarlyExpiry(remaining, &wire.EarlyExpiry{StartOffset: gapEnd, EndOffset: expiry.EndOffset, ClockUs: expiry.ClockUs}, 0, clockUS)
		}
	}
	f.earlyExpiries = remaining
	if isObsolete := func(gap *pb.FeedGap) bool { return gap.IsExpired && gap.EndOffset <= f.start }; slices.ContainsFunc(f.gaps, isObsolete) {
		f.gaps = slices.DeleteFunc(slices.Clone(f.gaps), isObsolete)
	}
}

// addExpiredGap merges [start, end) with the adjacent gaps of expired records.
func (f *feedState) addExpiredGap(start, end uint64) {
	added := &pb.FeedGap{StartOffset: start, EndOffset: end, IsExpired: true}
	var earlier, later []*pb.FeedGap
	for _, gap := range f.gaps {
		switch {
		case gap.IsExpired && gap.EndOffset == start:
			added.StartOffset = gap.StartOffset
		case gap.IsExpired && gap.StartOffset == end:
			added.EndOffset = gap.EndOffset
		case gap.StartOffset < start:
			earlier = append(earlier, gap)
		default:
			later = append(later, gap)
		}
	}
	f.gaps = slices.Concat(earlier, []*pb.FeedGap{added}, later)
}
