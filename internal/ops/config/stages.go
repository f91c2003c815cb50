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
func MergeStages(chain, file *pb.Chain) ([]*pb.Stage, error) {
	merged := &pb.Chain{}
	for _, stage := range chain.GetStages() {
		stage = proto.CloneOf(stage)
		stage.Inactive = true
		if !scheduler.IsDeadlinePolicy(file.GetPolicy()) {
			stage.Canary = nil // otherwise it applies while a removed stage drains
		}
		merged.Stages = append(merged.Stages, stage)
	}
	var unitOrder []int
	for _, unit := range route.ListUnits(file) {
		index, err := mergeUnit(merged, file, unit)
		if err != nil {
			return nil, err
		}
		unitOrder = append(unitOrder, index)
	}
	unitOrder = insertInactiveUnits(unitOrder, route.FuseChain(chain))
	for id, index := range route.IndexUnits(route.ListUnits(merged)) {
		merged.Stages[id].Position = 0
		if !slices.IsSorted(unitOrder) {
			merged.Stages[id].Position = uint32(slices.Index(unitOrder, index))
		}
	}
	return merged.Stages, nil
}

// mergeUnit copies a unit of file to merged, and returns its index there.
func mergeUnit(merged, file *pb.Chain, unit route.Unit) (index int, err error) {
	units, names := route.ListUnits(merged), unit.ListMemberNames(file)
	index = slices.IndexFunc(units, func(other route.Unit) bool {
		return other.Stage.Name == unit.Stage.Name ||
			slices.ContainsFunc(other.ListMemberNames(merged), func(name string) bool { return slices.Contains(names, name) })
	})
	members := proto.CloneOf(&pb.Chain{Stages: file.Stages[unit.First:][:unit.Count]}).Stages
	if index < 0 {
		for _, stage := range members {
			stage.Added = true
		}
		merged.Stages = append(merged.Stages, members...)
		return len(units), nil
	}
	known := units[index]
	if knownNames := known.ListMemberNames(merged); known.Stage.Name != unit.Stage.Name || !slices.Equal(names, knownNames) {
		return 0, fmt.Errorf("%q has the stages %q, but in the cluster %q has %q; groups are fixed, so use new names",
			unit.Stage.Name, names, known.Stage.Name, knownNames)
	}
	for member, stage := range members {
		stage.Added, stage.Held = merged.Stages[known.First+member].Added, merged.Stages[known.First+member].Held
		merged.Stages[known.First+member] = stage
	}
	return index, nil
}

// insertInactiveUnits puts each unit that unitOrder lacks behind its predecessor in fused, so that a skip to it keeps its meaning.
func insertInactiveUnits(unitOrder []int, fused *pb.Chain) []int {
	position := 0
	for _, index := range route.NewOrder(fused).ListAll() {
		if !slices.Contains(unitOrder, index) {
			unitOrder = slices.Insert(unitOrder, position, index)
		}
		position = slices.Index(unitOrder, index) + 1
	}
	return unitOrder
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
		v.require(false, fmt.Sprintf("stages[%d]", id), "is %s but the cluster has %s; a stage's name, effect and group are fixed, so use a new name",
			describeIdentity(next.Stages[id]), describeIdentity(current.Stages[id]))
	}
	for _, unit := range route.ListUnits(next) {
		v.require(unit.First >= knownCount || unit.First+unit.Count <= knownCount, fmt.Sprintf("stages[%d].group", knownCount),
			"group %q exists, and groups are fixed", unit.Stage.GetName())
	}
	for id, stage := range next.GetStages() {
		expected := id >= knownCount || current.Stages[id].GetAdded()
		v.require(stage.GetAdded() == expected, fmt.Sprintf("stages[%d].added", id), "is %t, expected %t", stage.GetAdded(), expected)
	}
}

func describeIdentity(stage *pb.Stage) string {
	description := fmt.Sprintf("%q (%s)", stage.GetName(), FormatEffect(stage.GetEffect()))
	if stage.GetGroup() != "" {
		description += fmt.Sprintf(" in group %q", stage.GetGroup())
	}
	return description
}
