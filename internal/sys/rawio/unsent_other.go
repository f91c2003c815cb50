//go:build !linux

package rawio

import (
	"syscall"
	"time"
)

// CountUnsentBytes returns 0, because only Linux reports the count.
func CountUnsentBytes(syscall.Conn) int { return 0 }

// ReadAckState returns zero values, because only Linux reports the state.
func ReadAckState(syscall.Conn) (hasUnackedData bool, roundTrip time.Duration) { return false, 0 }
