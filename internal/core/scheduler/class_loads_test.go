package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
)

func TestLoadDividesTheQueueByDeadlineAndTier(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(1))
	c.workers[0].slowdown = 20
	c.submitAll(300, time.Minute)
	c.tier = quota.TierSurplus
	c.submitAll(200, time.Hour)
	c.advance(2 * ExchangeInterval)
	load := c.scheduler.Load(c.now).Stages[0]
	require.Len(t, load.Classes, 2)
	require.InEpsilon(t, time.Minute, load.Classes[0].MaxDeadline, 0.125)
	require.EqualValues(t, load.Queued-200, load.Classes[0].Tiers[quota.TierReserved].Count)
	require.EqualValues(t, 200, load.Classes[1].Tiers[quota.TierSurplus].Count)
	require.Equal(t, load.QueuedWork, load.Classes[0].Tiers[quota.TierReserved].Work+load.Classes[1].Tiers[quota.TierSurplus].Work)

	summary, decoded := c.scheduler.Stage(0).Summarize(c.now), new(Summary)
	encoded, err := summary.MarshalBinary()
	require.NoError(t, err)
	require.NoError(t, decoded.UnmarshalBinary(encoded))
	require.Equal(t, summary.classes, decoded.classes)

	c.drain()
	c.advance(2 * ExchangeInterval)
	require.Empty(t, c.scheduler.Load(c.now).Stages[0].Classes)
}

func TestDelayedRequestIsReportedUnderItsSubmittedDeadline(t *testing.T) {
	stage := Stage{chain: &pb.Chain{Streams: []*pb.Stream{{DeadlineUs: time.Hour.Microseconds()}}}}
	for shorterDeadline, expected := range map[time.Duration]time.Duration{0: time.Hour, 30 * time.Second: 30 * time.Second} {
		request := Request{History: History{TotalTime: 5 * time.Second, ShorterDeadline: shorterDeadline}}
		require.InEpsilon(t, expected, stage.computeMaxDeadline(&request), 0.125)
	}
}
