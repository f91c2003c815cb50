package dispatch

import (
	"slices"

	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// This file learns how many parts a stream's requests have, for admission.

// observeParts takes a request whose split has just been logged.
func (l *Leader) observeParts(r *Request, list *wire.PartList) {
	largest, totalBytes := list.Parts[0], int64(0)
	for _, part := range list.Parts {
		totalBytes += part.SizeBytes
		if part.SizeBytes > largest.SizeBytes {
			largest = part
		}
	}
	count := float32(len(list.Parts))
	l.observePartClass(r, r.Route[r.Step:list.JoinStep], predictor.PartClass{Count: count, PartBytes: float32(totalBytes) / count, PartType: largest.Type})
}

// observeWholeRequest takes a request that has succeeded without a split. It was one item at the stages where parts would have run.
func (l *Leader) observeWholeRequest(r *Request, timings []uint32) {
	for step, id := range r.Route {
		if l.table.GetStage(id).GetSplit() == nil {
			continue
		}
		ahead := r.Route[step+1:]
		_, stageCount, _ := l.table.ResolveSplit(nil, id, ahead, 1) // 0 without a join
		if slices.ContainsFunc(ahead[:stageCount], func(id uint32) bool { return wire.HasTiming(timings, id) }) {
			l.observePartClass(r, ahead[:stageCount], predictor.PartClass{Count: 1, PartBytes: float32(r.SizeBytes), PartType: r.Type})
		}
	}
}

func (l *Leader) observePartClass(r *Request, stageIDs []uint32, class predictor.PartClass) {
	class.Stream, class.Type = r.Stream, r.Type
	for _, id := range stageIDs {
		class.Stages |= route.Set(1) << id
	}
	if class.Stages != 0 {
		l.partCosts.Observe(l.tickedAt, class)
	}
}

// GetCostModel returns the predictions for each stage.
func (l *Leader) GetCostModel() predictor.Snapshot {
	model := l.planner.CostModel()
	model.Parts = slices.Clone(l.partCosts)
	return model
}

// EncodeModel returns the learned costs, for LeaderConfig.Model.
func (l *Leader) EncodeModel() []byte {
	encoded, _ := l.GetCostModel().MarshalBinary() // without one, the next leader starts cold
	return encoded
}

// restorePartCosts ignores an invalid model, as startPlanner does.
func (l *Leader) restorePartCosts(encoded []byte) {
	var model predictor.Snapshot
	if model.UnmarshalBinary(encoded) == nil {
		l.partCosts = model.Parts
	}
}
