package simulation

import (
	"slices"
	"testing"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// The first deferral of a document cannot be told from a rate limit, and pauses one slot. After that, no number of
// documents that their handler keeps deferring or declining may delay the other requests, also of their own stream.

const (
	healthyRequestCount = 100
	// maxHealthyTime is below every delay that a document asks for.
	maxHealthyTime = 400 * time.Millisecond
)

// deferral is how a handler answers a request at its first stage, every time. The zero value means that it runs.
type deferral struct {
	status wire.ItemStatus
	delay  time.Duration
}

func TestHealthyRequestsAreNotDelayedByDeferredOnes(t *testing.T) {
	runSeeds(t, *seedCount/10+1, (*world).runBesideDeferredRequests, map[string]uint64{"deferrals": 1})
}

// deferItem reports whether r has a deferral, and then sets the item of result at index.
func (w *world) deferItem(r *request, result *wire.BatchResult, index int) bool {
	if r.deferral == (deferral{}) {
		return false
	}
	w.counters["deferrals"]++
	r.failedCounts[r.getStageIndex(0)]++
	returnItem(result, index, r.deferral.status)
	if r.deferral.delay > 0 {
		result.BackoffUs, result.DelayingItems = r.deferral.delay.Microseconds(), append(result.DelayingItems, uint32(index))
	}
	return true
}

func (w *world) runBesideDeferredRequests() error {
	w.drawLightFleet()
	for _, stream := range w.table.Chain.Streams {
		stream.DeadlineUs = time.Hour.Microseconds()
	}
	first := w.workers[0]
	first.slotCount = max(first.slotCount, len(first.stages)) // the stages would otherwise take turns, with or without deferrals
	w.startWarmCluster()
	delay := drawElement(w, []time.Duration{500 * time.Millisecond, time.Second})
	drawn := drawElement(w, []deferral{
		{wire.ItemStatus_ITEM_STATUS_DEFERRED, delay}, {wire.ItemStatus_ITEM_STATUS_UNSTARTED, delay}, {wire.ItemStatus_ITEM_STATUS_UNSTARTED, 0},
	})
	firstIndex, deferredCount := len(w.requests), drawElement(w, []int{1, 5, 20})
	if drawn.delay == 0 {
		deferredCount *= 10
	}
	for range deferredCount {
		w.submit(behaviorSuccess)
		w.requests[len(w.requests)-1].deferral = drawn
	}
	isNew := func(r *request) bool { return slices.Max(r.failedCounts) == 0 }
	if !w.waitUntil(w.now+time.Minute, func() bool { return !slices.ContainsFunc(w.requests[firstIndex:], isNew) }) {
		w.reportViolation("delayed_by_deferred", "some of %d requests with %v have had no attempt on %s", deferredCount, drawn, w.describeFleet())
	}
	w.runUntil(w.now + 2*time.Second) // the last pause ends
	for count := 0; count < healthyRequestCount && w.violation == nil; count++ {
		w.submit(behaviorSuccess)
		r := w.requests[len(w.requests)-1]
		w.schedule(maxHealthyTime, func() {
			if isUnfinished(r) {
				w.reportViolation("delayed_by_deferred", "%s waits beside %d requests with %v on %s", r.name, deferredCount, drawn, w.describeFleet())
			}
		})
		w.runUntil(w.now + 20*time.Millisecond)
	}
	w.runUntil(w.now + maxHealthyTime)
	return w.violation
}
