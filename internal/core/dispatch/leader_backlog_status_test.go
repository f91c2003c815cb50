package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// newRunningBacklog has 100 requests that are due in 30 s, and 100 that are due in an hour. It has had two outcomes a second for a minute.
func newRunningBacklog(t *testing.T) (m *splitModel, now time.Duration) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Streams[0].Class = pb.StreamClass_STREAM_CLASS_BACKGROUND
	m = newSplitModel(t, 1, chain)
	m.AddWaiting(0, 0, 200, 0)
	for ; now < time.Minute; now += 500 * time.Millisecond {
		r := &Request{Deadline: time.Hour}
		m.trackBackground(now, r)
		m.finishBackground(now, r, &wire.Item{})
	}
	m.SetWaitingGroups(0, []*wire.QueueGroup{{DueClockUs: (now + 30*time.Second).Microseconds(), Count: 100}, {DueClockUs: time.Hour.Microseconds(), Count: 100}})
	return m, now
}

func TestBacklogCountsTheRequestsThatWillBeLate(t *testing.T) {
	m, now := newRunningBacklog(t)
	require.InDelta(t, 40, m.DescribeBacklog(now, 0).LateCount, 3)
	require.EqualValues(t, 100, m.DescribeBacklog(now+time.Minute, 0).LateCount)
}

func TestHeldBacklogHasNoRateAndNoEstimate(t *testing.T) {
	m, now := newRunningBacklog(t)
	now += 2 * time.Second
	require.Positive(t, m.DescribeBacklog(now, 0).EstimatedRemainingUs)
	m.table.Chain.Stages[0].Held = true
	backlog := m.DescribeBacklog(now, 0)
	require.Zero(t, backlog.Rate)
	require.Zero(t, backlog.EstimatedRemainingUs)
}
