package sim

import (
	"slices"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// splitItem returns partCount parts for the item of result at index. They share the stage's output, since nothing reads it.
func splitItem(result *wire.BatchResult, index, partCount int, sizeBytes int64) {
	part := &wire.Part{SizeBytes: sizeBytes / int64(partCount), Content: zeros[:len(result.Outputs[index])/partCount]}
	result.Statuses[index] = wire.ItemStatus_ITEM_STATUS_SPLIT
	result.Outputs[index] = wire.EncodePartList(&wire.PartList{Parts: slices.Repeat([]*wire.Part{part}, partCount)})
}

// newPart is the dispatch.LeaderConfig.NewPart of every leader. A part keeps its entry of the pool until its parent ends.
func (c *cluster) newPart(dispatched *dispatch.Request, id dispatch.RequestID, index int) *dispatch.Request {
	parent := getRequest(dispatched)
	if parent.parts == nil {
		document := c.requests.documents[parent.index]
		parent.parts = make([]*request, len(wire.DecodePartList(dispatched.Input).Parts))
		for partIndex := range parent.parts {
			parent.parts[partIndex] = c.requests.allocate(document.Divide(partIndex, len(parent.parts)))
			parent.parts[partIndex].isLive = false
		}
	}
	part := parent.parts[index]
	part.Request = dispatch.Request{Owner: part, ID: id, Accept: zeros[:0:part.index]}
	return &part.Request
}

// listLoggedParts adds the parts of r whose accept has committed to logged.
func (r *request) listLoggedParts(logged map[dispatch.RequestID]dispatch.LoggedState) {
	for _, part := range r.parts {
		if part.isAccepted {
			logged[part.ID] = part.logged
		}
	}
}
