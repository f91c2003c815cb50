package rawio

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// CountUnsentBytes returns how much of the data written to a TCP socket has not left this host. It is 0 once socket is closed.
func CountUnsentBytes(socket syscall.Conn) (byteCount int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD) })
	}
	return byteCount
}

// ReadAckState reports whether a TCP socket has sent data that is unacknowledged, and its smoothed round trip. Both are zero once socket is closed.
func ReadAckState(socket syscall.Conn) (hasUnackedData bool, roundTrip time.Duration) {
	if raw, err := socket.SyscallConn(); err == nil {
		if info, err := (&rawConnection{raw: raw}).readTCPInfo(); err == nil {
			return info.Unacked > 0, time.Duration(info.Rtt) * time.Microsecond
		}
	}
	return false, 0
}
