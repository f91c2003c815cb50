package scheduler

import (
	"cmp"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
)

// A request's budget depends on the stages that are ahead of it, so a Plan has one for each
// suffix of each route. What a stage plans for its tightest class follows its primary route.

// routeRecord is the budget at the first stage of Stages, for a request that has those ahead.
type routeRecord struct {
	Stages route.Set
	// ItemTimes maps slack to the stage's item time, which is at least its MinItemTime.
	ItemTimes packedCurve
	// LaterFixedTime is the shortest time from the stage's result to the outcome, without item costs.
	LaterFixedTime time.Duration
}

// routeBudget is a routeRecord that is ready for lookups.
type routeBudget struct {
	itemTimes      gridCurve
	laterFixedTime time.Duration
	laterCosts     predictor.RouteCosts
}

// allotItemTime returns the stage's part of slack, which is at least MinItemTime.
func (b *routeBudget) allotItemTime(slack time.Duration) time.Duration {
	return time.Duration(b.itemTimes.evaluate(float64(slack)))
}

// selectPrimaryRoute returns the route of the tightest stream that uses any of stages, and the
// longest one among equals. Without such a stream it is the active stages, and stages.
func selectPrimaryRoute(chain *pb.Chain, routes []route.Set, stages route.Set) route.Set {
	primary, tightestUs := route.NewSet(chain, nil)|stages, int64(-1)
	for index, stream := range chain.GetStreams() {
		deadlineUs := cmp.Or(stream.GetMinDeadlineUs(), stream.GetDeadlineUs())
		if routes[index]&stages != 0 && (tightestUs < 0 || cmp.Or(cmp.Compare(deadlineUs, tightestUs), primary.Len()-routes[index].Len()) < 0) {
			primary, tightestUs = routes[index], deadlineUs
		}
	}
	return primary
}

// GetRoute returns the stages that new requests of stream pass, and this stage, which
// requests that were accepted under an earlier route may still reach.
func (s *Stage) GetRoute(stream int) route.Set {
	if stream >= len(s.routes) {
		return route.NewFullSet(len(s.chain.GetStages()))
	}
	return s.routes[stream] | 1<<s.index
}

// GetRemainingRoute returns GetRoute(stream) without the stages before this one.
func (s *Stage) GetRemainingRoute(stream int) route.Set {
	return s.order.From(s.GetRoute(stream), s.index)
}

// IsUsedBy reports whether new requests of stream pass this stage.
func (s *Stage) IsUsedBy(stream int) bool { return s.routes[stream].Contains(s.index) }

// findUsualRoute returns GetRemainingRoute without the stages that the request's type nearly always skips.
func (s *Stage) findUsualRoute(request *Request) route.Set {
	return s.GetRemainingRoute(request.Stream) &^ s.plan.skips.FindUsualSkips(request.Stream, request.Type)
}

// selectBudget returns the budget of the request's usual route, or else of its stream's route, or else of the primary route.
func (s *Stage) selectBudget(request *Request) *routeBudget {
	plan := &s.plan
	if len(plan.otherRoutes) == 0 {
		return &plan.routeBudget
	}
	usual := s.findUsualRoute(request)
	if usual == plan.Primary.Stages {
		return &plan.routeBudget
	}
	return cmp.Or(plan.otherRoutes[usual], plan.otherRoutes[s.GetRemainingRoute(request.Stream)], &plan.routeBudget)
}

// setRouteBudgets leaves the queued requests of other routes with the budgets that they have.
func (s *Stage) setRouteBudgets(plan *Plan) {
	s.unpackBudget(plan, &plan.stages[s.index].Budget.Primary, &s.plan.routeBudget)
	s.plan.skips = plan.skips
	clear(s.plan.otherRoutes)
	for index := range plan.routes {
		if record := &plan.routes[index]; record.Stages.Contains(s.index) && s.order.First(record.Stages) == s.index {
			s.plan.otherRoutes[record.Stages] = new(routeBudget)
			s.unpackBudget(plan, record, s.plan.otherRoutes[record.Stages])
		}
	}
}

func (s *Stage) unpackBudget(plan *Plan, record *routeRecord, budget *routeBudget) {
	laterCosts := make([]*predictor.StageSnapshot, 0, pb.MaxStageCount)
	for index := range (s.order.After(record.Stages, s.index) &^ s.order.LimitSpan(record.Stages, s.index, s.plan.LaterStages)).All() {
		laterCosts = append(laterCosts, plan.costs[index])
	}
	budget.itemTimes, budget.laterFixedTime, budget.laterCosts = record.ItemTimes.unpack(), record.LaterFixedTime, s.model.SumRouteCosts(laterCosts)
}
