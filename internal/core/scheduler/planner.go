package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/autoscale"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
)

const (
	// The budgets are solved again once the stages have queued solveRequestCount
	// requests, or after maxBudgetAge.
	solveRequestCount = 128
	maxBudgetAge      = 200 * time.Millisecond
)

// Planner turns the stages' summaries into a Plan. The summaries cover all cells,
// and the outcomes and refusals one cell.
type Planner struct {
	chain     *pb.Chain
	order     route.Order
	tuning    Tuning
	cellCount int
	// reservedRate is the sum of the streams' reservations, in requests per second.
	reservedRate float64
	stages       []*plannedStage
	// routes has each route once, and routeRecords what Plan.routes is to be.
	routes []route.Set
	// declaredRoutes is the part of routes that does not follow the skips.
	declaredRoutes []route.Set
	routeRecords   []routeRecord
	// entry is the first stage of the tightest stream.
	entry *plannedStage
	// skips was taken from skipTable at skipsUpdatedAt.
	skipTable      *predictor.SkipTable
	skips          *predictor.SkipSnapshot
	skipsUpdatedAt time.Duration

	slotGroups []SlotGroup
	// The spans were chosen at spansPlannedAt, for spanGroupCount groups.
	spansPlannedAt time.Duration
	spanGroupCount int

	budget         chainBudget
	outcomeDelay   movingAverage
	outcomeDelays  delayHistogram
	tailRisk       float64
	urgentOutcomes outcomeCounter
	limit          priceLimit
	allowance      backgroundAllowance

	// replicas got its last samples sinceSampled ago.
	replicas      *autoscale.Estimator
	sinceSampled  time.Duration
	streamRoutes  []route.Set
	parts         predictor.PartTable
	waitingGroups []WaitingGroup
	// backgroundStreams holds indexes of the chain's streams.
	backgroundStreams []int

	updatedAt, solvedAt time.Duration
	// newRequestCount counts the requests that the stages have queued since solvedAt.
	newRequestCount uint64
	isStandby       bool
	// isBaseDelayCapped applies to the present solution; see findBaseDelay.
	isBaseDelayCapped bool
}

// plannedStage is what a Planner knows of one stage, over all its shards.
type plannedStage struct {
	stageLimits
	// primaryRoute is that of the tightest stream that uses the stage.
	primaryRoute route.Set
	// tightestDeadline is the least that a request of any stream of the stage may have.
	tightestDeadline time.Duration
	// shards is empty until the first Summary, which came at firstObservedAt.
	shards          []observedSummary
	firstObservedAt time.Duration
	costs           *predictor.StageSnapshot
	measured        Measurements
	queue           queueState
	classes         classLoads
	totals          stageTotals
	workerCount     int
	// hasReplicaState means that the estimator has taken over the state of a Summary.
	hasReplicaState bool
	// These are running totals, which take the other cells to refuse as much as this one. refusedWork leaves out loose requests.
	refusedWork      time.Duration
	refusedLooseWork autoscale.LooseTotals
	refusedCount     float64

	// No span may include the stage before suspectUntil.
	suspectUntil time.Duration
	// skipShare is the recent share of the requests that have the stage on their route, but succeed without it.
	skipShare float64

	slotShare
	stageLoad
	budget stageBudget
}

// NewPlanner returns a planner for one cell. A nil policy selects the deadline
// policy. saved is optional and comes from EncodeModel.
func NewPlanner(chain *pb.Chain, policy Policy, saved []byte) (*Planner, error) {
	stageCount := len(chain.GetStages())
	var model predictor.Snapshot
	if len(saved) > 0 {
		if err := model.UnmarshalBinary(saved); err != nil {
			return nil, err
		}
	}
	if model.StageCount() > stageCount {
		return nil, fmt.Errorf("cost model has %d stages, expected at most %d", model.StageCount(), stageCount)
	}
	// Earlier releases stored one model for each group of stages, which describes none of them. The chain may no longer name the groups.
	if model.StageCount() < stageCount && model.MayDescribeGroups {
		model = predictor.Snapshot{}
	}
	p := &Planner{
		tuning: applyDefaultPolicy(policy).GetTuning(), cellCount: 1, replicas: autoscale.NewEstimator(stageCount),
		updatedAt: -Never, solvedAt: -Never, allowance: backgroundAllowance{share: initialAllowance},
	}
	for index := range model.StageCount() {
		p.addStage(model.Stage(index))
	}
	p.skips, p.skipTable = model.Skips, predictor.NewSkipTable(model.Skips, len(chain.GetStreams()))
	p.UpdateChain(chain)
	return p, nil
}

func (p *Planner) addStage(costs *predictor.StageSnapshot) {
	p.stages = append(p.stages, &plannedStage{costs: costs, measured: Measurements{UrgentClass: noClass}, suspectUntil: -Never, slotShare: slotShare{slotFraction: 1}})
	p.replicas.Grow(len(p.stages))
}

// UpdateChain applies a later version of the chain. The policy stays as it was at NewPlanner.
func (p *Planner) UpdateChain(chain *pb.Chain) {
	p.chain, p.order, p.reservedRate, p.solvedAt = chain, route.NewOrder(chain), 0, -Never
	for len(p.stages) < len(chain.GetStages()) {
		p.addStage(predictor.NewModel().TakeSnapshot())
	}
	for index, stage := range p.stages {
		stage.stageLimits = newStageLimits(chain.GetStages()[index])
		stage.reservedRate, stage.tightestDeadline = 0, Never
	}
	p.streamRoutes, p.spansPlannedAt = route.ListStreamRoutes(chain), -Never
	p.backgroundStreams = nil
	for position, stream := range chain.GetStreams() {
		if stream.IsBackground() {
			p.backgroundStreams = append(p.backgroundStreams, position)
		}
		p.reservedRate += stream.GetReservedRate()
		for index := range p.streamRoutes[position].All() {
			stage := p.stages[index]
			stage.reservedRate += stream.GetReservedRate()
			stage.tightestDeadline = min(stage.tightestDeadline, time.Duration(cmp.Or(stream.GetMinDeadlineUs(), stream.GetDeadlineUs()))*time.Microsecond)
		}
	}
	p.updateRoutes()
}

