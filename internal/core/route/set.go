package route

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// MaxRouteCount limits the different routes of a chain. The planner solves the budgets of each one.
const MaxRouteCount = 64

// Set is a route, or a part of one: bit i is set if it has the chain's stage at index i. Its methods
// compare indexes, which are in chain order only in a file. Order does that for the chain of a cluster.
type Set uint32

// NewFullSet returns the route through all of stageCount stages.
func NewFullSet(stageCount int) Set { return 1<<stageCount - 1 }

// NewSet returns the stages of chain that names lists, or all active ones if it is empty.
func NewSet(chain *pb.Chain, names []string) (set Set) {
	for index, stage := range chain.GetStages() {
		if !stage.GetInactive() && (len(names) == 0 || slices.Contains(names, stage.GetName())) {
			set |= 1 << index
		}
	}
	return set
}

// ListRouteStages returns the indexes of NewSet(chain, names) in chain order.
func ListRouteStages(chain *pb.Chain, names []string) []int {
	return NewOrder(chain).List(NewSet(chain, names))
}

// ListStreamRoutes returns the route of each stream of chain.
func ListStreamRoutes(chain *pb.Chain) []Set {
	routes := make([]Set, len(chain.GetStreams()))
	for index, stream := range chain.GetStreams() {
		routes[index] = NewSet(chain, stream.GetRoute())
	}
	return routes
}

// ListDistinctRoutes returns each route of chain once.
func ListDistinctRoutes(chain *pb.Chain) []Set {
	return slices.Compact(slices.Sorted(slices.Values(ListStreamRoutes(chain))))
}

// FindNewlyRoutedStages returns the stages that next adds to the route of a stream of current, and
// those of its new streams that no stream of current uses.
func FindNewlyRoutedStages(current, next *pb.Chain) (added Set) {
	previousRoutes := ListStreamRoutes(current)
	var used Set
	for index, stages := range ListStreamRoutes(next) {
		previous := used
		if index < len(previousRoutes) {
			previous = previousRoutes[index]
		}
		used |= previous
		added |= stages &^ previous
	}
	return added
}

// Contains reports whether s has the stage at index.
func (s Set) Contains(index int) bool { return s&(1<<index) != 0 }

// Len returns the number of stages.
func (s Set) Len() int { return bits.OnesCount32(uint32(s)) }

// First returns the lowest index. s must not be empty.
func (s Set) First() int { return bits.TrailingZeros32(uint32(s)) }

// Last returns the highest index, or -1 if s is empty.
func (s Set) Last() int { return bits.Len32(uint32(s)) - 1 }

// From returns the stages at index and after it.
func (s Set) From(index int) Set { return s >> index << index }

// Before returns the stages that precede index.
func (s Set) Before(index int) Set { return s &^ s.From(index) }

// All yields the indexes in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(rest.First()); {
			rest &= rest - 1
		}
	}
}

// CheckRoute returns the reason why names is not a route through chain, or nil.
func CheckRoute(chain *pb.Chain, names []string) error {
	order, previous := NewOrder(chain), -1
	for _, name := range names {
		index := slices.IndexFunc(chain.GetStages(), func(stage *pb.Stage) bool { return stage.GetName() == name })
		switch {
		case index < 0 || chain.Stages[index].GetInactive():
			return fmt.Errorf("%q is not a stage", name)
		case index == previous:
			return fmt.Errorf("stage %q is listed twice", name)
		case previous >= 0 && order.Precedes(index, previous):
			return fmt.Errorf("stage %q follows %q, expected the order of stages", name, chain.Stages[previous].Name)
		}
		previous = index
	}
	return nil
}
