// Package route describes which stages a request passes, and in which order. A route is the
// subsequence of the stages that a stream uses.
//
// A cluster's stages are only appended, so the index of a stage is its ID in every version of its chain.
package route

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// MaxAtMostOnceBatch limits the batches of an at_most_once stage, so that their results fit
// one message even if every output has pb.MaxPayloadBytes. Any other stage can compute the
// results that did not fit again.
const MaxAtMostOnceBatch = 192

// GetMaxBatch returns the most items of a batch of stage, at least 1.
func GetMaxBatch(stage *pb.Stage) int {
	maxBatch := max(int(stage.GetMaxBatch()), 1)
	if stage.GetEffect() == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE {
		return min(maxBatch, MaxAtMostOnceBatch)
	}
	return maxBatch
}

// Table resolves the stage IDs of records and messages for one version of a chain.
// A Table is immutable.
type Table struct {
	Chain *pb.Chain
	// Routes has each route once.
	Routes []Set
	Order  Order
	// HasFailLate means that some stream has that setting.
	HasFailLate bool
	// HasSplit means that some stage may return parts.
	HasSplit bool

	defaultRoute []uint32
	// routes has the streams that list their stages, by name.
	routes map[string][]uint32
	// options has the streams that have any, by name.
	options map[string][]*pb.Option
	// splits has every stream, by name, with HasSplit.
	splits map[string][]*wire.RouteSplit
}

// NewTable returns the table of chain, which must not be modified afterwards.
func NewTable(chain *pb.Chain) *Table {
	table := &Table{Chain: chain, Routes: ListDistinctRoutes(chain), Order: NewOrder(chain), routes: map[string][]uint32{}, options: map[string][]*pb.Option{}}
	table.splits = map[string][]*wire.RouteSplit{}
	table.HasSplit = slices.ContainsFunc(chain.GetStages(), func(stage *pb.Stage) bool { return stage.GetSplit() != nil })
	listIDs := func(names []string) (ids []uint32) {
		for _, id := range table.Order.List(NewSet(chain, names)) {
			ids = append(ids, uint32(id))
		}
		return ids
	}
	table.defaultRoute = listIDs(nil)
	for _, stream := range chain.GetStreams() {
		table.HasFailLate = table.HasFailLate || stream.GetFailLate()
		if len(stream.GetRoute()) > 0 {
			table.routes[stream.Name] = listIDs(stream.Route)
		}
		if len(stream.GetOptions()) > 0 {
			table.options[stream.Name] = stream.Options
		}
		if table.HasSplit {
			table.splits[stream.Name] = table.ListSplits(table.GetRoute(stream.Name), nil)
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

// FindStage returns the ID of the stage called name, or -1.
func (t *Table) FindStage(name string) int {
	return slices.IndexFunc(t.Chain.GetStages(), func(stage *pb.Stage) bool { return stage.GetName() == name })
}

// ListStageNames returns the names in chain order.
func (t *Table) ListStageNames() (names []string) {
	for _, index := range t.Order.ListAll() {
		names = append(names, t.Chain.Stages[index].Name)
	}
	return names
}

// FindSkipTarget returns the ID of the stage called name, which must follow that at index.
func (t *Table) FindSkipTarget(index int, name string) (id uint32, err error) {
	if target := t.FindStage(name); target >= 0 && t.Order.Precedes(index, target) {
		return uint32(target), nil
	}
	return 0, fmt.Errorf("skip_to is %q, expected a stage after %q", name, t.Chain.Stages[index].Name)
}

// CountSkippedStages returns how many stages of ahead, the rest of a request's route, precede the skip target name
// of the stage at index. The route has the order that the request was accepted with, so t orders only a target outside it.
func (t *Table) CountSkippedStages(index int, ahead []uint32, name string) (count int, err error) {
	target := t.FindStage(name)
	count = slices.IndexFunc(ahead, func(id uint32) bool { return int(id) == target })
	if count >= 0 {
		return count, nil
	}
	if _, err := t.FindSkipTarget(index, name); err != nil {
		return 0, err
	}
	count = slices.IndexFunc(ahead, func(id uint32) bool { return t.Order.Precedes(target, int(id)) })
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
		if a.GetName() != b.GetName() || a.GetEffect() != b.GetEffect() {
			return id
		}
	}
	return -1
}
