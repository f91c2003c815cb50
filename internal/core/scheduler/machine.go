package scheduler

import (
	"slices"
	"time"
)

// A Worker is one slot, and has its own speed and health. The slots of a Machine crash and stall together, so
//   - a crash is evidence against a document only if no other slot ran a batch meanwhile,
//   - a hedge or a retry prefers another machine,
//   - one document has at most maxCrashedMachines down at a time, and
//   - a crash is one loss, and costs a stream that is known to cause them all slots of the machine.

// maxSharedLosses is the number of uncounted losses from which a request runs exclusively, also at a shard that has seen none of them.
const maxSharedLosses = 6

// maxCrashedMachines is what it takes to single out one document of a full batch, so its neighbours never wait for a restart.
const maxCrashedMachines = 3

// Machine is one worker process. The caller gives the same one to all of its slots.
type Machine struct {
	SlotCount int
	// Versions has the version of each hosted stage, by its index in the chain.
	Versions map[int]string
	// IsLost is set before the slots of a closed link are removed.
	IsLost bool
	// IsInOtherZone means that its batches cross zones.
	IsInOtherZone bool
	// LinkDelay is 0, or what an impaired link adds to a round trip. Stage.FollowLinkDelays follows a change.
	LinkDelay time.Duration
	// StoreAccess is followed by Stage.FollowStoreAccess.
	StoreAccess StoreAccess

	// failureStreakOfStage counts, for each at_most_once stage, the failed batches of all slots since the last success of any.
	failureStreakOfStage map[int]int
}

// isShared accepts a nil machine, which has one slot.
func (m *Machine) isShared() bool { return m != nil && m.SlotCount > 1 }

func (m *Machine) isInOtherZone() bool { return m != nil && m.IsInOtherZone }

func (m *Machine) countSlots() int {
	if m == nil {
		return 1
	}
	return m.SlotCount
}

func (w *Worker) isOnMachine(machine *Machine) bool { return machine != nil && w.Machine == machine }

// needsExclusiveRun reports whether the next batch of the request must have its machine to itself.
func (r *Request) needsExclusiveRun() bool {
	return r.isCrashSuspect || !r.wasOnlyLoss && r.LostAttempts-r.FailedAttempts >= maxSharedLosses
}

// awaitsRestart reports whether request has been running on maxCrashedMachines that have exited within maxRestartTime, and have no replacement.
func (p *Pool) awaitsRestart(request *Request) bool {
	return request.isCrashSuspect && maxCrashedMachines <= p.countMatchingLosses(func(loss *workerLoss) bool {
		return loss.exitedAt != Never && slices.Contains(loss.suspects, request.visit)
	})
}

// IsExclusive reports whether the worker must run no other batch beside this one.
func (b *Batch) IsExclusive() bool { return b.evidence.isExclusive }

// RestartTimeout reports the start of an exclusive batch, which has waited for the other slots.
func (s *Stage) RestartTimeout(now time.Duration, batch *Batch) {
	batch.expectedAt = max(batch.expectedAt, now+batch.Predicted)
	s.updateWorker(now, batch.Worker)
}

// recordLostMachine precedes the retry of request, which batch has lost. A handler that hangs does not
// become a suspect, since its exclusive batch would stop a machine for the whole timeout.
func (r *Request) recordLostMachine(batch *Batch, mayBeCrash bool) {
	r.lostMachine, r.wasOnlyLoss = batch.Worker.Machine, batch.evidence.isOnlyLoss
	r.isCrashSuspect = mayBeCrash && (r.isCrashSuspect || r.lostMachine.isShared() && batch.isRetryLost())
}

// listFailingMachines returns those with several slots, of which one is failing, since the others may share its service, and those with an outage of the store.
func (p *Pool) listFailingMachines(now time.Duration) (machines []*Machine) {
	for _, worker := range p.workers {
		isFailing := worker.Machine.hasStoreOutage() || worker.Machine.isShared() && worker.IsFailing(now)
		if isFailing && !worker.isDraining && !slices.Contains(machines, worker.Machine) {
			machines = append(machines, worker.Machine)
		}
	}
	return machines
}

// findIsolatedWorker returns the idle worker for entry, or nil.
func (p *Pool) findIsolatedWorker(now time.Duration, entry *isolatedRequest) (selected *Worker) {
	tier, avoided, failingMachines := p.findIsolationTier(now, entry), entry.getAvoidedMachine(), p.listFailingMachines(now)
	for _, set := range [...]workerSet{p.idle, p.distant, p.stragglers} {
		for _, worker := range set {
			switch {
			case !worker.canRunIsolated(now, entry, tier):
			case !worker.isOnMachine(avoided) && !slices.Contains(failingMachines, worker.Machine):
				return worker
			case (selected == nil || selected.isOnMachine(avoided) && !worker.isOnMachine(avoided)) && !p.excludesMachine(now, entry, worker):
				selected = worker
			}
		}
	}
	return selected
}

