package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

// startFirstFlood queues 200 documents of a new stream, beside a reserved one whose costs are known.
func startFirstFlood(t *testing.T, hiddenCost time.Duration) (c *testCell, flood []*testRequest) {
	stage := newTestStage(6)
	chain := newTestChain("", []testStage{stage})
	chain.Streams = []*pb.Stream{{Name: "web", DeadlineUs: 1e6, ReservedRate: 20}, {Name: "other", DeadlineUs: 5e6}}
	chain.Stages[0].TimeoutUs = time.Minute.Microseconds()
	c = newColdCell(t, chain, nil, stage)
	c.offer(15, 10*time.Second, time.Second)
	c.tier = TierSurplus
	for index := range 200 {
		flood = append(flood, c.enqueueOnStream(1, 5*time.Second, 100<<10))
		flood[index].hiddenCost = hiddenCost
	}
	c.tier = TierReserved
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
