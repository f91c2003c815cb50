package rawio

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// CountUnsentBytes returns how much of the data written to a TCP socket has not left this host. It is 0 once socket is closed.
func CountUnsentBytes(socket syscall.Conn) (byteCount int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD) })
	}
	return byteCount
}
