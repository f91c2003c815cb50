package main

import (
	"net"

	"golang.org/x/sys/unix"
)

// controlSocket ignores errors, since the peer may have closed the socket.
func controlSocket(socket net.Conn, setOption func(descriptor int) error) {
	if connection, isTCP := socket.(*net.TCPConn); isTCP {
		if raw, err := connection.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { exitOnError(setOption(int(descriptor))) })
		}
	}
}

// disableQuickAck sets TCP_QUICKACK to 0. The kernel resets the option, so it is set after every read.
func disableQuickAck(socket net.Conn) {
	controlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}

func setCongestionControl(socket net.Conn, algorithm string) {
	controlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	})
}
