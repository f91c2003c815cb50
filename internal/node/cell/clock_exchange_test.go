package cell

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/wallclock"
)

func TestOnlyARebootedMemberAdoptsAHigherClockOfItsTerm(t *testing.T) {
	getTime := func() time.Duration { return 0 }
	for name, test := range map[string]struct {
		hasRebooted bool
		sent        clockAnchor
		expected    time.Duration
	}{
		"a higher clock": {true, clockAnchor{term: 4, clock: time.Hour}, time.Hour},
		"a lower clock":  {true, clockAnchor{term: 4, clock: time.Second}, time.Minute},
		"another term":   {true, clockAnchor{term: 3, clock: time.Hour}, time.Minute},
		"no reboot":      {false, clockAnchor{term: 4, clock: time.Hour}, time.Minute},
	} {
		anchor := clockAnchor{term: 4, clock: time.Minute}
		sender, receiver := clockExchange{getTime: getTime, anchor: test.sent}, clockExchange{getTime: getTime}
		receiver.listVoterNames = func() []string { return []string{"sender", "receiver"} }
		var saved *anchorFile
		if test.hasRebooted {
			saved = &anchorFile{}
		}
		receiver.setAnchor(anchor, saved)
		receiver.ReceiveClock("sender", sender.GetClock())
		receiver.updateAnchor(&anchor)
		require.Equal(t, clockAnchor{term: 4, clock: test.expected}, anchor, name)
	}
}

func TestWallClocksCountAnOutageAsFarAsAMajorityConfirmsIt(t *testing.T) {
	const savedAt, savedClock, maxError, unsynchronized = 1000 * time.Hour, time.Minute, time.Second, 0
	voterNames := []string{"0", "1", "2"}
	for name, test := range map[string]struct {
		// outages holds the time that has passed on each member's wall clock. The first member leads, and a fourth one does not vote.
		outages        []time.Duration
		latestWallTime time.Duration
		expected       time.Duration
	}{
		"all agree":                    {[]time.Duration{time.Hour, time.Hour, time.Hour}, savedAt, time.Hour},
		"the leader's clock is ahead":  {[]time.Duration{time.Hour, time.Minute, time.Minute}, savedAt, time.Minute},
		"another clock is ahead":       {[]time.Duration{time.Minute, time.Hour}, savedAt, time.Minute},
		"one clock is behind":          {[]time.Duration{-time.Hour, time.Hour, time.Hour}, savedAt, time.Hour},
		"a minority is synchronized":   {[]time.Duration{time.Hour, unsynchronized, unsynchronized, time.Hour}, savedAt, 0},
		"none was synchronized before": {[]time.Duration{time.Hour, time.Hour, time.Hour}, 0, 0},
	} {
		anchor := clockAnchor{term: 4, clock: savedClock}
		var members []*clockExchange
		for index, outage := range test.outages {
			member := &clockExchange{name: strconv.Itoa(index), getTime: func() time.Duration { return 0 }, listVoterNames: func() []string { return voterNames }}
			member.readWallClock = func() wallclock.Interval {
				if outage == unsynchronized {
					return wallclock.Interval{}
				}
				return wallclock.Interval{Earliest: savedAt + outage - maxError, Latest: savedAt + outage + maxError}
			}
			member.setAnchor(anchor, &anchorFile{MachineClock: MachineClock{LatestWallTime: test.latestWallTime}, Term: 4, Clock: savedClock})
			members = append(members, member)
		}
		for _, member := range members[1:] {
			members[0].ReceiveClock(member.name, member.GetClock())
		}
		members[0].updateAnchor(&anchor)
		require.LessOrEqual(t, anchor.clock, savedClock+max(test.expected-maxError, 0), name)
		require.GreaterOrEqual(t, anchor.clock, savedClock+test.expected-2*maxError, name)
	}
}
