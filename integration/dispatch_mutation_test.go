//go:build mutation

package integration

import (
	"cmp"
	"maps"
	"os/exec"
	"regexp"
	"testing"
)

type dispatchMutant struct {
	edit
	rule string
}

// dispatchMutants must each violate a rule of internal/core/dispatch/simulation. Their
// paths are relative to internal/core.
var dispatchMutants = map[string]dispatchMutant{
	"reports count whatever their base": {edit{"dispatch/leader_requests.go", " && report.Base == r.Step", ""}, "mixed_executions"},
	"reports count after the outcome":   {edit{"dispatch/leader_requests.go", "r.state = stateEnded", ""}, "second_outcome"},
	"an external first stage starts before its accept commits": {
		edit{"dispatch/leader_requests.go", "if l.startsEarly(r) {", "if true {"}, "uncommitted_input"},
	"an external stage needs no checkpoint": {edit{"route/span.go", "next.GetEffect().IsExternal() || ", ""}, "uncommitted_input"},
	"every nonce gets an intent":            {edit{"dispatch/leader_requests.go", " && (!r.HasIntent || r.IntentNonce == report.Nonce)", ""}, "effect_twice"},
	"any nonce revokes an intent":           {edit{"dispatch/leader_requests.go", "r.HasIntent && report.Nonce == r.IntentNonce", "r.HasIntent"}, "effect_twice"},
	"a host requests no intents": {
		edit{"dispatch/dispatcher_stages.go", "return d.getConfig(stage).Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE", "return d.getConfig(stage).Effect == pb.EffectMode(-1)"},
		"no_intent"},
	"a cancellation does not wait": {
		edit{"dispatch/leader_cancel.go", "r.isCancelled, l.cancelled = true, append(l.cancelled, r)", "l.completeCancelled(r)"}, "run_after_abort"},
	"a lost intent is ignored":          {edit{"dispatch/leader_requests.go", "if !r.HasIntent {", "if r.HasIntent = false; true {"}, "effect_twice"},
	"a denied intent counts as granted": {edit{"dispatch/dispatcher_intents.go", "; received.IsGranted {", "; true {"}, "effect_twice"},
	"a revoked batch stays queued": {
		edit{"replica/session.go", "RevokedBatch: batch.Id})\n\t\treturn true", "RevokedBatch: batch.Id})\n\t\treturn false"}, "revoked_batch_runs"},
	"effects are lost between stages":  {edit{"dispatch/dispatcher_batches.go", "slices.Clip(source.Effects)", "nil"}, "wrong_effects"},
	"lost requests are not sent again": {edit{"dispatch/leader_inventory.go", "\t\tl.resend(now, r)", "_ = r"}, "no_outcome"},
	"inventories omit the stages":      {edit{"dispatch/dispatcher_cells.go", "add(visit.message)", "_ = visit"}, "repeated_execution"},
	"reports are acknowledged before they commit": {
		edit{"dispatch/leader.go", "l.log(Record{Kind: RecordBarrier,", "h.committedSequence = transfer.Sequence\nl.log(Record{Kind: RecordBarrier,"},
		"failure_without_cause"},
	"intents are not revoked": {
		edit{"dispatch/dispatcher_batches.go", "return v != verdictOmitted", "return false"}, "failure_without_cause"},
	"an intent names another epoch":       {edit{"dispatch/dispatcher_intents.go", "Epoch: b.session.epoch}", "Epoch: b.session.epoch + 1}"}, "effect_twice"},
	"the owner of an intent is not asked": {edit{"dispatch/leader_inventory.go", "l.queryIntentOwners(queried)", ""}, "needless_doubt"},
	"a running batch counts as unstarted": {edit{"replica/intents.go", "State = wire.IntentState_INTENT_STATE_RUNNING", "State = wire.IntentState_INTENT_STATE_UNSTARTED"}, "effect_twice"},
	"an unstarted nonce is not fenced":    {edit{"replica/session.go", " || l.isFenced(batch)", ""}, "effect_twice"},
	"a stopping host does not wait for its batches": {
		edit{"dispatch/dispatcher.go", "now-d.receivedAt >= closingTime && (!hasLease || !hasItems)", "(hasLease || hasItems)"}, "repeated_execution"},
	"a resend forgets its attempts":           {edit{"dispatch/leader_requests.go", ", Retry: r.Retry,", ","}, "attempts_forgotten"},
	"a lost shard is not replaced":            {edit{"placement/placement.go", "resize(hosts, stage, active, count)", "_, _ = stage, count"}, "unsettled_placement"},
	"reports count whatever their capability": {edit{"dispatch/leader_requests.go", " && report.Capability == r.Capability", ""}, "forged_outcome"},
	"a shard without workers claims none":     {edit{"dispatch/dispatcher_balance.go", "stage.scheduler.IsStarved()", "false"}, "no_outcome"},
	"items wait for an unreachable shard":     {edit{"dispatch/dispatcher.go", "if len(box.queue) == 0 ||", "if true ||"}, "no_outcome"},
	"bytes of reports stay counted":           {edit{"dispatch/outbox.go", "o.outputBytes-transfer.outputBytes", "o.outputBytes"}, "leak"},
	"a host runs a route with a stage that it does not know": {
		edit{"dispatch/dispatcher_stages.go", "d.table.GetStage(slices.Max(message.Route)) == nil", "false && slices.Max(message.Route) == 0"}, "uncommitted_input"},
	"a resend follows the stream's new route": {
		edit{"dispatch/leader_requests.go", "	r.state, r.missingAt = stateDispatched, Never\n",
			"r.state, r.missingAt = stateDispatched, Never\nif r.Step == 0 {\nr.Route = l.table.GetRoute(l.table.Chain.Streams[r.Stream].Name)\n}\n"},
		"wrong_stage"},
	"a skip follows the new order": {edit{"route/table.go", "if count >= 0 {", "if false {"}, "mixed_executions"},
	"every lost copy uses up an attempt": {
		edit{"scheduler/failure_evidence.go", "if b.evidence.hasTimedOut {", "if true {"}, "attempts_without_runs"},
	"an expiry ignores the retained progress":  {edit{"dispatch/leader_postponed.go", "if r.progress != nil {", "if false {"}, "lost_effects"},
	"a dropped output takes its effects along": {edit{"dispatch/memory.go", "report.Effects, report.Timings = message.Effects, message.Timings", ""}, "lost_effects"},
	"a later report replaces further progress": {edit{"dispatch/leader_postponed.go", " || item.Step < r.getProgressStep()", ""}, "lost_effects"},
	"progress outlasts a checkpoint":           {edit{"dispatch/leader_requests.go", "l.setProgress(r, nil)\n\tl.unfinishedBytes +=", "l.unfinishedBytes +="}, "mixed_executions"},
	"progress keeps the effects of an earlier copy": {
		edit{"dispatch/leader_postponed.go", "\tl.setProgress(r, &", "if r.getProgressStep() == item.Step {\nitem.Effects = r.progress.item.Effects\n}\nl.setProgress(r, &"},
		"mixed_executions"},
	"an expiry is on the clock of the shard":               {edit{"dispatch/dispatcher_clocks.go", "return worker.clock.convertTime(", "return ("}, "late_start"},
	"an expiry relies on the estimate of the cell's clock": {edit{"dispatch/dispatcher_clocks.go", "min(expiresAt, ", "min(expiresAt+time.Hour, "}, "late_start"},
	"the clock bound allows 50 ms of delay": {
		edit{"dispatch/dispatcher_clocks.go", "return b.sample + elapsed", "return b.sample + 50*time.Millisecond + elapsed"}, "late_start"},
	"a crash counts against every slot": {
		edit{"scheduler/failure_evidence.go", "return isAlone && ", "return (isAlone || true) && "}, "attempt_of_another_slot"},
	"a timeout counts after another one": {edit{"scheduler/failure_evidence.go", " && !b.evidence.followsTimeout", ""}, "attempt_of_another_slot"},
	"no batch is exclusive":              {edit{"dispatch/dispatcher_batches.go", "= b.scheduled.IsExclusive()", "= false"}, "attempt_of_another_slot"},
	"a crash never counts":               {edit{"scheduler/failure_evidence.go", "b.evidence.isExclusive || !", "!"}, "no_outcome"},
	"an exclusive batch does not wait":   {edit{"replica/slots.go", " || !s.isRunning()", " || true"}, "shared_exclusive_batch"},
	"other slots join during an exclusive batch": {
		edit{"replica/slots.go", " && !slices.ContainsFunc(s.slots, (*slot[Link]).hasExclusiveBatch)", ""}, "shared_exclusive_batch"},
	"a batch continues past a checkpoint": {edit{"route/span.go", "if NeedsCheckpoint(previous, next) || ", "if "}, "uncommitted_input"},
	"a batch continues off its items' routes": {
		edit{"dispatch/dispatcher_spans.go", "if source.Route[member] != uint32(", "if false && source.Route[member] != uint32("}, "wrong_stage"},
	"a later member's retry has no input":     {edit{"dispatch/dispatcher_spans.go", "= result.GetResumeInput(index)", "= nil"}, "wrong_input"},
	"a handed-back item is forwarded":         {edit{"../protocol/wire/forward.go", " && result.GetEnteredCount(index) == memberCount", ""}, "repeated_execution"},
	"a crash counts against the first member": {edit{"scheduler/span.go", " || slices.ContainsFunc(requests, (*Request).RunsStageByStage)", ""}, "repeated_span_loss"},
	"a hung slot ends the others":             {edit{"replica/session.go", "func (s *Session[Link]) HasLeft() bool {", "func (s *Session[Link]) HasLeft() bool {\nif s.hasAbandonedSlot {\nreturn true\n}"}, "doubt_of_another_slot"},
	"an available slot is not announced": {
		edit{"replica/slots.go", "\t\ts.announceSlots(s.hosts...)\n\t\ts.followDirectories()", "s.followDirectories()"}, "unsettled_placement"},
}

