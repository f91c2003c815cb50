package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// advanceGate exchanges credit for duration, while the only stage reports queuedCount surplus requests with a deadline of ten minutes.
func advanceGate(c *testCell, duration time.Duration, queuedCount int) {
	for end := c.now + duration; c.now < end; {
		c.now += DemandInterval
		c.totals.CompletedItems++
		c.state.Load.Stages = []scheduler.StageLoad{newQueuedLoad(c.workers, 10*time.Minute, quota.TierSurplus, queuedCount, testItemCost)}
		c.state.Load.Stages[0].CompletedItems = c.totals.CompletedItems
		c.gates[0].Install(c.now, c.controller.Grant(c.now, 0, c.gates[0].NextDemand(c.now), c.state))
	}
}

func TestRecoveredBacklogOfALooseStreamDoesNotBlockATightOne(t *testing.T) {
	const queuedCount = 60 * testCapacity
	chain := newTestChain(0, 0)
	chain.Streams[0].DeadlineUs, chain.Streams[1].DeadlineUs = 500_000, 600e6
	c := newTestCell(chain, testWorkers)
	c.controller = NewController(chain, 1)
	for range int(queuedCount) {
		c.controller.Track(c.now, 1, c.now+9*time.Minute, 0, wire.AdmissionKind_ADMISSION_KIND_RESERVED)
	}
	advanceGate(c, DemandInterval, 0)
	require.Empty(t, c.submit(0, Request{}))
	advanceGate(c, 100*time.Millisecond, queuedCount)
	require.Empty(t, c.submit(0, Request{}))
}

func TestBacklogOfLongDeadlinesDoesNotBlockTheStreamsOwnDeadline(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	for index := range 30 {
		require.Equal(t, 1000, c.submitBurst(1000, Request{Deadline: 10 * time.Minute}))
		advanceGate(c, DemandInterval, 1000*(index+1))
	}
	require.Empty(t, c.submit(0, Request{}))

	c.run(time.Minute, nil)
	require.Len(t, c.controller.capacity.deadlinesUs, 1, "classes after the backlog has drained")
}
