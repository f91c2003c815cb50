package config

import (
	"cmp"
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// DefaultMaxParts applies to a split without max_parts.
const DefaultMaxParts = 1000

// The values of on_part_failure.
const (
	partFailureFail     = "fail"
	partFailureContinue = "continue"
)

// Split lets a stage return parts.
type Split struct {
	MaxParts uint32 `yaml:"max_parts,positive"`
}

// Join gives a stage the results of the parts.
type Join struct {
	From          string `yaml:"from,required"`
	OnPartFailure string `yaml:"on_part_failure"`
}

func (split *Split) convert() *pb.Split {
	if split == nil {
		return nil
	}
	return &pb.Split{MaxParts: cmp.Or(split.MaxParts, DefaultMaxParts)}
}

func (join *Join) convert() *pb.Join {
	if join == nil {
		return nil
	}
	return &pb.Join{From: join.From, ContinuesOnPartFailure: join.OnPartFailure == partFailureContinue}
}

// validateSplitKeys checks what the chain does not keep of a stage.
func (v *validator) validateSplitKeys(path string, stage Stage) {
	v.require(stage.Split == nil || stage.IsBatchProtocol(), path+".split", "is set, but the protocol %s cannot return parts", stage.Protocol)
	if join := stage.Join; join != nil {
		v.require(stage.IsBatchProtocol(), path+".join", "is set, but the protocol %s cannot receive the results of parts", stage.Protocol)
		v.require(slices.Contains([]string{"", partFailureFail, partFailureContinue}, join.OnPartFailure), path+".join.on_part_failure",
			"is %q, expected %s or %s", join.OnPartFailure, partFailureFail, partFailureContinue)
	}
}

// ValidateSplits checks only the splits and joins of chain.
func ValidateSplits(chain *pb.Chain) error {
	var v validator
	v.validateSplits(chain)
	return v.err
}

func (v *validator) validateSplits(chain *pb.Chain) {
	order := route.NewOrder(chain)
	for index, stage := range chain.GetStages() {
		path := fmt.Sprintf("stages[%d]", index)
		if split := stage.GetSplit(); split != nil {
			v.requireKnownFields(path+".split", split)
			v.require(split.MaxParts >= 1 && split.MaxParts <= pb.MaxPartCount, path+".split.max_parts", "is %d, expected 1 to %d", split.MaxParts, pb.MaxPartCount)
			v.require(stage.Effect != pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, path+".split",
				"is set, but an at_most_once stage cannot split: it runs again if its parts cannot be stored")
		}
		if join := stage.GetJoin(); join != nil {
			source := slices.IndexFunc(chain.Stages, func(other *pb.Stage) bool { return other.GetName() == join.From })
			v.requireKnownFields(path+".join", join)
			v.require(stage.Inactive || source >= 0 && order.Precedes(source, index) && chain.Stages[source].Split != nil, path+".join.from",
				"is %q, expected an earlier stage with split", join.From)
		}
	}
	for index, stages := range route.ListStreamRoutes(chain) {
		err := route.CheckSplits(chain, stages)
		v.require(err == nil, fmt.Sprintf("streams[%d].route", index), "%v", err)
	}
}

// listSplitSettings returns a setting for each key, also of a stage without it.
func listSplitSettings(stage *pb.Stage) []setting {
	settings := []setting{{"split", "none"}, {"join", "none"}}
	if split := stage.GetSplit(); split != nil {
		settings[0].value = fmt.Sprintf("{max_parts: %d}", split.MaxParts)
	}
	if join := stage.GetJoin(); join != nil {
		onPartFailure := partFailureFail
		if join.ContinuesOnPartFailure {
			onPartFailure = partFailureContinue
		}
		settings[1].value = fmt.Sprintf("{from: %q, on_part_failure: %s}", join.From, onPartFailure)
	}
	return settings
}
