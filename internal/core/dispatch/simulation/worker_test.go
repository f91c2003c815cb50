package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/protocol/wire"
)

const forgedOutput = "forged"

// worker is a machine that runs some stages of the chain.
type worker struct {
	*machine
	stages    []int
	version   string
	slotCount int
	// Some defects apply only to defectiveStage.
	defect         defect
	defectiveStage int
	// session is nil while the process is down.
	session *session
}

// session is a worker's process, driven as node/worker does.
type session struct {
	*process
	worker *worker
	core   *replica.Session[*endpoint]
	peers  *peerSet
	slots  []simulatedSlot
	// holdsLock means that a hung handler keeps all later ones from returning.
	holdsLock, isExiting bool
	// revokedBatches holds the IDs that the worker has reported as revoked on each link.
	revokedBatches map[*endpoint][]uint64
	slotStatus     *wire.SlotStatus
}

func (k *worker) start() {
	w := k.world
	hello := &wire.WorkerHello{Name: k.name, Incarnation: w.random.Uint64(), SlotCount: uint32(k.slotCount)}
	for _, index := range k.stages {
		hello.Stages = append(hello.Stages, &wire.HostedStage{Name: w.table.Chain.Stages[index].Name, Version: k.version})
	}
	s := &session{worker: k, revokedBatches: map[*endpoint][]uint64{}, core: replica.NewSession[*endpoint](hello, w.listLogAddresses())}
	s.slots = make([]simulatedSlot, k.slotCount)
	w.sessionByIncarnation[hello.Incarnation] = s
	s.process, k.session = k.newProcess(s.takeOutput), s
	s.peers = &peerSet{process: s.process, serve: func(target *node, local, remote *endpoint) {
		target.host.serveWorker(remote)
		listen(local, func(received *wire.ToWorker) {
			if received.Rejection != "" {
				s.handleRejection(received.Rejection)
			}
			w.countMoves(received)
			s.core.HandleMessage(s.getTime(), local, received)
		}, func() { s.core.CloseLink(local) })
		s.core.AddLink(local, target.name)
	}}
	s.requestWake(w.now)
}

func (s *session) handleRejection(reason string) {
	w := s.world
	w.counters["rejections by a host with an old chain"]++
	if !w.table.Chain.Stages[slices.Max(s.worker.stages)].Added {
		w.reportViolation("rejected_worker", "%s: %s", s.name, reason)
	}
	s.post(replica.RejectionDelay, func() {
		switch {
		case !s.core.IsRejected():
		case w.level != levelAll:
			w.reportViolation("rejected_worker", "%s exits: %s", s.name, reason)
		default:
			s.recordOutage(100 * time.Millisecond)
			s.stop(0, 10*time.Millisecond)
		}
	})
}

func (s *session) stop(closeDelay, downtime time.Duration) {
	s.world.trace("%s exits", s.name)
	s.exit(closeDelay)
	s.worker.session = nil
	s.world.schedule(downtime, s.worker.start)
}

func (s *session) takeOutput() (wakeAt time.Duration) {
	s.sendMessages()
	// A slot that has finished can let an earlier one join or start.
	for range 2 {
		for index := range s.slots {
			s.startBatches(index)
		}
	}
	s.sendMessages()
	s.peers.setAddresses(s.core.TakeAddresses())
	if !s.isExiting && s.core.HasLeft() {
		s.isExiting = true // while it flushes its links
		s.post(time.Microsecond, func() { s.stop(0, s.world.drawDuration(0, 100*time.Millisecond)) })
	}
	return dispatch.Never
}

func (s *session) startBatches(index int) {
	for slot := &s.slots[index]; slot.running == nil && !s.isExiting; {
		batch, found := s.core.StartBatch(index)
		switch {
		case !found:
			return
		case !s.core.GetReadyStages(index).Contains(int(batch.Stage)):
			s.world.reportViolation("unready_stage", "%s starts batch %d at a stage that is not ready", s.name, batch.Id)
			return
		case slot.refusesBatch && len(s.worker.stages) > 1 && batch.Id%2 == 0:
			s.disableStage(batch)
		case slot.refusesBatch:
			s.disableSlot(batch)
		default:
			s.runBatch(batch)
		}
	}
}

