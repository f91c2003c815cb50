package route

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// CountPartStages returns how many stages of ahead, the route after the stage with splitID, precede its join. It
// returns an error if that stage may not return partCount parts on this route.
func (t *Table) CountPartStages(splitID uint32, ahead []uint32, partCount int) (int, error) {
	stage := t.GetStage(splitID)
	count := slices.IndexFunc(ahead, func(id uint32) bool { return t.GetStage(id).GetJoin().GetFrom() == stage.GetName() })
	switch {
	case stage.GetSplit() == nil:
		return 0, fmt.Errorf("stage %q returned parts, but has no split in the cluster file", stage.GetName())
	case partCount < 1 || partCount > int(stage.Split.MaxParts):
		return 0, fmt.Errorf("stage %q returned %d parts, expected 1 to its max_parts of %d", stage.Name, partCount, stage.Split.MaxParts)
	case count < 0:
		return 0, fmt.Errorf("stage %q returned parts, but no later stage of the request's route joins them", stage.Name)
	}
	return count, nil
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
