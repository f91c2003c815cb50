package linger

import "time"

const (
	// A request makes about 20 trips, each of which typically takes as long as the shortest round trip. The
	// platform should take a sixth of the request's time, so each trip displaces six times its length.
	roundTripWeight = 128
	// maxShortening keeps the number of messages bounded.
	maxShortening = 6
)

// Shorten reduces a duration from which an interval is derived, so that trips and lingers share one budget:
//
//	max(duration - 128 * minRoundTrip, duration / 6)
//
// With 0.1 ms, 150 ms become 137. With 1 ms they become 25, and 2 s become 1.87. Pass the shortest round trip: a busy machine
// lengthens the others, and further messages would make it busier. The measurements are in journal/path-trace.md.
func Shorten(duration, minRoundTrip time.Duration) time.Duration {
	if duration <= 0 {
		return duration
	}
	return max(duration-roundTripWeight*minRoundTrip, duration/maxShortening)
}
