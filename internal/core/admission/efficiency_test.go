package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

func TestFloodIsOnTimeAtAStageThatIsSlowerThanPredicted(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	c.work, c.totals.Running = 2*testWork, testWorkers
	c.run(20*time.Second, []float64{1500})
	c.expectGoodput(t, 0.95*20*testWorkers/c.work.Seconds())
}

func TestEfficiencyRecoversWithoutAQueue(t *testing.T) {
	c, rates := newTightCell()
	c.totals.Running, c.isStuck = testWorkers, true
	c.run(300*time.Millisecond, rates)
	require.Less(t, c.controller.queues[0].getEffectiveWorkers(quota.TierSurplus, 0, 1), 0.6*testWorkers)
	c.isStuck = false
	c.run(500*time.Millisecond, rates)
	c.resetCounts()
	c.run(5*time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
	require.Greater(t, c.controller.queues[0].getEffectiveWorkers(quota.TierSurplus, 0, 1), 0.97*testWorkers)
}

func TestStageWithoutWorkersIsRefusedBeforeItIsUnavailable(t *testing.T) {
	c, rates := newTightCell()
	c.workers = 0
	c.run(60*time.Millisecond, rates)
	require.Zero(t, c.refusedCounts[0], "the workers may be rejoining")
	c.run(100*time.Millisecond, rates)
	require.Equal(t, pb.CodeOverloaded, c.submit(0, Request{}))
	c.workers = testWorkers
	c.run(200*time.Millisecond, rates)
	c.resetCounts()
	c.run(time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

func TestLossOfSomeWorkersCountsAtOnceForShortDeadlinesOnly(t *testing.T) {
	const remainingWorkers = testWorkers * 2 / 3
	for deadlineUs, expectedWorkers := range map[int64]int{300_000: remainingWorkers, 20e6: testWorkers} {
		chain := newTestChain(0)
		chain.Streams[0].DeadlineUs = deadlineUs
		c := newTestCell(chain, testWorkers)
		c.workers = remainingWorkers
		c.run(DemandInterval, nil)
		require.InEpsilon(t, newTestCell(chain, expectedWorkers).submitBurst(30_000, Request{}), c.submitBurst(30_000, Request{}), 0.03)
	}
}

func TestRandomCostsShortenTheBacklogOfASmallPoolOnly(t *testing.T) {
	computeShare := func(workers int, itemVariance float64) float64 {
		controller := newTestCell(newTestChain(0), workers).controller
		costs := &controller.capacity.stages[0]
		costs.itemVariance, costs.itemWork[0] = itemVariance, 0.1
		return controller.queues[0].computeUsableShare(costs, 0)
	}
	require.Greater(t, computeShare(2, 0), 0.85)
	require.Less(t, computeShare(2, 1), 0.75, "the sum of 100 exponential costs has a standard deviation of 10%")
	require.Greater(t, computeShare(200, 1), 0.85)
}

func TestEfficiencyDoesNotShrinkTheReservedAccount(t *testing.T) {
	getWorkers := func(lostShare float64, tier quota.Tier) float64 {
		c := newTestCell(newTestChain(100), testWorkers)
		c.controller.queues[0].lostShares[0] = lostShare
		c.run(DemandInterval, nil)
		return c.controller.queues[0].accounts[tier][0].workers
	}
	require.Equal(t, getWorkers(0, quota.TierReserved), getWorkers(0.6, quota.TierReserved))
	require.Less(t, getWorkers(0.6, quota.TierSurplus), getWorkers(0, quota.TierSurplus)/2)
}

func TestAddedClassDoesNotInheritAPauseFromATightClass(t *testing.T) {
	c, rates := newTightCell()
	c.totals.Running, c.isStuck = testWorkers, true
	c.run(300*time.Millisecond, rates)
	c.controller.Track(c.now, 0, c.now+time.Minute, 0, wire.AdmissionKind_ADMISSION_KIND_RESERVED)
	lostShares := c.controller.queues[0].lostShares
	require.Greater(t, lostShares[0], 0.4)
	require.Zero(t, lostShares[len(lostShares)-1])
}

// All workers take a request at the same moment, and each is predicted to need 500 ms.
func TestSynchronousWorkersLoseEfficiencyOnlyIfTheyAreSlow(t *testing.T) {
	const workerCount, itemCost = 8, 500 * time.Millisecond
	computeMaxLostShare := func(runTime time.Duration) (maxLostShare float64) {
		queue := stageQueue{lostShares: []float64{0}, accounts: [quota.TierCount]accountQueue{quota.TierSurplus: {{}}}}
		costs := stageCosts{maxBatch: 1, meanItemWork: itemCost.Seconds(), setupWork: []float64{0}, runTimes: []float64{itemCost.Seconds()}, slacks: []float64{4.5}}
		for now := time.Duration(0); now < 4*time.Second; now += DemandInterval {
			requestCount := workerCount + int(now/DemandInterval)
			queuedCount := requestCount - workerCount*int(1+now/runTime)
			queue.load = scheduler.StageLoad{
				Workers: workerCount, Running: workerCount, Requests: uint64(requestCount), ItemWork: time.Duration(requestCount) * itemCost,
				Queued: queuedCount, QueuedWork: time.Duration(queuedCount) * itemCost,
			}
			queue.updateEfficiency(DemandInterval.Seconds(), &costs)
			maxLostShare = max(maxLostShare, queue.lostShares[0])
		}
		return maxLostShare
	}
	require.Less(t, computeMaxLostShare(itemCost), 0.01)
	require.Greater(t, computeMaxLostShare(2*itemCost), 0.45)
}
