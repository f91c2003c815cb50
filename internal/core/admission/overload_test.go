package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClosedLoopThatFitsStopsBeingRefusedAfterABurst(t *testing.T) {
	const clientCount = 1000 // a second of work
	chain := newTestChain(0)
	chain.Streams[0].DeadlineUs = 2e6
	c := newTestCell(chain, testWorkers)
	runClients := func(duration time.Duration) {
		for range duration / DemandInterval {
			for client := range max(clientCount-len(c.queue)-len(c.transit), 0) {
				c.submit(client%len(c.gates), Request{})
			}
			c.run(DemandInterval, nil)
		}
	}
	runClients(2 * time.Second)
	require.Zero(t, c.refusedCounts[0])
	c.submitBurst(5000, Request{})
	runClients(30 * time.Second)
	c.resetCounts()
	runClients(5 * time.Second)
	require.Zero(t, c.refusedCounts[0])
}

func TestIdleStageAdmitsAFittingBurstAfterAnOverload(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	c.run(time.Second, []float64{20 * testCapacity})
	c.run(12*time.Second, []float64{10})
	c.resetCounts()
	c.run(250*time.Millisecond, []float64{12 * testCapacity})
	require.Zero(t, c.refusedCounts[0])
}

func TestIdleStageAdmitsABurstThatNeedsMostOfItsDeadline(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	c.run(250*time.Millisecond, []float64{17 * testCapacity}) // 85% of the deadline
	c.run(5*time.Second, nil)
	require.Equal(t, 4250, c.onTimeCounts[0])
}
