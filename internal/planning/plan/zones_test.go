package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

func TestSparesAreTheFewestThatSurviveAZone(t *testing.T) {
	for _, loss := range []zoneLoss{3, 4, 7} {
		for neededCount := 1; neededCount < 50; neededCount++ {
			count := loss.addSpares(neededCount)
			require.GreaterOrEqual(t, loss.countSurvivors(count), neededCount)
			require.Less(t, loss.countSurvivors(count-1), neededCount)
		}
	}
}

func TestPlannedFleetHoldsWithoutAnyZone(t *testing.T) {
	w, options := loadSmallWorkload(t), NewOptions()
	options.Policies, options.RunCount, options.Tolerance, options.SurvivesZone = options.Policies[:1], 1, 0.03, true
	_, err := Build(t.Context(), w, options)
	require.ErrorContains(t, err, "--survive-zone needs --zones between 3 and 26")

	options.Platform.ZoneCount, options.Platform.GatewayCount = 3, 3
	planned, err := Build(t.Context(), w, options)
	require.NoError(t, err)
	require.Equal(t, 3, planned.Resources.Gateways)
	require.InDelta(t, 1.5*float64(planned.SurvivingReplicas), planned.Replicas, float64(len(w.Stages)))
	for _, zone := range []string{"zone:a", "zone:b", "zone:c"} {
		w.Faults = []workload.Fault{{Kind: workload.FaultKill, Target: zone}}
		result, err := sim.Run(t.Context(), sim.Config{Workload: w, Policy: planned.Policy, Fleet: workload.Fleet{{planned.ReplicasPerStage}}, Platform: options.Platform})
		require.NoError(t, err)
		require.NotNil(t, result.Faults[0].OnTimeAgainMs, zone)
		require.LessOrEqual(t, *result.Faults[0].OnTimeAgainMs, 1000.0, zone)
	}
}
