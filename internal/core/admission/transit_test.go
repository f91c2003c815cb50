package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestDeadlineShorterThanHopsAndCommitsIsInfeasible(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	c.hopDelay = 200 * time.Millisecond
	c.run(3*time.Second, []float64{20})
	require.Equal(t, pb.CodeDeadlineInfeasible, c.submit(0, Request{Deadline: 200 * time.Millisecond}))
	require.Empty(t, c.submit(0, Request{Deadline: 300 * time.Millisecond}))

	c.hopDelay = 0
	c.run(200*time.Millisecond, []float64{20})
	require.Empty(t, c.submit(0, Request{Deadline: 200 * time.Millisecond}))
}

func TestOneDelayedBurstMakesNoDeadlineInfeasible(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	c.hopDelay = 2 * time.Second
	c.submitBurst(100, Request{})
	c.run(3*time.Second, nil)
	for range 3 {
		require.Empty(t, c.submit(0, Request{Deadline: 200 * time.Millisecond}))
		c.run(2*DemandInterval, nil)
	}
}
