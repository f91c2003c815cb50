package audit

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	ruleOneGeneration = "one request per generation"
	ruleResume        = "resume"
	ruleSkip          = "skip reason"
	ruleFailureList   = "list of failures"
	ruleOutcomeFeed   = "outcome feed"
)

// keyHistory is the evidence about one key, which never expires.
type keyHistory struct {
	attempts []*attempt
	// generations has the requests that clients have read. Each has an outcome.
	generations        []*request
	retryResults       []retryResult
	failures, outcomes []generationEntry
}

// auditGenerations is auditRecord for a record with retries. The rules about executions and effects apply to all generations of a key together.
func auditGenerations(recorded record, modes []string) *auditor {
	a := newAuditor(recorded, modes)
	histories := map[keyName]*keyHistory{}
	for name, attempts := range a.attemptsByKey {
		histories[name] = &keyHistory{attempts: attempts}
	}
	for _, result := range a.retryResults {
		histories[result.keyName].retryResults = append(histories[result.keyName].retryResults, result)
	}
	for _, entry := range a.finalFailures {
		histories[entry.keyName].failures = append(histories[entry.keyName].failures, entry)
	}
	for _, entry := range a.finalOutcomes {
		histories[entry.keyName].outcomes = append(histories[entry.keyName].outcomes, entry)
	}
	for _, history := range histories {
		a.collectGenerations(history)
		a.checkGenerationAnswers(history)
		a.checkRetryResults(history)
		a.checkFinalEntries(history)
		a.checkMergedExecutions(history)
	}
	for _, r := range a.requests {
		if r.isProven && !slices.Contains(histories[r.keyName].generations, r) {
			a.report(ruleOneGeneration, "request %s for %v has committed, but is no generation with an outcome", r.id, r.keyName)
		}
	}
	a.checkReceipts()
	a.checkFeed()
	return a
}

func (a *auditor) collectGenerations(history *keyHistory) {
	for {
		index := slices.IndexFunc(history.attempts, func(sent *attempt) bool {
			return max(sent.generation, 1) == len(history.generations)+1 && sent.isOutcome()
		})
		if index < 0 {
			return
		}
		r := a.requests[history.attempts[index].RequestID]
		if last := history.findGeneration(len(history.generations)); last != nil && (!last.isRetryable() || slices.Contains(history.generations, r)) {
			a.report(ruleOneGeneration, "request %s for %v follows the outcome %+v", r.id, r.keyName, last.outcome.response)
		}
		history.generations = append(history.generations, r)
	}
}

// findGeneration returns nil if the key has no such generation.
func (k *keyHistory) findGeneration(generation int) *request {
	if generation < 1 || generation > len(k.generations) {
		return nil
	}
	return k.generations[generation-1]
}

func (r *request) isRetryable() bool {
	return r.outcome.Status == "failed" && r.outcome.Error.Code != "cancelled"
}

// countProvenGenerations returns how many generations a client had heard of before at.
func (k *keyHistory) countProvenGenerations(at time.Duration) (count int) {
	for _, sent := range k.attempts {
		if sent.RequestID != "" && sent.receivedAt < at {
			count = max(count, sent.generation, sent.LatestGeneration, 1)
		}
	}
	for _, result := range k.retryResults {
		if (result.retryID != "" || result.skipCode == "already_retried") && result.receivedAt < at {
			count = max(count, result.generation+1)
		}
	}
	return count
}

func (a *auditor) checkGenerationAnswers(history *keyHistory) {
	for _, sent := range history.attempts {
		a.checkAttempt(sent)
		generation, provenCount := max(sent.generation, 1), history.countProvenGenerations(sent.sentAt)
		switch r := history.findGeneration(generation); {
		case sent.Error.Code == "not_found" && generation <= provenCount:
			a.report(ruleDurable, "a key with %d generations reads as absent: %+v", provenCount, sent)
		case sent.RequestID == "":
		case r == nil || r.id != sent.RequestID:
			a.report(ruleOneGeneration, "generation %d has another request than in %+v", generation, sent)
		case !sent.isSDK && (max(sent.LatestGeneration, 1) < provenCount || sent.LatestGeneration > len(history.generations)):
			a.report(ruleOneGeneration, "a key with %d to %d generations has the answer %+v", provenCount, len(history.generations), sent)
		}
	}
	for _, r := range history.generations {
		a.checkAnswers(r)
		a.checkLateFlags(r)
		if startedAt, endedAt := r.getExecutionSpan(); endedAt-startedAt > getDeadline(r.keyName.stream) && !r.outcome.CompletedLate {
			a.report(ruleLateFlag, "request %s ran for %v, and is not completed_late", r.id, endedAt-startedAt)
		}
	}
}

