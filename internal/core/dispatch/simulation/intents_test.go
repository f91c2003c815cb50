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
		return w.runScenario(func() { w.disturbIntentHolders(func(*session) {}) })
	}
	runSeeds(t, (*seedCount+2)/3, run, map[string]uint64{
		"answer: INTENT_STATE_FINISHED": 100, "answer: INTENT_STATE_RUNNING": 100, "answer: INTENT_STATE_UNSTARTED": 100,
	})
}

// TestRandomFaults loses an intent only once in hundreds of seeds.
func TestWorkersFailWithTheHostsThatHoldTheirIntents(t *testing.T) {
	run := func(w *world) error {
		w.level = levelAll
		return w.runScenario(func() { w.disturbIntentHolders(w.disturbIntentOwner) })
	}
	runSeeds(t, (*seedCount+5)/6, run, map[string]uint64{"intents lost with their dispatcher": 50})
}

// The other tests have a stage timeout of 1 s, which hides an intent that waits for it.
func TestNewLeaderRecoversTheIntentsOfAnIsolatedHost(t *testing.T) {
	run := func(w *world) error {
		w.level, w.hasNoWorkerCrashes = levelAll, true
		for _, stage := range w.table.Chain.Stages {
			stage.TimeoutUs = (30 * time.Second).Microseconds()
		}
		return w.runScenario(w.isolateIntentHolder)
	}
	runSeeds(t, (*seedCount+5)/6, run, map[string]uint64{"elections with an intent of an isolated host": 50})
}

// isolateIntentHolder cuts all links of a dedicated host that holds an intent, and then replaces the leader that has granted it.
// Every request must end while the host is cut off.
func (w *world) isolateIntentHolder() {
	const isolationTime = loadTime + maxRecoveryTime
	findHolder := func(r *request) *node { return w.findNode(r.intentSenders[r.logged.IntentNonce].name) }
	index := -1
	for index < 0 && w.now < startTime+loadTime {
		w.runUntil(w.now + w.drawDuration(100*time.Microsecond, 3*time.Millisecond))
		index = slices.IndexFunc(w.requests, func(r *request) bool {
			return isUnfinished(r) && r.logged.HasIntent && !slices.Contains(w.logNodes, findHolder(r))
		})
	}
	if index < 0 {
		return
	}
	r := w.requests[index]
	holder := findHolder(r)
	w.faultCount++
	holder.recordOutage(isolationTime + maxRedialDelay)
	for _, n := range w.nodes {
		if n != holder {
			w.blockLinks(holder.machine, n.machine, 2, isolationTime)
		}
	}
	for _, k := range w.workers {
		w.blockLinks(holder.machine, k.machine, 2, isolationTime)
	}
	w.schedule(w.drawDuration(time.Second, linkTimeout), w.closeSilentLinks)
	w.runUntil(w.now + w.drawDuration(0, drawElement(w, []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, time.Second})))
	if isUnfinished(r) && r.logged.HasIntent {
		w.counters["elections with an intent of an isolated host"]++
	}
	r.cell.depose(w.drawDuration(0, 300*time.Millisecond), w.drawDuration(0, 200*time.Millisecond))
	w.finishRequests()
}

// disturbIntentOwner crashes owner, cuts it off, or breaks its links.
func (w *world) disturbIntentOwner(owner *session) {
	if owner.worker.session != owner {
		return
	}
	w.faultCount++
	switch duration := w.drawDuration(100*time.Millisecond, 4*time.Second); w.random.IntN(3) {
	case 0:
		owner.recordOutage(duration)
		owner.stop(w.loseConnections(owner.process), duration)
	case 1:
		w.partitionNetwork(owner.worker.machine, duration)
	default:
		w.breakLinksOf(owner.worker.machine)
	}
}

// disturbIntentHolders calls addFault with the worker of each intent whose host it has just disturbed.
func (w *world) disturbIntentHolders(addFault func(*session)) {
	const faultInterval = 300 * time.Millisecond
	for w.now < startTime+loadTime {
		w.runUntil(w.now + w.drawDuration(100*time.Microsecond, 3*time.Millisecond))
		index := slices.IndexFunc(w.requests, func(r *request) bool { return isUnfinished(r) && r.logged.HasIntent })
		if index < 0 {
			continue
		}
		w.faultCount++
		owner := w.sessionByIncarnation[w.requests[index].logged.IntentOwner.Incarnation]
		holder := w.findNode(w.requests[index].intentSenders[w.requests[index].logged.IntentNonce].name)
		if h := holder.host; h != nil && w.drawChance(0.5) {
			h.recordOutage(lostOutage)
			h.stop(w.loseConnections(h.process), w.drawFaultTime())
		} else {
			w.partitionNetwork(holder.machine, w.drawDuration(faultInterval, time.Second))
		}
		addFault(owner)
		w.runUntil(w.now + faultInterval)
	}
}
