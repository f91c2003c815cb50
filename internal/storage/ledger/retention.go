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

// GetRetention returns how long a new outcome of stream, which may be nil, is retained.
func GetRetention(stream *pb.Stream) time.Duration {
	if retentionUS := stream.GetRetentionUs(); retentionUS > 0 {
		return wire.FromMicroseconds(min(retentionUS, maxRetention.Microseconds()))
	}
	return defaultRetention
}

// ListRetentionIncreases returns the increases up to Chain, which the caller must not modify.
// It omits those that a later increase from a retention at most as long covers.
func (l *Ledger) ListRetentionIncreases() []*wire.RetentionIncrease {
	return *l.retentionIncreases.Load()
}

// listIncreasesAfter returns the retention increases once next has replaced p.chain.
func (p position) listIncreasesAfter(next *pb.Chain) []*wire.RetentionIncrease {
	increases := slices.Clone(p.retentionIncreases)
	for index, stream := range p.chain.GetStreams() {
		previous := GetRetention(stream)
		if index >= len(next.Streams) || GetRetention(next.Streams[index]) <= previous {
			continue
		}
		// The name aliases the whole chain.
		added := &wire.RetentionIncrease{Stream: strings.Clone(stream.Name), PreviousRetentionUs: previous.Microseconds(), ClockUs: p.clockUS}
		increases = slices.DeleteFunc(increases, func(earlier *wire.RetentionIncrease) bool {
			return earlier.Stream == added.Stream && earlier.PreviousRetentionUs >= added.PreviousRetentionUs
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
