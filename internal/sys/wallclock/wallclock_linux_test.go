package wallclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyASynchronizedClockBoundsTheTime(t *testing.T) {
	timex := &unix.Timex{Time: unix.Timeval{Sec: 100, Usec: 500_000}, Maxerror: 250_000}
	require.Zero(t, convertReading(unix.TIME_ERROR, timex))
	require.Equal(t, Interval{99_250 * time.Millisecond, 101_750 * time.Millisecond}, convertReading(unix.TIME_OK, timex))

	timex.Status = unix.STA_NANO
	require.Equal(t, Interval{98_750_500 * time.Microsecond, 101_250_500 * time.Microsecond}, convertReading(unix.TIME_OK, timex))
}
