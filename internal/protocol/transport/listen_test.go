package transport

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAHostNameThatResolvesToLoopbackListensOnEveryInterface(t *testing.T) {
	hosts := map[string][]netip.Addr{
		"debian": {netip.MustParseAddr("127.0.1.1")}, "localhost": {netip.MustParseAddr("127.0.0.1")},
		"log.localhost": {netip.MustParseAddr("::1")}, "log.example": {netip.MustParseAddr("192.0.2.1")},
	}
	for advertised, expected := range map[string]string{
		"debian:7400": ":7400", "localhost:7400": "localhost:7400", "log.localhost:7400": "log.localhost:7400",
		"log.example:7400": "log.example:7400", "127.0.1.1:7400": "127.0.1.1:7400", "unknown:7400": "unknown:7400", "no-port": "no-port",
	} {
		require.Equal(t, expected, chooseListenAddress(advertised, func(host string) []netip.Addr { return hosts[host] }))
	}
}
