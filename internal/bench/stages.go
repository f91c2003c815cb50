package bench

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/history"
)

// A history numbers the stages as its workload does. A cluster whose stages have changed has other IDs for them.

// StageChange is a change of the cluster's stages to those of Chain, which are some of the workload's.
type StageChange struct {
	Chain                 *pb.Chain
	StartedAt, FinishedAt time.Time
}

// convertStageChanges returns nil if there is no change.
func (g *generator) convertStageChanges(initial *pb.Chain, changes []StageChange) (lists []*history.StageList) {
	if len(changes) == 0 {
		return nil
	}
	for _, change := range slices.Insert(changes, 0, StageChange{initial, g.start, g.start}) {
		list := &history.StageList{StartedUs: change.StartedAt.Sub(g.start).Microseconds(), FinishedUs: change.FinishedAt.Sub(g.start).Microseconds()}
		for _, stage := range change.Chain.Stages {
			list.Stages = append(list.Stages, uint32(g.workload.FindStage(stage.Name)))
		}
		lists = append(lists, list)
	}
	return lists
}

// getStageIndexes returns the workload's index for each of at least idCount stage IDs. A stage that the workload lacks keeps its ID.
func (g *generator) getStageIndexes(idCount int) []int {
	if indexes := g.stageIndexes.Load(); indexes != nil && len(*indexes) >= idCount {
		return *indexes
	}
	indexes := make([]int, idCount)
	for id := range indexes {
		indexes[id] = id
		for _, sdk := range g.clients {
			if names := sdk.ListStageNames(); id < len(names) && g.workload.FindStage(names[id]) >= 0 {
				indexes[id] = g.workload.FindStage(names[id])
			}
		}
	}
	g.stageIndexes.Store(&indexes)
	return indexes
}

// recordTimings sets the fields of reply that describe its stages.
func (g *generator) recordTimings(reply *history.Reply, timings []*pb.StageTiming) {
	indexes := g.getStageIndexes(len(timings))
	batchSizes := make([]uint32, max(len(timings), len(g.workload.Stages)))
	for id, timing := range timings {
		if !timing.IsSkipped() {
			batchSizes[indexes[id]], reply.StagesReached = timing.BatchSize, max(reply.StagesReached, uint32(indexes[id]+1))
			reply.StageTimeUs += int64(timing.QueueUs) + int64(timing.RunUs)
		}
	}
	reply.BatchSizes = batchSizes[:reply.StagesReached]
}

// matchStages returns the status of each of the workload's stages, which is empty if the cluster lacks it.
func (a *analysis) matchStages(statuses []*pb.StageStatus) []*pb.StageStatus {
	matched := make([]*pb.StageStatus, len(a.workload.Stages))
	for index, stage := range a.workload.Stages {
		matched[index] = &pb.StageStatus{}
		if id := slices.IndexFunc(statuses, func(status *pb.StageStatus) bool { return status.Name == stage.Name }); id >= 0 {
			matched[index] = statuses[id]
		}
	}
	return matched
}