func (a *auditor) checkRetryResults(history *keyHistory) {
	isReported := map[string]bool{}
	for _, result := range history.retryResults {
		failed, retry := history.findGeneration(result.generation), history.findGeneration(result.generation+1)
		if failed == nil || failed.buildEntry(result.generation) != result.generationEntry {
			a.report(ruleFailureList, "no client can read the failure of %+v", result)
			continue
		}
		resumeStage := slices.Index(formatStageNames(listIndexes(len(a.modes))), result.resumeStage)
		switch result.skipCode {
		case "":
			if retry == nil || retry.id != result.retryID || isReported[result.retryID] {
				a.report(ruleOneGeneration, "another retry than %+v follows that failure, or two calls have started it", result)
			}
			isReported[result.retryID] = true
		case "already_retried", "deadline_infeasible":
		default:
			if result.skipCode != "at_most_once_started" || resumeStage < 0 || a.modes[resumeStage] != modeAtMostOnce {
				a.report(ruleSkip, "no cause exists for %+v", result)
			}
		}
		if retry != nil && slices.ContainsFunc(retry.executions, func(run *execution) bool { return run.stage < resumeStage }) {
			a.report(ruleResume, "request %s ran a stage before that of %+v", retry.id, result)
		}
	}
	// The last call has selected every failure of generation 1.
	if len(history.generations) == 1 && history.generations[0].isRetryable() && len(history.retryResults) == 0 {
		a.report(ruleSkip, "request %s was neither retried nor skipped", history.generations[0].id)
	}
}

func (r *request) buildEntry(generation int) generationEntry {
	return generationEntry{r.keyName, generation, r.id, r.outcome.Error.Code}
}

func (a *auditor) checkFinalEntries(history *keyHistory) {
	var outcomes, failures []generationEntry
	for index, r := range history.generations {
		outcomes = append(outcomes, r.buildEntry(index+1))
	}
	if last := history.findGeneration(len(outcomes)); last != nil && last.isRetryable() {
		failures = outcomes[len(outcomes)-1:]
	}
	if !slices.Equal(history.outcomes, outcomes) {
		a.report(ruleOutcomeFeed, "the feed has %v, expected %v", history.outcomes, outcomes)
	}
	if !slices.Equal(history.failures, failures) {
		a.report(ruleFailureList, "the list has %v, expected %v", history.failures, failures)
	}
}

// checkMergedExecutions treats the generations as one request, which ends with the last outcome.
func (a *auditor) checkMergedExecutions(history *keyHistory) {
	merged, rejectedInput := &request{route: listIndexes(len(a.modes))}, ""
	for _, r := range history.generations {
		if strings.HasPrefix(r.keyName.key, repeatPrefix) { // each generation may run an at_most_once stage that has no later execution
			merged.executions = slices.DeleteFunc(merged.executions, func(earlier *execution) bool {
				return a.modes[earlier.stage] == modeAtMostOnce && slices.ContainsFunc(r.executions, func(run *execution) bool {
					return run.stage == earlier.stage && string(run.Input) == string(earlier.Input)
				})
			})
		}
		merged.id, merged.keyName, merged.outcome = merged.id+" "+r.id, r.keyName, r.outcome
		merged.executions, merged.effects = append(merged.executions, r.executions...), append(merged.effects, r.effects...)
		exposed, isRejection := strings.CutSuffix(r.outcome.Error.Message, "/rejected")
		if exposed += string(r.outcome.Result); (isRejection || r.outcome.Status == "succeeded") && !strings.HasPrefix(exposed, rejectedInput) {
			a.report(ruleResume, "request %s ends with %q, although its predecessor failed with the input %q", r.id, exposed, rejectedInput)
		}
		if isRejection {
			rejectedInput = exposed
		}
	}
	a.checkExecutions(merged)
	a.checkEffects(merged)
	if last := merged.outcome; last != nil && last.Status == "succeeded" && !a.isOutcomePossible(merged) {
		a.report(ruleResult, "the requests%s cannot end as %+v", merged.id, last.response)
	}
}

