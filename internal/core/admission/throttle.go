package admission

import (
	"math"
	"time"
)

// dueSlot is the resolution at which unfinished requests are found to be late.
const dueSlot = 10 * time.Millisecond

// throttle corrects the capacity model for all that it lacks. Its level is the
// integral of the late share above a target, and an exponent on every limit.
//
// A request counts as late when its deadline passes, not when it finishes, which may be never.
type throttle struct {
	level float64
	// fill is the highest ratio of a backlog to its limit, and overload how far requests are being refused, up to 1.
	fill, overload float64
	// peakWorkers is the largest fleet since the level was last at its minimum.
	peakWorkers float64
	// unfinishedBySlot holds the requests that are due in each slot from nextSlot on.
	unfinishedBySlot map[int64]requestSum
	nextSlot         int64

	// outcomeCount, and the blame of the late ones, cover the time since the last update.
	outcomeCount, lateBlame float64
	// These counts decay with the time unit.
	recentOutcomes, recentRefusals, recentOffers float64
}

// requestSum counts requests. It sums how far admission is to blame if they are late, and the levels at their admission.
type requestSum struct{ count, blame, level float64 }

func (s requestSum) add(factor float64, other requestSum) requestSum {
	return requestSum{s.count + factor*other.count, s.blame + factor*other.blame, s.level + factor*other.level}
}

func newThrottle() throttle {
	return throttle{level: minThrottle, unfinishedBySlot: map[int64]requestSum{}}
}

// trackRequest takes a request that is due after now, and returns the argument for releaseRequest.
func (t *throttle) trackRequest(now, dueAt time.Duration) requestSum {
	if len(t.unfinishedBySlot) == 0 {
		t.nextSlot = int64(now / dueSlot)
	}
	slot := int64(dueAt / dueSlot)
	blamedFill := min(t.fill/blamedShare, 1)
	request := requestSum{count: 1, blame: max(blamedFill*blamedFill, t.overload), level: t.level}
	t.unfinishedBySlot[slot] = t.unfinishedBySlot[slot].add(1, request)
	return request
}

func (t *throttle) releaseRequest(now, dueAt time.Duration, request requestSum) {
	slot := int64(dueAt / dueSlot)
	if slot < t.nextSlot {
		return // update has counted it
	}
	if remaining := t.unfinishedBySlot[slot].add(-1, request); remaining.count > 0 {
		t.unfinishedBySlot[slot] = remaining
	} else {
		delete(t.unfinishedBySlot, slot)
	}
	if t.outcomeCount++; now > dueAt {
		t.recordLateRequests(request)
	}
}

// recordLateRequests discounts requests that were admitted at a lower level. They do not show
// that the present level is too low, and would otherwise raise it for the length of their deadline.
func (t *throttle) recordLateRequests(late requestSum) {
	t.lateBlame += late.blame * computeDecay(max(t.level-late.level/late.count, 0), blameDecayLevel)
}

func (t *throttle) recordVerdicts(admittedCount, refusedCount uint32) {
	t.recentRefusals += float64(refusedCount)
	t.recentOffers += float64(refusedCount) + float64(admittedCount)
}

// observeWorkers lowers the level when the fleet grows, because late results of a smaller one say little about it.
func (t *throttle) observeWorkers(workers float64) {
	if t.level == minThrottle || workers > t.peakWorkers {
		ratio := min(t.peakWorkers/max(workers, minimumWork), 1)
		t.level, t.peakWorkers = minThrottle+(t.level-minThrottle)*ratio*ratio, workers
	}
}

// update folds in the outcomes up to now. elapsedUnits is the time since its last call.
func (t *throttle) update(now time.Duration, elapsedUnits float64) {
	for ; len(t.unfinishedBySlot) > 0 && t.nextSlot < int64(now/dueSlot); t.nextSlot++ {
		if overdue, isFound := t.unfinishedBySlot[t.nextSlot]; isFound {
			t.outcomeCount += overdue.count
			t.recordLateRequests(overdue)
			delete(t.unfinishedBySlot, t.nextSlot)
		}
	}
	kept := computeDecay(elapsedUnits, 1)
	t.recentOutcomes = kept*t.recentOutcomes + t.outcomeCount
	t.recentRefusals, t.recentOffers = kept*t.recentRefusals, kept*t.recentOffers
	t.overload = min(t.recentRefusals/(t.recentOffers+1)/overloadRefusedShare, 1)
	target := toleratedLateShare + t.overload*(overloadLateShare-toleratedLateShare)
	t.level *= computeDecay((1-t.overload)*throttleRelease*elapsedUnits, 1)
	gain := throttleGain / (t.recentOutcomes + priorOutcomes)
	// The logarithm applies the discount of recordLateRequests within this step too.
	t.level += blameDecayLevel*math.Log1p(gain*t.lateBlame/blameDecayLevel) - gain*target*t.outcomeCount
	t.level = min(max(t.level, minThrottle), maxThrottle)
	t.outcomeCount, t.lateBlame = 0, 0
}
