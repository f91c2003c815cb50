package simulation

import (
	"cmp"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds the safety rules, which are checked at each event.

// minIntentOutage is how long a live dispatcher can be unreachable without losing its intents.
const minIntentOutage = 1500 * time.Millisecond

func (w *world) checkExecution(r *request, step int, input string) {
	stage := w.getStage(r, step)
	w.checkRunAfterAbort(r, stage)
	if stage.Inactive {
		w.counters["executions at a removed stage"]++
	}
	if step > 0 && (!r.outputs[input] || strings.Count(input, "/") != step) {
		w.reportViolation("wrong_input", "%s runs %s on %q", stage.Name, r.name, input)
	}
	if committed, isLogged := r.checkpoints[uint32(step)]; stage.Effect.IsExternal() && (!r.isAccepted || (step > 0 && (!isLogged || committed != input))) {
		w.reportViolation("uncommitted_input", "external %s runs %s on %q, but %q has committed", stage.Name, r.name, input, committed)
	}
	if isAtMostOnce(stage) {
		w.atMostOnceRunAt = w.now
	}
	if isAtMostOnce(stage) && r.runCounts[step] > 0 {
		w.reportViolation("effect_twice", "at_most_once %s runs %s again", stage.Name, r.name)
	}
	if logged := cmp.Or(r.loggedInDoubt, &r.logged); isAtMostOnce(stage) && (!logged.HasIntent || int(logged.Step) != step) {
		w.reportViolation("no_intent", "at_most_once %s runs %s without a committed intent", stage.Name, r.name)
	}
	stageIndex := r.getStageIndex(step)
	if r.runCounts[step] > r.failedCounts[stageIndex] {
		if w.counters["repeated executions"]++; w.level != levelAll {
			w.reportViolation("repeated_execution", "%s runs %s again", stage.Name, r.name)
		}
	}
	if limit := w.computeRunLimit(r, stageIndex); r.runCounts[step] >= limit {
		w.reportViolation("attempt_limit", "%s runs %s more than %d times", stage.Name, r.name, limit)
	}
}

// computeRunLimit returns how often a stage may run one request. Attempts in doubt in batches of
// several, and the first one on a worker in doubt, do not count against max_attempts. Each
// fault can make another copy, and each fault of a worker another attempt.
func (w *world) computeRunLimit(r *request, stageIndex int) int {
	uncountedAttempts := 6
	if w.level != levelAll && r.behavior == behaviorFixed && r.oddStatus == wire.ItemStatus_ITEM_STATUS_RETRYABLE {
		uncountedAttempts = 1
	}
	limit := int(w.table.Chain.Stages[stageIndex].MaxAttempts) + uncountedAttempts
	if w.level == levelAll {
		limit *= 1 + w.faultCount + w.counters["crashes by a poison document"]
	}
	return limit
}

// checkProgress checks that a checkpoint or an outcome continues the execution that has committed so far.
func (w *world) checkProgress(r *request, item *wire.Item) {
	extend := func(output []byte) {
		if !r.outputs[string(output)] || !strings.HasPrefix(string(output)+"/", r.lineage+"/") {
			w.reportViolation("mixed_executions", "%s commits %q after %q", r.name, output, r.lineage)
		}
		r.lineage = string(output)
	}
	for _, effect := range item.Effects {
		extend(effect.Data)
		r.effectSteps = append(r.effectSteps, effect.Stage)
	}
	switch failure := item.Failure; {
	case failure == nil:
		extend(item.Input)
	case failure.Code == pb.CodeStageError:
		extend([]byte(failure.Message))
	}
	// The last stage of a request that fails has no effect.
	succeededCount := int(max(item.Step, r.logged.Step))
	if item.Failure.GetCode() == pb.CodeStageError {
		succeededCount--
	}
	var expected []uint32
	for _, id := range r.listEnteredStages(succeededCount) {
		if w.table.GetStage(id).Effect == pb.EffectMode_EFFECT_MODE_TRANSACTIONAL && !r.isRunByParts(id) {
			expected = append(expected, id)
		}
	}
	if !slices.Equal(r.effectSteps, expected) {
		w.reportViolation("wrong_effects", "%s has the effects of stages %v, expected %v", r.name, r.effectSteps, expected)
	}
	if item.Failure == nil && (item.Step <= r.logged.Step || strings.Count(r.lineage, "/") != int(item.Step)) {
		w.reportViolation("mixed_executions", "%s goes from step %d to step %d with %q", r.name, r.logged.Step, item.Step, r.lineage)
	}
}

func (w *world) checkOutcome(r *request, outcome *wire.Item) {
	if string(outcome.Input) == forgedOutput {
		w.reportViolation("forged_outcome", "%s has the outcome of a worker that was not given it", r.name)
	}
	w.checkProgress(r, outcome)
	w.checkTimings(r, outcome)
	code, step := outcome.Failure.GetCode(), int(max(outcome.Step, r.logged.Step))
	w.counters["outcome: "+code]++
	switch {
	case r.behavior == behaviorSuccess && (code == pb.CodeStageError || (code == "" && step < len(r.route))):
		w.reportViolation("wrong_outcome", "%s ends early with %v", r.name, outcome)
	case code == pb.CodeCancelled || code == pb.CodeDeadlineExceeded:
		w.checkAbort(r, outcome, step)
	case code != pb.CodeEffectUnknown && code != pb.CodeAttemptsExhausted:
	case outcome.Term == 0: // the leader's own outcome, which no dispatcher reported
		w.counters["intents lost with their dispatcher"]++
		// A dispatcher does not reach a restarted log node while it keeps the link to its predecessor.
		halfOpenTime := sumIntervals(r.cell.leader.host.halfOpenLinks, r.submittedAt)
		if r.intentSenders[r.logged.IntentNonce].sumOutages(r.submittedAt)+halfOpenTime < minIntentOutage {
			w.reportViolation("failure_without_cause", "%s fails although its dispatcher was not lost: %v", r.name, outcome.Failure)
		}
		if owner := w.sessionByIncarnation[r.logged.IntentOwner.Incarnation]; owner.worker.session == owner && owner.sumOutages(r.submittedAt) == 0 {
			w.reportViolation("needless_doubt", "%s fails although its worker was not lost: %v", r.name, outcome.Failure)
		}
	default:
		w.checkExhaustedAttempts(r, r.getStageIndex(step), outcome.Failure)
	}
}

// checkTimings checks that the stages which an outcome lists as entered are the start of the route.
func (w *world) checkTimings(r *request, outcome *wire.Item) {
	var entered []uint32
	for _, id := range pb.ListEnteredStages((&wire.PackedOutcome{Timings: outcome.Timings}).Unpack().Stages, r.route) {
		entered = append(entered, uint32(id))
	}
	entered = slices.DeleteFunc(entered, r.isRunByParts) // a part may have ended early
	expected := slices.DeleteFunc(r.listEnteredStages(len(r.route)), r.isRunByParts)
	if len(entered) < len(slices.DeleteFunc(r.listEnteredStages(int(outcome.Step)), r.isRunByParts)) || !slices.Equal(entered, expected[:min(len(entered), len(expected))]) {
		w.reportViolation("wrong_timings", "%s ends at step %d with timings of the stages %v, but its route is %v", r.name, outcome.Step, entered, r.route)
	}
}

// isBehind reports whether next lacks attempts that previous has. Either may be nil.
func isBehind(next, previous *wire.Retry) bool {
	return next.GetStep() < previous.GetStep() || (next.GetStep() == previous.GetStep() &&
		(next.GetFailedAttempts() < previous.GetFailedAttempts() || next.GetLostAttempts() < previous.GetLostAttempts()))
}

// checkSend checks that a request of an earlier term is sent with the attempts that it was recovered with.
func (l *leader) checkSend(sent *wire.DispatchMessage) {
	w := l.cell.world
	for _, item := range sent.Transfer.GetItems() {
		if recovered := l.recoveredRetries[dispatch.RequestID{Term: item.Term, Sequence: item.Sequence}]; recovered != nil && recovered.Step >= item.Step {
			if w.counters["attempts resent in a later term"]++; isBehind(item.Retry, recovered) {
				w.reportViolation("attempts_forgotten", "%s is sent with %v, expected %v", w.findRequestOfItem(item).name, item.Retry, recovered)
			}
		}
	}
	for _, verdict := range sent.Verdicts {
		if !verdict.IsGranted {
			w.counters["denied intents"]++
		}
	}
}

// observeReports takes a transfer that source sends, which may be nil.
func (w *world) observeReports(source *process, transfer *wire.Transfer) {
	for _, report := range transfer.GetItems() {
		r := w.findRequestOfItem(report)
		w.checkCountedAttempts(r, report)
		if report.Kind == wire.ItemKind_ITEM_KIND_INTENT {
			r.intentSenders[report.Nonce] = source.machine
		}
		if report.Kind != wire.ItemKind_ITEM_KIND_WORK && report.Base < r.logged.Step {
			w.counters["reports with an old base"]++
		}
		if report.Kind == wire.ItemKind_ITEM_KIND_POSTPONEMENT && report.SizeBytes > 0 {
			w.counters["dropped outputs"]++
		}
	}
}

func (w *world) observeMove(description string) {
	w.trace("%s", description)
	w.counters["changes of the active shards"]++
	w.movedAt = w.now
	if w.level == levelNone && w.now > max(startTime, w.stagesChangedAt)+time.Second {
		w.reportViolation("move_without_cause", "%s", description)
	}
}

func (w *world) countMoves(received *wire.ToWorker) {
	switch {
	case received.Redirect != nil:
		w.counters["redirected workers"]++
	case len(received.Claim.GetCandidateSlots()) > 0:
		w.counters["claims of idle slots"]++
	case len(received.Claim.GetExemptAddresses()) > 0:
		w.counters["claims with exemptions"]++
	case received.Claim != nil:
		w.counters["claims without exemptions"]++
	}
}

// traceMessage leaves out the periodic parts of a message.
func (w *world) traceMessage(receiver *endpoint, received message) {
	if w.traceOutput == nil {
		return
	}
	if m, isDispatch := received.(*wire.DispatchMessage); isDispatch && (m.Probe != nil || m.Status != nil) {
		probe := &wire.Probe{Roster: m.Probe.GetRoster(), Assignment: m.Probe.GetAssignment()}
		status := &wire.HostStatus{Inventory: m.Status.GetInventory()}
		if probe.SizeVT()+status.SizeVT() == 0 && m.CommittedSequence == 0 {
			return
		}
		received = &wire.DispatchMessage{Term: m.Term, CommittedSequence: m.CommittedSequence, Probe: probe, Status: status}
	}
	w.trace("%s -> %s on link %d: %v", receiver.peer.process.name, receiver.process.name, receiver.id, received)
}
