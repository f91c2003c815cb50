package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestHostStartsNoRequestOfACellWhoseDiskIsExhausted(t *testing.T) {
	for _, effect := range []pb.EffectMode{pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE} {
		d := startIdleDispatcher(t, newTestChain(effect), &wire.WorkerHello{Stage: "a"})
		for _, isExhausted := range []bool{true, false} {
			d.receiveProbe(&wire.Probe{IsDiskExhausted: isExhausted})
			d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
			d.runFor(10 * time.Millisecond)
			require.Equal(t, isExhausted, len(d.batches)+len(d.reports) == 0, effect)
			require.Equal(t, isExhausted, d.stages[0].items.Len() == 0, effect)
		}
	}
}

func TestLeaderSendsRequestsAgainOnceTheDiskHasRoom(t *testing.T) {
	l := startLeader("x")
	waiting, cancelled := &Request{ID: RequestID{1, 1}, Route: []uint32{0}}, &Request{ID: RequestID{1, 2}, Route: []uint32{0}}
	l.Recover(l.now, waiting)
	l.Recover(l.now, cancelled)
	l.SetDiskExhausted(true)
	l.Cancel(cancelled)
	require.Equal(t, pb.CodeCancelled, l.runWithEmptyInventories(2*time.Second))
	require.Empty(t, l.scripted["x"].items)
	l.SetDiskExhausted(false)
	l.runWithEmptyInventories(2 * time.Second)
	require.NotEmpty(t, l.scripted["x"].items)
}
