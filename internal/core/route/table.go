package route

import (
	"fmt"

	pb "example.com/vireo/api/vireov1"
)

// Table resolves the stage IDs of records and messages for one version of a chain.
// A stage's ID is its index in the chain that the cluster was created with, and a
// unit's ID is that of its first stage. A Table is immutable.
type Table struct {
	// Chain has every stage, and Fused a stage for each of Units.
	Chain, Fused *pb.Chain
	Units        []Unit
	// UnitRoutes has each route through Fused once.
	UnitRoutes []Set
	// HasFailLate means that some stream has that setting.
	HasFailLate bool

	unitIndexes []int
	fullRoute   []uint32
	// routes has the streams that list their stages, by name.
	routes map[string][]uint32
}

// NewTable returns the table of chain, which must not be modified afterwards.
func NewTable(chain *pb.Chain) *Table {
	table := &Table{Chain: chain, Fused: FuseChain(chain), Units: ListUnits(chain), routes: map[string][]uint32{}}
	table.unitIndexes, table.UnitRoutes = IndexUnits(table.Units), ListDistinctRoutes(table.Fused)
	for id := range chain.GetStages() {
		table.fullRoute = append(table.fullRoute, uint32(id))
	}
	for _, stream := range chain.GetStreams() {
		table.HasFailLate = table.HasFailLate || stream.GetFailLate()
		if len(stream.GetRoute()) > 0 {
			for id := range NewSet(chain, stream.Route).All() {
				table.routes[stream.Name] = append(table.routes[stream.Name], uint32(id))
			}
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
	return t.fullRoute
}

// FindSkipTarget returns the ID of the unit after Units[index] that is called name, or whose first stage is.
func (t *Table) FindSkipTarget(index int, name string) (id uint32, err error) {
	for _, unit := range t.Units[index+1:] {
		if unit.Stage.Name == name || t.Chain.Stages[unit.First].Name == name {
			return uint32(unit.First), nil
		}
	}
	return 0, fmt.Errorf("skip_to is %q, expected a stage or group after %q; a group is entered at its first stage", name, t.Units[index].Stage.Name)
}

// GetFullRoute returns the IDs of all stages. The caller must not modify them.
func (t *Table) GetFullRoute() []uint32 { return t.fullRoute }
