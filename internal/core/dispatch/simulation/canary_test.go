package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// A canary may run only the requests of canaryStream.
const canaryVersion, canaryStream = "new", 1

func TestCanariesUnderFaults(t *testing.T) { runWithCanaries(t, false) }

func TestCanariesWithPoolPoliciesUnderFaults(t *testing.T) { runWithCanaries(t, true) }

func runWithCanaries(t *testing.T, hasPoolPolicies bool) {
	t.Helper()
	executionCount := 0
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/5, 1); seed++ {
		w := newWorld(seed)
		w.hasPoolPolicies = hasPoolPolicies
		w.addCanaries()
		if *traceEvents {
			w.traceOutput = t.Output()
		}
		assert.NoError(t, w.run(), "seed %d", seed)
		executionCount += w.counters["executions by a canary"]
	}
	require.NotZero(t, executionCount)
}

// addCanaries leaves each stage a stable worker.
func (w *world) addCanaries() {
	for index, k := range w.workers {
		if index > 0 && slices.Equal(w.workers[index-1].stages, k.stages) && w.drawChance(0.6) {
			k.version = canaryVersion
		}
	}
	w.hasCanaries = true
	w.drawCanaries(w.table.Chain)
	w.table = route.NewTable(w.table.Chain)
}

func (w *world) drawCanaries(chain *pb.Chain) {
	chain.Policy = ""
	for _, stage := range chain.Stages {
		stage.Canary = &pb.Canary{
			Version: canaryVersion, Share: drawElement(w, []float64{0, 0.3, 1, 1}), Streams: []string{chain.Streams[canaryStream].Name},
		}
	}
}

func (w *world) checkCanaryExecution(k *worker, r *request) {
	if k.version != canaryVersion {
		return
	}
	w.counters["executions by a canary"]++
	if r.stream != canaryStream {
		w.reportViolation("unselected_request", "the canary %s runs %s", k.name, r.name)
	}
}

func countCanaryWorkers(status *pb.StageStatus) (count uint32) {
	for _, shard := range status.Shards {
		count += shard.Canary.GetWorkers()
	}
	return count
}