// partMutants are like dispatchMutants, for TestPartsUnderFaults.
var partMutants = map[string]dispatchMutant{
	"parts start before their list commits": {
		edit{"dispatch/leader_parts.go", "l.observeParts(r, list)", "l.startParts(l.tickedAt, r, nil)"}, "uncommitted_parts"},
	"the join does not wait for the last part": {edit{"dispatch/leader_join.go", "s.unfinishedCount > 0 ||", "s.unfinishedCount > 1 ||"}, "wrong_join"},
	"a new leader starts the parts again":      {edit{"dispatch/leader_parts.go", "logged[part.ID]; isLogged {", "logged[part.ID]; isLogged && false {"}, "second_outcome"},
	"the parts of two requests share IDs":      {edit{"dispatch/leader_parts.go", "r.ID.Sequence*partSequenceStride", "r.ID.Sequence"}, "shared_id"},
	"the effects of a part are lost":           {edit{"dispatch/leader_join.go", "Effects: outcome.Effects, ", ""}, "wrong_effects"},
	"a join hides an aborted part":             {edit{"dispatch/leader_join.go", " && !isAborted {", " && (isAborted || true) {"}, "hidden_failure"},
	"a cancellation turns the error of a part into the outcome": {
		edit{"dispatch/leader_join.go", " && findFailure(pb.CodeEffectUnknown) >= 0", ""}, "failure_without_cause"},
	"the bytes of parts stay counted": {
		edit{"dispatch/leader_join.go", "l.unfinishedBytes -= int64(part.PayloadBytes + len(part.Input))", ""}, "leak"},
}

