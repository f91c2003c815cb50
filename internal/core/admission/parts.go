package admission

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// predictItems returns how many items request becomes at stage, and the cost of each. The parts
// of a split request multiply its work, but run in parallel, so they do not multiply its time.
func (g *Gate) predictItems(stage int, request *Request) (count float64, itemCost time.Duration) {
	count, sizeBytes, documentType := 1, request.SizeBytes, request.Type
	if len(g.pool.model.Parts) > 0 || request.PartCount > 0 {
		hint := float64(min(request.PartCount, pb.MaxPartCount))
		if class := g.pool.model.Parts.Find(stage, request.Stream, request.Type); class != nil {
			count, sizeBytes, documentType = float64(class.Count), int64(class.PartBytes), class.PartType
			if hint > 0 {
				count = hint
			}
		} else if hint > 0 && route.FindPartStages(g.chain, g.routes[request.Stream]).Contains(stage) {
			count, sizeBytes = hint, sizeBytes/int64(hint)
		}
	}
	return count, g.pool.model.ItemCost(stage, request.Stream, sizeBytes, documentType)
}
