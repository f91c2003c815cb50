package admission

import (
	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
)

// sharedCosts follows the part of the cost model that all streams share, at the size of one request of a stream. A neighbour's
// documents or the model's own learning can raise it, and that must not make the stream's requests count as more.
type sharedCosts struct {
	sizeBytes int64
	// current holds the work by stage under the Gate's model with modelVersion. usual is that from when the usual work was set.
	current, usual [pb.MaxStageIDCount]float64
	modelVersion   uint64
}

// discountSharedRise lowers the ownWork of a request by the factor by which the shared costs have risen, but not below the usual work.
func (g *Gate) discountSharedRise(work *usualWork, cost *prediction, sizeBytes int64) {
	shared := &work.shared
	if work.count == 0 {
		shared.sizeBytes = sizeBytes
	}
	if work.count == 0 || shared.modelVersion != g.pool.modelVersion {
		shared.modelVersion = g.pool.modelVersion
		for stage := range cost.route.All() {
			shared.current[stage] = g.pool.model.ItemCost(stage, predictor.AnyStream, shared.sizeBytes, "").Seconds() + g.computeSetupWork(stage)
		}
	}
	for stage := range cost.route.All() {
		if work.count < meanSampleCount {
			shared.usual[stage] += (shared.current[stage] - shared.usual[stage]) / (work.count + 1)
		}
		if own := cost.ownWork[stage]; shared.current[stage] > maxUsualRatio*shared.usual[stage] {
			cost.ownWork[stage] = max(own*shared.usual[stage]/shared.current[stage], min(own, work.usual[stage]))
		}
	}
}