// disableSlot lets the handler recover later.
func (s *session) disableSlot(unstarted replica.Batch[*endpoint]) {
	s.core.MarkUnavailable(unstarted.Slot, unstarted)
	downtime := s.world.drawFaultTime()
	s.recordOutage(downtime)
	s.post(downtime, func() {
		if s.slots[unstarted.Slot].refusesBatch = false; !s.isExiting {
			s.world.counters["slots that became available again"]++
			s.core.MarkAvailable(unstarted.Slot)
		}
	})
}

// disableStage is disableSlot for only the stage of unstarted.
func (s *session) disableStage(unstarted replica.Batch[*endpoint]) {
	s.slots[unstarted.Slot].refusesBatch = false
	s.core.MarkStagesUnready(unstarted.Slot, 1<<unstarted.Stage, unstarted)
	downtime := s.world.drawFaultTime()
	s.recordOutage(downtime)
	s.post(downtime, func() {
		if !s.isExiting {
			s.world.counters["stages that became ready again"]++
			s.core.MarkStageReady(unstarted.Slot, int(unstarted.Stage))
		}
	})
}

func (s *session) sendMessages() {
	for _, send := range s.core.TakeSends() {
		w := s.world
		w.counters["forwarded items"] += len(send.Message.Transfer.GetItems())
		w.counters["reports from workers"] += len(send.Message.Reports.GetItems())
		if answer := send.Message.IntentAnswer; answer != nil {
			w.counters["answer: "+answer.State.String()]++
		}
		if status := send.Message.SlotStatus; status != nil {
			w.countStageChange(s.slotStatus, status)
			s.slotStatus = status
		}
		send.Message.ClockUs = s.getTime().Microseconds()
		send.Link.send(send.Message)
		if id := send.Message.RevokedBatch; id != 0 {
			s.revokedBatches[send.Link] = append(s.revokedBatches[send.Link], id)
		}
		if w.level == levelAll && (send.Message.Transfer != nil || send.Message.Reports != nil) && w.drawChance(0.2) {
			s.forgeReport(send.Link, cmp.Or(send.Message.Transfer, send.Message.Reports).Items[0])
		}
	}
}

// forgeReport sends an outcome of the request after that of given, which the worker may never have seen.
func (s *session) forgeReport(link *endpoint, given *wire.Item) {
	s.world.counters["forged reports"]++
	link.send(&wire.FromWorker{ClockUs: s.getTime().Microseconds(), Reports: &wire.Transfer{Items: []*wire.Item{{
		Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Cell: given.Cell, Term: given.Term, Sequence: given.Sequence + 1,
		Capability: given.Capability, Input: []byte(forgedOutput),
	}}}})
}

// batchRun is what the handlers have done with one batch.
type batchRun struct {
	result  *wire.BatchResult
	runTime time.Duration
	// fatalBehavior is behaviorSuccess unless a document crashes or hangs the handler of fatalMember.
	fatalBehavior behavior
	fatalMember   int
}