// getAvoidedMachine returns that of the request's last attempt that has failed or is overdue, or nil.
func (e *isolatedRequest) getAvoidedMachine() *Machine {
	if e.isHedge {
		return e.request.hedgedBatch.Worker.Machine
	}
	return e.request.lostMachine
}

// computeMachineWaitTime returns how long the request may wait for a machine that is not failing. It waits if it has failed on
// a machine with several slots, or if any has declined, deferred or postponed it, also before it returned from its leader.
func (e *isolatedRequest) computeMachineWaitTime() time.Duration {
	wasUnstarted := !e.isHedge && (e.request.declinedCount > 0 || e.request.WasPostponed)
	switch {
	case wasUnstarted && e.isolatedAt >= e.deadline:
		return maxYieldTime // its retry delay is shorter than a claim
	case wasUnstarted || e.getAvoidedMachine().isShared():
		return min(maxYieldTime, e.computeRetryDelay())
	}
	return 0
}

// awaitsOtherMachine reports whether entry still waits for a slot of a machine that is not failing, instead of taking worker.
// That slot may be busy, or have to come from another stage.
func (p *Pool) awaitsOtherMachine(now time.Duration, entry *isolatedRequest, worker *Worker) bool {
	if now >= entry.isolatedAt+entry.computeMachineWaitTime() {
		return false
	}
	failingMachines := p.listFailingMachines(now)
	return slices.Contains(failingMachines, worker.Machine) && slices.ContainsFunc(p.stage.linkedWorkers, func(other WorkerOptions) bool {
		return !other.Machine.hasStoreOutage() && !slices.Contains(failingMachines, other.Machine)
	})
}

// excludesMachine reports whether entry is a hedge that waits for another machine than that of worker. The
// idle slots of a paused machine would otherwise take every hedge, since they are the first to be free.
func (p *Pool) excludesMachine(now time.Duration, entry *isolatedRequest, worker *Worker) bool {
	overdue := entry.request.hedgedBatch
	if !entry.isHedge || !worker.isOnMachine(overdue.Worker.Machine) || overdue.isWorkerResponsive {
		return false
	}
	tier := p.findIsolationTier(now, entry)
	return slices.ContainsFunc(p.workers, func(other *Worker) bool {
		return other.Machine != worker.Machine && other.isUsable && other.canRunIsolated(now, entry, tier)
	})
}

// listFailedBatches returns batch, and the running batches of the other slots if their machine is lost.
func (p *Pool) listFailedBatches(batch *Batch) []*Batch {
	batches := []*Batch{batch}
	if machine := batch.Worker.Machine; machine.isShared() && machine.IsLost {
		for _, other := range p.workers {
			if other != batch.Worker && other.Machine == machine && len(other.batches) > 0 && !other.batches[0].isHeld {
				batches = append(batches, other.batches[0])
			}
		}
	}
	return batches
}

// hasSameExit reports whether two losses are slots of one machine that has exited.
func (l *workerLoss) hasSameExit(other *workerLoss) bool {
	return l.exitedAt != Never && other.exitedAt != Never && other.worker.isOnMachine(l.worker.Machine)
}

// sumLosses adds up the weights of the matching losses. It takes one loss of each machine that has exited.
func (p *Pool) sumLosses(matches func(*workerLoss) bool, getWeight func(*workerLoss) int) (sum int) {
	var exited []*Machine
	for index := range p.losses {
		loss := &p.losses[index]
		isSharedExit := loss.exitedAt != Never && loss.worker.Machine.isShared()
		if isSharedExit && slices.Contains(exited, loss.worker.Machine) || !matches(loss) {
			continue
		}
		if isSharedExit {
			exited = append(exited, loss.worker.Machine)
		}
		sum += getWeight(loss)
	}
	return sum
}

// countSlotsAtRisk returns how many workers a batch of the stream takes from the share beyond its reservation. Once its
// documents are known to end machines, that is the mean size of the machine on which the batch lands.
func (a *failureAccount) countSlotsAtRisk() int {
	if !a.isConfirmed || len(a.pool.workers) == 0 {
		return 1
	}
	var sum int
	for _, worker := range a.pool.workers {
		sum += worker.Machine.countSlots()
	}
	return (sum + len(a.pool.workers)/2) / len(a.pool.workers)
}

// countSlots returns the number of workers that the pool lacks because of the loss.
func (l *workerLoss) countSlots() int {
	if l.exitedAt == Never {
		return 1
	}
	return l.worker.Machine.countSlots()
}
