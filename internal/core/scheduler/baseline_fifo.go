package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// batchCapInterval is how often a FIFO queue derives its batch cap from the cost model.
const batchCapInterval = 100 * time.Millisecond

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
	scheduler *Scheduler
	// poolOfStream covers the streams that existed at New. Later ones use pool 0.
	poolOfStream []int
	hasPriority  bool
	// fixedBatch, if positive, is the batch cap of every stage. Otherwise the
	// caps are such that full batches at all stages take runShare of the pool's
	// tightest deadline, less the platform's delays.
	fixedBatch int
	runShare   float64
	// lingerShare is the share of that deadline that a request may spend, over
	// all stages, waiting for batches to fill.
	lingerShare float64
}

func newFIFOPolicy(s *Scheduler, name string, parameters policyParameters) *fifoPolicy {
	defaultRunShares := map[string]float64{"fifo": 0.63, "priority": 0.78, "tiers": 0.75, "silo": 0.75}
	p := &fifoPolicy{
		scheduler:   s,
		hasPriority: name == "priority",
		fixedBatch:  int(min(parameters.take("batch", 0), math.MaxInt32)),
		runShare:    parameters.take("share", defaultRunShares[name]),
		lingerShare: min(parameters.take("linger", 0), 1),
	}
	switch name {
	case "silo":
		p.poolOfStream = assignSilos(s.chain)
	case "tiers":
		p.poolOfStream = assignTiers(s.chain, parameters.take("tight_ms", 250), parameters.take("medium_ms", 750))
	}
	return p
}

func (p *fifoPolicy) selectPool(stream int) int {
	if stream < len(p.poolOfStream) {
		return p.poolOfStream[stream]
	}
	return 0
}

func (p *fifoPolicy) observeOutcome(time.Duration, *Request) {}

func (p *fifoPolicy) newQueue(pool *pool) queue {
	return &fifoQueue{policy: p, pool: pool, capUpdatedAt: -Never}
}

// findTightestDeadline returns the shortest deadline among the streams of a pool.
func (p *fifoPolicy) findTightestDeadline(poolIndex int) time.Duration {
	tightest := Never
	for index, stream := range p.scheduler.chain.GetStreams() {
		if p.selectPool(index) == poolIndex {
			tightest = min(tightest, time.Duration(stream.GetDeadlineUs())*time.Microsecond)
		}
	}
	return tightest
}

// fifoLevel holds the requests of one priority, oldest first.
type fifoLevel struct {
	// deadlineMicros is the deadline of the level's streams, or 0 without priorities.
	deadlineMicros int64
	requests       []*Request
}

type fifoQueue struct {
	policy *fifoPolicy
	pool   *pool
	// levels is sorted by deadline.
	levels       []fifoLevel
	count        int
	meanItemCost movingAverage

	batchCap     int
	linger       time.Duration
	capUpdatedAt time.Duration
}

func (q *fifoQueue) length() int { return q.count }

// sumLateWork reads each level only up to its first request that is not late,
// so it underestimates where a level mixes deadlines.
func (q *fifoQueue) sumLateWork(now time.Duration) time.Duration {
	var sum time.Duration
	for _, level := range q.levels {
		for _, request := range level.requests {
			if request.stageDeadline >= now {
				break
			}
			sum += request.cost
		}
	}
	return sum
}

func (q *fifoQueue) push(now time.Duration, request *Request) {
	s := q.policy.scheduler
	request.stageDeadline = now + (request.Deadline-now)/time.Duration(len(s.stages)-q.pool.stage.index)
	var deadlineMicros int64
	if q.policy.hasPriority {
		deadlineMicros = s.chain.GetStreams()[request.Stream].GetDeadlineUs()
	}
	index, found := slices.BinarySearchFunc(q.levels, deadlineMicros, func(level fifoLevel, target int64) int {
		return cmp.Compare(level.deadlineMicros, target)
	})
	if !found {
		q.levels = slices.Insert(q.levels, index, fifoLevel{deadlineMicros: deadlineMicros})
	}
	q.levels[index].requests = append(q.levels[index].requests, request)
	q.meanItemCost.add(now, request.cost)
	q.count++
}

func (q *fifoQueue) fillBatch(now time.Duration, builder *batchBuilder) time.Duration {
	if now-q.capUpdatedAt >= batchCapInterval {
		q.capUpdatedAt = now
		q.updateBatchCap()
	}
	builder.maxCount = min(builder.maxCount, q.batchCap)
	if releaseAt := q.findOldestArrival() + q.linger; q.count < builder.maxCount && releaseAt > now {
		return releaseAt
	}
	for i := range q.levels {
		level := &q.levels[i]
		for len(level.requests) > 0 && builder.hasRoomFor(level.requests[0]) {
			builder.add(level.requests[0])
			level.requests[0], level.requests = nil, level.requests[1:]
			q.count--
		}
	}
	return Never
}

func (q *fifoQueue) findOldestArrival() time.Duration {
	oldest := Never
	for _, level := range q.levels {
		if len(level.requests) > 0 {
			oldest = min(oldest, level.requests[0].enqueuedAt)
		}
	}
	return oldest
}

// updateBatchCap stands in for an operator who tunes each stage. For a given
// total time, caps in proportion to sqrt(setup / item) spend the least on setup.
func (q *fifoQueue) updateBatchCap() {
	p, stages := q.policy, q.policy.scheduler.stages
	deadline := float64(p.findTightestDeadline(q.pool.index))
	q.linger = time.Duration(p.lingerShare * deadline / float64(len(stages)))
	if q.batchCap = p.fixedBatch; q.batchCap > 0 {
		return
	}
	for _, stage := range stages {
		deadline -= float64(stage.dispatchLatency.value() + stage.entryDelay.value())
	}
	itemTime, weightSum, ownRatio := p.runShare*(deadline-float64(p.scheduler.outcomeDelay.value())), 0.0, 0.0
	// The pool's documents are taken to be as much costlier than the mean at every stage as at this one.
	costFactor := float64(max(q.meanItemCost.value(), 1)) / float64(max(q.pool.stage.meanItemCost.value(), 1))
	for _, stage := range stages {
		setup := float64(stage.profile().SetupCost() + batchOverhead)
		item := costFactor * float64(max(stage.meanItemCost.value(), 1))
		itemTime -= setup
		weightSum += math.Sqrt(setup * item)
		if stage == q.pool.stage {
			ownRatio = math.Sqrt(setup / item)
		}
	}
	q.batchCap = int(math.Round(min(max(itemTime/weightSum*ownRatio, 1), float64(q.pool.stage.maxBatch))))
}
