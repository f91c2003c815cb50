package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestHostNearHalfOfALimitReportsADelay(t *testing.T) {
	halfOfTheBytes := int(maxBytesPerSecond / 2 * LoadInterval.Seconds())
	for name, test := range map[string]struct {
		loopUtilization float64
		byteCount       int
		isDelayed       bool
	}{
		"a third of both":   {0.33, halfOfTheBytes * 2 / 3, false},
		"half of the loop":  {0.5, 0, true},
		"half of the bytes": {0, halfOfTheBytes, true},
	} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
		d.load.enqueuedByteCount = test.byteCount
		d.SetUtilization(test.loopUtilization, 0)
		congestion := time.Duration(d.describeLoad(d.now).Shards[0].CongestionUs) * time.Microsecond
		require.Equal(t, test.isDelayed, congestion > 2*time.Millisecond, "%s: %v", name, congestion)
	}
}

func TestHostReportsItsLastingSteal(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	reportSteal := func(sampleCount int) float32 {
		for range sampleCount {
			d.SetUtilization(0.2, 0)
			d.LimitLoad(0.2, 0.6)
		}
		d.answerProbe(d.now, d.getCell(0), &wire.Probe{})
		return d.pending.Sends[len(d.pending.Sends)-1].Message.Status.StealRatio
	}
	require.Less(t, reportSteal(1), float32(0.2))
	require.InDelta(t, 0.6, reportSteal(30), 0.001)
}

func TestLoopThatWaitsForACPUReportsOnlyItsCPUTimeAsLoad(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	for range 30 {
		d.SetUtilization(0.9, 0)
		d.LimitLoad(0.25, 0)
	}
	d.answerProbe(d.now, d.getCell(0), &wire.Probe{})
	require.InDelta(t, 0.25, d.pending.Sends[len(d.pending.Sends)-1].Message.Status.Load, 0.001)
}
