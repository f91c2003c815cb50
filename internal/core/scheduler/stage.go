package scheduler

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
)

// Defaults for stage limits that the chain leaves at 0.
const (
	defaultMaxAttempts  = 3
	defaultBatchTimeout = 30 * time.Second
)

// Stage schedules one stage of the chain.
type Stage struct {
	chain *pb.Chain
	index int
	// routes is indexed by stream.
	routes []route.Set
	order  route.Order
	stageLimits
	policy Policy
	model  *predictor.Model
	plan   stagePlan
	span   span

	pools []*Pool
	// poolOfStream covers the streams that existed at NewStage. Later ones use pool 0.
	poolOfStream []int
	// servingPools maps each pool of the policy to itself or, if it has no linked worker, to one that has.
	servingPools  []int
	linkedWorkers []WorkerOptions
	// canary is nil unless the chain gives the stage one. isCanaryChanged means that the pools do not reflect that yet.
	canary          *canary
	isCanaryChanged bool
	// usableWorkers counts the workers for which isUsable holds.
	usableWorkers int
	versions      []stageVersion
	reviewedAt    time.Duration
	timers        workerTimers

	// queuedCount, queuedWork and queuedClasses cover every request that waits for a batch, except those of background.
	queuedCount   int
	queuedWork    time.Duration
	queuedClasses classLoads
	// queuedOwnWork is the part of queuedWork at this stage, and queuedDue covers the loose requests.
	queuedOwnWork time.Duration
	queuedDue     dueGroups
	runningCount  int
	// restrictedWork is the part of queuedWork that the last Summary left out.
	restrictedWork time.Duration
	surplus        queuedSurplus
	background     backgroundLoad
	outage         suspectedOutage
	// remeasuredStreams have completed a request with isUnmeasured since predictedAgainAt.
	remeasuredStreams []int
	predictedAgainAt  time.Duration
	// measuredBatches is by stream, and empty unless the stage is at_most_once.
	measuredBatches map[int]measuredBatch
	// hasStaleCosts means that such a stage has measured its largest batch so far since predictedAgainAt.
	hasStaleCosts bool
	stageMeters
	arrivals     workRate
	platformLoad float64
	// reservedDeadline is the result of GetReservedDeadline.
	reservedDeadline time.Duration

	// pending collects decisions between calls of Schedule; the two are swapped.
	pending, returned *Decisions
	builder           BatchBuilder
	documents         []predictor.Document
	buffers           itemBuffers
	lastBatchID       uint64
	lastVisit         uint64
}

// stageLimits is a stage's configuration, with the defaults applied.
type stageLimits struct {
	effect      pb.EffectMode
	maxBatch    int
	maxAttempts int
	timeout     time.Duration
	isInactive  bool
	isHeld      bool
}

func newStageLimits(config *pb.Stage) stageLimits {
	limits := stageLimits{config.GetEffect(), route.GetMaxBatch(config), defaultMaxAttempts, defaultBatchTimeout, config.GetInactive(), config.GetHeld()}
	if attempts := config.GetMaxAttempts(); attempts > 0 {
		limits.maxAttempts = int(attempts)
	}
	if timeout := config.GetTimeoutUs(); timeout > 0 {
		limits.timeout = time.Duration(timeout) * time.Microsecond
	}
	return limits
}

// GetTimeout returns the time that a batch of the stage may take.
func GetTimeout(config *pb.Stage) time.Duration { return newStageLimits(config).timeout }

// NewStage returns the scheduler of chain.Stages[index], without workers or
// requests. A nil policy selects the deadline policy.
func NewStage(chain *pb.Chain, index int, policy Policy) *Stage {
	s := &Stage{
		index: index, policy: applyDefaultPolicy(policy), model: predictor.NewModel(), stageMeters: newStageMeters(),
		pending: &Decisions{WakeAt: Never}, returned: &Decisions{WakeAt: Never}, measuredBatches: map[int]measuredBatch{},
	}
	s.poolOfStream = s.policy.AssignPools(chain)
	s.servingPools = s.computeServingPools()
	s.UpdateChain(chain)
	s.plan.initialize(1 + s.order.After(route.NewSet(chain, nil), index).Len())
	return s
}

