package simulation

import (
	"testing"
	"time"
)

// Later traffic wakes a queue that has missed an event, so these runs drain workers and change the policy after the last request.
func TestEveryRequestEndsAfterTrafficStops(t *testing.T) {
	run := func(w *world) error {
		w.level, w.hasOnlySlowHandlers, w.hasPoolPolicies = levelAll, true, true
		if w.drawChance(0.5) {
			w.addCanaries()
		}
		return w.runScenario(w.disturbFinalRequests)
	}
	runSeeds(t, (*seedCount+4)/5, run, map[string]uint64{"repeated executions": 60, "executions by a canary": 60, "skips": 60, "declined items": 60})
}

func (w *world) disturbFinalRequests() {
	const changeTime = 200 * time.Millisecond
	w.runUntil(startTime + loadTime)
	// A declined request is traffic of its own, until its deadline and then for two inventories per attempt.
	if w.drawChance(0.3) {
		w.submit(behaviorDeclined)
		w.healedAt = w.now + 5*time.Second
	}
	for range 6 {
		for _, b := range []behavior{behaviorSlow, behaviorSkip, behaviorRandom, behaviorDelayed, behaviorSuccess} {
			w.submit(b)
		}
		w.faultCount++
		w.schedule(w.drawDuration(0, changeTime), drawElement(w, []func(){w.stopWorkerGracefully, w.stopWorkerGracefully, w.changePolicy}))
	}
	w.runUntil(w.now + changeTime)
}
