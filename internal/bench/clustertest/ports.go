package clustertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
)

// ReserveAddress returns a free loopback address that no other test or outgoing connection takes until the test ends.
func ReserveAddress(tb testing.TB) string {
	tb.Helper()
	ports := new(localcluster.PortSet)
	tb.Cleanup(ports.ReleaseAll)
	address, err := ports.ReserveAny()
	require.NoError(tb, err)
	return address
}

// PinAddresses keeps other clusters from choosing a running cluster's addresses until the test
// ends, so that the test can stop and restart it. It skips empty and already pinned addresses.
func PinAddresses(tb testing.TB, addresses ...string) {
	for _, address := range addresses {
		if pin, err := localcluster.PinAddress(address); err == nil {
			tb.Cleanup(func() { _ = pin.Close() })
		}
	}
}
