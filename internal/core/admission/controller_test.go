package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
)

// Fifteen workers serve 1,000 requests/s.
const testWorkers, testCapacity = 15, 1000.0

func TestCellStateDecidesWhetherAGrantAdmits(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*testCell)
		expected string
	}{
		"free capacity":                 {func(*testCell) {}, ""},
		"full byte budget":              {func(c *testCell) { c.state.UnfinishedBytes = maxBudgetBytes }, pb.CodeOverloaded},
		"half of a small node's memory": {func(c *testCell) { c.state.UnfinishedBytes, c.state.MemoryBytes = 256<<20, 512<<20 }, pb.CodeOverloaded},
		"full disk":                     {func(c *testCell) { c.state.StorageFull = true }, pb.CodeStorageFull},
		"stage without a worker":        {func(c *testCell) { c.workers = 0 }, pb.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCell(newTestChain(0), testWorkers)
			test.change(c)
			c.run(2*time.Second, nil)
			require.Equal(t, test.expected, c.submit(0, Request{}))
		})
	}
}

func TestIdleFleetAdmitsABurstWhateverTheReservation(t *testing.T) {
	for _, reservedRate := range []float64{0, 1, 50, 900} {
		c := newTestCell(newTestChain(reservedRate, 50), testWorkers)
		c.run(time.Second, []float64{0, 20})
		c.run(250*time.Millisecond, []float64{10 * testCapacity}) // half of capacity times deadline
		c.run(5*time.Second, nil)
		require.Zero(t, c.refusedCounts[0], "refusals at a reserved rate of %g", reservedRate)
		c.expectGoodput(t, 2500)
	}
}

func TestLongerDeadlineOfARequestBuysALongerBacklog(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	require.Less(t, c.submitBurst(10_000, Request{}), 3000)
	require.Equal(t, 5000, c.submitBurst(5000, Request{Deadline: time.Minute}))
}

func TestGatewayWithAllTheTrafficGetsAllTheCapacity(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	for range 100 {
		c.submitBurst(2, Request{})
		c.run(DemandInterval, nil)
	}
	require.Equal(t, 2500, c.submitBurst(2500, Request{}))
}

func TestLargeDocumentDoesNotGetSmallOnesRefused(t *testing.T) {
	c := newTestCell(newTestChain(5), 6)
	c.run(time.Second, []float64{5})
	require.Empty(t, c.submit(0, Request{SizeBytes: 10e6}))
	require.Equal(t, 20, c.submitBurst(20, Request{}))
}

func TestColdModelRefusesNothingThatFits(t *testing.T) {
	c := newTestCell(newTestChain(0, 0), 2)
	c.state, c.gates[0].pool.model = State{}, State{}.Model
	c.run(time.Second, nil)
	require.Equal(t, 100, c.submitBurst(100, Request{}))
}

func TestOverloadIsRefusedEvenIfTheModelIsWrong(t *testing.T) {
	for _, slowdown := range []float64{0.5, 1, 2, 8} {
		chain := newTestChain(100)
		chain.Streams[0].DeadlineUs = 500_000
		c := newTestCell(chain, testWorkers)
		c.work = time.Duration(slowdown * float64(testWork))
		c.run(10*time.Second, []float64{3 * testCapacity})
		c.resetCounts()
		c.run(30*time.Second, []float64{3 * testCapacity})
		c.expectGoodput(t, 0.9*30*testCapacity/slowdown)
	}
}

func TestFloodsShareTheCapacityThatReservedTrafficLeaves(t *testing.T) {
	chain := newTestChain(200, 50, 150)
	for _, stream := range chain.Streams {
		stream.DeadlineUs = 500_000
	}
	c, rates := newTestCell(chain, testWorkers), []float64{200, 3000, 3000}
	c.run(15*time.Second, rates)
	require.Zero(t, c.refusedCounts[0]+c.lateCounts[0], "misses of the stream inside its reservation")
	c.resetCounts()
	c.run(10*time.Second, rates)
	require.InEpsilon(t, 8000, c.onTimeCounts[1]+c.onTimeCounts[2], 0.05)
	require.InDelta(t, 3, float64(c.onTimeCounts[2])/float64(c.onTimeCounts[1]), 1.2)
}

