package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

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

// The stage serves 1,000 requests/s, and each call has 10 s of work.
func TestBulkCallWithItsOwnDeadlineIsBookedInItsOwnClass(t *testing.T) {
	for name, test := range map[string]struct {
		deadline      time.Duration
		expectedCount int
	}{
		"below the stream's deadline":  {50 * time.Second, 10_000},
		"above the stream's deadline":  {time.Hour, 10_000},
		"too short for the whole call": {5 * time.Second, 4500},
	} {
		t.Run(name, func(t *testing.T) {
			chain := newTestChain(0, 0)
			chain.Streams[0].DeadlineUs, chain.Streams[0].MinDeadlineUs, chain.Streams[1].DeadlineUs = 60e6, 1e6, 1e6
			if test.deadline > time.Minute {
				chain.Streams[0].DeadlineUs = 1e6
			}
			c := newTestCell(chain, testWorkers)
			c.run(2*time.Second, []float64{10, 10})
			for index := range 10_000 {
				c.submit(index%2, Request{Deadline: test.deadline})
			}
			require.InEpsilon(t, test.expectedCount, 10_000-c.refusedCounts[0], 0.1)
			for index := 0; c.refusedCounts[0] == 0 && index < 50; index++ {
				require.Empty(t, c.submit(0, Request{Stream: 1}), "a request that overtakes the call")
				c.run(DemandInterval, nil)
			}
		})
	}
}

func TestClassBetweenTheLimitsOfAStreamLastsAsLongAsItsRequests(t *testing.T) {
	chain := newTestChain(0)
	chain.Streams[0].DeadlineUs, chain.Streams[0].MinDeadlineUs = 60e6, 1e6
	c := newTestCell(chain, testWorkers)
	for range 100 {
		c.submitBurst(400, Request{Deadline: 50 * time.Second})
		c.run(DemandInterval, nil)
	}
	require.Greater(t, len(c.queue), 15_000)
	c.run(30*time.Second, nil)
	require.Len(t, c.controller.capacity.deadlinesUs, 3)
	c.run(time.Minute, nil)
	require.Len(t, c.controller.capacity.deadlinesUs, 2)
	c.expectGoodput(t, 17_000)
}

func TestRecoveredBacklogWithAShorterDeadlineCountsInItsOwnClass(t *testing.T) {
	chain := newTestChain(0)
	chain.Streams[0].DeadlineUs, chain.Streams[0].MinDeadlineUs = 36_000e6, 1e6
	c := newTestCell(chain, testWorkers)
	c.controller = NewController(chain, 1)
	require.False(t, c.controller.KeepShorterClass(c.now, 0, 10*time.Hour, c.now+time.Minute))
	require.True(t, c.controller.KeepShorterClass(c.now, 0, 10*time.Minute, c.now+9*time.Minute))
	advanceGate(c, 2*addedClassTimeout, 0)
	advanceGate(c, 100*time.Millisecond, 300*testCapacity)
	require.Empty(t, c.submit(0, Request{Deadline: time.Second}))
	require.Positive(t, c.controller.queues[0].accounts[quota.TierSurplus][1].measured)
}

func TestBacklogKeepsItsClassWhenItsStreamsDeadlineChanges(t *testing.T) {
	for _, deadlineUs := range []int64{1200e6, 2e6} {
		chain := newTestChain(0, 0)
		chain.Streams[0].DeadlineUs, chain.Streams[1].DeadlineUs = 500_000, 600e6
		c := newTestCell(chain, testWorkers)
		advanceGate(c, time.Second, 60*testCapacity)
		chain = proto.CloneOf(chain)
		chain.Streams[1].DeadlineUs = deadlineUs
		c.controller.UpdateChain(chain)
		c.gates[0].UpdateChain(chain)
		advanceGate(c, time.Minute, 60*testCapacity)
		require.Empty(t, c.submit(0, Request{}), "with a deadline of %d µs", deadlineUs)
		advanceGate(c, 10*time.Minute, 0)
		require.Len(t, c.controller.capacity.deadlinesUs, 2, "classes after the backlog is due")
	}
}
