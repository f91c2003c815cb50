// Package wallclock bounds the true time by the system time and the error that the kernel reports for it.
package wallclock

import "time"

// Interval contains the true time, as a duration since the Unix epoch. It is zero if the clock is not synchronized.
type Interval struct{ Earliest, Latest time.Duration }
