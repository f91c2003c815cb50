package transport

import (
	"io"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/pki"
)

func TestOnlyCallersInOtherKnownZonesCountAsCrossZone(t *testing.T) {
	authority := mustSucceed(pki.NewAuthority())
	for zone, isCrossZone := range map[string]bool{"a": false, "": false, "b": true} {
		mux := mustSucceed(ListenAsNode(nil, "a", "127.0.0.1:0", mustSucceed(authority.Issue(pki.RoleLog)), slog.New(slog.DiscardHandler)))
		dialer := Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleGateway)), Zone: zone}
		caller := mustSucceed(dialer.Dial(t.Context(), mux.Addr().String(), ChannelGateway))
		callee := mustSucceed(mux.Listener(ChannelGateway).Accept())
		mustSucceed(callee.Write(make([]byte, 100)))
		mustSucceed(io.ReadFull(caller, make([]byte, 100)))
		traffic := mux.ListTraffic()[ChannelGateway]
		require.GreaterOrEqual(t, traffic.Bytes.Load(), int64(100))
		require.Equal(t, map[bool]int64{true: traffic.Bytes.Load()}[isCrossZone], traffic.CrossZoneBytes.Load(), zone)
		_, _, _ = caller.Close(), callee.Close(), mux.Close()
	}
}
