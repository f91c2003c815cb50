package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

func TestFloodDoesNotGetReservedRequestsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		memoryBytes  uint64
		payloadBytes int
	}{
		"workers":        {0, 0},
		"memory":         {60 << 20, 8 << 10},
		"payload window": {0, 256 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCell(newTestChain(10, 10), testWorkers)
			c.state.MemoryBytes = test.memoryBytes
			var admittedCount int
			for range 10 {
				c.state.UnfinishedBytes = int64(test.payloadBytes * (len(c.queue) + len(c.transit)))
				c.run(DemandInterval, nil)
				admittedCount = c.submitBurst(5000, Request{Stream: 1, PayloadBytes: test.payloadBytes})
			}
			require.Less(t, admittedCount, 100, "admitted requests of the flood")
			require.Equal(t, 5, c.submitBurst(5, Request{Stream: 0, PayloadBytes: test.payloadBytes}))
		})
	}
}

func TestReservationsInUseShrinkInProportion(t *testing.T) {
	chain := newTestChain(500, 1500, 5000)
	for _, stream := range chain.Streams {
		stream.DeadlineUs = 500_000
	}
	c, rates := newTestCell(chain, testWorkers), []float64{2000, 2000}
	c.run(5*time.Second, []float64{500, 400})
	require.Zero(t, c.controller.GetReservationShortfall(0), "unused reservations need no workers")
	c.run(10*time.Second, rates)
	c.resetCounts()
	c.run(10*time.Second, rates)
	require.InDelta(t, 0.5, c.controller.GetReservationShortfall(0), 0.05)
	require.InEpsilon(t, 2500, c.onTimeCounts[0], 0.1)
	require.InEpsilon(t, 7500, c.onTimeCounts[1], 0.1)
}

func TestOnTimeProbeOverrulesAPessimisticModelUntilOneIsLate(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	countRefusals := func(duration time.Duration) int {
		c.resetCounts()
		for range duration / DemandInterval {
			c.submit(0, Request{SizeBytes: 10e6, Deadline: 400 * time.Millisecond})
			c.run(DemandInterval, nil)
		}
		return c.refusedCounts[0]
	}
	require.Positive(t, countRefusals(2*time.Second))
	require.Zero(t, countRefusals(2*time.Second))
	c.transitRate = 2
	countRefusals(2 * time.Second)
	require.False(t, c.controller.streams[0].isModelPessimistic)
}

func TestLatenessRaisesACorrectionOnlyBehindABacklog(t *testing.T) {
	computeLevel := func(fill float64) float64 {
		var c correction
		for range 100 {
			c.recordOutcome(c.takeSample(fill), true, false)
			c.update(0.1)
		}
		return c.level
	}
	require.Less(t, computeLevel(0.02), 0.1)
	require.Greater(t, computeLevel(0.8), 1.0)
}

func TestOverloadIsReportedOnlyWhileManyRequestsAreRefused(t *testing.T) {
	chain := newTestChain(0)
	chain.Streams[0].DeadlineUs = 500_000
	c := newTestCell(chain, testWorkers)
	for c.submit(0, Request{}) == "" {
		c.submit(1, Request{})
	}
	c.run(DemandInterval, nil)
	require.Zero(t, c.controller.ListOverloadedStages(), "after one refusal")
	c.run(time.Second, []float64{3000})
	require.EqualValues(t, 1, c.controller.ListOverloadedStages(), "during a flood")
	c.run(2*time.Second, []float64{500})
	require.Zero(t, c.controller.ListOverloadedStages(), "after the flood")
}

func TestPauseRaisesNoCorrection(t *testing.T) {
	chain := newTestChain(0)
	chain.Streams[0].DeadlineUs = 500_000
	c, rates := newTestCell(chain, testWorkers), []float64{900}
	c.run(3*time.Second, rates)
	c.isStuck = true
	c.run(700*time.Millisecond, rates)
	c.isStuck = false
	c.run(time.Second, rates)
	require.Positive(t, c.lateCounts[0])
	require.Zero(t, c.controller.streams[0].corrections[quota.TierSurplus].level)
}

func TestRefusedFloodClaimsNoMoreThanItsReservation(t *testing.T) {
	c := newTestCell(newTestChain(10), testWorkers)
	c.state.UnfinishedBytes = maxBudgetBytes
	c.run(DemandInterval, nil)
	require.Zero(t, c.submitBurst(1000, Request{}))
	c.state.UnfinishedBytes = 0
	c.run(DemandInterval, nil)
	require.Equal(t, 100, c.submitBurst(100, Request{}))
	// The gateway's share of the bucket of 54 requests has risen from a half.
	require.NotEqual(t, quota.TierReserved, SelectTier(c.transit[30].ticket.kind))
}

func TestMissesLowerOnlyTheQuotaOfTheStageWithTheQueue(t *testing.T) {
	chain := newTestChain(100)
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
	controller := NewController(chain, 1)
	state := newTwoStageState(1, newQueuedLoad(1, 5*time.Second, quota.TierReserved, 1000, testItemCost))
	var grant *wire.Grant
	for now := time.Second; now < time.Minute; now += DemandInterval {
		state.Load.Stages[1].CompletedItems++
		grant = controller.Grant(now, 0, &wire.Demand{NeedsTables: true}, state)
		controller.Release(now, 6*time.Second, 5*time.Second, controller.Track(now-6*time.Second, 0, now-time.Second, 0, wire.AdmissionKind_ADMISSION_KIND_RESERVED))
	}
	require.Len(t, grant.StageQuotas, 1)
	require.EqualValues(t, 1, grant.StageQuotas[0].Stage)
}

func TestOnlyAWaitThatExplainsTheLatenessIsAMiss(t *testing.T) {
	var counts outcomeCounts
	counts.record(-time.Second, 2*time.Second, 0)
	counts.record(3*time.Second, 2*time.Second, 0)
	counts.record(time.Second, 2*time.Second, time.Second)
	counts.record(time.Second, 0, time.Second)
	require.Equal(t, outcomeCounts{requests: 4, stageMisses: 1, platformMisses: 1}, counts)
}
