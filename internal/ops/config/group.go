package config

import (
	"cmp"
	"slices"

	"example.com/vireo/internal/core/replica"
)

// Group is a set of stages that `vireo up` runs on the same workers. A stage without a group is one by itself, and has no Members.
type Group struct {
	Name            string
	Members         []string
	Replicas, Slots int
}

// ListStages returns the names of the stages in g.
func (g Group) ListStages() []string {
	if len(g.Members) > 0 {
		return g.Members
	}
	return []string{g.Name}
}

// ListGroups returns the groups in the order of their first stages.
func (file *File) ListGroups() (groups []Group) {
	for _, stage := range file.Stages {
		name := cmp.Or(stage.Group, stage.Name)
		index := slices.IndexFunc(groups, func(group Group) bool { return group.Name == name })
		if index < 0 {
			index, groups = len(groups), append(groups, Group{Name: name, Replicas: stage.Replicas, Slots: stage.Slots})
		}
		if stage.Group != "" {
			groups[index].Members = append(groups[index].Members, stage.Name)
		}
	}
	return groups
}

// SelectStages returns the stages with one of names, in the file's order.
func (file *File) SelectStages(names []string) []Stage {
	return slices.DeleteFunc(slices.Clone(file.Stages), func(stage Stage) bool { return !slices.Contains(names, stage.Name) })
}

// SetSlots replaces the slots of every stage.
func (file *File) SetSlots(slotCount int) {
	for index := range file.Stages {
		file.Stages[index].Slots = slotCount
	}
}

// MergeGroups puts all stages into one group called name, which has the replicas of all present ones.
func (file *File) MergeGroups(name string) {
	replicaCount := 0
	for _, group := range file.ListGroups() {
		replicaCount += group.Replicas
	}
	for index := range file.Stages {
		file.Stages[index].Group, file.Stages[index].Replicas = name, replicaCount
	}
}

func getReplicas(stage Stage) int { return stage.Replicas }

func getSlots(stage Stage) int { return stage.Slots }

func (v *validator) validateWorkers(path string, file *File, stage Stage) {
	if stage.Group != "" {
		v.requireName(path+".group", stage.Group, map[string]bool{})
		v.require(len(file.SelectStages([]string{stage.Group})) == 0, path+".group", "%q is the name of a stage", stage.Group)
		hasOtherStage := slices.ContainsFunc(file.Stages, func(other Stage) bool { return other.Group == stage.Group && other.Name != stage.Name })
		v.require(hasOtherStage, path+".group", "group %q has one stage, expected 2 or more", stage.Group)
	}
	replicaCount, slotCount := file.findGroupValue(stage.Group, getReplicas), file.findGroupValue(stage.Group, getSlots)
	v.require(stage.Group == "" || stage.Replicas == replicaCount, path+".replicas",
		"is %d, but another stage of group %q has %d; they share their replicas", stage.Replicas, stage.Group, replicaCount)
	v.require(stage.Group == "" || stage.Slots == slotCount, path+".slots",
		"is %d, but another stage of group %q has %d; they share their workers", stage.Slots, stage.Group, slotCount)
	v.require(stage.Slots <= replica.MaxSlotCount, path+".slots", "is %d, expected at most %d", stage.Slots, replica.MaxSlotCount)
}

// findGroupValue returns the first positive value that a stage of group has, or 0.
func (file *File) findGroupValue(group string, getValue func(Stage) int) int {
	for _, stage := range file.Stages {
		if group != "" && stage.Group == group && getValue(stage) > 0 {
			return getValue(stage)
		}
	}
	return 0
}
