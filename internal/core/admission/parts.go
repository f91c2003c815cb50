package admission

import (
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// predictItems returns how many items request becomes at stage, and the cost of each.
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

// predictPartsTime returns how much longer itemCount parts take than one, in full batches on all slots of stage.
func (g *Gate) predictPartsTime(stage int, itemCount float64, itemCost time.Duration) time.Duration {
	slotCounts := g.pool.backlogs.grant.StageSlots
	if stage >= len(slotCounts) || slotCounts[stage] == 0 {
		return 0
	}
	itemsPerSlot := math.Ceil(math.Round(itemCount) / float64(slotCounts[stage]))
	batchCount := math.Ceil(itemsPerSlot / float64(route.GetMaxBatch(g.chain.Stages[stage])))
	return time.Duration(itemsPerSlot-1)*itemCost + time.Duration(batchCount-1)*g.pool.model.SetupCost(stage)
}

func (c *Controller) grantStageSlots(grant *wire.Grant) {
	if !slices.ContainsFunc(c.chain.Stages, func(stage *pb.Stage) bool { return stage.Split != nil }) {
		return
	}
	for stage := range c.queues {
		grant.StageSlots = append(grant.StageSlots, uint32(c.queues[stage].load.Slots))
	}
}

// findBacklogBeforeParts returns the table index of a backlog after which the request's parts would end late, or -1.
// The limit of its class leaves time for one item only.
func (b *backlogTable) findBacklogBeforeParts(seconds float64, cost *prediction, claim claim) int {
	for stage := range cost.serialStages.All() {
		index := cost.class*b.stageCount + stage
		if b.servedAt[claim.tier][index]-seconds > claim.maxWait {
			return index
		}
	}
	return -1
}
