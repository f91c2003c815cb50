package linger

import "time"

const (
	// A request makes about 20 trips, each of which typically takes as long as the shortest round trip. The
	// lingers should take an eighth of the request's time, so each trip displaces eight times its length.
	roundTripWeight = 160
	// The trips get 1/tripShareDivisor of a deadline before they displace anything.
	tripShareDivisor = 4
	maxShortening    = 6

	// Below slowRoundTrip, the CPU that lingers save is worth more than their time.
	slowRoundTrip = 500 * time.Microsecond
	// On a slow network, reports are reportRoundTrips apart.
	reportRoundTrips = 4
)

// IsSlowNetwork reports whether a trip costs more than the CPU of a further message.
func IsSlowNetwork(minRoundTrip time.Duration) bool { return minRoundTrip >= slowRoundTrip }

// Shorten scales a duration from which an interval is derived, so that a request's trips and lingers share one budget:
//
//	1.25 - 160 * minRoundTrip / deadline, from 1/6 to 1
//
// For a deadline of 150 ms that is 0.18 at a round trip of 1 ms. It is 1 below slowRoundTrip. Pass the shortest round trip:
// a busy machine lengthens the others, and further messages would make it busier. See journal/path-trace.md.
func Shorten(duration, deadline, minRoundTrip time.Duration) time.Duration {
	excess := roundTripWeight*minRoundTrip - deadline/tripShareDivisor
	if !IsSlowNetwork(minRoundTrip) || excess <= 0 || duration <= 0 || deadline <= 0 {
		return duration
	}
	return time.Duration(float64(duration) * max(1-float64(excess)/float64(deadline), 1.0/maxShortening))
}

// ComputeReportFloor returns the least argument of Window.Add for a dispatcher's report. On a slow network, the worker sends
// the leader a copy of each result with under 80 round trips of slack, so the report is never urgent.
func ComputeReportFloor(minRoundTrip time.Duration) time.Duration {
	if !IsSlowNetwork(minRoundTrip) {
		return 0
	}
	return timeLeftDivisor * reportRoundTrips * minRoundTrip
}
