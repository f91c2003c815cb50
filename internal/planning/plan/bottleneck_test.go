package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

// privateRouteWorkload has a stage that only one stream uses, in bursts that the mean rates do not show.
const privateRouteWorkload = `{"name": "private", "warmup_s": 2, "duration_s": 8, "payload_bytes": 8,
"stages": [{"name": "shared", "effect": "none", "max_batch": 1, "cost": {"item_ms": 40}},
 {"name": "private", "effect": "none", "max_batch": 1, "cost": {"item_ms": 40}}],
"streams": [
 {"name": "steady", "rate": 250, "deadline_ms": 400, "size_kib": {"median": 1, "max": 1}, "types": {"pdf": 1}, "route": ["shared"]},
 {"name": "bursty", "rate": 40, "deadline_ms": 400, "size_kib": {"median": 1, "max": 1}, "types": {"pdf": 1}, "route": ["private"],
  "burst": {"factor": 1000, "on_s": 1, "off_s": 3}}]}`

func TestSearchAddsReplicasOnlyAtTheBottleneck(t *testing.T) {
	t.Parallel()
	w, err := workload.Parse([]byte(privateRouteWorkload))
	require.NoError(t, err)
	for _, policy := range []string{"deadline", "fifo"} {
		search := Search{Config: sim.Config{Workload: w, Policy: policy, Platform: sim.NewLocalPlatform()}, CellCount: 1, Seeds: []uint64{1}}
		minimum, err := search.FindMinimum(t.Context())
		require.NoError(t, err)
		require.Less(t, float64(minimum[0].ReplicasPerStage[0]), 1.5*w.ComputeStageLowerBound(0), minimum.String())

		search.Config.Fleet, err = Split(w, policy, minimum[0].Replicas, 1)
		require.NoError(t, err)
		proportional, err := RunTrial(t.Context(), search.Config, search.Seeds)
		require.NoError(t, err)
		require.False(t, proportional.Holds(), proportional.String())
	}
}

func TestMinimumShrinksWithTheFleetUnlessItIsSmall(t *testing.T) {
	require.Equal(t, 30, unitMinimum{count: 60, fleetSize: 300}.getCount(150))
	require.Equal(t, 60, unitMinimum{count: 60, fleetSize: 300}.getCount(400))
	require.Equal(t, 3, unitMinimum{count: 3, fleetSize: 300}.getCount(250))
}
