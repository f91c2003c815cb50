package wallclock

import (
	"time"

	"golang.org/x/sys/unix"
)

// leapSecondError is not in the kernel's error: time sources differ in how they apply a leap second.
const leapSecondError = time.Second

// Read returns the bounds of a time during the call. They are zero if adjtimex is forbidden.
func Read() Interval {
	var timex unix.Timex
	state, err := unix.Adjtimex(&timex)
	if err != nil {
		return Interval{}
	}
	return convertReading(state, &timex)
}

// convertReading takes the time from the same call as its error, so that no step of the clock lies between them.
func convertReading(state int, timex *unix.Timex) Interval {
	if state == unix.TIME_ERROR {
		return Interval{}
	}
	fractionUnit := time.Microsecond
	if timex.Status&unix.STA_NANO != 0 {
		fractionUnit = time.Nanosecond
	}
	now := time.Duration(timex.Time.Sec)*time.Second + time.Duration(timex.Time.Usec)*fractionUnit
	maxError := time.Duration(timex.Maxerror)*time.Microsecond + leapSecondError
	return Interval{Earliest: now - maxError, Latest: now + maxError}
}
