package timeline

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// ListCoordinators takes the cells that answer, in order, and returns the first of each partition.
func ListCoordinators(cells []*pb.CellStatus) (coordinators []*pb.CellStatus) {
	for _, cell := range cells {
		if !slices.ContainsFunc(coordinators, func(other *pb.CellStatus) bool { return other.Partition == cell.Partition }) {
			coordinators = append(coordinators, cell)
		}
	}
	return coordinators
}

// MergeStages takes the cells that answer, in order, and returns the stages of the whole cluster.
func MergeStages(cells []*pb.CellStatus) (sums []*pb.StageStatus) {
	for _, coordinator := range ListCoordinators(cells) {
		for index, stage := range coordinator.Stages {
			if index == len(sums) {
				sums = append(sums, proto.CloneOf(stage))
			} else {
				addStageStatus(sums[index], stage)
			}
		}
	}
	for _, sum := range sums {
		sum.WorkerShare = GetHomeShare(sum)
		sum.Workers -= min(sum.GuestWorkers, sum.Workers)
		sum.GuestWorkers = 0
	}
	return sums
}

func addStageStatus(sum, stage *pb.StageStatus) {
	sum.Workers += stage.Workers
	sum.GuestWorkers += stage.GuestWorkers
	sum.WorkerShare += stage.WorkerShare
	sum.DesiredReplicas += stage.DesiredReplicas
	sum.Queued += stage.Queued
	sum.Running += stage.Running
	sum.Batches += stage.Batches
	sum.Items += stage.Items
	sum.BusyUs += stage.BusyUs
	sum.QueueUs += stage.QueueUs
	sum.RunUs += stage.RunUs
	sum.BudgetUs += stage.BudgetUs
	sum.UnfinishedRequests += stage.UnfinishedRequests
	sum.PredictionErrorCounts = addElements(sum.PredictionErrorCounts, stage.PredictionErrorCounts)
	sum.ReservationShortfall = max(sum.ReservationShortfall, stage.ReservationShortfall)
	sum.Shards = append(sum.Shards, stage.Shards...)
	// A stage that has no dispatcher in one partition is down for that one's keys.
	if stage.Dispatcher == "" {
		sum.Dispatcher = ""
	}
	sum.Held = cmp.Or(sum.Held, stage.Held)
}
