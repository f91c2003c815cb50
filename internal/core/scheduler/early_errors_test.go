package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestItemsThatFailAtOnceKeepThePredictedCost(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	predictCost := func() time.Duration {
		request := c.enqueue(time.Second, 100<<10)
		cost := request.cost
		c.drain()
		return cost
	}
	costBefore := predictCost()
	c.failsAtOnce = true
	c.offer(100, 8*time.Second, time.Second)
	require.InEpsilon(t, costBefore, predictCost(), 0.1)
}
