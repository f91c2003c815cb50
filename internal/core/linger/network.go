package linger

import "time"

const (
	// A request makes about 20 trips, each of which typically takes as long as the shortest round trip. The
	// lingers should take an eighth of the request's time, so each trip displaces eight times its length.
	roundTripWeight = 160
	// The trips get 1/tripShareDivisor of a deadline before they displace anything.
	tripShareDivisor = 4
	maxShortening    = 6

	// intervalPerLink bounds the messages that a process sends over all links of one kind at 4,000 per second.
	intervalPerLink = 250 * time.Microsecond
	// That bound takes at most 1/minTimeLeftDivisor of an item's time left.
	minTimeLeftDivisor = 4
)

// Shorten scales a duration from which an interval is derived, so that a request's trips and lingers share one budget:
//
//	1.25 - 160 * minRoundTrip / deadline, from 1/6 to 1
//
// For a deadline of 150 ms that is 1 up to a round trip of 0.23 ms, and 0.18 at 1 ms. Pass the shortest round trip:
// a busy machine lengthens the others, and further messages would make it busier. See journal/path-trace.md.
func Shorten(duration, deadline, minRoundTrip time.Duration) time.Duration {
	excess := roundTripWeight*minRoundTrip - deadline/tripShareDivisor
	if excess <= 0 || duration <= 0 || deadline <= 0 {
		return duration
	}
	return time.Duration(float64(duration) * max(1-float64(excess)/float64(deadline), 1.0/maxShortening))
}

// ComputeFanOutFloor returns the least argument of Window.Add for a sender that spreads its items over linkCount
// links. Every gateway has a link to every leader, so their packets would otherwise grow with the square of the cluster.
func ComputeFanOutFloor(timeLeft time.Duration, linkCount int) time.Duration {
	return timeLeftDivisor * min(time.Duration(linkCount)*intervalPerLink, timeLeft.Abs()/minTimeLeftDivisor)
}
