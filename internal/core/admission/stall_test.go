package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
)

// The scheduler keeps long requests off the spare worker, so they wait for the running ones.
func TestQueueBesideASpareWorkerIsAStall(t *testing.T) {
	for runningCount := range 5 {
		var queue stageQueue
		for _, now := range []time.Duration{0, time.Minute} {
			queue.observeLoad(now, scheduler.StageLoad{Workers: 4, Running: runningCount, Queued: 2})
		}
		require.Positive(t, queue.getStallTime(time.Minute, 1), "runningCount = %d", runningCount)
	}
}

// The scheduler never keeps a reserved request of the tightest class off the spare worker.
func TestStallBesideASpareWorkerSparesOnlyTheTightestReservedRequests(t *testing.T) {
	model := trainModel()
	for runningCount, isAdmitted := range map[int]bool{3: true, 4: false} {
		chain := newTestChain(20, 0, 20, 0)
		chain.Streams[0].DeadlineUs, chain.Streams[1].DeadlineUs, chain.Streams[3].DeadlineUs = 1e6, 1e6, 600e6
		gate, controller, now := newSingleGate(), NewController(chain, 1), time.Second
		load := newQueuedLoad(4, 10*time.Minute, quota.TierSurplus, 2, testItemCost)
		load.Running = runningCount
		gate.Reset(chain)
		for ; now < 10*time.Second; now += DemandInterval {
			gate.Install(now, controller.Grant(now, 0, gate.NextDemand(now), State{Model: model, Load: scheduler.Load{Stages: []scheduler.StageLoad{load}}}))
		}
		for stream := range 3 {
			_, refusal := gate.Admit(now, Request{Stream: stream, SizeBytes: 1000, Remaining: time.Second})
			require.Equal(t, isAdmitted && stream == 0, refusal.Code == "", "stream %d with %d running", stream, runningCount)
		}
	}
}

func TestStallBesideASpareWorkerCountsAMinDeadlineOnlyInUse(t *testing.T) {
	model := trainModel()
	for _, isMinDeadlineUsed := range []bool{false, true} {
		chain := newTestChain(20, 0)
		chain.Streams[0].DeadlineUs, chain.Streams[0].MinDeadlineUs, chain.Streams[1].DeadlineUs = 2e6, 500e3, 600e6
		gate, controller, now := newSingleGate(), NewController(chain, 1), time.Second
		load := newQueuedLoad(4, 10*time.Minute, quota.TierSurplus, 2, testItemCost)
		load.Running = 3
		gate.Reset(chain)
		for ; now < 10*time.Second; now += DemandInterval {
			gate.Install(now, controller.Grant(now, 0, gate.NextDemand(now), State{Model: model, Load: scheduler.Load{Stages: []scheduler.StageLoad{load}}}))
			if isMinDeadlineUsed && now%time.Second < DemandInterval {
				_, refusal := gate.Admit(now, Request{SizeBytes: 1000, Remaining: 500 * time.Millisecond, Deadline: 500 * time.Millisecond})
				require.Empty(t, refusal.Code)
			}
		}
		_, refusal := gate.Admit(now, Request{SizeBytes: 1000, Remaining: 2 * time.Second})
		require.Equal(t, isMinDeadlineUsed, refusal.Code != "")
	}
}

// newBusyCell has a reserved stream with a deadline of 250 ms, which has used 80% of 60 workers for three seconds.
func newBusyCell() (c *testCell, rates []float64) {
	chain := newTestChain(3200)
	chain.Streams[0].DeadlineUs = 250_000
	c, rates = newTestCell(chain, 4*testWorkers), []float64{3200}
	c.hiddenDelay = 150 * time.Millisecond
	c.run(3*time.Second, rates)
	return c, rates
}

func TestRepeatedPartialStallsStartNoQuota(t *testing.T) {
	c, rates := newBusyCell()
	for range 8 {
		c.work = 5 * testWork
		c.run(200*time.Millisecond, rates)
		c.work = testWork
		c.run(time.Second, rates)
		require.Empty(t, c.controller.ListQuotas())
	}
	require.Greater(t, c.lateCounts[0], 1000)
}

func TestMissesCountAgainWhileASlowdownLasts(t *testing.T) {
	c, rates := newBusyCell()
	require.False(t, c.controller.isAffectedBySlowdown(c.now))
	c.work = 3 * testWork
	c.run(500*time.Millisecond, rates)
	require.True(t, c.controller.isAffectedBySlowdown(c.now))
	c.run(2500*time.Millisecond, rates)
	require.False(t, c.controller.isAffectedBySlowdown(c.now))
}

// Each request takes 15 ms in a full batch, so one worker serves 133 in a deadline.
func TestWorkersWhoseBatchesOutlastADeadlineDoNotCountForIt(t *testing.T) {
	countAdmittedBeside := func(remaining time.Duration) int {
		chain := newTestChain(1000, 0)
		chain.Streams[0].DeadlineUs, chain.Streams[1].DeadlineUs = 2e6, 600e6
		c := newTestCell(chain, 4)
		c.totals.Slots, c.totals.Running = 4, 3
		for range 3 {
			c.totals.Busy.Add(remaining)
		}
		c.run(time.Second, nil)
		return c.submitBurst(1000, Request{})
	}
	require.InEpsilon(t, countAdmittedBeside(time.Second)/4, countAdmittedBeside(20*time.Second), 0.1)
}
