package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestStoppingHostRepeatsABatchOnlyIfItsWorkerIsSilent(t *testing.T) {
	for _, answersPings := range []bool{true, false} {
		d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE), newHello("a", ""))
		d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
		d.runFor(10 * time.Millisecond)
		d.areWorkersSilent = !answersPings
		d.Leave(d.now)
		d.runWithProbes(2 * time.Second)
		require.Equal(t, answersPings, len(d.stages) > 0, "the host has the batch")
	}
}

func TestStoppingHostWithoutALeaderWaitsForItsAtMostOnceBatch(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, nil)
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{
		Term: 1, CommittedSequence: 1, Verdicts: []*wire.IntentVerdict{{Nonce: 2, Term: 1, Sequence: 1, IsGranted: true}},
	})
	d.Leave(d.now)
	d.runFor(2 * leaseTimeout)
	require.False(t, d.IsDrained(d.now), "a leader may be elected before the batch ends")
	d.receiveProbe(&wire.Probe{})
	d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_SUCCEEDED)
	require.NotNil(t, d.findReport(wire.ItemKind_ITEM_KIND_COMPLETION))
}

func TestShortSilenceOfAWorkerCausesNoCopyOfARequestWithAFailedAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*testDispatcher)
		duration    time.Duration
	}{
		"the host stops":         {func(d *testDispatcher) { d.Leave(d.now) }, 3 * time.Second},
		"another shard is ahead": {func(d *testDispatcher) { d.receiveProbe(&wire.Probe{Roster: newTestRoster("y")}) }, 550 * time.Millisecond},
	} {
		for failedAttempts := range uint32(2) {
			const peerLink LinkID = 9
			d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE), newHello("a", ""))
			d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, Retry: &wire.Retry{FailedAttempts: failedAttempts}}})
			d.areWorkersSilent = true
			d.AddPeerLink(peerLink, "y")
			d.receiveProbe(&wire.Probe{Roster: newTestRoster("x", "y")})
			d.runFor(10 * time.Millisecond)
			for test.injectFault(d); d.now < test.duration; d.runWithProbes(time.Millisecond) {
				d.HandleMessage(d.now, peerLink, &wire.DispatchMessage{Answer: &wire.HostLoad{}})
			}
			require.Equal(t, failedAttempts == 0, d.findReport(wire.ItemKind_ITEM_KIND_WORK) != nil, name)
		}
	}
}

// Items that were under way at a move arrive after the workers have left. Later ones may come from a host with another roster, which could return them.
func TestFormerShardWithoutWorkersPassesItemsOnAtOnceOnlyJustAfterTheMove(t *testing.T) {
	const peerLink LinkID = 9
	for sinceMove, isPassedOn := range map[time.Duration]bool{20 * time.Millisecond: true, handoverDelay + 20*time.Millisecond: false} {
		d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE), newHello("a", ""))
		runWithPeer := func(duration time.Duration) {
			for end := d.now + duration; d.now < end; d.runWithProbes(time.Millisecond) {
				d.HandleMessage(d.now, peerLink, &wire.DispatchMessage{Answer: &wire.HostLoad{}})
			}
		}
		d.runFor(10 * time.Millisecond)
		d.AddPeerLink(peerLink, "y")
		d.receiveProbe(&wire.Probe{Roster: newTestRoster("y"), Assignment: &wire.Assignment{}})
		d.CloseLink(d.now, testWorkerLink)
		d.HandleWorkerMessage(d.now, testWorkerLink+1, &wire.FromWorker{Hello: newHello("a", "")}) // it has a link, and joins elsewhere
		runWithPeer(sinceMove)
		d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
		runWithPeer(10 * time.Millisecond)
		require.Equal(t, isPassedOn, d.findReport(wire.ItemKind_ITEM_KIND_WORK) != nil, "%v after the move", sinceMove)
	}
}
