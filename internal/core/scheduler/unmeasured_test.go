package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
)

// startFirstFlood queues 200 documents of a new stream, beside a reserved one whose costs are known.
func startFirstFlood(t *testing.T, hiddenCost time.Duration) (c *testCell, flood []*testRequest) {
	stage := newTestStage(6)
	chain := newTestChain("", []testStage{stage})
	chain.Streams = []*pb.Stream{{Name: "web", DeadlineUs: 1e6, ReservedRate: 20}, {Name: "other", DeadlineUs: 5e6}}
	chain.Stages[0].TimeoutUs = time.Minute.Microseconds()
	c = newColdCell(t, chain, nil, stage)
	c.offer(15, 10*time.Second, time.Second)
	c.tier = quota.TierSurplus
	for index := range 200 {
		flood = append(flood, c.enqueueOnStream(1, 5*time.Second, 100<<10))
		flood[index].hiddenCost = hiddenCost
	}
	c.tier = quota.TierReserved
	return c, flood
}

func TestCostlyDocumentsOfANewStreamLeaveReservedOnesOnTime(t *testing.T) {
	c, _ := startFirstFlood(t, 300*ms)
	reserved := c.offer(15, 10*time.Second, time.Second)
	c.drain()
	expectOnTime(t, reserved, 0.98)
}

func TestOrdinaryDocumentsOfANewStreamSoonShareFullBatches(t *testing.T) {
	c, flood := startFirstFlood(t, 0)
	c.advance(160 * ms) // a full batch takes 72 ms, and all of them singly 300 ms
	require.Equal(t, len(flood), countRequests(flood, (*testRequest).isOnTime))
}

func TestFirstBurstOfANewStreamIsOnTimeAtAStageWithALongSetup(t *testing.T) {
	stage := testStage{workers: 1, setup: 400 * ms, itemCost: 2 * ms, effect: effectNone}
	chain := newTestChain("", []testStage{stage})
	chain.Streams = []*pb.Stream{{Name: "web", DeadlineUs: 3e6, ReservedRate: 10}, {Name: "other", DeadlineUs: 2e6}}
	c := newColdCell(t, chain, nil, stage)
	c.offer(5, 30*time.Second, 3*time.Second)
	c.tier = quota.TierSurplus
	var burst []*testRequest
	for range 30 {
		burst = append(burst, c.enqueueOnStream(1, 2*time.Second, 100<<10))
	}
	c.drain()
	expectOnTime(t, burst, 1)
}

// runBurstAfterLoneRequests returns the requests of a burst at an at_most_once stage whose model has seen only batches of one.
func runBurstAfterLoneRequests(t *testing.T, setup, itemCost time.Duration, loneCount int, deadline time.Duration) []*testRequest {
	return runBurstOnStage(t, testStage{workers: 8, setup: setup, itemCost: itemCost, effect: effectAtMostOnce}, loneCount, 500, deadline)
}

func runBurstOnStage(t *testing.T, stage testStage, loneCount, burstCount int, deadline time.Duration) []*testRequest {
	c := newColdCell(t, newTestChain("", []testStage{stage}), nil, stage)
	for range loneCount {
		c.enqueue(deadline, 100<<10)
		c.advance(2 * (stage.setup + stage.itemCost))
	}
	for range burstCount {
		c.enqueue(deadline, 100<<10).History.TotalTime = deadline
	}
	c.drain()
	return c.requests[loneCount:]
}

func TestBurstAfterLoneRequestsIsSpreadOverTheWorkers(t *testing.T) {
	expectOnTime(t, runBurstOnStage(t, testStage{workers: 8, itemCost: 400 * ms, effect: effectNone}, 120, 40, 3*time.Second), 1)
	expectOnTime(t, runBurstOnStage(t, testStage{workers: 8, setup: 400 * ms, itemCost: ms, effect: effectNone}, 120, 500, 3*time.Second), 1)
}

