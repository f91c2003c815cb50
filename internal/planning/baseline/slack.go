package baseline

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
)

// slackPolicy is the baseline that follows GrandSLAm: each stage gets a share
// of the remaining time in proportion to its batch time, the request with the
// least slack goes first, and its batch is the largest that fits its budget.
// It adds a queue that a stage's workers share, and a minimum batch time.
//
// The defaults of the parameters are the best found on the reference workload;
// see journal/baselines.md.
type slackPolicy struct {
	// marginShare is the share of a request's deadline that no stage may plan for.
	marginShare float64
	// minRunFactor is the time that a batch may always take, as a multiple of its setup.
	minRunFactor float64
	// referenceBatch is the batch size at which the stages' times are compared.
	referenceBatch float64
	// reportInterval, if positive, replaces the shared queue by one per worker; see routedQueue.
	reportInterval time.Duration
}

func newSlackPolicy(parameters scheduler.PolicyParameters) *slackPolicy {
	return &slackPolicy{
		marginShare:    min(parameters.Take("margin", 0.14), 1),
		minRunFactor:   min(parameters.Take("floor", 1.6), 1e3),
		referenceBatch: min(parameters.Take("reference", 8), 1e3),
		reportInterval: time.Duration(float64(time.Millisecond) * min(parameters.Take("routed_ms", 0), 1e6)),
	}
}

func (p *slackPolicy) AssignPools(chain *pb.Chain) []int { return make([]int, len(chain.GetStreams())) }

func (p *slackPolicy) GetTuning() scheduler.Tuning { return scheduler.Tuning{} }

func (p *slackPolicy) NewQueue(pool *scheduler.Pool) scheduler.Queue {
	if p.reportInterval > 0 {
		return &routedQueue{policy: p, pool: pool, reportedAt: -scheduler.Never}
	}
	return &slackQueue{policy: p, stage: pool.Stage()}
}

// computeStageDeadline returns the end of the request's budget at stage. Time that
// earlier stages left unused is divided again.
func (p *slackPolicy) computeStageDeadline(now time.Duration, request *scheduler.Request, stage *scheduler.Stage) time.Duration {
	stages, plan := stage.Chain().GetStages(), stage.Plan()
	remaining := float64(request.Deadline-now) - p.marginShare*float64(request.History.TotalTime)
	ahead := stage.GetRemainingRoute(request.Stream)
	if plan == nil {
		return now + time.Duration(remaining/float64(ahead.Len()))
	}
	remaining -= float64(plan.OutcomeDelay())
	var ownTime, totalTime float64
	for index := range ahead.All() {
		setup, measured := plan.GetStage(index)
		batchSize := min(p.referenceBatch, float64(max(stages[index].GetMaxBatch(), 1)))
		stageTime := float64(setup+scheduler.BatchOverhead) + batchSize*float64(measured.MeanItemCost)
		totalTime += stageTime
		if index == stage.Index() {
			ownTime = stageTime
		} else {
			remaining -= float64(measured.EntryDelay + measured.MeanLatency)
		}
	}
	return now + time.Duration(remaining*ownTime/totalTime)
}

// slackQueue is ordered by the end of the stage budget.
type slackQueue struct {
	policy   *slackPolicy
	stage    *scheduler.Stage
	requests scheduler.RequestHeap
}

func (q *slackQueue) Len() int { return len(q.requests) }

func (q *slackQueue) TakeAll() []*scheduler.Request { return q.requests.TakeAll() }

func (q *slackQueue) DeleteFunc(matches func(*scheduler.Request) bool) {
	q.requests.DeleteFunc(matches)
}

func (q *slackQueue) SumLateWork(now time.Duration) (late, shed time.Duration) {
	return q.requests.SumCostBefore(now), 0
}

func (q *slackQueue) Push(now time.Duration, request *scheduler.Request) time.Duration {
	stageDeadline := q.policy.computeStageDeadline(now, request, q.stage)
	q.requests.Push(stageDeadline, request)
	return stageDeadline
}

func (q *slackQueue) FillBatch(_ time.Duration, builder *scheduler.BatchBuilder) time.Duration {
	minRunTime := time.Duration(q.policy.minRunFactor * float64(builder.SetupCost()+scheduler.BatchOverhead))
	limit := max(q.requests.Peek().StageDeadline()-builder.ResultBase(), minRunTime)
	for len(q.requests) > 0 {
		request := q.requests.Peek()
		if !builder.HasRoomFor(request) || (builder.Len() > 0 && builder.PredictWith(request) > limit) {
			break
		}
		builder.Add(q.requests.Pop())
	}
	return scheduler.Never
}
