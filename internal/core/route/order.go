package route

import (
	"cmp"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// Order is the sequence in which new requests pass the stages of a chain. Inactive stages
// keep their position in it. An Order is immutable.
type Order struct {
	indexes []int
	// suffixes holds, by stage index, that stage and those after it.
	suffixes []Set
}

// NewOrder returns the order of chain.
func NewOrder(chain *pb.Chain) Order {
	stages := chain.GetStages()
	order := Order{indexes: make([]int, len(stages)), suffixes: make([]Set, len(stages))}
	for index := range stages {
		order.indexes[index] = index
	}
	slices.SortStableFunc(order.indexes, func(a, b int) int { return cmp.Compare(stages[a].GetPosition(), stages[b].GetPosition()) })
	var suffix Set
	for _, index := range slices.Backward(order.indexes) {
		suffix |= 1 << index
		order.suffixes[index] = suffix
	}
	return order
}

// From returns stages without those that precede the stage at index.
func (o Order) From(stages Set, index int) Set { return stages & o.suffixes[index] }

// After returns those of stages that follow the stage at index.
func (o Order) After(stages Set, index int) Set { return o.From(stages, index) &^ (1 << index) }

// Precedes reports whether the stage at index comes before that at otherIndex.
func (o Order) Precedes(index, otherIndex int) bool { return !o.suffixes[otherIndex].Contains(index) }

// First returns the index of the earliest of stages, which must not be empty.
func (o Order) First(stages Set) int { return o.indexes[slices.IndexFunc(o.indexes, stages.Contains)] }

// ListAll returns the index of every stage, from the earliest to the latest.
func (o Order) ListAll() []int { return slices.Clone(o.indexes) }

// List returns the indexes of stages, from the earliest to the latest.
func (o Order) List(stages Set) []int {
	return slices.DeleteFunc(o.ListAll(), func(index int) bool { return !stages.Contains(index) })
}
