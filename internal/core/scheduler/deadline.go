package scheduler

import (
	"time"

	pb "example.com/vireo/api/vireov1"
)

// deadlinePolicy is the default policy. The package comment has its formulas.
//
// A request's slack is the time to its deadline minus what it would need if it
// ran alone everywhere. Slack is spent on sharing batches, because that divides
// their setup cost:
//
//   - deadline_delay.go measures the delays that slack must also cover.
//   - deadline_load.go prices the time of each stage's workers in missed deadlines.
//   - deadline_limit.go bounds that price while a surge makes the tightest class late.
//   - deadline_budget.go and deadline_plan.go divide slack at the least expected cost.
//   - deadline_queue.go and deadline_candidate.go group requests with similar slack.
//   - deadline_spare.go leaves the fastest workers, and some ready ones, to the tightest class.
//   - deadline_late.go moves requests that would only delay others out of the way.
//   - deadline_surplus.go lets reserved requests overtake those beyond a reservation.
//   - deadline_background.go gives background requests the workers that are left.
//   - deadline_long.go keeps workers free of requests that alone outlast a tight deadline.
type deadlinePolicy struct {
	tuning Tuning
}

// Tuning holds the strength of each mechanism. The defaults are meant
// for every workload. The parameters exist to measure one mechanism by itself
// (journal/slack-budgets.md), and 0 turns each of them off.
type Tuning struct {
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
	// priceGain is the change of the logarithm of a price per unit of backlog.
	priceGain float64
	// limitGain scales the speed of the limit on prices during a surge.
	limitGain float64
	// drainGain scales the least item time of a batch while urgent requests queue.
	drainGain float64
	// reservedWorkers scales the number of workers that run only short batches.
	reservedWorkers float64
}

func newDeadlinePolicy(parameters PolicyParameters) *deadlinePolicy {
	p := &deadlinePolicy{}
	p.tuning = Tuning{
		readyScore:      parameters.Take("ready_score", 0.9),
		keptItemTime:    parameters.Take("kept_item_time", 0.7),
		dispatchGap:     scaleDuration(time.Millisecond, parameters.Take("dispatch_gap_ms", 1)),
		regroupGain:     parameters.Take("regroup_gain", 6),
		priceGain:       parameters.Take("price_gain", 10),
		limitGain:       parameters.Take("limit_gain", 1),
		drainGain:       parameters.Take("drain_gain", 1),
		reservedWorkers: parameters.Take("reserved_workers", 1),
	}
	// A stored chain may name the parameters of mechanisms that no longer exist.
	for _, name := range []string{"spare_margin", "pressure_gain", "margin_gain"} {
		delete(parameters, name)
	}
	return p
}

func (p *deadlinePolicy) AssignPools(chain *pb.Chain) []int {
	return make([]int, len(chain.GetStreams()))
}

func (p *deadlinePolicy) GetTuning() Tuning { return p.tuning }

func (p *deadlinePolicy) NewQueue(pool *Pool) Queue {
	return &deadlineQueue{tuning: p.tuning, pool: pool, plan: &pool.stage.plan}
}
