package scheduler

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/route"
)

// A request is planned along its usual route: that of its stream, without the stages that its type nearly always skips.

// skipUpdateInterval is how often the usual routes follow the outcomes.
const skipUpdateInterval = 500 * time.Millisecond

// ObserveVisits reports that a request has succeeded on the route stages, and ran at the visited ones.
func (p *Planner) ObserveVisits(now time.Duration, stream int, documentType string, stages, visited route.Set) {
	p.skipTable.Observe(stream, documentType, stages, visited)
	if len(p.slotGroups) > 0 {
		p.observeSkips(stages, visited)
	}
	if now-p.skipsUpdatedAt < skipUpdateInterval {
		return
	}
	p.skips, p.skipsUpdatedAt = p.skipTable.TakeSnapshot(), now
	if p.skips != nil {
		p.updateRoutes()
	}
}

// updateRoutes selects the routes to solve, and each stage's primary route among the stages that the streams really use.
func (p *Planner) updateRoutes() {
	usedRoutes := route.ListStreamRoutes(p.chain)
	p.declaredRoutes = route.ListDistinctRoutes(p.chain)
	p.routes = slices.Clone(p.declaredRoutes)
	for stream, declared := range usedRoutes {
		var used route.Set
		for _, documentType := range p.skipTable.ListTypes(stream) {
			usual := declared &^ p.skips.FindUsualSkips(stream, documentType)
			used |= usual
			if len(p.routes) < route.MaxRouteCount && !slices.Contains(p.routes, usual) {
				p.routes = append(p.routes, usual)
			}
		}
		if used != 0 {
			usedRoutes[stream] = used
		}
	}
	for index, stage := range p.stages {
		stage.primaryRoute = selectPrimaryRoute(p.chain, usedRoutes, 1<<index)
	}
	p.entry = p.stages[p.order.First(selectPrimaryRoute(p.chain, usedRoutes, route.NewSet(p.chain, nil)))]
}
