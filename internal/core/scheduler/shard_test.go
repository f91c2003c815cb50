package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestSlowNetworkWidensTheRangeOfSlackThatIsAtRisk(t *testing.T) {
	const cellCount = 4
	for name, test := range map[string]struct {
		roundTrip, minRoundTrip, slack time.Duration
		isAtRisk                       bool
	}{
		"a slow network and a tight request":   {2 * ms, ms, 55 * ms, true},
		"a slow network and a loose request":   {2 * ms, ms, 100 * ms, false},
		"a slow network and a late request":    {2 * ms, ms, -15 * ms, false},
		"a busy machine and a tight request":   {2 * ms, ms / 10, 15 * ms, false},
		"a busy machine and an urgent request": {2 * ms, ms / 10, 5 * ms, true},
	} {
		t.Run(name, func(t *testing.T) {
			stage := NewStage(&pb.Chain{Stages: []*pb.Stage{{Name: "a", MaxBatch: 1}}, Streams: []*pb.Stream{{Name: "team"}}}, 0, nil)
			stage.medianLatency = newMovingMedian(test.roundTrip)
			request := &Request{History: History{ResultSlack: test.slack}}
			require.Equal(t, test.isAtRisk, stage.IsAtRisk(request, cellCount, test.minRoundTrip))
		})
	}
}

func TestSharedNeedIncludesTheWorkersThatAreKeptReady(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(100))
	c.latency = 3 * ms
	stage := c.scheduler.Stage(0)
	computeExtraNeed := func() float64 { return stage.EstimateSharedNeed(c.now) - stage.estimateArrivalRate(c.now) }
	c.offer(10000, 2*time.Second, 30*ms)
	require.InDelta(t, 0, computeExtraNeed(), 0.3, "without looser batches")

	c.submitAll(64, time.Minute)
	c.offer(10000, 100*ms, 30*ms)
	readyCount := stage.pools[0].computeMinReadyWorkers()
	require.Greater(t, readyCount, 1.0)
	require.InDelta(t, readyCount, computeExtraNeed(), 0.3, "beside looser batches")
}
