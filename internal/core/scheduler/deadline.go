package scheduler

import (
	"time"
)

// deadlinePolicy is the default policy. docs/scheduling.md explains it as a whole.
//
// A request's slack is the time to its deadline minus what it would need if it
// ran alone everywhere. Slack is spent on sharing batches, because that divides
// their setup cost:
//
//   - deadline_delay.go measures the delays that slack must also cover.
//   - deadline_load.go prices the time of each stage's workers in missed deadlines.
//   - deadline_limit.go bounds that price while a surge makes the tightest class late.
//   - deadline_budget.go and deadline_plan.go divide slack at the least expected cost.
//   - deadline_margin.go corrects the result for a class that still misses too often.
//   - deadline_queue.go and deadline_candidate.go group requests with similar slack.
//   - deadline_late.go moves requests that would only delay others out of the way.
//   - deadline_shortage.go asks for more workers where waits for them cause misses.
type deadlinePolicy struct {
	scheduler *Scheduler
	tuning    deadlineTuning
	plan      chainPlan
	load      chainLoad
	shortage  workerShortage
	classes   [classCount]deadlineClass
}

// deadlineTuning holds the strength of each mechanism. The defaults are meant
// for every workload. The parameters exist to measure one mechanism by itself
// (journal/slack-budgets.md), and 0 turns each of them off.
type deadlineTuning struct {
	// readyScore is the candidate score from which a batch is worth its setup.
	readyScore float64
	// keptItemTime is the share of its batch time that a request keeps however
	// long it waits. Without it a queue makes batches smaller, and so grows.
	keptItemTime float64
	// dispatchGap is the shortest time from a dispatch to one of a partial batch.
	dispatchGap time.Duration
	// regroupGain times the padding of a batch must exceed its setup cost for
	// the batch to be rebuilt from documents of similar size.
	regroupGain float64
	// priceGain is the change of the logarithm of a price per unit of utilization.
	priceGain float64
	// limitGain scales the speed of the limit on prices during a surge.
	limitGain float64
	// drainGain scales the least item time of a batch while urgent requests queue.
	drainGain float64
	// marginGain is the change of a margin per second at twice the target miss rate.
	marginGain float64
	// reservedWorkers scales the number of workers that run only short batches.
	reservedWorkers float64
}

func newDeadlinePolicy(s *Scheduler, parameters policyParameters) *deadlinePolicy {
	p := &deadlinePolicy{scheduler: s, plan: newChainPlan(len(s.stages)), load: newChainLoad(len(s.stages))}
	p.tuning = deadlineTuning{
		readyScore:      parameters.take("ready_score", 0.9),
		keptItemTime:    parameters.take("kept_item_time", 0.7),
		dispatchGap:     scaleDuration(time.Millisecond, parameters.take("dispatch_gap_ms", 1)),
		regroupGain:     parameters.take("regroup_gain", 2),
		priceGain:       parameters.take("price_gain", 10),
		limitGain:       parameters.take("limit_gain", 1),
		drainGain:       parameters.take("drain_gain", 1),
		marginGain:      parameters.take("margin_gain", 0.012),
		reservedWorkers: parameters.take("reserved_workers", 1),
	}
	// A stored chain may name the parameters of mechanisms that no longer exist.
	parameters.take("spare_margin", 0)
	parameters.take("pressure_gain", 0)
	return p
}

func (p *deadlinePolicy) selectPool(int) int { return 0 }

func (p *deadlinePolicy) newQueue(pool *pool) queue {
	return &deadlineQueue{policy: p, pool: pool, plan: &p.plan.stages[pool.stage.index]}
}

func (p *deadlinePolicy) observeOutcome(now time.Duration, request *Request) {
	if request.totalTime() < p.getNominalDeadline(request)/4*3 {
		return // a failover or a pause took more of its time than any margin covers
	}
	p.recordDelay(request, now)
	class := &p.classes[request.class]
	if class.countOutcome(now, now > request.Deadline) {
		if int(request.class) == p.plan.urgentClass {
			p.load.limit.observeOutcomes(now-class.adjustedAt, class.outcomes, class.misses, p.tuning.limitGain)
			p.shortage.observeOutcomes(now-class.adjustedAt, class.outcomes, class.misses)
			p.shortage.divideAmongStages(&p.plan, p.scheduler.stages)
		}
		class.adjustMargin(now, p.tuning.marginGain, p.load.computeHeadroom(), p.load.isOverloaded(now))
	}
}

// recordDelay ends, at endAt, the delay that followed the last batch of request.
// It counts only for the tightest class: the others wait because they can afford to.
func (p *deadlinePolicy) recordDelay(request *Request, endAt time.Duration) {
	if request.plannedAt > 0 && int(request.class) == p.plan.urgentClass {
		p.plan.stages[request.plannedStage].delays.add(endAt - request.plannedAt)
	}
}
