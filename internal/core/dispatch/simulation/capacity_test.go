package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// Later traffic frees a request that is stuck, so these runs submit one at a time. Each stage keeps an idle slot that
// can run it, beside workers that exist but cannot serve.

const (
	// maxLightLoadTime bounds the time of a request at each stage. It covers the retries on the defective workers.
	maxLightLoadTime = time.Second
	// defectTime outlasts a run.
	defectTime = 50 * time.Second
	// storeProbeTime passes from a failed transfer to the worker's report of an outage.
	storeProbeTime = 250 * time.Millisecond
	// resendTime passes from a postponement to the leader's next copy.
	resendTime = time.Second
)

// defect is a lasting condition of a worker, which passes its readiness checks.
type defect uint8

const (
	defectNone defect = iota
	defectSlow
	defectDistant
	// The remaining ones keep the worker from serving. These six apply to its defectiveStage.
	defectFailing
	defectRetryable
	defectDeferring
	defectDeclining
	// defectWithoutStore postpones every item, and no other worker reports a transfer.
	defectWithoutStore
	defectFrozen
	// defectDraining keeps its links, as it would for a long batch.
	defectDraining
	defectPaused
	defectCount
)

var statusOfDefect = map[defect]wire.ItemStatus{
	defectFailing: wire.ItemStatus_ITEM_STATUS_IN_DOUBT, defectRetryable: wire.ItemStatus_ITEM_STATUS_RETRYABLE,
	defectDeferring: wire.ItemStatus_ITEM_STATUS_DEFERRED, defectDeclining: wire.ItemStatus_ITEM_STATUS_UNSTARTED,
	defectWithoutStore: wire.ItemStatus_ITEM_STATUS_POSTPONED,
}

func (d defect) String() string {
	return [...]string{"no defect", "slow", "distant", "failing", "retryable", "deferring", "declining", "without the store", "frozen", "draining", "paused"}[d]
}

func (d defect) isSilent() bool { return d == defectFrozen || d == defectPaused }

func TestQueuedRequestStartsOnAnIdleSlot(t *testing.T) {
	requiredPaths := map[string]uint64{"claims of idle slots": 100}
	for d := defectSlow; d < defectCount; d++ {
		requiredPaths["workers: "+d.String()] = 60
	}
	runSeeds(t, *seedCount/3+1, (*world).runAtLightLoad, requiredPaths)
}

// drawLightFleet replaces the chain and the workers by pools, machines or both.
func (w *world) drawLightFleet() {
	chain := &pb.Chain{Version: 1, Streams: []*pb.Stream{{Name: "urgent", DeadlineUs: 300_000}, {Name: "bulk", DeadlineUs: 2_000_000}}}
	var stages []int
	for index := range 1 + w.random.IntN(3) {
		stage := w.drawStage(index)
		stage.Effect = drawElement(w, []pb.EffectMode{pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_IDEMPOTENT})
		stage.TimeoutUs, stage.MaxAttempts = time.Minute.Microseconds(), 3
		chain.Stages, stages = append(chain.Stages, stage), append(stages, index)
	}
	w.level, w.cancelledShare, w.workers, w.table, w.maxSlotCount = levelAll, 0, nil, route.NewTable(chain), 4
	w.nodes, w.cells = w.nodes[:min(len(w.nodes), 3)], w.cells[:1]
	w.cells[0].chain = chain
	layout := w.random.IntN(3)
	if layout > 0 {
		w.workers = w.drawWorkers(stages)
		for _, k := range w.workers {
			k.name = "machine-" + k.name
		}
	}
	for index := 0; index < len(stages) && layout < 2; index++ {
		w.workers = append(w.workers, w.drawWorkers([]int{index})...)
	}
}

// addDefect gives one to a random worker, unless that would leave a stage without a worker that can serve.
func (w *world) addDefect() {
	k, drawn := drawElement(w, w.workers), defect(1+w.random.IntN(int(defectCount)-1))
	hasSubstitute := func(stage int) bool {
		return slices.ContainsFunc(w.workers, func(other *worker) bool {
			return other != k && other.defect < defectFailing && slices.Contains(other.stages, stage)
		})
	}
	// A request that is overdue on two workers is taken for a slow document, and gets no third.
	hasSilentWorker := slices.ContainsFunc(w.workers, func(other *worker) bool { return other.defect.isSilent() })
	if k.defect != defectNone || drawn.isSilent() && hasSilentWorker || drawn >= defectFailing && slices.ContainsFunc(k.stages, func(stage int) bool { return !hasSubstitute(stage) }) {
		return
	}
	k.defect, k.defectiveStage = drawn, drawElement(w, k.stages)
	w.trace("%s is %s at stage %d", k.name, drawn, k.defectiveStage)
	w.counters["workers: "+drawn.String()]++
	w.faultCount++
	switch s := k.session; drawn {
	case defectDistant:
		k.slowUntil, k.extraDelay = w.now+defectTime, 40*time.Millisecond
	case defectDraining:
		s.isExiting = true
		s.post(0, func() {
			s.core.AnnounceDrain()
			s.core.Leave()
		})
	case defectPaused:
		k.pausedUntil = w.now + defectTime
	default:
	}
}

