package rawio

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes keeps a socket from taking megabytes at once. No watchdog would see their progress, and a ping would wait behind them.
const maxUnsentBytes = 64 << 10

// LimitUnsentBytes makes writes to a TCP socket wait while maxUnsentBytes have not left this host. The bytes in flight are not limited.
func LimitUnsentBytes(socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // a sandbox may lack the option
	})
}
