package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestHostThatDoesNotAnswerIsSentTheChainOnce(t *testing.T) {
	l, chainCount := startLeader("x"), 0
	l.greet(20, "busy")
	for end := l.now + time.Second; l.now < end; l.now += time.Millisecond {
		for _, send := range l.TakeOutput(l.now).Sends {
			if send.Link == 20 && len(send.Message.Probe.GetChain()) > 0 {
				chainCount++
			}
		}
	}
	require.Equal(t, 1, chainCount)
}

func TestHostKeepsTheChainOfALeaderThatItFollowsOnlyLater(t *testing.T) {
	const lowerTermLink LinkID = 3
	d, chain := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil), newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 9, Probe: &wire.Probe{}})
	chain.Version, chain.Streams[0].FailLate = 7, true
	encoded, err := proto.Marshal(chain)
	require.NoError(t, err)
	d.HandleMessage(d.now, lowerTermLink, &wire.DispatchMessage{Term: 2, Probe: &wire.Probe{Chain: encoded}})
	require.False(t, d.table.HasFailLate)
	d.now += heardTimeout
	d.HandleMessage(d.now, lowerTermLink, &wire.DispatchMessage{Term: 2, Probe: &wire.Probe{}})
	require.True(t, d.table.HasFailLate)
	var confirmedVersion uint64
	for _, send := range d.TakeOutput(d.now).Sends {
		confirmedVersion = max(confirmedVersion, send.Message.Status.GetChainVersion())
	}
	require.Equal(t, chain.Version, confirmedVersion)
}

func TestChainIsInEffectOnceEachHostHasItOrHasLostItsLease(t *testing.T) {
	for name, test := range map[string]struct {
		cutOff          func(l *testLeader, h *scriptedHost)
		isConfirmedSoon bool
	}{
		"no fault":    {func(*testLeader, *scriptedHost) {}, true},
		"packet loss": {func(_ *testLeader, h *scriptedHost) { h.isSilent = true }, false},
		"closed link": {func(l *testLeader, h *scriptedHost) { l.CloseLink(l.now, h.link) }, false},
	} {
		l := startLeader("x", "y")
		l.runFor(maxLeaseTime)
		test.cutOff(l, l.scripted["y"])
		chain := proto.CloneOf(l.table.Chain)
		chain.Version, chain.Stages[0].Held = chain.Version+1, true
		l.UpdateChain(chain)
		require.False(t, l.IsChainInEffect(l.now), name)
		for _, h := range l.scripted {
			h.status = proto.CloneOf(h.status)
			h.status.ChainVersion = chain.Version
		}
		l.runFor(idleProbeInterval)
		require.Equal(t, test.isConfirmedSoon, l.IsChainInEffect(l.now), name)
		l.runFor(leaseTimeout - idleProbeInterval)
		require.Equal(t, test.isConfirmedSoon, l.IsChainInEffect(l.now), name)
		l.runFor(2 * heardTimeout)
		require.True(t, l.IsChainInEffect(l.now), name)
	}
}
