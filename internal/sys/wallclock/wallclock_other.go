//go:build !linux

package wallclock

// Read returns the zero Interval, because only Linux reports the error of its clock.
func Read() Interval { return Interval{} }
