package cell

import "example.com/vireo/internal/core/dispatch"

// newPart is the dispatch.LeaderConfig.NewPart of a cell. A part has no key and no waiters, so only its log records use the result.
func newPart(parent *dispatch.Request, id dispatch.RequestID, _ int) *dispatch.Request {
	r := &request{}
	r.Owner = r
	r.id.Cell, r.id.Term, r.id.Sequence = getRequest(parent).id.Cell, id.Term, id.Sequence
	return &r.Request
}
