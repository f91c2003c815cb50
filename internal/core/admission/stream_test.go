package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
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

func TestRareVisitsToASkippedStageKeepTheReservation(t *testing.T) {
	chain := newTestChain(100)
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
	gate, controller, now := newSingleGate(), NewController(chain, 1), time.Second
	gate.Reset(chain)
	for _, visitPeriod := range []int{0, 50} {
		state := newTwoStageState(visitPeriod, scheduler.StageLoad{Workers: 2})
		state.Load.Stages[0].Workers = 4
		for range 500 {
			now += DemandInterval
			gate.Install(now, controller.Grant(now, 0, gate.NextDemand(now), state))
			kind, refusal := gate.Admit(now, Request{SizeBytes: 1000, Remaining: time.Second})
			require.Empty(t, refusal)
			require.Equal(t, quota.TierReserved, SelectTier(kind))
		}
	}
}

// The costs that all streams share rise tenfold, as they do while a neighbour's costly documents are first seen.
func TestRiseOfSharedCostsKeepsTheReservation(t *testing.T) {
	c := newTestCell(newTestChain(100), 20*testWorkers)
	c.run(2*time.Second, []float64{80})
	c.state.Model = trainScaledModel(10)
	for range 300 {
		c.run(DemandInterval, nil)
		kind, refusal := c.gates[0].Admit(c.now, Request{SizeBytes: 1000, Remaining: 5 * time.Second})
		require.Empty(t, refusal)
		require.Equal(t, quota.TierReserved, SelectTier(kind))
	}
}

func TestSurplusRequestUsesNoReservation(t *testing.T) {
	c := newTestCell(newTestChain(1), 15)
	for range 20 {
		kind, _ := c.gates[0].Admit(c.now, Request{SizeBytes: 1000, Remaining: 5 * time.Second, IsSurplus: true})
		require.Equal(t, quota.TierSurplus, SelectTier(kind))
	}
	kind, _ := c.gates[0].Admit(c.now, Request{SizeBytes: 1000, Remaining: 5 * time.Second})
	require.Equal(t, quota.TierReserved, SelectTier(kind))
}
