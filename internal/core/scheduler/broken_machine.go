package scheduler

import (
	"slices"
	"time"
)

// At an at_most_once stage no retry leaves a failing machine, and each slot backs off only after failures of its own. So a machine whose
// slots together keep failing gets a new batch only once the queue has waited for other machines. Documents may be the cause, so that wait
// is short and happens once for each period with a queue. The first success of any slot ends it.

// brokenMachineYieldTime covers the claim of an idle slot.
const brokenMachineYieldTime = 100 * time.Millisecond

// isBrokenAt accepts a nil machine.
func (m *Machine) isBrokenAt(stage int) bool {
	return m != nil && m.failureStreakOfStage[stage] > toleratedFailures
}

// resetMachineStreak counts the last batch of worker as a success, until extendMachineStreak is called for it.
func (s *Stage) resetMachineStreak(worker *Worker) {
	if s.isAtMostOnce() && worker.Machine.isShared() {
		worker.failures.previousMachineStreak = worker.Machine.failureStreakOfStage[s.index]
		delete(worker.Machine.failureStreakOfStage, s.index)
	}
}

func (s *Stage) extendMachineStreak(worker *Worker) {
	if machine := worker.Machine; s.isAtMostOnce() && machine.isShared() {
		if machine.failureStreakOfStage == nil {
			machine.failureStreakOfStage = map[int]int{}
		}
		machine.failureStreakOfStage[s.index] = worker.failures.previousMachineStreak + 1
	}
}

// avoidsBrokenMachine reports whether the pool has a slot of a broken machine, while a linked machine that could serve it is not broken.
func (p *Pool) avoidsBrokenMachine() bool {
	s := p.stage
	return s.isAtMostOnce() && slices.ContainsFunc(p.workers, func(worker *Worker) bool { return worker.Machine.isBrokenAt(s.index) }) &&
		slices.ContainsFunc(s.linkedWorkers, func(other WorkerOptions) bool {
			return !other.Machine.isBrokenAt(s.index) && !other.Machine.hasStoreOutage() && s.selectWorkerPool(other) == p
		})
}

// offerToIdleWorkers is offerBatches for pool.idle, with the slots of broken machines last.
func (s *Stage) offerToIdleWorkers(now time.Duration, pool *Pool) (retryAt time.Duration) {
	skipsBroken := pool.avoidsBrokenMachine()
	retryAt = s.offerBatches(now, pool, &pool.idle, skipsBroken)
	isAlternative := func(worker *Worker) bool { return !worker.Machine.isBrokenAt(s.index) && !worker.isSelective(now) }
	if !skipsBroken || !pool.hasQueued() || slices.ContainsFunc(pool.idle, isAlternative) {
		pool.yieldEndsAt = Never
		return retryAt
	}
	if pool.yieldEndsAt = min(pool.yieldEndsAt, now+brokenMachineYieldTime); now < pool.yieldEndsAt {
		return min(retryAt, pool.yieldEndsAt)
	}
	retryAt = min(retryAt, s.offerBatches(now, pool, &pool.idle, false))
	if !pool.hasQueued() {
		pool.yieldEndsAt = Never
	}
	return retryAt
}
