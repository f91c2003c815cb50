package cell

import (
	"crypto/sha256"
	"encoding/binary"

	"example.com/vireo/internal/core/dispatch"
)

// newPart is the dispatch.LeaderConfig.NewPart of a cell. A part has no key and no waiters, so only its log records use the result.
func newPart(parent *dispatch.Request, id dispatch.RequestID, index int) *dispatch.Request {
	r := &request{}
	r.Owner = r
	r.id.Cell, r.id.Term, r.id.Sequence = getRequest(parent).id.Cell, id.Term, id.Sequence
	// A hash does not let the worker of one part derive the capability of another.
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, parent.Capability), uint64(parent.Step)<<32|uint64(index)))
	r.Capability = binary.LittleEndian.Uint64(digest[:])
	return &r.Request
}
