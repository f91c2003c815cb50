package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoweredMaxRateAppliesAtOnce(t *testing.T) {
	chain := newTestChain(0)
	chain.Streams[0].MaxRate = 800
	c := newTestCell(chain, testWorkers)
	c.run(3*time.Second, []float64{3000})
	chain.Streams[0].MaxRate = 2
	c.run(time.Second, nil)
	c.resetCounts()
	c.run(10*time.Second, []float64{10})
	require.InDelta(t, 80, c.refusedCounts[0], 4)
}

func TestMaxRateAdmitsOneSecondOfRequestsTogether(t *testing.T) {
	chain := newTestChain(0)
	chain.Streams[0].MaxRate = 100
	c := newTestCell(chain, testWorkers)
	for range 5 {
		require.Equal(t, 40, c.submitBurst(40, Request{}))
		c.run(time.Second, nil)
	}
}
