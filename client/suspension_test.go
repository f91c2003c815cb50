package client

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// shiftWallClock moves only the wall reading of reading. The package time has no function for that, so this combines
// two values: the first word of a time.Time holds its wall reading, and the second its monotonic reading.
func shiftWallClock(reading time.Time, offset time.Duration) time.Time {
	shifted := reading.Add(offset)
	(*[2]uint64)(unsafe.Pointer(&shifted))[1] = (*[2]uint64)(unsafe.Pointer(&reading))[1]
	return shifted
}

func TestOutcomeIsLateIfEitherClockHasPassedTheDeadline(t *testing.T) {
	c, now := dialGateways(t, 0, startGateway(t, newOutcomeReply)), time.Now()
	for name, startedAt := range map[string]time.Time{
		"suspended machine":      shiftWallClock(now, -time.Hour),
		"wall clock is set back": shiftWallClock(now.Add(-time.Hour), time.Hour),
	} {
		require.NotEqual(t, now.Sub(startedAt), now.Round(0).Sub(startedAt), "the clocks of %s differ", name)
		answers := make(chan Answer, 1)
		c.SubmitAsync(Request{Stream: "s", StartedAt: startedAt}, HandlerFunc(func(answer Answer) { answers <- answer }))
		require.True(t, (<-answers).Late, name)
	}
}
