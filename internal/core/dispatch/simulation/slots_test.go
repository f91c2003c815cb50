package simulation

import (
	"slices"
	"testing"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/protocol/wire"
)

// This file has the runs and the rules for workers with several slots.

// hangTime is when a worker gives up a handler. Its grace is shorter than that of node/worker.
const hangTime = stageTimeout + 100*time.Millisecond

// simulatedSlot is the handler of one slot.
type simulatedSlot struct {
	// running is nil while the slot is idle. It stays set while the handler hangs.
	running *wire.Batch
	// refusesBatch means that the handler is unavailable for the next batch.
	refusesBatch bool
}

// addSlots also applies to the workers of later stages.
func (w *world) addSlots(maxSlotCount int) {
	w.maxSlotCount = maxSlotCount
	for _, k := range w.workers {
		k.slotCount = w.drawSlotCount()
	}
}

// drawSlotCount draws nothing in a run without slots, so that its seed keeps its meaning.
func (w *world) drawSlotCount() int {
	if w.maxSlotCount <= 1 {
		return 1
	}
	return 1 + w.random.IntN(w.maxSlotCount)
}

func TestSlotsUnderFaults(t *testing.T) {
	runSeeds(t, *seedCount/2+1, func(w *world) error {
		w.addSlots(6)
		return w.run()
	}, map[string]uint64{"batches beside another": 30, "exclusive batches": 150, "slots that became available again": 150, "redirected workers": 150})
}

func TestPoisonDocumentsUseNoAttemptOfOtherSlots(t *testing.T) {
	runSeeds(t, *seedCount/3+1, (*world).runWithPoisonDocuments, map[string]uint64{"exclusive batches": 30, "hung handlers": 30, "handlers that wait for a hung one": 100})
}

func (w *world) runWithPoisonDocuments() error {
	w.addSlots(8)
	w.level, w.backlogTime = levelAll, time.Minute
	w.poison, w.hasSharedLock = drawElement(w, []behavior{behaviorCrash, behaviorHang}), w.drawChance(0.5)
	return w.runScenario(w.submitPoisonDocuments)
}

func (w *world) submitPoisonDocuments() {
	for range 1 + w.random.IntN(3) {
		w.schedule(w.drawDuration(0, loadTime), func() {
			for _, b := range []behavior{behaviorSuccess, w.poison, behaviorSuccess, behaviorSuccess} {
				w.submit(b)
			}
			// These keep the other slots busy when a hung handler is given up.
			for range 30 {
				w.schedule(hangTime+w.drawDuration(0, 40*time.Millisecond), func() { w.submit(behaviorSuccess) })
			}
			w.healedAt = max(w.healedAt, w.now+2*hangTime)
		})
	}
}

// checkExclusion precedes the start of batch.
func (s *session) checkExclusion(batch *wire.Batch) {
	w := s.world
	if batch.IsExclusive {
		w.counters["exclusive batches"]++
	}
	for _, other := range s.slots {
		if other.running == nil {
			continue
		}
		w.counters["batches beside another"]++
		if batch.IsExclusive || other.running.IsExclusive {
			w.reportViolation("shared_exclusive_batch", "%s runs batch %d beside batch %d", s.name, batch.Id, other.running.Id)
		}
	}
}

// hangSlot does what the watchdog of node/worker does.
func (s *session) hangSlot(batch replica.Batch[*endpoint], member int) {
	w := s.world
	w.counters["hung handlers"]++
	s.holdsLock = w.hasSharedLock
	s.recordOutage(2 * stageTimeout)
	for _, accept := range batch.Accepts {
		w.findRequest(accept).wasInHungBatch = true
	}
	s.post(hangTime, func() {
		w.counters["crashes by a poison document"]++
		s.core.ReportTimeout(batch, member)
		s.core.AbandonSlot(batch.Slot)
	})
}

// checkCountedAttempts takes a report of a shard. If poison documents are the only faults, no other request may use an attempt.
func (w *world) checkCountedAttempts(r *request, report *wire.Item) {
	if w.poison == behaviorSuccess || r.behavior != behaviorSuccess {
		return
	}
	if report.Kind == wire.ItemKind_ITEM_KIND_RETRY && report.Retry.FailedAttempts > 0 {
		w.reportViolation("attempt_of_another_slot", "%s has used an attempt, although its handler never fails: %v", r.name, report.Retry)
	}
	if w.poison == behaviorHang && isLossFailure(report) && !r.wasInHungBatch {
		w.reportViolation("doubt_of_another_slot", "%s fails, although no batch of it has hung: %v", r.name, report.Failure)
	}
}

func isLossFailure(report *wire.Item) bool {
	return slices.Contains([]string{pb.CodeEffectUnknown, pb.CodeAttemptsExhausted}, report.Failure.GetCode())
}
