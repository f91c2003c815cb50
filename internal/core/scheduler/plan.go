package scheduler

import (
	"fmt"
	"time"

	"example.com/vireo/internal/core/autoscale"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
)

// Plan divides slack among the stages, and holds what a new Stage needs to start
// warm. It is immutable. Budgets are functions of slack, so an old Plan stays usable.
type Plan struct {
	chain  chainBudget
	stages []planRecord
	costs  []*predictor.StageSnapshot
	skips  *predictor.SkipSnapshot
	// routes has the budgets that differ from those of the stages' primary routes.
	routes []routeRecord
}

// chainBudget is the part of a Plan that all stages share. The fields of the
// records are exported for encoding/binary.
type chainBudget struct {
	// BackgroundAllowance is backgroundAllowance.share, without a debt.
	BackgroundAllowance float64
	// IsComplete means that the planner has had a Summary of every stage.
	IsComplete bool
	// OverloadedStages is the argument of Planner.SetOverloadedStages.
	OverloadedStages route.Set
	// RouteCount is the length of Plan.routes.
	RouteCount uint16
	// OutcomeDelay is the mean time from the last stage's result to the committed
	// outcome. OutcomeDelays is stageMeters.delays for that step.
	OutcomeDelay  time.Duration
	OutcomeDelays packedCurve
}

type planRecord struct {
	Budget   stageBudget
	Measured Measurements
	Replicas autoscale.State
}

// stageBudget describes the rest of the chain as seen from one stage. Item time
// is the part of a batch's run time that a request grants to the other items.
type stageBudget struct {
	// Primary is for the stage's primary route, which the other fields follow too.
	Primary     routeRecord
	MinItemTime time.Duration
	// LaterStages are the rest of the stage's span, which the other fields cover too.
	LaterStages route.Set
	// FixedTime is the shortest time along the whole route, without item costs.
	FixedTime time.Duration
	// UrgentClass is the tightest class in use, or noClass.
	UrgentClass uint8
	// EfficientSlack affords efficient batches at this stage and all later ones.
	EfficientSlack time.Duration
	// A typical request of the tightest class arrives with UrgentSlack, runs for
	// UrgentRunTime, and keeps Reserve for delays.
	UrgentSlack, UrgentRunTime, Reserve time.Duration
	// MaxBlockingTime is how long the tightest class can wait for a worker.
	MaxBlockingTime time.Duration
	LogPrice        float64
}

// MarshalBinary encodes a version byte, the chain's record, the routes, the skips, and each stage's record and cost model.
func (p *Plan) MarshalBinary() (data []byte, err error) {
	data = appendRecord(append(make([]byte, 0, typicalStageBytes*len(p.stages)), encodingVersion), getFields(&p.chain))
	for index := range p.routes {
		data = appendRecord(data, getFields(&p.routes[index]))
	}
	data, err = p.skips.AppendBinary(data)
	for index := 0; index < len(p.stages) && err == nil; index++ {
		data, err = p.costs[index].AppendBinary(appendRecord(data, getFields(&p.stages[index])))
	}
	return data, err
}

// UnmarshalBinary replaces p by the decoded data, or leaves it unchanged on an error.
func (p *Plan) UnmarshalBinary(data []byte) error {
	var decoded Plan
	input := newDecoder(data)
	for input.readRecord(getFields(&decoded.chain)); input.err == nil && len(decoded.routes) < int(decoded.chain.RouteCount); {
		var record routeRecord
		input.readRecord(getFields(&record))
		decoded.routes = append(decoded.routes, record)
	}
	if input.err == nil {
		decoded.skips, input.rest, input.err = predictor.DecodeSkipSnapshot(input.rest)
	}
	for input.err == nil && len(input.rest) > 0 {
		var record planRecord
		input.readRecord(getFields(&record))
		decoded.stages, decoded.costs = append(decoded.stages, record), append(decoded.costs, input.readCosts())
	}
	if err := input.finish(); err != nil {
		return fmt.Errorf("decode a plan: %w", err)
	}
	*p = decoded
	return nil
}

// stagePlan is one stage's part of the last Plan, ready for lookups.
type stagePlan struct {
	// source is nil until the first SetPlan.
	source *Plan
	chain  chainBudget
	stageBudget
	routeBudget
	// otherRoutes is indexed by the stages that are ahead.
	otherRoutes map[route.Set]*routeBudget
	skips       *predictor.SkipSnapshot
	// laterStages lists LaterStages in order, also while the other budgets are ignored.
	laterStages []int
	// setup follows the cost models of the span. batchCost adds the overhead of a batch.
	setup, batchCost time.Duration
}

// initialize gives each of the remaining stages an equal part of half of the slack.
func (p *stagePlan) initialize(remainingStages int) {
	p.otherRoutes = map[route.Set]*routeBudget{}
	p.UrgentClass, p.MinItemTime, p.MaxBlockingTime = noClass, minRunTime, time.Hour
	for index := range p.itemTimes {
		p.itemTimes[index] = max(computeGridPoint(index)/float64(2*remainingStages), float64(minRunTime))
	}
}

// getReserve returns Reserve, or less for a request that is tighter than any that the Plan knows of.
func (p *stagePlan) getReserve(request *Request) time.Duration {
	return min(p.Reserve, request.History.TotalTime/maxReserveDivisor)
}

// SetPlan applies plan to later decisions. The first one also warms the stage. A
// plan for a chain of another length is ignored, and so are the budgets of a planner
// that has not heard from every stage, or of a request at this one.
func (s *Stage) SetPlan(now time.Duration, plan *Plan) {
	if len(plan.stages) != len(s.chain.GetStages()) {
		return
	}
	record, current := &plan.stages[s.index], &s.plan
	if costs := plan.costs[s.index]; costs.IsWarm() && !s.profile().IsWarm() {
		s.model.Restore(costs, len(s.routes))
		s.endRampUp(now)
	}
	if current.source == nil && record.Measured.MeanItemCost > 0 {
		s.restoreMeasurements(now, &record.Measured)
	}
	s.updateBatchCost()
	current.laterStages = nil
	if later := record.Budget.LaterStages; later != 0 {
		current.laterStages = s.order.List(later)
	}
	if current.source = plan; !plan.chain.IsComplete || record.Measured.MeanItemCost == 0 {
		return
	}
	current.chain, current.stageBudget = plan.chain, record.Budget
	s.setRouteBudgets(plan)
}

// Plan returns the last one that SetPlan accepted, or nil.
func (s *Stage) Plan() *Plan { return s.plan.source }

// GetStage returns the setup cost and the measurements of the stage at index. They are 0 if it is newer than p.
func (p *Plan) GetStage(index int) (setup time.Duration, measured *Measurements) {
	if index >= len(p.stages) {
		return 0, &Measurements{}
	}
	return p.costs[index].SetupCost(), &p.stages[index].Measured
}

// OutcomeDelay returns the mean time from the last stage's result to the committed outcome.
func (p *Plan) OutcomeDelay() time.Duration { return p.chain.OutcomeDelay }