// applyDefect changes what the handlers have done with batch.
func (k *worker) applyDefect(batch replica.Batch[*endpoint], run *batchRun) {
	if slices.ContainsFunc(batch.Accepts, func(accept []byte) bool { return k.world.findRequest(accept).isLongAt(k.stages, batch.Batch) }) {
		run.runTime = defectTime
	}
	if k.defect == defectSlow {
		run.runTime *= 8
	}
	if k.defect < defectFailing || k.defect > defectFrozen || k.stages[batch.Stage] != k.defectiveStage {
		return
	}
	if k.defect == defectFrozen {
		run.runTime = defectTime
		return
	}
	run.result = wire.NewGroupResult(len(batch.Accepts), batch.CountMembers())
	run.result.IsDeclined = k.defect == defectDeclining
	if k.defect == defectWithoutStore {
		k.session.post(storeProbeTime, k.session.reportStoreOutage)
	}
	for index, accept := range batch.Accepts {
		k.world.findRequest(accept).failedCounts[k.defectiveStage]++
		returnItem(run.result, index, statusOfDefect[k.defect])
		if k.defect == defectDeferring {
			run.result.BackoffUs, run.result.DelayingItems = defectTime.Microseconds(), append(run.result.DelayingItems, uint32(index))
		}
	}
}

func (s *session) reportStoreOutage() {
	for _, known := range s.peers.peers {
		if known.end != nil {
			known.end.send(&wire.FromWorker{StoreAccess: &wire.StoreAccess{HasOutage: true}, ClockUs: s.getTime().Microseconds()})
		}
	}
}

// startWarmCluster returns once the stages have learned their costs, and are idle.
func (w *world) startWarmCluster() {
	w.startProcesses()
	for range 150 {
		w.submit(behaviorSuccess)
		w.runUntil(w.now + 10*time.Millisecond)
	}
	w.finishRequests()
}

func (w *world) runAtLightLoad() error {
	w.drawLightFleet()
	w.startWarmCluster()
	for round := 0; round < 12 && w.violation == nil; round++ {
		if round%4 == 0 {
			w.addDefect()
		}
		w.runLoneRequest()
	}
	if w.counters["outcome: "+pb.CodeAttemptsExhausted]+w.counters["outcome: "+pb.CodeEffectUnknown] > 0 {
		w.reportViolation("fails_beside_idle_slot", "a request has used all its attempts on %s", w.describeFleet())
	}
	return w.violation
}

func (w *world) runLoneRequest() {
	w.submit(behaviorSuccess)
	r := w.requests[len(w.requests)-1]
	timeout := maxLightLoadTime * time.Duration(len(r.route)+1)
	for _, k := range w.workers {
		if k.defect == defectWithoutStore {
			timeout += resendTime // it reports its outage only after a postponement
		}
	}
	if !w.waitUntil(w.now+timeout, func() bool { return r.isAccepted && !isUnfinished(r) }) {
		w.reportViolation("waits_beside_idle_slot", "%s has had the runs %v on %s", r.name, r.runCounts, w.describeFleet())
	}
	w.runUntil(w.now + w.drawDuration(0, 300*time.Millisecond))
}

// The document and its hedge take the few slots that a stage has at light load.
func TestLongDocumentLeavesItsStageTheIdleSlotsOfItsMachine(t *testing.T) {
	runSeeds(t, *seedCount/10+1, func(w *world) error {
		w.drawLightFleet()
		w.workers = []*worker{{machine: w.newMachine("machine"), stages: w.random.Perm(len(w.table.Chain.Stages)), slotCount: 12}}
		w.startWarmCluster()
		w.submit(behaviorSuccess)
		w.requests[len(w.requests)-1].isLong = true
		w.runUntil(w.now + 100*time.Millisecond)
		for range 12 {
			w.runLoneRequest()
		}
		return w.violation
	}, map[string]uint64{"claims of idle slots": 30})
}

// The stage has only slots of the first machine, which are too many to try in turn.
func TestRequestLeavesALargeMachineThatDoesNotStartIt(t *testing.T) {
	for _, drawn := range []defect{defectDeclining, defectWithoutStore} {
		runSeeds(t, *seedCount/30+1, func(w *world) error {
			w.drawLightFleet()
			stages := w.random.Perm(len(w.table.Chain.Stages))
			first := &worker{machine: w.newMachine("first"), stages: stages, slotCount: 32}
			w.workers = []*worker{first}
			w.startWarmCluster()
			w.workers = append(w.workers, &worker{machine: w.newMachine("second"), stages: stages, slotCount: 4})
			w.workers[1].start()
			w.runUntil(w.now + time.Second)
			first.defect, first.defectiveStage = drawn, drawElement(w, stages)
			for range 4 {
				w.runLoneRequest()
				if count := w.requests[len(w.requests)-1].failedCounts[first.defectiveStage]; count > 2 {
					w.reportViolation("waits_beside_idle_slot", "a request has had %d calls on %s", count, w.describeFleet())
				}
			}
			return w.violation
		}, map[string]uint64{"claims of idle slots": 10})
	}
}

// isLongAt reports whether r takes defectTime in batch, on a worker that hosts stages.
func (r *request) isLongAt(stages []int, batch *wire.Batch) bool {
	for member := range batch.CountMembers() {
		if r.isLong && stages[batch.GetMemberStage(member)] == r.getStageIndex(r.oddStep) {
			return true
		}
	}
	return false
}

func (w *world) describeFleet() (description string) {
	for _, k := range w.workers {
		description += fmt.Sprintf("\n%s: stages %v, %d slots, %s at stage %d", k.name, k.stages, k.slotCount, k.defect, k.defectiveStage)
	}
	return description
}
