package workload

import (
	"fmt"
	"strings"

	"example.com/vireo/internal/core/route"
)

// The special values and the separator of Fuse's argument.
const (
	fuseNone, fuseMax = "none", "max"
	rangeSeparator    = ".."
)

// ListGroups returns the sets of stages that share their workers, in the order of their first stages. A stage without a group is a set by itself.
func (w *Workload) ListGroups() (groups []route.Set) {
	indexByName := map[string]int{}
	for stage := range w.Stages {
		name := w.Stages[stage].Group
		index, exists := indexByName[name]
		if !exists || name == "" {
			index, groups = len(groups), append(groups, 0)
			indexByName[name] = index
		}
		groups[index] |= 1 << stage
	}
	return groups
}

// Fuse replaces the workload's groups. groups is a comma-separated list of ranges such as "decode..extract",
// "max" for the longest ranges through which a batch can continue, or "none".
func (w *Workload) Fuse(groups string) error {
	for index := range w.Stages {
		w.Stages[index].Group = ""
	}
	switch groups {
	case fuseNone:
		return nil
	case fuseMax:
		w.groupContinuingStages()
		return nil
	}
	for stageRange := range strings.SplitSeq(groups, ",") {
		stageRange = strings.TrimSpace(stageRange)
		first, last := w.findStageRange(stageRange)
		if first < 0 || last <= first {
			return fmt.Errorf("%q is not %s, %s or FIRST..LAST, where FIRST comes before LAST among the stages %q", stageRange, fuseNone, fuseMax, w.listStageNames())
		}
		for index := first; index <= last; index++ {
			if stage := &w.Stages[index]; stage.Group != "" {
				return fmt.Errorf("stage %q is in both %q and %q", stage.Name, stage.Group, stageRange)
			}
			w.Stages[index].Group = stageRange
		}
	}
	return nil
}

// ListContinuingStages returns the longest ranges of stages through which a batch can continue.
func (w *Workload) ListContinuingStages() []route.Set {
	fused := w.Clone()
	_ = fused.Fuse(fuseMax) // fails only on an explicit range
	return fused.ListGroups()
}

func (w *Workload) groupContinuingStages() {
	stages, first := w.listChainStages(), 0
	for index := range stages {
		if index > 0 && !route.CanContinue(stages[first], stages[index-1], stages[index]) {
			first = index
		}
		w.Stages[index].Group = stages[first].Name
	}
}

// findStageRange tries every stage as the first, because a name may contain the separator.
func (w *Workload) findStageRange(stageRange string) (first, last int) {
	for first := range w.Stages {
		name, hasPrefix := strings.CutPrefix(stageRange, w.Stages[first].Name+rangeSeparator)
		if hasPrefix && w.FindStage(name) >= 0 {
			return first, w.FindStage(name)
		}
	}
	return -1, -1
}
