//go:build !linux

package rawio

import "syscall"

// CountUnsentBytes returns 0, because only Linux reports the count.
func CountUnsentBytes(syscall.Conn) int { return 0 }
