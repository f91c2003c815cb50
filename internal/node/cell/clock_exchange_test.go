package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		receiver.setAnchor(anchor, test.hasRebooted)
		receiver.ReceiveClock(sender.GetClock())
		receiver.updateAnchor(&anchor)
		require.Equal(t, clockAnchor{term: 4, clock: test.expected}, anchor, name)
	}
}
