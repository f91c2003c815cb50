package transport

import (
	"context"
	"net"
	"net/netip"
	"strings"
)

// ChooseListenAddress returns the address on which to listen for peers that dial
// advertised. That is every interface if the host is a name that this machine, unlike
// its peers, resolves to a loopback address, as Debian does with the machine's own name.
func ChooseListenAddress(advertised string) string {
	return chooseListenAddress(advertised, func(host string) []netip.Addr {
		addresses, _ := net.DefaultResolver.LookupNetIP(context.Background(), "ip", host) // Listen reports the error
		return addresses
	})
}

func chooseListenAddress(advertised string, resolve func(host string) []netip.Addr) string {
	host, port, err := net.SplitHostPort(advertised)
	name := "." + strings.ToLower(strings.TrimSuffix(host, "."))
	if _, notIP := netip.ParseAddr(host); err != nil || notIP == nil || strings.HasSuffix(name, ".localhost") {
		return advertised
	}
	for _, address := range resolve(host) {
		if address.IsLoopback() {
			return ":" + port
		}
	}
	return advertised
}
