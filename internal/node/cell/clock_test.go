package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockAnchor(t *testing.T) {
	type entry struct {
		receivedAt, clock time.Duration
		term              uint64
		isLive            bool
	}
	const second = time.Second
	for name, test := range map[string]struct {
		entries  []entry
		expected time.Duration // at the local time 10 s; 0 if unknown
	}{
		"replayed entries give no estimate":         {[]entry{{second, 100 * second, 1, false}}, 0},
		"the estimate advances with local time":     {[]entry{{second, 100 * second, 1, true}}, 109 * second},
		"entries read after a pause change nothing": {[]entry{{second, 100 * second, 1, true}, {8 * second, 101 * second, 1, true}}, 109 * second},
		"an inherited entry of the term keeps it":   {[]entry{{second, 100 * second, 1, true}, {3 * second, 101 * second, 1, false}}, 109 * second},
		"an unseen term voids it":                   {[]entry{{second, 100 * second, 1, true}, {9 * second, 101 * second, 2, false}}, 0},
		"a new leader's slower clock replaces it":   {[]entry{{second, 100 * second, 1, true}, {9 * second, 101 * second, 2, true}}, 102 * second},
	} {
		t.Run(name, func(t *testing.T) {
			var anchor clockAnchor
			for _, observed := range test.entries {
				anchor.observe(observed.receivedAt, observed.term, observed.clock, observed.isLive)
			}
			actual, isKnown := anchor.estimate(10 * second)
			if isKnown != (test.expected != 0) || actual > test.expected || actual < test.expected-5*time.Millisecond {
				t.Fatalf("estimate = %v, %v; expected at most and close to %v", actual, isKnown, test.expected)
			}
		})
	}
}

func TestDelayEstimator(t *testing.T) {
	const interval, faultTime = 25 * time.Millisecond, 10 * time.Second
	// Each function maps the true time of a send to its timestamp or its arrival.
	identity := func(sentAt time.Duration) time.Duration { return sentAt }
	for name, test := range map[string]struct {
		getTimestamp, getArrival func(sentAt time.Duration) time.Duration
		// From settledAt, the estimate is within tolerance of the true delay.
		settledAt, tolerance time.Duration
	}{
		"a pause of the receiver is delay": {identity, func(sentAt time.Duration) time.Duration {
			if sentAt >= faultTime && sentAt < faultTime+5*time.Second {
				return faultTime + 5*time.Second + (sentAt-faultTime)/1000
			}
			return sentAt
		}, 0, 0},
		"a sender's clock that stood still for 0.5 s is followed": {func(sentAt time.Duration) time.Duration {
			return sentAt - min(max(sentAt-faultTime, 0), 500*time.Millisecond)
		}, identity, faultTime + time.Second + interval, 0},
		"a sender's clock that is slewed by 8% is followed": {func(sentAt time.Duration) time.Duration {
			return sentAt - max(sentAt-faultTime, 0)*8/100
		}, identity, 0, 45 * time.Millisecond},
		"a sender's clock that jumps ahead is followed at once": {func(sentAt time.Duration) time.Duration {
			return sentAt + min(sentAt/faultTime, 1)*time.Hour
		}, identity, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var estimator delayEstimator
			for sentAt := time.Duration(0); sentAt < 2*faultTime; sentAt += interval {
				arrivedAt := test.getArrival(sentAt)
				actual, expected := estimator.measureDelay(arrivedAt+time.Minute, test.getTimestamp(sentAt)), arrivedAt-sentAt
				if sentAt >= test.settledAt && (actual-expected).Abs() > test.tolerance {
					t.Fatalf("the message sent at %v has a delay of %v, expected %v", sentAt, actual, expected)
				}
			}
		})
	}
}

func TestNewTermOmitsTheWaitForACommitFromTheLogClock(t *testing.T) {
	const second = time.Second
	startTerm := func(committedAt time.Duration) *leader {
		var anchor clockAnchor
		anchor.observe(0, 1, 100*second, true)
		anchor.observe(committedAt, 1, 101*second, false)
		anchor.observe(max(committedAt, 2*second), 1, 102*second, false)
		l := &leader{term: 2, retentionTolerance: time.Minute}
		l.init(60 * second)
		l.startClock(&anchor, 102*second)
		return l
	}
	delayed := startTerm(60 * second)
	require.Equal(t, 101*second, delayed.now+delayed.clockOffset, "the clock of the first delayed entry")
	require.InDelta(t, 59, delayed.clockRewind.Seconds(), 0.1)
	require.True(t, delayed.proposals.uncommitted[0].entry.ClockLost)

	timely := startTerm(second)
	require.InDelta(t, 160, (timely.now + timely.clockOffset).Seconds(), 0.1)
	require.Empty(t, timely.proposals.uncommitted)
}