func (s *session) runBatch(batch replica.Batch[*endpoint]) {
	w, stage, startedAt := s.world, s.worker.stages[batch.Stage], s.getTime()
	result := wire.NewGroupResult(len(batch.Accepts), batch.CountMembers())
	run := &batchRun{result: result, runTime: w.drawRunTime(len(batch.Accepts))}
	s.checkExclusion(batch.Batch)
	w.observeStart(s, batch.Batch)
	if slices.Contains(s.revokedBatches[batch.GetLink()], batch.Id) {
		w.reportViolation("revoked_batch_runs", "%s runs batch %d, which it has reported as revoked", s.name, batch.Id)
	}
	for index, accept := range batch.Accepts {
		r := w.findRequest(accept)
		data := w.readInput(r, batch.Inputs[index])
		if batch.HasExpired(index, startedAt) {
			w.counters["items returned for their expiry"]++
			returnItem(result, index, wire.ItemStatus_ITEM_STATUS_UNSTARTED)
			continue
		}
		w.checkLateStart(r)
		w.trace("%s runs attempt %d of %s on %q", s.name, batch.Attempts[index], r.name, data)
		w.checkCanaryExecution(s.worker, r)
		if !w.deferItem(r, result, index) && !w.declineItem(r, stage, result, index) && !w.postponeItem(r, stage, result, index) {
			s.runItem(batch.Batch, run, index, data)
		}
	}
	for member, itemCount := range result.CountMemberItems() {
		if member == 0 {
			result.StageRunUs[0] = run.runTime.Microseconds()
		} else if itemCount > 0 {
			runTime := w.drawRunTime(int(itemCount))
			result.StageRunUs[member], run.runTime = runTime.Microseconds(), run.runTime+runTime
		}
	}
	hasStarted := func(status wire.ItemStatus) bool { return status != wire.ItemStatus_ITEM_STATUS_UNSTARTED }
	result.IsDeclined = result.BackoffUs == 0 && !batch.HasExpiredItem(startedAt) && !slices.ContainsFunc(result.Statuses, hasStarted)
	s.worker.applyDefect(batch, run)
	s.endBatch(batch, run)
}

func (w *world) drawRunTime(itemCount int) time.Duration {
	return w.drawDuration(2000*time.Microsecond, 2200*time.Microsecond) + time.Duration(itemCount)*500*time.Microsecond
}

// runItem passes the item at index through the members of batch, beginning with the input data.
func (s *session) runItem(batch *wire.Batch, run *batchRun, index int, data string) {
	w, r, result := s.world, s.world.findRequest(batch.Accepts[index]), run.result
	var config *pb.Stage
	var input string
	for member := 0; member < batch.CountMembers() && result.Statuses[index] == wire.ItemStatus_ITEM_STATUS_SUCCEEDED; member++ {
		stage := s.worker.stages[batch.GetMemberStage(member)]
		if member > 0 && !s.entersLaterMember(batch, index, r, stage) {
			break
		}
		step := slices.Index(r.route, uint32(stage))
		config, input = w.table.Chain.Stages[stage], data
		if step < 0 || r.isSkipped(step) {
			w.reportViolation("wrong_stage", "%s runs %s, whose route is %v", config.Name, r.name, r.route)
			return
		}
		if member == 0 || !w.postponeItem(r, stage, result, index) {
			result.Statuses[index], data = w.runHandler(r, step, data)
			w.applyBehavior(r, step, run, index, member)
			w.checkSpanLoss(batch, r, step, member)
		}
		if batch.CountMembers() > 1 {
			result.EnteredStages[index] = uint32(member + 1)
		}
		switch {
		case result.GetItemError(index) == nil && config.Effect == pb.EffectMode_EFFECT_MODE_TRANSACTIONAL:
			result.Effects[index*batch.CountMembers()+member] = []byte(data)
		case result.GetItemError(index) != nil && member > 0:
			w.counters["retries at a later member"]++
		}
	}
	result.Outputs[index] = []byte(data)
	w.splitItem(r, config, result, index)
	if result.NeedsResumeInput(index, batch.IsTransactional) {
		result.SetResumeInput(index, []byte(input))
	}
}

