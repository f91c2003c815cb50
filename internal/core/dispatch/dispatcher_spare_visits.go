package dispatch

import "example.com/vireo/internal/protocol/wire"

// A visit is a third of the bytes that a dispatcher allocates, so a stage reuses those to which nothing refers any more.

// maxSpareVisits covers the variation of a stage's queue between two results.
const maxSpareVisits = 1024

// allocateVisit returns a zero visit.
func (s *hostedStage) allocateVisit() *item {
	last := len(s.spareVisits) - 1
	if last < 0 {
		return &item{}
	}
	visit := s.spareVisits[last]
	s.spareVisits[last], s.spareVisits = nil, s.spareVisits[:last]
	return visit
}

// releaseVisits follows the handling of result. It leaves to the garbage collector the visits that the scheduler
// may remember for a failure or a delay, and those of another batch, which may still be open.
func (s *hostedStage) releaseVisits(b *batch, result *wire.BatchResult) {
	if b.verdicts != nil || result.BackoffUs > 0 {
		return
	}
	for index, status := range result.Statuses {
		scheduled := &b.scheduled.Items[index]
		visit := getItem(scheduled.Request)
		hasSucceeded := status == wire.ItemStatus_ITEM_STATUS_SUCCEEDED || status == wire.ItemStatus_ITEM_STATUS_FORWARDED
		if hasSucceeded && visit.message == nil && visit.batchCount == 1 && !scheduled.Superseded && len(s.spareVisits) < maxSpareVisits {
			*visit = item{}
			s.spareVisits = append(s.spareVisits, visit)
		}
	}
}
