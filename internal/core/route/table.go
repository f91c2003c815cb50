package route

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// Table resolves the stage IDs of records and messages for one version of a chain.
// A stage's ID is its index in Chain.Stages, and a unit's ID is that of its first stage.
// A Table is immutable.
type Table struct {
	// Chain has every stage, and Fused a stage for each of Units.
	Chain, Fused *pb.Chain
	Units        []Unit
	// UnitRoutes has each route through Fused once.
	UnitRoutes []Set
	UnitOrder  Order
	// HasFailLate means that some stream has that setting.
	HasFailLate bool
	// HasSplit means that some stage may return parts.
	HasSplit bool

	unitIndexes  []int
	defaultRoute []uint32
	// routes has the streams that list their stages, by name.
	routes map[string][]uint32
	// options has the streams that have any, by name.
	options map[string][]*pb.Option
}

// NewTable returns the table of chain, which must not be modified afterwards.
func NewTable(chain *pb.Chain) *Table {
	table := &Table{Chain: chain, Fused: FuseChain(chain), Units: ListUnits(chain), routes: map[string][]uint32{}, options: map[string][]*pb.Option{}}
	table.unitIndexes, table.UnitRoutes = IndexUnits(table.Units), ListDistinctRoutes(table.Fused)
	table.HasSplit = slices.ContainsFunc(chain.GetStages(), func(stage *pb.Stage) bool { return stage.GetSplit() != nil })
	order := NewOrder(chain)
	listIDs := func(names []string) (ids []uint32) {
		for _, id := range order.List(NewSet(chain, names)) {
			ids = append(ids, uint32(id))
		}
		return ids
	}
	table.UnitOrder, table.defaultRoute = NewOrder(table.Fused), listIDs(nil)
	for _, stream := range chain.GetStreams() {
		table.HasFailLate = table.HasFailLate || stream.GetFailLate()
		if len(stream.GetRoute()) > 0 {
			table.routes[stream.Name] = listIDs(stream.Route)
		}
		if len(stream.GetOptions()) > 0 {
			table.options[stream.Name] = stream.Options
		}
	}
	return table
}

// GetStage returns nil if no stage has id.
func (t *Table) GetStage(id uint32) *pb.Stage {
	if int(id) >= len(t.Chain.GetStages()) {
		return nil
	}
	return t.Chain.Stages[id]
}

// FindUnit returns the index in Units of the unit that has id.
func (t *Table) FindUnit(id uint32) (index int, found bool) {
	if int(id) >= len(t.unitIndexes) {
		return 0, false
	}
	index = t.unitIndexes[id]
	return index, t.GetUnitID(index) == id
}

// GetUnitID returns the ID of Units[index].
func (t *Table) GetUnitID(index int) uint32 { return uint32(t.Units[index].First) }

// ListMembers returns the stages of Units[index].
func (t *Table) ListMembers(index int) []*pb.Stage {
	return t.Chain.Stages[t.Units[index].First:][:t.Units[index].Count]
}

// GetRoute returns the IDs of the stages that a new request of stream passes. The caller must not modify them.
func (t *Table) GetRoute(stream string) []uint32 {
	if len(t.routes) > 0 {
		if ids, isListed := t.routes[stream]; isListed {
			return ids
		}
	}
	return t.defaultRoute
}

// GetOptions returns the options that a new request of stream inherits. The caller must not modify them.
func (t *Table) GetOptions(stream string) []*pb.Option { return t.options[stream] }

// findEntry returns the index of the unit that is called name, or whose first stage is, or -1.
func (t *Table) findEntry(name string) int {
	return slices.IndexFunc(t.Units, func(unit Unit) bool { return unit.Stage.Name == name || t.Chain.Stages[unit.First].Name == name })
}

// FindSkipTarget returns the ID of the unit after Units[index] that is called name, or whose first stage is.
func (t *Table) FindSkipTarget(index int, name string) (id uint32, err error) {
	if target := t.findEntry(name); target >= 0 && t.UnitOrder.Precedes(index, target) {
		return t.GetUnitID(target), nil
	}
	return 0, fmt.Errorf("skip_to is %q, expected a stage or group after %q; a group is entered at its first stage", name, t.Units[index].Stage.Name)
}

// CountSkippedStages returns how many stages of ahead, the rest of a request's route, precede the skip target name
// of Units[index]. The route has the order that the request was accepted with, so t orders only a target outside it.
func (t *Table) CountSkippedStages(index int, ahead []uint32, name string) (count int, err error) {
	target := t.findEntry(name)
	// ahead begins with the later members of Units[index], which are no target.
	count = slices.IndexFunc(ahead, func(id uint32) bool { return t.unitIndexes[id] == target && target != index })
	if count >= 0 {
		return count, nil
	}
	if _, err := t.FindSkipTarget(index, name); err != nil {
		return 0, err
	}
	count = slices.IndexFunc(ahead, func(id uint32) bool { return t.UnitOrder.Precedes(target, t.unitIndexes[id]) })
	if count < 0 {
		return len(ahead), nil
	}
	return count, nil
}

// ListOriginalStages returns the IDs of the stages that the cluster of chain was created with. That is the route of an accept that lists none.
func ListOriginalStages(chain *pb.Chain) (ids []uint32) {
	for id, stage := range chain.GetStages() {
		if !stage.GetAdded() {
			ids = append(ids, uint32(id))
		}
	}
	return ids
}

// FindConflict returns the lowest ID that names different stages in two chains, or -1.
func FindConflict(chain, other *pb.Chain) int {
	for id := range min(len(chain.GetStages()), len(other.GetStages())) {
		a, b := chain.Stages[id], other.Stages[id]
		if a.GetName() != b.GetName() || a.GetEffect() != b.GetEffect() || a.GetGroup() != b.GetGroup() {
			return id
		}
	}
	return -1
}