// UpdateChain applies a later version of the chain. The stage's index and the
// policy stay as they were at NewStage.
func (s *Stage) UpdateChain(chain *pb.Chain) {
	s.chain, s.routes, s.order = chain, route.ListStreamRoutes(chain), route.NewOrder(chain)
	s.updateLimits()
	s.updateBatchCost()
	s.updateCanary()
	s.updateTightestDeadline()
	s.updateReservedDeadline()
}

// Chain returns the argument of the last UpdateChain.
func (s *Stage) Chain() *pb.Chain { return s.chain }

// Index returns the index of the stage in the chain.
func (s *Stage) Index() int { return s.index }

// SelectPool returns the index of the worker pool that serves stream.
func (s *Stage) SelectPool(stream int) int {
	if stream < len(s.poolOfStream) {
		return s.servingPools[s.poolOfStream[stream]]
	}
	return s.servingPools[0]
}

// profile returns the learned cost of the stage.
func (s *Stage) profile() *predictor.Profile { return s.model.Primary() }

// estimateBatchOverhead returns the worker time that a batch costs beyond its
// predicted run time. Prefetching hides about half of the dispatch latency.
func estimateBatchOverhead(medianLatency, meanOverrun time.Duration) time.Duration {
	return BatchOverhead + medianLatency/2 + max(meanOverrun, 0)
}

// computeMaxRunTime returns the longest batch to plan.
func (s *Stage) computeMaxRunTime() time.Duration { return s.span.maxRunTime }

func (s *Stage) isAtMostOnce() bool { return s.effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE }

func (s *Stage) recordDequeue(requests ...*Request) {
	for _, request := range requests {
		s.countQueued(-1, request)
	}
}

// Pool is a set of interchangeable workers of one stage, with their queue.
// A stage has several only with a canary, or under a baseline that splits the fleet.
type Pool struct {
	stage *Stage
	index int
	queue Queue
	// accounts has the values of accountOfStream, least recently served first.
	accounts           []*failureAccount
	accountOfStream    map[int]*failureAccount
	accountsReviewedAt time.Duration
	losses             []workerLoss
	lastFailure        failedBatch
	// finishedRetryCount counts the batches of lost requests that have finished since the last lost attempt.
	finishedRetryCount int

	workers []*Worker
	// healthyWorkers counts the workers for which isHealthy holds.
	healthyWorkers int
	// idle workers have no batch, and each prefetchable worker has one that is
	// about to end. stragglers are idle too, but get only what the others leave.
	idle, prefetchable, stragglers, distant workerSet
	// keepsReadyUntil follows the last batch with time to spare, which leaves some workers ready.
	keepsReadyUntil time.Duration
	// stragglerCount is that of the last review, and lastProbeAt the time of the last probe that is scheduled.
	stragglerCount int
	lastProbeAt    time.Duration
	// hedgeDebt is the number of recent hedges that completed batches have not yet paid for.
	hedgeDebt float64
	// yieldEndsAt is Never unless the queue has no idle slot but those of broken machines, which it takes from then on.
	yieldEndsAt time.Duration
	// wakeAt is the earliest time at which dispatchPool can have an effect.
	wakeAt time.Duration
}

// Stage returns the stage that the pool belongs to.
func (p *Pool) Stage() *Stage { return p.stage }

// Index returns the value of WorkerOptions.Pool that selects the pool.
func (p *Pool) Index() int { return p.index }

// Workers returns the connected workers. The caller must not modify the slice.
func (p *Pool) Workers() []*Worker { return p.workers }

// getPool returns the pool with the given index, creating it if needed.
func (s *Stage) getPool(index int) *Pool {
	for len(s.pools) <= index {
		created := &Pool{stage: s, index: len(s.pools), accountOfStream: map[int]*failureAccount{}, yieldEndsAt: Never, wakeAt: Never}
		created.queue = s.policy.NewQueue(created)
		s.pools = append(s.pools, created)
	}
	return s.pools[index]
}

func (s *Stage) getStreamPool(stream int) *Pool { return s.getPool(s.SelectPool(stream)) }

// requestDispatch makes the next Schedule examine the pool.
func (p *Pool) requestDispatch() { p.wakeAt = -Never }
