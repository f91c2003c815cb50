package config

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// ValidateGroups checks only the groups of chain.
func ValidateGroups(chain *pb.Chain) error {
	var v validator
	v.validateGroups(chain)
	return v.err
}

func (v *validator) validateGroups(chain *pb.Chain) {
	groupNames := map[string]bool{}
	for _, unit := range route.ListUnits(chain) {
		group, path := chain.Stages[unit.First].GetGroup(), fmt.Sprintf("stages[%d].group", unit.First)
		if group == "" {
			continue
		}
		v.require(!groupNames[group], path, "the stages of group %q are not adjacent", group)
		// Workers, status and metrics name a group where they would name a stage.
		v.require(!slices.ContainsFunc(chain.Stages, func(stage *pb.Stage) bool { return stage.GetName() == group }), path, "%q is the name of a stage", group)
		v.requireName(path, group, groupNames)
		for member := range unit.Count {
			index := unit.First + member
			err := route.CheckMember(chain.Stages[index], member)
			v.require(err == nil, fmt.Sprintf("stages[%d].group", index), "%v", err)
			v.require(chain.Stages[index].Position == unit.Stage.Position && chain.Stages[index].Inactive == unit.Stage.Inactive,
				path, "the stages of group %q differ in position or inactive", group)
		}
	}
	for _, unit := range route.ListUnits(chain) {
		group := chain.Stages[unit.First].GetGroup()
		v.require(group == "" || unit.Count > 1, fmt.Sprintf("stages[%d].group", unit.First), "group %q has one stage, expected 2 or more adjacent ones", group)
	}
}

// findGroupReplicas returns the first replica count that a stage of group has, or 0.
func (file *File) findGroupReplicas(group string) int {
	for _, stage := range file.Stages {
		if group != "" && stage.Group == group && stage.Replicas > 0 {
			return stage.Replicas
		}
	}
	return 0
}
