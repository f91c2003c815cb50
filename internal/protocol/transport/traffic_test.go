package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/rawio"
)

func TestAcceptedLinkCountsEachMessageAndSegmentOnce(t *testing.T) {
	const exchangeCount = 20
	authority := mustSucceed(pki.NewAuthority())
	mux, dialer := startMux(t, authority, "127.0.0.1:0"), Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleWorker))}
	dialed := NewLink(mustSucceed(dialer.Dial(t.Context(), mux.Addr().String(), ChannelWorker)))
	defer dialed.Close()
	accepted := NewLink(mustSucceed(mux.Listener(ChannelWorker).Accept()))
	defer accepted.Close()
	for range exchangeCount {
		require.NoError(t, accepted.Write(&wire.ToWorker{IsPing: true}))
		require.NoError(t, dialed.Receive(&wire.ToWorker{}))
		require.NoError(t, dialed.Write(&wire.FromWorker{IsPingAnswer: true}))
		require.NoError(t, accepted.Receive(&wire.FromWorker{}))
	}
	traffic := mux.ListTraffic()[ChannelWorker]
	require.EqualValues(t, 2*exchangeCount, traffic.Messages.Load())

	accepted.socket.countSegments()
	accepted.socket.countSegments()
	segmentCount := traffic.Segments.Load()
	state, isKnown := rawio.ReadTCPState(accepted.socket.Conn)
	if !isKnown {
		t.Skip("the kernel has no segment counters")
	}
	require.GreaterOrEqual(t, segmentCount, int64(2*exchangeCount))
	require.LessOrEqual(t, segmentCount, int64(state.TotalSegmentCount))
}
