package scheduler

import (
	"fmt"
	"time"

	"example.com/vireo/internal/core/predictor"
)

// Plan divides slack among the stages, and holds what a new Stage needs to start
// warm. It is immutable. Budgets are functions of slack, so an old Plan stays usable.
type Plan struct {
	chain  chainBudget
	stages []planRecord
	costs  []*predictor.StageSnapshot
}

// chainBudget is the part of a Plan that all stages share. The fields of the
// records are exported for encoding/binary.
type chainBudget struct {
	// IsComplete means that the planner has had a Summary of every stage.
	IsComplete bool
	// FixedTime is the shortest time through the chain, without item costs.
	FixedTime time.Duration
	// UrgentClass is the tightest class in use, or noClass.
	UrgentClass uint8
	// OutcomeDelay is the mean time from the last stage's result to the committed
	// outcome. OutcomeDelays is stageMeters.delays for that step.
	OutcomeDelay  time.Duration
	OutcomeDelays packedCurve
}

type planRecord struct {
	Budget   stageBudget
	Measured Measurements
}

// stageBudget describes the rest of the chain as seen from one stage. Item time
// is the part of a batch's run time that a request grants to the other items.
type stageBudget struct {
	// ItemTimes maps slack to this stage's item time, which is at least MinItemTime.
	ItemTimes   packedCurve
	MinItemTime time.Duration
	// LaterFixedTime is the shortest time from this stage's result to the outcome, without item costs.
	LaterFixedTime time.Duration
	// EfficientSlack affords efficient batches at this stage and all later ones.
	EfficientSlack time.Duration
	// A typical request of the tightest class arrives with UrgentSlack, runs for
	// UrgentRunTime, and keeps Reserve for delays.
	UrgentSlack, UrgentRunTime, Reserve time.Duration
	// MaxBlockingTime is how long the tightest class can wait for a worker.
	MaxBlockingTime time.Duration
	LogPrice        float64
}

// MarshalBinary encodes a version byte, the chain's record, and each stage's record and cost model.
func (p *Plan) MarshalBinary() (data []byte, err error) {
	data = appendRecord(append(make([]byte, 0, typicalStageBytes*len(p.stages)), encodingVersion), getFields(&p.chain))
	for index := 0; index < len(p.stages) && err == nil; index++ {
		data, err = p.costs[index].AppendBinary(appendRecord(data, getFields(&p.stages[index])))
	}
	return data, err
}

// UnmarshalBinary replaces p by the decoded data, or leaves it unchanged on an error.
func (p *Plan) UnmarshalBinary(data []byte) error {
	var decoded Plan
	input := newDecoder(data)
	for input.readRecord(getFields(&decoded.chain)); input.err == nil && len(input.rest) > 0; {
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
	itemTimes  gridCurve
	laterCosts predictor.RouteCosts
	// setup follows the stage's own cost model. batchCost adds the overhead of a batch.
	setup, batchCost time.Duration
}

// initialize gives each of the remaining stages an equal part of half of the slack.
func (p *stagePlan) initialize(remainingStages int) {
	p.chain.UrgentClass, p.MinItemTime, p.MaxBlockingTime = noClass, minRunTime, time.Hour
	for index := range p.itemTimes {
		p.itemTimes[index] = max(computeGridPoint(index)/float64(2*remainingStages), float64(minRunTime))
	}
}

// allotItemTime returns this stage's part of slack, which is at least MinItemTime.
func (p *stagePlan) allotItemTime(slack time.Duration) time.Duration {
	return time.Duration(p.itemTimes.evaluate(float64(slack)))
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
		s.model.Restore(costs)
		s.endRampUp(now)
	}
	if current.source == nil && record.Measured.MeanItemCost > 0 {
		s.restoreMeasurements(now, &record.Measured)
	}
	s.updateBatchCost()
	if current.source = plan; !plan.chain.IsComplete || record.Measured.MeanItemCost == 0 {
		return
	}
	current.chain, current.stageBudget, current.itemTimes = plan.chain, record.Budget, record.Budget.ItemTimes.unpack()
	current.laterCosts = s.model.SumRouteCosts(plan.costs[s.index+1:])
}

func (s *Stage) updateBatchCost() {
	s.plan.setup = s.profile().SetupCost()
	s.plan.batchCost = s.plan.setup + estimateBatchOverhead(s.medianLatency.value(), s.overrun.value())
}

// Plan returns the last one that SetPlan accepted, or nil.
func (s *Stage) Plan() *Plan { return s.plan.source }

// GetStage returns the setup cost and the measurements of the stage at index.
func (p *Plan) GetStage(index int) (setup time.Duration, measured *Measurements) {
	return p.costs[index].SetupCost(), &p.stages[index].Measured
}

// OutcomeDelay returns the mean time from the last stage's result to the committed outcome.
func (p *Plan) OutcomeDelay() time.Duration { return p.chain.OutcomeDelay }
