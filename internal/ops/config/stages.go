package config

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
)

// This file maps the stages of a cluster file, which are in chain order, to the IDs that they have in a cluster.

// MergeStages returns the stages that give the chain of a cluster those of file. Stages are matched by name. New
// ones get the next IDs, and those that file lacks become inactive. Neither argument is modified.
func MergeStages(chain, file *pb.Chain) []*pb.Stage {
	merged := &pb.Chain{}
	for _, stage := range chain.GetStages() {
		stage = proto.CloneOf(stage)
		stage.Inactive = true
		if !scheduler.IsDeadlinePolicy(file.GetPolicy()) {
			stage.Canary = nil // otherwise it applies while a removed stage drains
		}
		merged.Stages = append(merged.Stages, stage)
	}
	var order []int
	for _, stage := range file.GetStages() {
		order = append(order, mergeStage(merged, proto.CloneOf(stage)))
	}
	order = insertInactiveStages(order, chain)
	for id, stage := range merged.Stages {
		stage.Position = 0
		if !slices.IsSorted(order) {
			stage.Position = uint32(slices.Index(order, id))
		}
	}
	return merged.Stages
}

// mergeStage puts stage into merged, and returns its ID.
func mergeStage(merged *pb.Chain, stage *pb.Stage) (id int) {
	id = slices.IndexFunc(merged.Stages, func(known *pb.Stage) bool { return known.Name == stage.Name })
	if id < 0 {
		stage.Added = true
		merged.Stages = append(merged.Stages, stage)
		return len(merged.Stages) - 1
	}
	stage.Added, stage.Held, stage.HoldVersion = merged.Stages[id].Added, merged.Stages[id].Held, merged.Stages[id].HoldVersion
	merged.Stages[id] = stage
	return id
}

// insertInactiveStages puts each stage that order lacks behind its predecessor in chain, so that a skip to it keeps its meaning.
func insertInactiveStages(order []int, chain *pb.Chain) []int {
	position := 0
	for _, id := range route.NewOrder(chain).ListAll() {
		if !slices.Contains(order, id) {
			order = slices.Insert(order, position, id)
		}
		position = slices.Index(order, id) + 1
	}
	return order
}

// ListNewStages returns the stages of merged, a result of MergeStages, that chain lacks. They are inactive and last in
// the chain order, so appending them to chain changes no route.
func ListNewStages(chain *pb.Chain, merged []*pb.Stage) (stages []*pb.Stage) {
	last := slices.MaxFunc(chain.Stages, func(a, b *pb.Stage) int { return cmp.Compare(a.Position, b.Position) })
	for _, stage := range merged[len(chain.Stages):] {
		stage = proto.CloneOf(stage)
		stage.Inactive, stage.Position = true, last.Position
		stage.Canary = restrictCanary(stage.Canary, chain)
		stages = append(stages, stage)
	}
	return stages
}

func (v *validator) validateStageCount(chain *pb.Chain) {
	activeCount := len(slices.DeleteFunc(slices.Clone(chain.GetStages()), (*pb.Stage).GetInactive))
	v.require(activeCount >= 1 && activeCount <= pb.MaxStageCount, "stages", "has %d entries, expected 1 to %d", activeCount, pb.MaxStageCount)
	v.require(len(chain.GetStages()) <= pb.MaxStageIDCount, "stages",
		"has %d entries with the removed ones, limit is %d; use the name of a removed stage again", len(chain.GetStages()), pb.MaxStageIDCount)
}

func (v *validator) validateStageChange(current, next *pb.Chain) {
	knownCount := len(current.GetStages())
	v.require(len(next.GetStages()) >= knownCount, "stages",
		"has %d entries but the cluster has %d; a removed stage keeps its entry, with inactive set", len(next.GetStages()), knownCount)
	if id := route.FindConflict(current, next); id >= 0 {
		v.require(false, fmt.Sprintf("stages[%d]", id), "is %s but the cluster has %s; a stage's name and effect are fixed, so use a new name",
			describeIdentity(next.Stages[id]), describeIdentity(current.Stages[id]))
	}
	for id, stage := range next.GetStages() {
		expected := id >= knownCount || current.Stages[id].GetAdded()
		v.require(stage.GetAdded() == expected, fmt.Sprintf("stages[%d].added", id), "is %t, expected %t", stage.GetAdded(), expected)
	}
}

func describeIdentity(stage *pb.Stage) string {
	return fmt.Sprintf("%q (%s)", stage.GetName(), FormatEffect(stage.GetEffect()))
}
