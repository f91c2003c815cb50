package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/config"
)

// The special values and the separator of Fuse's argument.
const (
	// FuseNone removes every group.
	FuseNone = "none"
	// FuseMax selects the longest groups that the effects, routes and skips allow.
	FuseMax        = "max"
	rangeSeparator = ".."
)

// Unit is what one replica runs: a stage, or a group of fused stages. Fleets, cost
// models and reports are indexed by unit.
type Unit struct {
	Name     string
	MaxBatch int
	// Stages shares the workload's stages from index First on.
	First  int
	Stages []Stage

	workload *Workload
}

// ListUnits returns the workload's units in chain order.
func (w *Workload) ListUnits() []Unit {
	var units []Unit
	for _, unit := range route.ListUnits(&pb.Chain{Stages: w.listChainStages()}) {
		units = append(units, Unit{
			Name: unit.Stage.Name, MaxBatch: int(unit.Stage.MaxBatch), First: unit.First, Stages: w.Stages[unit.First:][:unit.Count],
			workload: w,
		})
	}
	return units
}

// FindUnit returns the index of the unit that is called name or contains a stage called name, or -1.
func (w *Workload) FindUnit(name string) int {
	return slices.IndexFunc(w.ListUnits(), func(unit Unit) bool {
		return unit.Name == name || slices.ContainsFunc(unit.Stages, func(stage Stage) bool { return stage.Name == name })
	})
}

// IsUsedBy reports whether the unit is on the route of stream.
func (u *Unit) IsUsedBy(stream *Stream) bool { return stream.UsesStage(u.Stages[0].Name) }

// ComputeSetupMs returns the time that a batch takes beyond its items.
func (u *Unit) ComputeSetupMs() (setupMs float64) {
	for index := range u.Stages {
		setupMs += u.Stages[index].Cost.SetupMs
	}
	return setupMs
}

// SumLoads returns the load on the unit, given that on each stage of the workload.
func (u *Unit) SumLoads(stageLoads []StageLoad) StageLoad {
	sum := StageLoad{VisitShare: stageLoads[u.First].VisitShare}
	for _, load := range stageLoads[u.First:][:len(u.Stages)] {
		sum.ItemMs += load.ItemMs
	}
	return sum
}

// Fuse replaces the workload's groups. groups is FuseNone, FuseMax, or a comma-separated
// list of stage ranges such as "decode..extract", each of which also names its group.
func (w *Workload) Fuse(groups string) error {
	for index := range w.Stages {
		w.Stages[index].Group = ""
	}
	switch groups {
	case FuseNone:
		return nil
	case FuseMax:
		return w.Fuse(w.formatGroups(w.listMandatoryStarts()))
	}
	for stageRange := range strings.SplitSeq(groups, ",") {
		stageRange = strings.TrimSpace(stageRange)
		first, last := w.findStageRange(stageRange)
		if first < 0 || last <= first {
			return fmt.Errorf("%q is not %s, %s or FIRST..LAST, where FIRST comes before LAST among the stages %q",
				stageRange, FuseNone, FuseMax, w.listStageNames())
		}
		for index := first; index <= last; index++ {
			if stage := &w.Stages[index]; stage.Group != "" {
				return fmt.Errorf("stage %q is in both %q and %q", stage.Name, stage.Group, stageRange)
			}
			w.Stages[index].Group = stageRange
		}
	}
	return errors.Join(config.ValidateGroups(&pb.Chain{Stages: w.listChainStages()}), w.checkRoutes(), w.checkSkipTargets(), w.checkSplit())
}

// checkRoutes returns the first error in the streams' routes.
func (w *Workload) checkRoutes() error {
	chain := w.Chain("")
	for index, stream := range w.Streams {
		if err := route.CheckRoute(chain, stream.Route); err != nil {
			return fmt.Errorf("streams[%d] (%q): route: %w", index, stream.Name, err)
		}
	}
	if routeCount := len(route.ListDistinctRoutes(chain)); routeCount > route.MaxRouteCount {
		return fmt.Errorf("the streams have %d different routes, limit is %d", routeCount, route.MaxRouteCount)
	}
	return nil
}

// findStageRange tries every stage as the first, because a name may contain the separator.
func (w *Workload) findStageRange(stageRange string) (first, last int) {
	for first := range w.Stages {
		if name, hasPrefix := strings.CutPrefix(stageRange, w.Stages[first].Name+rangeSeparator); hasPrefix && w.FindStage(name) >= 0 {
			return first, w.FindStage(name)
		}
	}
	return -1, -1
}

func (w *Workload) listStageNames() (names []string) {
	for index := range w.Stages {
		names = append(names, w.Stages[index].Name)
	}
	return names
}

// ListMerges returns, for each two adjacent units that can be one group, the argument of
// Fuse that joins them and keeps the other units.
func (w *Workload) ListMerges() (merges []string) {
	starts, mandatory := w.listUnitStarts(), w.listMandatoryStarts()
	for _, unit := range w.ListUnits() {
		if start := stageSet(1) << unit.First; mandatory&start == 0 {
			merges = append(merges, w.formatGroups(starts&^start))
		}
	}
	return merges
}

// FormatGroups returns the argument of Fuse for the present groups, or "" if there are none.
func (w *Workload) FormatGroups() string {
	if len(w.ListUnits()) == len(w.Stages) {
		return ""
	}
	return w.formatGroups(w.listUnitStarts())
}

func (w *Workload) listUnitStarts() (starts stageSet) {
	for _, unit := range w.ListUnits() {
		starts |= 1 << unit.First
	}
	return starts
}

// stageSet has bit i set if it contains the stage with index i.
type stageSet uint32

// listMandatoryStarts returns the stages that cannot be in a group with their predecessor.
func (w *Workload) listMandatoryStarts() stageSet {
	starts, stages := stageSet(1), w.listChainStages()
	for index := 1; index < len(stages); index++ {
		splitsRoute := slices.ContainsFunc(w.Streams, func(s Stream) bool { return s.UsesStage(stages[index-1].Name) != s.UsesStage(stages[index].Name) })
		splitsOrJoins := slices.ContainsFunc(stages[index-1:index+1], func(stage *pb.Stage) bool { return stage.Split != nil || stage.Join != nil })
		if splitsRoute || splitsOrJoins || w.isSkipTarget(stages[index].Name) || route.CheckMember(stages[index-1], 0) != nil || route.CheckMember(stages[index], 1) != nil {
			starts |= 1 << index
		}
	}
	return starts
}

// formatGroups returns the argument of Fuse that begins a unit at each stage of starts.
func (w *Workload) formatGroups(starts stageSet) string {
	var ranges []string
	first := 0
	for next := 1; next <= len(w.Stages); next++ {
		if next < len(w.Stages) && starts&(1<<next) == 0 {
			continue
		}
		if next-first > 1 {
			ranges = append(ranges, w.Stages[first].Name+rangeSeparator+w.Stages[next-1].Name)
		}
		first = next
	}
	if len(ranges) == 0 {
		return FuseNone
	}
	return strings.Join(ranges, ",")
}
