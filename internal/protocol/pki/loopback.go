package pki

import "net"

// IsLoopbackHost reports whether host names this machine, and so may be reached
// without TLS. It resolves no name, since the answer could change before the dial.
func IsLoopbackHost(host string) bool {
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
