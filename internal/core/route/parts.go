package route

import (
	"cmp"
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// The join of a split is a setting of two stages, and either may change while a request is on its route. So an accept lists the pairs of its route.

// ListSplits returns the splits of a route that t joins on it, followed by those of earlier at other stages.
func (t *Table) ListSplits(stageIDs []uint32, earlier []*wire.RouteSplit) (splits []*wire.RouteSplit) {
	for step, id := range stageIDs {
		if split := cmp.Or(t.findPresentSplit(id, stageIDs[step+1:]), FindSplit(earlier, id)); split != nil {
			splits = append(splits, split)
		}
	}
	return splits
}

// GetSplits returns the splits on the route of a new request of stream. The caller must not modify them.
func (t *Table) GetSplits(stream string) []*wire.RouteSplit {
	if !t.HasSplit {
		return nil
	}
	return t.splits[stream]
}

// FindSplit returns the one of splits at the stage with splitID, or nil.
func FindSplit(splits []*wire.RouteSplit, splitID uint32) *wire.RouteSplit {
	if index := slices.IndexFunc(splits, func(split *wire.RouteSplit) bool { return split.SplitStage == splitID }); index >= 0 {
		return splits[index]
	}
	return nil
}

// findPresentSplit returns nil unless, by the settings in t, the stage with splitID splits and one of ahead joins.
func (t *Table) findPresentSplit(splitID uint32, ahead []uint32) *wire.RouteSplit {
	stage := t.GetStage(splitID)
	index := slices.IndexFunc(ahead, func(id uint32) bool {
		// The join of a replaced split names the replacement. That matters for the accept of an earlier release, which lists no splits.
		join := t.GetStage(id).GetJoin()
		return join != nil && (join.From == stage.GetName() || stage.GetInactive())
	})
	if stage.GetSplit() == nil || index < 0 {
		return nil
	}
	return &wire.RouteSplit{
		SplitStage: splitID, JoinStage: ahead[index], MaxParts: stage.Split.MaxParts,
		ContinuesOnPartFailure: t.GetStage(ahead[index]).Join.ContinuesOnPartFailure,
	}
}

// ResolveSplit returns the split of a request at the stage with splitID, and how many stages of ahead, the route after it, precede the join. accepted
// is from the request's accept, and t applies to a split that it lacks. It returns an error if the stage may not return partCount parts on this route.
func (t *Table) ResolveSplit(accepted []*wire.RouteSplit, splitID uint32, ahead []uint32, partCount int) (_ *wire.RouteSplit, stageCount int, _ error) {
	stage, split := t.GetStage(splitID), cmp.Or(FindSplit(accepted, splitID), t.findPresentSplit(splitID, ahead))
	maxParts := int(max(split.GetMaxParts(), stage.GetSplit().GetMaxParts()))
	switch {
	case split == nil && stage.GetSplit() == nil:
		return nil, 0, fmt.Errorf("stage %q returned parts, but has no split in the cluster file", stage.GetName())
	case partCount < 1 || partCount > maxParts:
		return nil, 0, fmt.Errorf("stage %q returned %d parts, expected 1 to its max_parts of %d", stage.GetName(), partCount, maxParts)
	case split == nil || !slices.Contains(ahead, split.JoinStage):
		return nil, 0, fmt.Errorf("stage %q returned parts, but no later stage of the request's route joins them", stage.GetName())
	}
	return split, slices.Index(ahead, split.JoinStage), nil
}

// FindPartStages returns the stages of a route that lie between a split and its join.
func FindPartStages(chain *pb.Chain, stages Set) (partStages Set) {
	isSplit := false
	for _, index := range NewOrder(chain).List(stages) {
		stage := chain.Stages[index]
		if isSplit && stage.GetJoin() == nil {
			partStages |= 1 << index
		} else {
			isSplit = stage.GetSplit() != nil
		}
	}
	return partStages
}

// CheckSplits returns the reason why the splits and joins of a route do not form pairs, or nil.
func CheckSplits(chain *pb.Chain, stages Set) error {
	var open *pb.Stage
	for _, index := range NewOrder(chain).List(stages) {
		stage := chain.Stages[index]
		if open != nil && stage.GetJoin().GetFrom() == open.Name {
			open = nil
		}
		switch {
		case open != nil && (stage.GetSplit() != nil || stage.GetJoin() != nil):
			return fmt.Errorf("stage %q splits or joins before the parts of %q are joined; splits cannot be nested", stage.Name, open.Name)
		case stage.GetSplit() != nil:
			open = stage
		}
	}
	if open != nil {
		return fmt.Errorf("stage %q splits, but no later stage has join: {from: %s}", open.Name, open.Name)
	}
	return nil
}
