package baseline

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
)

const (
	// batchCapInterval is how often a FIFO queue derives its batch cap from the cost model.
	batchCapInterval = 100 * time.Millisecond
	// costDecay is applied at that interval to a mean of at least minCostSamples.
	costDecay, minCostSamples = 0.95, 64
)

// The longest deadlines of the first two tiers.
const (
	DefaultTightMs  = 250
	DefaultMediumMs = 750
)

// fifoPolicy implements the baselines that batch in order of arrival, up to a
// fixed count, as inference servers do. They differ in how they group streams:
//
//	fifo      one pool
//	priority  one pool, with strict priority for the streams with tighter deadlines
//	tiers     up to three pools, by deadline
//	silo      one pool per stream
//
// The defaults of the parameters are the best found on the reference workload;
// see journal/baselines.md.
type fifoPolicy struct {
	name string
	// tierLimitsMs holds the longest deadline of each tier but the last.
	tierLimitsMs []float64
	// fixedBatch, if positive, is the batch cap of every stage. Otherwise the
	// caps are such that full batches at all stages take runShare of the pool's
	// tightest deadline, less the platform's delays.
	fixedBatch int
	runShare   float64
	// lingerShare is the share of that deadline that a request may spend, over
	// all stages, waiting for batches to fill.
	lingerShare float64
}

func newFIFOPolicy(name string, parameters scheduler.PolicyParameters) *fifoPolicy {
	defaultRunShares := map[string]float64{"fifo": 0.63, "priority": 0.78, "tiers": 0.75, "silo": 0.75}
	p := &fifoPolicy{
		name:        name,
		fixedBatch:  int(min(parameters.Take("batch", 0), math.MaxInt32)),
		runShare:    parameters.Take("share", defaultRunShares[name]),
		lingerShare: min(parameters.Take("linger", 0), 1),
	}
	if name == "tiers" {
		p.tierLimitsMs = []float64{parameters.Take("tight_ms", DefaultTightMs), parameters.Take("medium_ms", DefaultMediumMs)}
		slices.Sort(p.tierLimitsMs)
	}
	return p
}

func (p *fifoPolicy) AssignPools(chain *pb.Chain) []int {
	if p.name == "silo" {
		return assignSilos(chain)
	}
	return assignTiers(chain, p.tierLimitsMs)
}

func (p *fifoPolicy) GetTuning() scheduler.Tuning { return scheduler.Tuning{} }

func (p *fifoPolicy) NewQueue(pool *scheduler.Pool) scheduler.Queue {
	return &fifoQueue{policy: p, pool: pool, capUpdatedAt: -scheduler.Never}
}

// findTightestStream returns the stream with the shortest deadline among those that use a pool, and that deadline.
func findTightestStream(pool *scheduler.Pool) (streamIndex int, tightest time.Duration) {
	stage, tightest := pool.Stage(), scheduler.Never
	for index, stream := range stage.Chain().GetStreams() {
		deadline := time.Duration(stream.GetDeadlineUs()) * time.Microsecond
		isLonger := stage.GetRoute(index).Len() > stage.GetRoute(streamIndex).Len()
		if stage.SelectPool(index) == pool.Index() && stage.IsUsedBy(index) && (deadline < tightest || deadline == tightest && isLonger) {
			streamIndex, tightest = index, deadline
		}
	}
	return streamIndex, tightest
}

// fifoLevel holds the requests of one priority, oldest first.
type fifoLevel struct {
	// deadlineMicros is the deadline of the level's streams, or 0 without priorities.
	deadlineMicros int64
	requests       []*scheduler.Request
}

type fifoQueue struct {
	policy *fifoPolicy
	pool   *scheduler.Pool
	// levels is sorted by deadline.
	levels []fifoLevel
	count  int
	// costSum and requestCount decay alike. Their ratio is the mean item cost in this pool.
	costSum, requestCount float64

	batchCap     int
	linger       time.Duration
	capUpdatedAt time.Duration
}

func (q *fifoQueue) Len() int { return q.count }

// SumLateWork reads each level only up to its first request that is not late,
// so it underestimates where a level mixes deadlines.
func (q *fifoQueue) SumLateWork(now time.Duration) (late, shed time.Duration) {
	for _, level := range q.levels {
		for _, request := range level.requests {
			if request.StageDeadline() >= now {
				break
			}
			late += request.Cost()
		}
	}
	return late, 0
}

