package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/wallclock"
)

func TestDueBoundNeedsTheSameMachineClockOrSynchronizedWallClocks(t *testing.T) {
	const hour, second = time.Hour, time.Second
	synchronized := clockReading{endedAt: second, machineClockID: 1, machineTime: 5 * hour, wallTime: wallclock.Interval{Earliest: 100 * hour, Latest: 100*hour + 2*second}}
	unsynchronized := clockReading{endedAt: second, machineClockID: 1, machineTime: 5 * hour}
	// Each later reading is 3 h after the first, at 1 h on its node's clock.
	sameMachine := clockReading{startedAt: hour, endedAt: hour + second, machineClockID: 1, machineTime: 8 * hour}
	otherMachine := clockReading{startedAt: hour, endedAt: hour + second, machineClockID: 2, wallTime: wallclock.Interval{Earliest: 103 * hour, Latest: 103*hour + 2*second}}
	for name, test := range map[string]struct {
		first, later clockReading
		// expected is 0 for an unknown time.
		expected time.Duration
	}{
		"same machine":                {unsynchronized, sameMachine, 8*hour - second},
		"synchronized clocks":         {synchronized, otherMachine, 8*hour - 3*second},
		"unsynchronized at first":     {unsynchronized, otherMachine, 0},
		"unsynchronized later":        {synchronized, clockReading{machineClockID: 2}, 0},
		"machines without a clock ID": {clockReading{}, clockReading{}, 0},
	} {
		dueAt, isKnown := test.later.convertDueBound(test.first.buildDueBound(10 * hour))
		require.Equal(t, []any{test.expected, test.expected != 0}, []any{dueAt, isKnown}, name)
	}
	_, isKnown := otherMachine.convertDueBound(nil)
	require.False(t, isKnown)
}