func TestAtMostOnceBatchesWithALongSetupSoonReachTheirFullSize(t *testing.T) {
	expectOnTime(t, runBurstAfterLoneRequests(t, 400*ms, ms, 120, 3*time.Second), 1)
}

func TestAtMostOnceBatchesOfManyStreamsReachTheirFullSize(t *testing.T) {
	stage := testStage{workers: 2, setup: 1500 * ms, itemCost: ms, effect: effectAtMostOnce}
	c := newColdCell(t, newTestChain("", []testStage{stage}), nil, stage)
	for range 3000 {
		c.enqueueOnStream(c.random.IntN(40), 10*time.Minute, 100<<10).History.TotalTime = 10 * time.Minute
	}
	c.drain()
	if sizes := c.listBatchSizes(); sizes[len(sizes)/2] < 64 {
		t.Errorf("batch sizes = %v, expected a median of 64", sizes)
	}
}

func TestAtMostOnceBurstWithNoTimeForSmallBatchesIsOnTime(t *testing.T) {
	expectOnTime(t, runBurstAfterLoneRequests(t, 1500*ms, ms, 120, 10*time.Second), 1)
}

// newPreviewCell has four workers, which a reserved stream has used lightly for ten seconds.
func newPreviewCell(t *testing.T) *testCell {
	stage := newTestStage(4)
	chain := newTestChain("", []testStage{stage})
	chain.Streams = []*pb.Stream{{Name: "previews", DeadlineUs: 500_000, ReservedRate: 10}, {Name: "archive", DeadlineUs: time.Hour.Microseconds()}}
	chain.Stages[0].TimeoutUs = (5 * time.Minute).Microseconds()
	c := newColdCell(t, chain, nil, stage)
	c.offer(8, 10*time.Second, 500*ms)
	return c
}

func TestLongDocumentsOfUnknownCostLeaveAWorkerToReservedRequests(t *testing.T) {
	c := newPreviewCell(t)
	c.tier = quota.TierSurplus
	for range 4 {
		c.enqueueOnStream(1, time.Hour, 100<<10).hiddenCost = 26 * time.Second
		c.advance(500 * ms)
	}
	c.tier = quota.TierReserved
	previews := c.offer(8, 30*time.Second, 500*ms)
	c.drain()
	expectOnTime(t, previews, 1)
}

func TestDocumentsOfUnknownCostAreSpreadOverIdleWorkers(t *testing.T) {
	for _, tier := range []quota.Tier{quota.TierReserved, quota.TierSurplus} {
		c := newPreviewCell(t)
		c.tier = tier
		var pages []*testRequest
		for index := range 16 {
			pages = append(pages, c.enqueueOnStream(1, 15*time.Second, 100<<10))
			pages[index].hiddenCost = 2 * time.Second
		}
		c.drain()
		expectOnTime(t, pages, 1)
	}
}

func TestThousandsOfSmallStreamsShareBatches(t *testing.T) {
	for _, tier := range []quota.Tier{quota.TierReserved, quota.TierSurplus} {
		c := newPreviewCell(t)
		var requests []*testRequest
		for index := range 6000 {
			c.tier = tier
			requests = append(requests, c.enqueueOnStream(2+index%3000, 2*time.Second, 100<<10))
			c.tier = quota.TierReserved
			c.enqueue(500*ms, 100<<10)
			c.advance(ms)
		}
		c.drain()
		expectOnTime(t, requests, 1)
	}
}

func TestFirstRequestOfAReservedStreamDoesNotWaitForLongDocuments(t *testing.T) {
	c := newPreviewCell(t)
	c.tier = quota.TierSurplus
	for range 4 {
		c.enqueueOnStream(1, time.Hour, 100<<10).hiddenCost = 26 * time.Second
	}
	c.advance(time.Second)
	c.tier = quota.TierReserved
	first := c.enqueueOnStream(2, 5*time.Second, 100<<10)
	c.drain()
	require.True(t, first.isOnTime())
}
