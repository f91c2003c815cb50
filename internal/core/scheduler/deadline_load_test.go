package scheduler

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSharedSlotsQueueLooseRequestsBeforeHeavyTailsRaiseThePrice(t *testing.T) {
	computePrice := func(slotFraction, backlog, tailRisk float64, urgentDeadline time.Duration) float64 {
		planner, err := NewPlanner(newTestChain("", []testStage{newTestStage(0)}), nil, nil)
		require.NoError(t, err)
		stage := planner.stages[0]
		stage.capacity, stage.slotFraction, planner.tailRisk = 100, slotFraction, tailRisk
		stage.measured.Demand, stage.measured.MeanDeadline, stage.measured.UrgentDeadline = 90, time.Second, urgentDeadline
		stage.queue.Work = scaleDuration(100*time.Second, backlog)
		planner.updatePrices(priceFallTimeConstant)
		return stage.getPrice()
	}
	computePenalty := func(slotFraction, backlog float64, urgentDeadline time.Duration) float64 {
		return computePrice(slotFraction, backlog, 4*normalTailRisk, urgentDeadline) / computePrice(slotFraction, backlog, 0, urgentDeadline)
	}
	fullPenalty := math.Pow(4, tailRiskExponent)
	require.InEpsilon(t, fullPenalty, computePenalty(1, 0.04, 100*ms), 0.01, "workers of one stage")
	require.InEpsilon(t, 1, computePenalty(0.5, 0.04, 100*ms), 0.01, "shared slots with a short backlog")
	require.InEpsilon(t, fullPenalty, computePenalty(0.5, 0.04, time.Second), 0.01, "shared slots without loose requests")
	require.InEpsilon(t, fullPenalty, computePenalty(0.5, 0.12, 100*ms), 0.01, "shared slots with a long backlog")
}