func (q *fifoQueue) TakeAll() (requests []*scheduler.Request) {
	for _, level := range q.levels {
		requests = append(requests, level.requests...)
	}
	q.levels, q.count = nil, 0
	return requests
}

func (q *fifoQueue) DeleteFunc(matches func(*scheduler.Request) bool) {
	q.count = 0
	for i := range q.levels {
		q.levels[i].requests = slices.DeleteFunc(q.levels[i].requests, matches)
		q.count += len(q.levels[i].requests)
	}
}

func (q *fifoQueue) Push(now time.Duration, request *scheduler.Request) time.Duration {
	chain := q.pool.Stage().Chain()
	var deadlineMicros int64
	if q.policy.name == "priority" && request.Stream < len(chain.GetStreams()) {
		deadlineMicros = chain.GetStreams()[request.Stream].GetDeadlineUs()
	}
	index, found := slices.BinarySearchFunc(q.levels, deadlineMicros, func(level fifoLevel, target int64) int {
		return cmp.Compare(level.deadlineMicros, target)
	})
	if !found {
		q.levels = slices.Insert(q.levels, index, fifoLevel{deadlineMicros: deadlineMicros})
	}
	q.levels[index].requests = append(q.levels[index].requests, request)
	q.costSum, q.requestCount = q.costSum+float64(request.Cost()), q.requestCount+1
	q.count++
	return now + (request.Deadline-now)/time.Duration(q.pool.Stage().GetRemainingRoute(request.Stream).Len())
}

func (q *fifoQueue) FillBatch(now time.Duration, builder *scheduler.BatchBuilder) time.Duration {
	if now-q.capUpdatedAt >= batchCapInterval {
		q.capUpdatedAt = now
		if q.requestCount >= minCostSamples {
			q.costSum, q.requestCount = costDecay*q.costSum, costDecay*q.requestCount
		}
		q.updateBatchCap()
	}
	maxCount := builder.LimitCount(q.batchCap)
	if releaseAt := q.findOldestArrival() + q.linger; q.count < maxCount && releaseAt > now {
		return releaseAt
	}
	for i := range q.levels {
		level := &q.levels[i]
		for len(level.requests) > 0 && builder.HasRoomFor(level.requests[0]) {
			builder.Add(level.requests[0])
			level.requests[0], level.requests = nil, level.requests[1:]
			q.count--
		}
	}
	return scheduler.Never
}

func (q *fifoQueue) findOldestArrival() time.Duration {
	oldest := scheduler.Never
	for _, level := range q.levels {
		if len(level.requests) > 0 {
			oldest = min(oldest, level.requests[0].EnqueuedAt())
		}
	}
	return oldest
}

// updateBatchCap stands in for an operator who tunes each stage. For a given
// total time, caps in proportion to sqrt(setup / item) spend the least on setup.
func (q *fifoQueue) updateBatchCap() {
	p, own, plan := q.policy, q.pool.Stage().Index(), q.pool.Stage().Plan()
	stream, tightest := findTightestStream(q.pool)
	stages, used, deadline := q.pool.Stage().Chain().GetStages(), q.pool.Stage().GetRoute(stream), float64(tightest)
	q.linger = time.Duration(p.lingerShare * deadline / float64(used.Len()))
	if q.batchCap = max(p.fixedBatch, 1); p.fixedBatch > 0 || plan == nil {
		return
	}
	_, measured := plan.GetStage(own)
	// The pool's documents are taken to be as much costlier than the mean at every stage as at this one.
	costFactor := max(q.costSum/max(q.requestCount, 1), 1) / float64(max(measured.MeanItemCost, 1))
	var setupSum, weightSum, ownRatio float64
	for index := range used.All() {
		stageSetup, measured := plan.GetStage(index)
		setup, item := float64(stageSetup+scheduler.BatchOverhead), costFactor*float64(max(measured.MeanItemCost, 1))
		deadline -= float64(measured.MeanLatency + measured.EntryDelay)
		setupSum += setup
		weightSum += math.Sqrt(setup * item)
		if index == own {
			ownRatio = math.Sqrt(setup / item)
		}
	}
	itemTime := p.runShare*(deadline-float64(plan.OutcomeDelay())) - setupSum
	q.batchCap = int(math.Round(min(max(itemTime/weightSum*ownRatio, 1), float64(max(stages[own].GetMaxBatch(), 1)))))
}