// SetCellCount sets the number of cells that share the stages. It is 1 at first.
func (p *Planner) SetCellCount(cellCount int) { p.cellCount = max(cellCount, 1) }

// SetStandby reports that no stage gets the plans. The budgets are then solved only by their age.
func (p *Planner) SetStandby(isStandby bool) { p.isStandby = isStandby }

// RecordOffers reports requests that were offered to the cell.
func (p *Planner) RecordOffers(requestCount int) { p.limit.offerCount += requestCount }

// SetOverloadedStages selects the stages at which bursts and surplus wait for reserved requests.
func (p *Planner) SetOverloadedStages(stages route.Set) { p.budget.OverloadedStages = stages }

// ObserveOutcome reports that the outcome of a request has committed. deadline is on the planner's clock.
func (p *Planner) ObserveOutcome(now time.Duration, stream int, deadline time.Duration, history History) {
	if history.ResultSlack == 0 {
		return
	}
	p.outcomeDelay.addDelay(now, history.ResultSlack-(deadline-now))
	nominalDeadline := getNominalDeadline(p.chain, stream, history.TotalTime)
	if history.TotalTime < nominalDeadline/4*3 {
		return // a failover or a pause took more of its time than any reserve covers
	}
	if computeClassIndex(nominalDeadline) != p.entry.budget.UrgentClass {
		return
	}
	p.outcomeDelays.addSincePlan(deadline-now, history)
	counter := &p.urgentOutcomes
	if counter.outcomes++; now > deadline {
		counter.misses++
	}
	if elapsed := now - counter.startedAt; elapsed >= feedbackInterval {
		p.limit.observeOutcomes(elapsed, counter.outcomes, counter.misses, p.tuning.limitGain)
		p.allowance.observeOutcomes(elapsed, counter.outcomes, counter.misses)
		p.replicas.ObserveOutcomes(elapsed, counter.outcomes, counter.misses)
		*counter = outcomeCounter{startedAt: now}
	}
}

// Update returns the current Plan, which is never nil. Call it every
// ExchangeInterval, also where the Plan is not used.
func (p *Planner) Update(now time.Duration) *Plan {
	elapsed := max(now-p.updatedAt, time.Microsecond)
	if p.updatedAt == -Never {
		elapsed = ExchangeInterval
	}
	p.budget.IsComplete = !slices.ContainsFunc(p.stages, func(stage *plannedStage) bool { return len(stage.shards) == 0 && !stage.isInactive })
	for _, stage := range p.stages {
		stage.mergeMeasurements()
		stage.measureTraffic(elapsed)
		if stage.queue.HasSuspectStream {
			if now >= stage.suspectUntil {
				p.spansPlannedAt = -Never
			}
			stage.suspectUntil = now + suspectTime
		}
	}
	p.mergeSlotGroups()
	p.divideSlots()
	if p.planSpans(now) {
		p.solvedAt = -Never
	}
	p.updatedAt = now
	if p.budget.IsComplete {
		p.outcomeDelays.decay(elapsed)
		p.updatePrices(elapsed)
		p.solveIfDue(now)
		p.updateReplicaEstimates(elapsed)
	}
	p.budget.OutcomeDelay, p.budget.OutcomeDelays = p.outcomeDelay.value(), p.outcomeDelays.weights.pack()
	p.budget.RouteCount = uint16(len(p.routeRecords))
	plan := &Plan{chain: p.budget, routes: p.routeRecords, stages: make([]planRecord, len(p.stages)), costs: p.listCosts(), skips: p.skips}
	for index, stage := range p.stages {
		stage.budget.LogPrice = stage.logPrice
		plan.stages[index] = planRecord{stage.budget, stage.measured, p.replicas.GetState(index)}
	}
	return plan
}

func (p *Planner) solveIfDue(now time.Duration) {
	urgentClass, _ := p.findUrgentClass(p.entry.primaryRoute)
	if (p.isStandby || p.newRequestCount < solveRequestCount) && now-p.solvedAt < maxBudgetAge && urgentClass == p.entry.budget.UrgentClass {
		return
	}
	p.solvedAt, p.newRequestCount = now, 0
	solutions := p.planItemTimes()
	for index, stage := range p.stages {
		if !slices.ContainsFunc(p.stages[:index], func(earlier *plannedStage) bool { return earlier.primaryRoute == stage.primaryRoute }) {
			p.planUrgentBatches(stage.primaryRoute, solutions)
		}
	}
	p.tailRisk = p.computeTailRisk()
}

func (p *Planner) listCosts() []*predictor.StageSnapshot {
	costs := make([]*predictor.StageSnapshot, len(p.stages))
	for index, stage := range p.stages {
		costs[index] = stage.costs
	}
	return costs
}

// CostModel returns an immutable copy of the learned costs.
func (p *Planner) CostModel() predictor.Snapshot {
	model := predictor.NewSnapshot(p.listCosts()...)
	model.Skips = p.skips
	return model
}

// EncodeModel returns the learned costs for NewPlanner.
func (p *Planner) EncodeModel() []byte {
	encoded, err := p.CostModel().MarshalBinary()
	if err != nil {
		panic(fmt.Sprintf("scheduler: cost model records are not of fixed size: %v", err))
	}
	return encoded
}
