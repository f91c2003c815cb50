package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestClockBoundIgnoresDelayedSamplesAndFollowsAStoppedClock(t *testing.T) {
	const offset, tolerance = time.Hour, float64(time.Millisecond)
	bound := clockBound{sample: offset}
	bound.observeSample(time.Second, offset+100*time.Millisecond)
	require.InDelta(t, offset+2*time.Second, bound.convertTime(2*time.Second), tolerance)
	require.Less(t, bound.convertTime(time.Hour), offset+time.Hour-700*time.Millisecond, "the peer's clock may be slower")

	bound.observeSample(5*time.Second, offset+time.Second)
	require.InDelta(t, offset+2*time.Second, bound.convertTime(6*time.Second), tolerance)
}

func TestExpiryIsOnTheClockOfTheWorkerAlsoAfterALongIdleTime(t *testing.T) {
	const offset, idleTime = time.Hour, time.Minute
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Streams[0].FailLate = true
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	d.workerClockOffset = offset
	d.runWithProbes(idleTime)
	deadline := d.now + time.Second
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: deadline.Microseconds()}})
	d.runFor(10 * time.Millisecond)
	require.False(t, d.batches[0].HasExpired(0, offset+deadline-3*time.Millisecond))
	require.True(t, d.batches[0].HasExpired(0, offset+deadline))
}

func TestItemThatAWorkerReturnsBeforeItsExpiryRunsAgain(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Streams[0].FailLate = true
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	d.sendItem(t, &wire.Item{Route: []uint32{0}})
	d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_UNSTARTED)
	require.Empty(t, d.reports)
	require.Len(t, d.batches, 2)
}

func TestDelayedProbeOfANewLeaderDoesNotPostponeAnExpiry(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Streams[0].FailLate = true
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	d.runWithProbes(time.Second)
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 2, Probe: &wire.Probe{ClockUs: 100_000}})
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: 500_000}})
	d.runFor(10 * time.Millisecond)
	require.True(t, d.batches[0].HasExpired(0, time.Second))
}
