package cell

import (
	"testing"
	"time"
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
