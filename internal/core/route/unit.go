// Package route divides a chain into the units that are scheduled: single stages,
// and groups of adjacent stages that one worker runs in one hop. A route is the
// subsequence of the stages that a stream uses.
//
// Timings, effects and log records are per stage. Queues, workers, cost models and
// admission are per unit. A cluster's stages are only appended, so the index of a stage
// or a unit means the same in every version of its chain.
package route

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// MaxAtMostOnceBatch limits the batches of an at_most_once stage, so that their results fit
// one message even if every output has pb.MaxPayloadBytes. Any other stage can compute the
// results that did not fit again.
const MaxAtMostOnceBatch = 192

// Unit is a stage without a group, or a run of adjacent stages with the same group.
type Unit struct {
	// Stage describes the unit as one stage. A group has its own name, its first
	// member's effect (transactional if that is none and another member is), the least
	// max_batch and max_attempts, the sum of the timeouts, and every name in batch_by.
	Stage *pb.Stage
	// The members are chain.Stages[First : First+Count].
	First, Count int
}

// ListUnits returns the units of chain, in the order of their IDs. It does not modify chain.
func ListUnits(chain *pb.Chain) []Unit {
	var units []Unit
	for index, stage := range chain.GetStages() {
		switch group := stage.GetGroup(); {
		case group == "" && exceedsBatchLimit(stage):
			limited := proto.CloneOf(stage)
			limited.MaxBatch = MaxAtMostOnceBatch
			units = append(units, Unit{Stage: limited, First: index, Count: 1})
		case group == "":
			units = append(units, Unit{Stage: stage, First: index, Count: 1})
		case index > 0 && chain.Stages[index-1].GetGroup() == group:
			units[len(units)-1].addMember(stage)
		default:
			units = append(units, Unit{First: index, Count: 1, Stage: &pb.Stage{
				Name: group, Effect: stage.Effect, MaxBatch: stage.MaxBatch, TimeoutUs: stage.TimeoutUs, MaxAttempts: stage.MaxAttempts,
				Canary: stage.Canary, Position: stage.Position, Inactive: stage.Inactive, Held: stage.Held, BatchBy: stage.BatchBy,
			}})
		}
	}
	return units
}

func exceedsBatchLimit(stage *pb.Stage) bool {
	return stage.GetEffect() == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE && stage.GetMaxBatch() > MaxAtMostOnceBatch
}

func (u *Unit) addMember(member *pb.Stage) {
	u.Count++
	u.Stage.MaxBatch = min(u.Stage.MaxBatch, member.MaxBatch)
	u.Stage.MaxAttempts = min(u.Stage.MaxAttempts, member.MaxAttempts)
	u.Stage.TimeoutUs += member.TimeoutUs
	u.Stage.BatchBy = slices.Concat(u.Stage.BatchBy, member.BatchBy)
	if u.Stage.Effect == pb.EffectMode_EFFECT_MODE_NONE && member.Effect == pb.EffectMode_EFFECT_MODE_TRANSACTIONAL {
		u.Stage.Effect = member.Effect
	}
}

// ListMemberNames returns the names of the unit's stages in chain.
func (u Unit) ListMemberNames(chain *pb.Chain) []string {
	names := make([]string, u.Count)
	for member := range names {
		names[member] = chain.Stages[u.First+member].Name
	}
	return names
}

// FuseChain returns chain with a stage for each unit, as the scheduler and admission
// see it, and with routes that name units. It shares everything else with chain. Fusing the result changes nothing.
func FuseChain(chain *pb.Chain) *pb.Chain {
	if !slices.ContainsFunc(chain.GetStages(), func(stage *pb.Stage) bool { return stage.GetGroup() != "" || exceedsBatchLimit(stage) }) {
		return chain
	}
	fused := &pb.Chain{Version: chain.Version, Streams: slices.Clone(chain.Streams), Tokens: chain.Tokens, Policy: chain.Policy}
	units := ListUnits(chain)
	for _, unit := range units {
		fused.Stages = append(fused.Stages, unit.Stage)
	}
	for index, stream := range chain.Streams {
		if len(stream.GetRoute()) == 0 {
			continue
		}
		renamed, stages := proto.CloneOf(stream), NewSet(chain, stream.Route)
		fused.Streams[index], renamed.Route = renamed, nil
		for _, unit := range units {
			if stages.Contains(unit.First) {
				renamed.Route = append(renamed.Route, unit.Stage.Name)
			}
		}
	}
	return fused
}

// IndexUnits returns, for each stage, the index of its unit.
func IndexUnits(units []Unit) []int {
	var indexes []int
	for index, unit := range units {
		indexes = append(indexes, slices.Repeat([]int{index}, unit.Count)...)
	}
	return indexes
}

// FindWorkerUnit returns the index of the unit that a worker announces by name and
// members, or the reason to reject the worker. No members means the stage called name.
func FindWorkerUnit(chain *pb.Chain, name string, members []string) (int, error) {
	if len(members) == 0 {
		members = []string{name}
	}
	var names []string
	for index, unit := range ListUnits(chain) {
		switch expected := unit.ListMemberNames(chain); {
		case unit.Stage.Name == name && slices.Equal(members, expected):
			return index, nil
		case unit.Stage.Name == name:
			return 0, fmt.Errorf("the worker of %q has handlers for the stages %q, expected %q", name, members, expected)
		case slices.Contains(expected, name):
			return 0, fmt.Errorf("stage %q is in group %q, whose workers must run all of %q", name, unit.Stage.Name, expected)
		}
		names = append(names, unit.Stage.Name)
	}
	return 0, fmt.Errorf("stage %q is not in the chain %q", name, names)
}

// CheckMember returns the reason why stage cannot be the member with index member of a group, or nil.
func CheckMember(stage *pb.Stage, member int) error {
	switch {
	case stage.GetEffect() == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE:
		return fmt.Errorf("stage %q is at_most_once, so it cannot be in a group: a retry runs the whole group again", stage.GetName())
	case stage.GetEffect().IsExternal() && member > 0:
		return fmt.Errorf("stage %q has an external effect, so it can only be first in a group: its input must commit before it runs", stage.GetName())
	}
	return nil
}