// directedTests names the test for each mutant that random faults rarely reach.
var directedTests = map[string]string{
	"intents are not revoked":                                "TestWorkersFailWithTheHostsThatHoldTheirIntents",
	"a lost intent is ignored":                               "TestWorkersFailWithTheHostsThatHoldTheirIntents",
	"every nonce gets an intent":                             "TestHostsThatHoldIntentsFail",
	"any nonce revokes an intent":                            "TestHostsThatHoldIntentsFail",
	"an intent names another epoch":                          "TestHostsThatHoldIntentsFail",
	"the owner of an intent is not asked":                    "TestHostsThatHoldIntentsFail",
	"a running batch counts as unstarted":                    "TestHostsThatHoldIntentsFail",
	"an unstarted nonce is not fenced":                       "TestHostsThatHoldIntentsFail",
	"a batch continues past a checkpoint":                    "TestMachinesUnderFaults",
	"a batch continues off its items' routes":                "TestDivergingRoutesOnMachines",
	"a handed-back item is forwarded":                        "TestMachinesUnderFaults",
	"a later member's retry has no input":                    "TestMachinesUnderFaults",
	"a crash counts against the first member":                "TestPoisonDocumentsInSpans",
	"items wait for an unreachable shard":                    "TestHostsWithoutPeers",
	"a host runs a route with a stage that it does not know": "TestHostsWithAnOldChain",
	"a resend follows the stream's new route":                "TestStageChanges",
	"a skip follows the new order":                           "TestStageChanges",
	"an expiry ignores the retained progress":                "TestFailLateKeepsUncommittedEffects",
	"a dropped output takes its effects along":               "TestFailLateKeepsUncommittedEffects",
	"a later report replaces further progress":               "TestFailLateKeepsUncommittedEffects",
	"an expiry relies on the estimate of the cell's clock":   "TestFailLateKeepsUncommittedEffects",
	"the clock bound allows 50 ms of delay":                  "TestFailLateKeepsUncommittedEffects",
	"progress outlasts a checkpoint":                         "TestFailLateKeepsUncommittedEffects",
	"progress keeps the effects of an earlier copy":          "TestFailLateKeepsUncommittedEffects",
	"a crash counts against every slot":                      "TestPoisonDocumentsUseNoAttemptOfOtherSlots",
	"a timeout counts after another one":                     "TestPoisonDocumentsUseNoAttemptOfOtherSlots",
	"no batch is exclusive":                                  "TestPoisonDocumentsUseNoAttemptOfOtherSlots",
	"a crash never counts":                                   "TestPoisonDocumentsUseNoAttemptOfOtherSlots",
	"an exclusive batch does not wait":                       "TestPoisonDocumentsUseNoAttemptOfOtherSlots",
	"other slots join during an exclusive batch":             "TestPoisonDocumentsUseNoAttemptOfOtherSlots",
	"a hung slot ends the others":                            "TestPoisonDocumentsUseNoAttemptOfOtherSlots",
	"an available slot is not announced":                     "TestSlotsUnderFaults",
}

func TestDispatchMutantsAreCaught(t *testing.T) {
	mutants := maps.Clone(dispatchMutants)
	maps.Copy(mutants, partMutants)
	for name, mutant := range mutants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mutant.path = "internal/core/" + mutant.path
			testName := cmp.Or(directedTests[name], "TestRandomFaults")
			if _, isListed := partMutants[name]; isListed {
				testName = "TestPartsUnderFaults"
			}
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", writeOverlay(t, t.TempDir(), []edit{mutant.edit}),
				"./internal/core/dispatch/simulation", "-run", testName, "-cpu", "2", "-seeds", "2000", "-stop-at-rule", mutant.rule)
			command.Dir = ".."
			output, _ := command.CombinedOutput() // it is expected to fail
			violation := regexp.MustCompile(`seed \d+ violates ` + mutant.rule + `:.*`).Find(output)
			if violation == nil {
				t.Fatalf("no seed violates %s:\n%.2000s", mutant.rule, output)
			}
			t.Logf("%.200s", violation)
		})
	}
}
