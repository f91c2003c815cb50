package stage

import "slices"

// ItemBorrower is implemented by a Handler that may not need its items after HandleBatch has returned. If BorrowsItems is
// true for all handlers of a worker, later batches overwrite the slice of items and the content of their strings and
// slices, which saves allocations. Results may still refer to that content. The race detector reports a later use.
//
// It is not the default, because a handler that keeps Item.Key as a map key, for example, would see it change. See journal/worker-wakeups.md.
type ItemBorrower interface {
	BorrowsItems() bool
}

func (s *hostedStage) keepsItems() bool {
	borrower, canTell := s.handler.(ItemBorrower)
	return !canTell || !borrower.BorrowsItems()
}

// allocateItems returns room for count items. If they are borrowed, it overwrites the previous ones.
func (e *executor) allocateItems(count int) []Item {
	if !e.lendsItems {
		return make([]Item, 0, count)
	}
	if len(e.lent) < count {
		e.lent = slices.Grow(e.lent, count-len(e.lent))[:count]
	}
	return e.lent[:0:count]
}
