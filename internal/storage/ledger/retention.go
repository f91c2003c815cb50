package ledger

import (
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// defaultRetention applies to a stream that the chain gives no retention.
const defaultRetention = 24 * time.Hour

// maxRetention keeps every expiry within the range of time.Duration.
const maxRetention = 100 * 365 * 24 * time.Hour

// firstSentFormat is the first disk format in which a key can be accepted before its first-sent time.
const firstSentFormat = 3

// GetRetention returns how long a new outcome of stream, which may be nil, is retained.
func GetRetention(stream *pb.Stream) time.Duration {
	if retentionUS := stream.GetRetentionUs(); retentionUS > 0 {
		return wire.FromMicroseconds(min(retentionUS, maxRetention.Microseconds()))
	}
	return defaultRetention
}

// ListRetentionIncreases returns the increases up to Chain, which the caller must not modify.
// It omits those that a later one covers. A decrease is listed too: a first-sent time can
// be so far ahead of it that the next increase, from the lower retention, does not cover it.
func (l *Ledger) ListRetentionIncreases() []*wire.RetentionIncrease {
	return *l.retentionIncreases.Load()
}

// listIncreasesAfter returns the retention increases once next has replaced p.chain.
func (p position) listIncreasesAfter(next *pb.Chain) []*wire.RetentionIncrease {
	increases, hasFirstSentTimes := slices.Clone(p.retentionIncreases), p.diskFormat >= firstSentFormat
	for index, stream := range p.chain.GetStreams() {
		if index >= len(next.Streams) {
			break
		}
		previous, current := GetRetention(stream), GetRetention(next.Streams[index])
		if current == previous || current < previous && !hasFirstSentTimes {
			continue
		}
		// The name aliases the whole chain.
		added := &wire.RetentionIncrease{Stream: strings.Clone(stream.Name), PreviousRetentionUs: previous.Microseconds(), ClockUs: p.clockUS}
		increases = slices.DeleteFunc(increases, func(earlier *wire.RetentionIncrease) bool {
			isCovered := !hasFirstSentTimes || earlier.ClockUs+earlier.PreviousRetentionUs/2 <= added.ClockUs+added.PreviousRetentionUs/2
			return earlier.Stream == added.Stream && earlier.PreviousRetentionUs >= added.PreviousRetentionUs && isCovered
		})
		increases = append(increases, added)
	}
	return increases
}

// findIncreaseExpiry returns the log clock from which every attempt before an increase is too old for the present retention too.
func (s *state) findIncreaseExpiry() (expiry time.Duration) {
	for _, increase := range s.retentionIncreases {
		expiry = max(expiry, wire.FromMicroseconds(increase.ClockUs)+GetRetention(s.streams[increase.Stream]))
	}
	return expiry
}