// checkGenerationRulesCanFail is checkRulesCanFail around a retry that has succeeded after the last stage had failed.
func checkGenerationRulesCanFail(t *testing.T, clean record, modes []string) {
	requests := newAuditor(clean, modes).requests
	index := slices.IndexFunc(clean.retryResults, func(result retryResult) bool {
		return result.retryID != "" && result.generation == 1 && result.stream == streamBulk && result.errorCode == "stage_error" &&
			result.resumeStage == formatStageName(len(modes)-1) && requests[result.retryID].outcome.Status == "succeeded" &&
			strings.HasPrefix(result.key, repeatPrefix) == (modes[len(modes)-1] == modeAtMostOnce)
	})
	if index < 0 {
		t.Fatal("no retry has succeeded at the last stage")
	}
	result := clean.retryResults[index]
	failed, retry := requests[result.requestID], requests[result.retryID]
	addAnswer := func(source *request, change func(*attempt)) func(*record) {
		added := *source.outcome
		added.sentAt, added.receivedAt, added.isSDK, added.httpCode, added.LatestGeneration = time.Hour, time.Hour, false, 200, 2
		change(&added)
		return func(r *record) { r.attempts = append(slices.Clip(r.attempts), added) }
	}
	addRerun := func(mode string, change func(*execution)) func(*record) {
		runs := slices.Concat(failed.executions, retry.executions)
		added := *runs[slices.IndexFunc(runs, func(run *execution) bool { return modes[run.stage] == mode })]
		added.RequestID = retry.id
		change(&added)
		return func(r *record) { r.executions = append(slices.Clip(r.executions), added, added) }
	}
	addResult := func(change func(*retryResult)) func(*record) {
		added := result
		change(&added)
		return func(r *record) { r.retryResults = append(slices.Clip(r.retryResults), added) }
	}
	repeatedEffect := failed.effects[0]
	repeatedEffect.requestID, repeatedEffect.cell, repeatedEffect.offset = retry.id, -1, 0
	for index, test := range []struct {
		rule    string
		corrupt func(*record)
	}{
		{ruleOneOutcome, addAnswer(failed, func(a *attempt) { a.Status = "succeeded" })},
		{ruleOneGeneration, addAnswer(retry, func(a *attempt) { a.generation = 0 })},
		{ruleOneGeneration, addAnswer(failed, func(a *attempt) { a.LatestGeneration = 0 })},
		{ruleOneGeneration, addResult(func(*retryResult) {})},
		{ruleOneGeneration, addRerun(modeIdempotent, func(run *execution) { run.RequestID = "9-9-9" })},
		{ruleDurable, addAnswer(retry, func(a *attempt) { a.RequestID, a.Status, a.Error.Code = "", statusError, "not_found" })},
		{ruleLateFlag, addAnswer(retry, func(a *attempt) { a.isMarked, a.elapsed, a.Late = true, 2*bulkDeadline, false })},
		{ruleResume, addRerun(modeTransactional, func(*execution) {})},
		{ruleIdempotent, addRerun(modeIdempotent, func(run *execution) { run.IdempotencyKey = retry.id })},
		{ruleAtMostOnce, addRerun(modeAtMostOnce, func(*execution) {})},
		{ruleFeed, func(r *record) { r.finalEffects = append(slices.Clip(r.finalEffects), repeatedEffect) }},
		{ruleSkip, addResult(func(r *retryResult) { r.retryID, r.skipCode = "", "effect_committed" })},
		{ruleFailureList, func(r *record) { r.finalFailures = append(slices.Clip(r.finalFailures), result.generationEntry) }},
		{ruleOutcomeFeed, func(r *record) { r.finalOutcomes = append(slices.Clip(r.finalOutcomes), retry.buildEntry(2)) }},
	} {
		corrupted := clean
		test.corrupt(&corrupted)
		if len(auditGenerations(corrupted, modes).violations[test.rule]) == 0 {
			t.Errorf("the rule %q did not notice corruption %d", test.rule, index)
		}
	}
}
