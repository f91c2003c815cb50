package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestLostHostIsMissingUntilItIsReplacedOrTheWindowEnds(t *testing.T) {
	l, hello := &Leader{}, &wire.HostHello{IsDedicated: true}
	countMissing := func(now time.Duration) uint32 {
		_, missingCount := l.CountDedicatedHosts(now)
		return missingCount
	}
	l.recordHostLoss(0, &host{HostHello: hello, status: &wire.HostStatus{IsLeaving: true}})
	l.recordHostLoss(0, &host{HostHello: &wire.HostHello{}})
	require.Zero(t, countMissing(0))
	for range 2 {
		l.recordHostLoss(0, &host{HostHello: hello})
	}
	l.recordHostReplacement(&host{HostHello: hello})
	require.EqualValues(t, 1, countMissing(time.Minute))
	require.Zero(t, countMissing(2*hostLossWindow))
}
