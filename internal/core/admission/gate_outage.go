package admission

import (
	"time"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/route"
)

// recordUnavailableWork counts a request whose route has a stage without workers toward the desired replicas, so
// that an autoscaler keeps the fleet during the outage. It reports no visits, which would count as an overload.
func (g *Gate) recordUnavailableWork(now time.Duration, request *Request) {
	if g.grant == nil || now-g.grantBase.createdAt > grantLifetime || !g.pool.hasTables(now) || request.Stream >= len(g.routes) {
		return
	}
	stages, backlogs := g.routes[request.Stream], &g.pool.backlogs
	isAffected := stages&route.Set(g.grant.UnavailableStages|backlogs.grant.UnavailableStages) != 0
	if !isAffected || stages.From(backlogs.stageCount) != 0 || g.chain.Streams[request.Stream].IsPaused() {
		return
	}
	var cost prediction
	if aloneTime := g.predictCost(&cost, request, &usualWork{}); !cost.isWarm || aloneTime > request.Remaining {
		return
	}
	row := backlogs.getTraffic(cost.class, quota.TierSurplus)
	for stage := range stages.All() {
		backlogs.addAtStage(&row.RefusedWork, stage, cost.work[stage])
	}
}
