package simulation

import (
	"slices"
	"testing"
	"time"
)

// Random faults rarely hit a host between the commit of an intent and that of its result.
func TestHostsThatHoldIntentsFail(t *testing.T) {
	run := func(w *world) error {
		w.level = levelAll
		return w.runScenario(w.disturbIntentHolders)
	}
	runSeeds(t, (*seedCount+2)/3, run, map[string]uint64{
		"answer: INTENT_STATE_FINISHED": 100, "answer: INTENT_STATE_RUNNING": 100, "answer: INTENT_STATE_UNSTARTED": 100,
	})
}

func (w *world) disturbIntentHolders() {
	const faultInterval = 300 * time.Millisecond
	for w.now < startTime+loadTime {
		w.runUntil(w.now + w.drawDuration(100*time.Microsecond, 3*time.Millisecond))
		index := slices.IndexFunc(w.requests, func(r *request) bool { return isUnfinished(r) && r.logged.HasIntent })
		if index < 0 {
			continue
		}
		w.faultCount++
		holder := w.findNode(w.requests[index].intentSenders[w.requests[index].logged.IntentNonce].name)
		if h := holder.host; h != nil && w.drawChance(0.5) {
			h.recordOutage(lostOutage)
			h.stop(w.loseConnections(h.process), w.drawFaultTime())
		} else {
			w.partitionNetwork(holder.machine, w.drawDuration(faultInterval, time.Second))
		}
		w.runUntil(w.now + faultInterval)
	}
}
