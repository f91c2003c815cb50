package quota

import (
	"math/bits"
	"time"
)

// A shortage's unit of time is feedbackDeadlines times the deadline of its requests, and at least minFeedbackTime.
const (
	feedbackDeadlines = 2
	minFeedbackTime   = 500 * time.Millisecond
)

// ComputeFeedbackTime returns the time in which the outcomes of requests with deadline show the effect of a limit.
func ComputeFeedbackTime(deadline time.Duration) time.Duration {
	return max(feedbackDeadlines*deadline, minFeedbackTime)
}

// Outcomes counts requests, those among them that were late for lack of a resource, and those that its backlog has refused.
type Outcomes struct{ Requests, Misses, Refusals float64 }

func (o *Outcomes) add(other Outcomes) {
	o.Requests += other.Requests
	o.Misses += other.Misses
	o.Refusals += other.Refusals
}

// Resource finds the share of a stage's workers, or of the platform, that admission may hand out. The zero value has no shortage.
type Resource struct {
	// classes is ordered by deadline.
	classes []deadlineClass
}

// deadlineClass covers the deadlines with one bit length, so that the misses of a small tight stream are not lost among the others.
type deadlineClass struct {
	deadline time.Duration
	tiers    [TierCount]shortage
}

// Limit is the quota of one Resource.
type Limit struct {
	// Shares holds, by tier, the share of the resource for that tier and those before it. 1 means no limit. It never rises with the tier.
	Shares [TierCount]float64
	// MaxWait is how far the admitted work may be ahead of a share. It is half of the deadline that has the most misses, and 0 without a limit.
	MaxWait time.Duration
}

func (r *Resource) getClass(deadline time.Duration) *deadlineClass {
	index := bits.Len64(uint64(max(deadline.Milliseconds(), 0)))
	for len(r.classes) <= index {
		r.classes = append(r.classes, deadlineClass{})
	}
	r.classes[index].deadline = deadline
	return &r.classes[index]
}

// Record counts outcomes for the next Update.
func (r *Resource) Record(tier Tier, deadline time.Duration, outcomes Outcomes) {
	r.getClass(deadline).tiers[tier].outcomes.add(outcomes)
}

// Update folds in the outcomes of the last elapsed time. Misses above targetMissShare limit their own tier and the later ones only.
func (r *Resource) Update(elapsed time.Duration, targetMissShare float64) (limit Limit) {
	share := 1.0
	for tier := range limit.Shares {
		r.countUnevenRefusals(tier)
		for index := range r.classes {
			class := &r.classes[index]
			class.tiers[tier].update(elapsed, ComputeFeedbackTime(class.deadline), targetMissShare)
			if usable := class.tiers[tier].getUsableShare(); usable < share {
				share, limit.MaxWait = usable, class.deadline/2
			}
		}
		limit.Shares[tier] = share
	}
	return limit
}

// countUnevenRefusals counts half of a class's refusals beyond the mean share as misses. Those that hit all classes alike need no quota.
func (r *Resource) countUnevenRefusals(tier int) {
	var total Outcomes
	for index := range r.classes {
		total.add(r.classes[index].tiers[tier].outcomes)
	}
	for index := 0; index < len(r.classes) && total.Refusals > 0; index++ {
		outcomes := &r.classes[index].tiers[tier].outcomes
		outcomes.Misses += max(outcomes.Refusals-outcomes.Requests/total.Requests*total.Refusals, 0) / 2
	}
}

// CanShedFor reports whether the reserved requests with deadline lack the resource, and its share can still fall.
func (r *Resource) CanShedFor(deadline time.Duration) bool {
	return r.getClass(deadline).tiers[TierReserved].canRise()
}