func TestMaxRateHoldsOverAllGateways(t *testing.T) {
	chain := newTestChain(0)
	chain.Streams[0].MaxRate = 100
	c := newTestCell(chain, testWorkers)
	c.run(time.Second, []float64{500})
	require.InEpsilon(t, 200, 500-c.refusedCounts[0], 0.05, "the bucket and one second of max_rate")
	c.resetCounts()
	c.run(10*time.Second, []float64{500})
	require.InEpsilon(t, 1000, c.onTimeCounts[0], 0.05)
	c.submitBurst(10, Request{})
	require.Equal(t, pb.CodeRateLimited, c.submit(0, Request{}))
}

func TestStuckStageStopsAdmissionUntilItRecovers(t *testing.T) {
	c := newTestCell(newTestChain(500), testWorkers)
	c.isStuck = true
	c.run(7*time.Second, []float64{10}) // too few requests for a long backlog
	queuedCount := len(c.queue)
	c.run(10*time.Second, []float64{500})
	require.Len(t, c.queue, queuedCount)
	c.isStuck = false
	c.run(4*time.Second, []float64{500})
	c.resetCounts()
	c.run(time.Second, []float64{500})
	require.Zero(t, c.refusedCounts[0])
}

func TestStageThatMovesCausesNoRefusals(t *testing.T) {
	chain := newTestChain(800)
	chain.Streams[0].DeadlineUs = 400_000
	c, rates := newTestCell(chain, testWorkers), []float64{800}
	c.run(time.Second, rates)
	c.isUnreported, c.workers = true, 0
	c.run(2*DemandInterval, rates)
	c.isUnreported = false
	for c.workers < testWorkers {
		c.workers += testWorkers / 3
		c.run(DemandInterval, rates)
	}
	c.run(time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

func TestSaturatedDispatcherCausesRefusalsInsteadOfLateResults(t *testing.T) {
	const transitRate = 5000
	chain := newTestChain(1000)
	chain.Streams[0].DeadlineUs = 300_000
	c := newTestCell(chain, 30*testWorkers)
	c.transitRate = transitRate
	c.run(time.Second, []float64{1000})
	c.run(5*time.Second, []float64{2 * transitRate})
	c.resetCounts()
	c.run(30*time.Second, []float64{2 * transitRate})
	c.expectGoodput(t, 0.8*30*transitRate)
}

func TestByteBudgetCountsOutputsBeforeTheyExist(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	c.state.MemoryBytes, c.outputBytes = 600<<20, 256<<10
	c.run(time.Second, []float64{100})
	c.isStuck = true
	c.run(time.Second, []float64{2000})
	require.InEpsilon(t, 100<<20, len(c.queue)*c.outputBytes, 0.05)
}

func TestReservationsMustFitTheFleet(t *testing.T) {
	c := newTestCell(newTestChain(100), testWorkers)
	c.run(time.Second, []float64{100})
	require.NoError(t, c.controller.CheckReservations(newTestChain(100, 800), listTestWorkers))
	require.ErrorContains(t, c.controller.CheckReservations(newTestChain(100, 1000), listTestWorkers), "add workers or lower reserved_rate")
}

func TestBacklogRefusesOnlyTheRoutesThroughItsStage(t *testing.T) {
	chain := newTestChain(0, 0)
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
	chain.Streams[0].Route = []string{"only"}
	costs, gate, controller := trainModel().Stage(0), newSingleGate(), NewController(chain, 1)
	state := State{Model: predictor.NewSnapshot(costs, costs), Load: scheduler.Load{Stages: []scheduler.StageLoad{
		{Workers: 1}, newQueuedLoad(1, 5*time.Second, quota.TierReserved, 6000, testItemCost),
	}}}
	gate.Reset(chain)
	gate.Install(time.Second, controller.Grant(time.Second, 0, gate.NextDemand(time.Second), state))
	expectVerdict(t, gate, time.Second, Request{Stream: 0, SizeBytes: 1000, Remaining: time.Second}, "")
	expectVerdict(t, gate, time.Second, Request{Stream: 1, SizeBytes: 1000, Remaining: time.Second}, pb.CodeOverloaded)
}