// applyBehavior follows the handler of step, which is member of the batch in which r is the item at index.
func (w *world) applyBehavior(r *request, step int, run *batchRun, index, member int) {
	switch {
	case step != r.oddStep:
	case r.skipTarget != "":
		w.counters["skips"]++
		run.result.SetSkipTarget(index, r.skipTarget)
	case r.longRunNumber > 0 && r.runCounts[step] == r.longRunNumber:
		run.runTime += longRunTime
	case r.behavior == behaviorSlow:
		run.runTime += w.drawDuration(0, 200*time.Millisecond)
	case r.behavior == behaviorCrash || r.behavior == behaviorHang:
		run.fatalBehavior, run.fatalMember = r.behavior, member
	}
}

func (s *session) endBatch(batch replica.Batch[*endpoint], run *batchRun) {
	w, slot, startedAt := s.world, &s.slots[batch.Slot], s.getTime()
	slot.running = batch.Batch
	if s.holdsLock {
		w.counters["handlers that wait for a hung one"]++
	}
	if s.holdsLock || run.fatalBehavior == behaviorHang {
		s.hangSlot(batch, run.fatalMember)
		return
	}
	s.post(run.runTime, func() {
		if slot.running = nil; run.fatalBehavior == behaviorCrash {
			w.counters["crashes by a poison document"]++
			s.outages = append(s.outages, interval{w.now, w.now + 100*time.Millisecond})
			s.stop(0, 10*time.Millisecond)
			return
		}
		s.core.FinishBatch(s.getTime(), startedAt, batch, run.result)
		s.sendMessages()
	})
}

// declineItem reports whether the stage does not start r, and then sets the item of result at index.
func (w *world) declineItem(r *request, stageIndex int, result *wire.BatchResult, index int) bool {
	isDelayed := r.behavior == behaviorDelayed && r.failedCounts[stageIndex] < 3
	if (r.behavior != behaviorDeclined && !isDelayed) || r.getStageIndex(r.oddStep) != stageIndex {
		return false
	}
	w.counters["declined items"]++
	r.failedCounts[stageIndex]++
	returnItem(result, index, wire.ItemStatus_ITEM_STATUS_UNSTARTED)
	if isDelayed {
		result.BackoffUs = w.drawDuration(time.Millisecond, 100*time.Millisecond).Microseconds()
		result.DelayingItems = append(result.DelayingItems, uint32(index))
	}
	return true
}

// returnItem gives status to the item of result at index, which no member has started.
func returnItem(result *wire.BatchResult, index int, status wire.ItemStatus) {
	result.Statuses[index] = status
	if len(result.EnteredStages) > 0 {
		result.EnteredStages[index] = 1
	}
}

// runHandler runs the stage at step. Its output extends input by a number that no other
// execution has, so an output names every execution that led to it.
func (w *world) runHandler(r *request, step int, input string) (status wire.ItemStatus, output string) {
	w.checkExecution(r, step, input)
	if step == 0 {
		input = r.name
	}
	r.runCounts[step]++
	status, output = w.drawStatus(r, step), fmt.Sprintf("%s/%d.%d", input, step, r.runCounts[step])
	switch {
	case status == wire.ItemStatus_ITEM_STATUS_RETRYABLE || status == wire.ItemStatus_ITEM_STATUS_IN_DOUBT:
		r.failedCounts[r.getStageIndex(step)]++
	case w.getStage(r, step).Effect == pb.EffectMode_EFFECT_MODE_IDEMPOTENT:
		output = input + fmt.Sprintf("/%d.first", step) // the outside system keeps the first write
	}
	if step == r.oddStep { // the checker counts an output's steps
		output += strings.Repeat("/skipped", len(r.route)-len(r.listEnteredStages(len(r.route))))
	}
	output += w.outputPadding
	r.outputs[output] = true
	return status, output
}

func (w *world) drawStatus(r *request, step int) wire.ItemStatus {
	switch {
	case r.behavior == behaviorRandom && w.drawChance(0.4):
		return drawElement(w, oddStatuses)
	case r.behavior == behaviorFixed && step == r.oddStep:
		return r.oddStatus
	}
	return wire.ItemStatus_ITEM_STATUS_SUCCEEDED
}
