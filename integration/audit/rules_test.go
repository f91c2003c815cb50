package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// The rules, as docs/guarantees.md names them.
const (
	ruleOneOutcome  = "one outcome"
	ruleDurable     = "durable"
	ruleOneRequest  = "one request per key"
	ruleConflict    = "conflict"
	ruleRefusal     = "refusal"
	ruleProtocol    = "protocol"
	ruleLateFlag    = "late flag"
	ruleLateReceipt = "late at receipt"
	ruleResend      = "resend"
	ruleResult      = "right result"
	ruleConsistent  = "one execution"
	ruleFeed        = "transactional"
	ruleIdempotent  = "idempotent"
	ruleAtMostOnce  = "at most once"
	ruleCanary      = "canary"
)

// request is the evidence about one request ID.
type request struct {
	id         string
	keyName    keyName
	attempts   []*attempt
	executions []*execution
	effects    []effect
	// route has the stages that the request should pass.
	route []int
	// outcome is the first attempt that received one, or nil.
	outcome *attempt
	// provenAt is the earliest proof that the accept had committed, if isProven.
	// A stage without an external effect may run an accept that never commits.
	isProven bool
	provenAt time.Duration
	// firstSentAt is when the first attempt on the key was sent.
	firstSentAt time.Duration
}

func (r *request) addProof(at time.Duration) {
	if !r.isProven || at < r.provenAt {
		r.isProven, r.provenAt = true, at
	}
}

// getExecutionSpan returns a time after the request's arrival at a gateway, and
// one before its outcome. Both are 0 if it never ran.
func (r *request) getExecutionSpan() (startedAt, endedAt time.Duration) {
	if len(r.executions) == 0 {
		return 0, 0
	}
	startedAt = r.executions[0].startedAt
	for _, run := range r.executions {
		startedAt = min(startedAt, run.startedAt)
	}
	if r.outcome != nil && r.outcome.Status == "succeeded" {
		if run := r.findExecution(string(r.outcome.Result)); run != nil {
			return startedAt, run.endedAt
		}
	}
	// A failure can precede even the first execution, on a worker that was paused.
	return startedAt, 0
}

// findExecution returns the first execution that had output, or nil.
func (r *request) findExecution(output string) *execution {
	for _, run := range r.executions {
		if run.output == output && output != "" {
			return run
		}
	}
	return nil
}

// auditor applies the rules to one record.
type auditor struct {
	record
	modes         []string
	requests      map[string]*request
	attemptsByKey map[keyName][]*attempt
	// executed holds the traceparents that reached a stage.
	executed map[string]bool
	// poisonedVisits is the set of record.poisonedItems.
	poisonedVisits map[stageVisit]bool
	// violations holds the messages of each broken rule.
	violations map[string][]string
}

func (a *auditor) report(rule, format string, values ...any) {
	a.violations[rule] = append(a.violations[rule], fmt.Sprintf(format, values...))
}

func newAuditor(recorded record, modes []string) *auditor {
	a := &auditor{
		record: recorded, modes: modes, requests: map[string]*request{}, attemptsByKey: map[keyName][]*attempt{},
		executed: map[string]bool{}, poisonedVisits: map[stageVisit]bool{}, violations: map[string][]string{},
	}
	a.indexRecord()
	return a
}

func auditRecord(recorded record, modes []string) *auditor {
	a := newAuditor(recorded, modes)
	requestsByKey := map[keyName][]*request{}
	for _, id := range slices.Sorted(maps.Keys(a.requests)) {
		r := a.requests[id]
		if attempts := a.attemptsByKey[r.keyName]; len(attempts) > 0 {
			r.firstSentAt = slices.MinFunc(attempts, func(x, y *attempt) int { return cmp.Compare(x.sentAt, y.sentAt) }).sentAt
		}
		a.selectRoute(r)
		a.checkRequest(r)
		if r.isProven {
			requestsByKey[r.keyName] = append(requestsByKey[r.keyName], r)
		}
	}
	for name, attempts := range a.attemptsByKey {
		a.checkKey(attempts, requestsByKey[name])
		a.checkResends(requestsByKey[name])
		for _, current := range attempts {
			a.checkAttempt(current)
		}
	}
	a.checkReceipts()
	a.checkFeed()
	return a
}

func (a *auditor) getRequest(id string, name keyName) *request {
	if a.requests[id] == nil {
		a.requests[id] = &request{id: id, keyName: name}
	}
	r := a.requests[id]
	if r.keyName != name {
		a.report(ruleOneRequest, "request %s has the keys %v and %v", id, r.keyName, name)
	}
	return r
}

func (a *auditor) indexRecord() {
	for _, visit := range a.poisonedItems {
		a.poisonedVisits[visit] = true
	}
	for index := range a.attempts {
		current := &a.attempts[index]
		a.attemptsByKey[current.keyName] = append(a.attemptsByKey[current.keyName], current)
		if current.RequestID == "" {
			continue
		}
		r := a.getRequest(current.RequestID, current.keyName)
		r.attempts = append(r.attempts, current)
		r.addProof(current.receivedAt)
		if r.outcome == nil && current.isOutcome() {
			r.outcome = current
		}
	}
	for index := range a.executions {
		run := &a.executions[index]
		r := a.getRequest(run.RequestID, keyName{run.Stream, run.Key})
		r.executions, a.executed[run.Traceparent] = append(r.executions, run), true
		if mode := a.modes[run.stage]; mode == modeIdempotent || mode == modeAtMostOnce {
			r.addProof(run.startedAt)
		}
	}
	for _, emitted := range a.finalEffects {
		if r := a.requests[emitted.requestID]; r == nil || !r.isProven && r.keyName.stream != streamExpiring {
			a.report(ruleFeed, "no client can read the request of %+v", emitted)
		} else {
			r.effects = append(r.effects, emitted)
		}
	}
}

// checkAttempt applies the rules that concern one attempt.
func (a *auditor) checkAttempt(current *attempt) {
	isRefused, code := current.Status == "refused", current.Error.Code
	if (isRefused || code == "clock_skew" || current.expectedCode != "") && a.executed[current.traceparent] {
		a.report(ruleRefusal, "a stage ran %+v", current)
	}
	if isRefused && (current.isMarked || current.isGet) {
		a.report(ruleRefusal, "a resend or a read was refused: %+v", current)
	}
	switch {
	case current.Status == statusNoResponse, isRefused && code == "unavailable": // a new gateway knows no token yet
	case current.expectedCode != "" && (code != current.expectedCode || current.Error.Message == ""):
		a.report(ruleProtocol, "bad input got another answer than %s: %+v", current.expectedCode, current)
	case code == "clock_skew" && current.mayBeTooOld():
	case current.expectedCode == "" && current.Status == statusError && code != "conflict" && code != "not_found":
		a.report(ruleProtocol, "valid input got an error: %+v", current)
	}
	httpCodes := map[string][]int{
		"succeeded": {200}, "failed": {200}, "accepted": {202}, "refused": {429, 503}, "unknown": {504},
		statusError: {400, 404, 409, 413}, statusNoResponse: {0},
	}
	if !current.isSDK && (!slices.Contains(httpCodes[current.Status], current.httpCode) || isRefused && (!current.hasRetryAfter || current.Reason == "")) {
		a.report(ruleProtocol, "the status, the HTTP code and the headers disagree: %+v", current)
	}
	if (current.isOutcome() || current.Status == "accepted") && current.RequestID == "" {
		a.report(ruleProtocol, "the request ID is missing: %+v", current)
	}
}

// checkKey compares the attempts on one key with its committed requests.
func (a *auditor) checkKey(attempts []*attempt, requests []*request) {
	for index, first := range requests {
		for _, second := range requests[:index] {
			if second.provenAt < a.getExpiryBound(first) && first.provenAt < a.getExpiryBound(second) {
				a.report(ruleOneRequest, "%v has the requests %s and %s inside one retention", first.keyName, first.id, second.id)
			}
		}
	}
	for _, current := range attempts {
		switch current.Error.Code {
		case "not_found", "clock_skew":
			if !current.isGet && current.stream != streamExpiring {
				a.report(ruleDurable, "a submission lost the request that it waited for: %+v", current)
			}
			for _, r := range requests {
				if r.provenAt < current.sentAt && current.receivedAt < a.getExpiryBound(r) {
					a.report(ruleDurable, "request %s, accepted by %v, reads as absent: %+v", r.id, r.provenAt, current)
				}
			}
		case "conflict":
			if !slices.ContainsFunc(attempts, func(other *attempt) bool {
				return !other.isGet && other.payload != current.payload && other.sentAt < current.receivedAt && other.Status != "refused"
			}) {
				a.report(ruleConflict, "no other content can have been accepted before %+v", current)
			}
		}
	}
}

func (a *auditor) checkRequest(r *request) {
	a.checkExecutions(r)
	if r.isProven {
		a.checkOutcome(r)
		a.checkListedStages(r)
		a.checkEffects(r)
		a.checkLateFlags(r)
	}
}

func (a *auditor) checkExecutions(r *request) {
	firstByStage := map[int]*execution{}
	route := r.route
	for _, run := range r.executions {
		source, step := r.findExecution(string(run.Input)), slices.Index(route, run.stage)
		if step < 0 || step > 0 && (source == nil || source.stage != route[step-1]) || step == 0 && len(run.Input) > 0 {
			a.report(ruleResult, "request %s got the input %q at stage %d", r.id, run.Input, run.stage)
		}
		if !slices.ContainsFunc(a.attemptsByKey[r.keyName], func(sent *attempt) bool {
			return sent.traceparent == run.Traceparent && sent.payload == string(run.Payload)
		}) {
			a.report(ruleResult, "request %s ran with the payload %q, which its attempt did not send", r.id, run.Payload)
		}
		if run.isCanary && run.Stream != canaryStream {
			a.report(ruleCanary, "request %s of stream %s ran on the canary of stage %d at %v", r.id, run.Stream, run.stage, run.startedAt)
		}
		first := firstByStage[run.stage]
		switch mode := a.modes[run.stage]; {
		case first == nil:
			firstByStage[run.stage] = run
		case mode == modeAtMostOnce:
			a.report(ruleAtMostOnce, "request %s ran stage %d at %v and at %v", r.id, run.stage, first.startedAt, run.startedAt)
		case mode == modeIdempotent && (first.IdempotencyKey != run.IdempotencyKey || string(first.Input) != string(run.Input)):
			a.report(ruleIdempotent, "request %s ran stage %d with %s on %q and with %s on %q", r.id, run.stage, first.IdempotencyKey, first.Input, run.IdempotencyKey, run.Input)
		}
	}
}

// checkAnswers compares the attempts that r has answered.
func (a *auditor) checkAnswers(r *request) {
	for _, current := range r.attempts {
		if !current.isGet && len(r.executions) > 0 && current.payload != string(r.executions[0].Payload) {
			a.report(ruleConflict, "request %s has the payload %q, and answered %+v", r.id, r.executions[0].Payload, current)
		}
		if first := r.outcome; current.isOutcome() && (first.Status != current.Status || string(first.Result) != string(current.Result) ||
			first.Error != current.Error || first.CompletedLate != current.CompletedLate) {
			a.report(ruleOneOutcome, "request %s has the outcomes %+v and %+v", r.id, first.response, current.response)
		}
	}
}

func (a *auditor) checkOutcome(r *request) {
	a.checkAnswers(r)
	switch {
	case r.outcome == nil && r.keyName.stream != streamExpiring:
		a.report(ruleDurable, "request %s for %v has no outcome", r.id, r.keyName)
	case r.outcome != nil && !a.isOutcomePossible(r):
		a.report(ruleResult, "request %s cannot end as %+v", r.id, r.outcome.response)
	}
}

func (a *auditor) isOutcomePossible(r *request) bool {
	code := r.outcome.Error.Code
	if code == "cancelled" || code == "deadline_exceeded" {
		return a.isAbortPossible(r)
	}
	if code == "effect_unknown" || code == "attempts_exhausted" {
		return a.isExhaustionPossible(r)
	}
	return slices.ContainsFunc(r.executions, func(run *execution) bool {
		d := decodeDocument(run.Payload)
		if r.outcome.Status == "failed" {
			return code == "stage_error" && d.Behaviour == behaviourPermanent && d.Stage == run.stage &&
				r.outcome.Error.Message == run.formatRejection()
		}
		isLast := run.stage == r.route[len(r.route)-1] && (d.Behaviour != behaviourFinal || !slices.Contains(r.route, d.Stage)) ||
			run.stage == d.Stage && d.Behaviour == behaviourFinal
		return isLast && run.output != "" && run.output == string(r.outcome.Result)
	})
}

// isAbortPossible requires a cause, and that every run of an at_most_once stage ended before the
// outcome and is among the stages that it lists as completed.
func (a *auditor) isAbortPossible(r *request) bool {
	hasCause := slices.ContainsFunc(a.attemptsByKey[r.keyName], func(other *attempt) bool { return other.isCancel && other.sentAt < r.outcome.receivedAt })
	if r.outcome.Error.Code == "deadline_exceeded" {
		hasCause = a.isDeadlineFailurePossible(r)
	}
	return hasCause && !slices.ContainsFunc(r.executions, func(run *execution) bool {
		isListed := r.outcome.isSDK || slices.ContainsFunc(r.outcome.Stages, func(listed stageEntry) bool { return listed.Name == formatStageName(run.stage) && listed.BatchSize > 0 })
		return a.modes[run.stage] == modeAtMostOnce && (run.endedAt > r.outcome.receivedAt || !isListed)
	})
}

// checkEffects requires that whatever became visible outside, in the outcome, the
// feed or an external stage, is a prefix of one chain of executions, and that the
// feed has exactly the transactional effects of that chain.
func (a *auditor) checkEffects(r *request) {
	visible := []string{""}
	if r.outcome != nil && r.outcome.Error.Code == "stage_error" {
		input, _, _ := strings.Cut(r.outcome.Error.Message, "/rejected")
		visible = append(visible, input)
	} else if r.outcome != nil {
		visible = append(visible, string(r.outcome.Result))
	}
	for _, run := range r.executions {
		if mode := a.modes[run.stage]; mode == modeIdempotent || mode == modeAtMostOnce {
			visible = append(visible, string(run.Input))
		}
	}
	var actual, expected []string
	for _, emitted := range r.effects {
		visible, actual = append(visible, emitted.data), append(actual, emitted.stage+" "+emitted.data)
	}
	longest := slices.MaxFunc(visible, func(x, y string) int { return len(x) - len(y) })
	if slices.ContainsFunc(visible, func(output string) bool { return !strings.HasPrefix(longest, output) }) {
		a.report(ruleConsistent, "request %s exposed %q", r.id, visible)
	}
	steps := strings.SplitAfter(longest, ";")
	for step, stage := range r.route {
		if step < len(steps)-1 && a.modes[stage] == modeTransactional {
			expected = append(expected, formatStageName(stage)+" "+strings.Join(steps[:step+1], ""))
		}
	}
	if !slices.Equal(actual, expected) {
		a.report(ruleFeed, "request %s has the effects %q, expected %q", r.id, actual, expected)
	}
}

func (a *auditor) checkLateFlags(r *request) {
	startedAt, endedAt := r.getExecutionSpan()
	for _, current := range r.attempts {
		if !current.isOutcome() || current.Late {
			continue
		}
		// minElapsed is what the delivery is proven to have taken, by the rule for its client.
		minElapsed := time.Duration(0)
		if current.isMarked {
			minElapsed = current.elapsed
		}
		isDuplicate := current.isGet || len(r.executions) > 0 && r.executions[0].Traceparent != current.traceparent
		if current.isSDK {
			minElapsed = endedAt - current.sentAt
		} else if !isDuplicate {
			minElapsed += max(endedAt-startedAt, 0)
		}
		// Only the SDK call that created the request, and had its outcome in time, can overrule completed_late.
		hasTimedRequest := current.isSDK && !isDuplicate && r.provenAt > current.sentAt && current.receivedAt-current.sentAt <= getDeadline(current.stream)
		if current.CompletedLate && !hasTimedRequest || minElapsed > getDeadline(current.stream) || isDuplicate && !current.isMarked && !current.isSDK {
			a.report(ruleLateFlag, "a delivery that took at least %v is on time: %+v", minElapsed, current)
		}
	}
}

func (a *auditor) checkFeed() {
	feeds := map[int][]effect{}
	for _, emitted := range a.finalEffects {
		if emitted.offset != uint64(len(feeds[emitted.cell])) {
			a.report(ruleFeed, "%+v follows %d effects", emitted, len(feeds[emitted.cell]))
		}
		feeds[emitted.cell] = append(feeds[emitted.cell], emitted)
	}
	for _, followed := range a.followedEffects {
		if feed := feeds[followed.cell]; followed.offset >= uint64(len(feed)) || feed[followed.offset] != followed {
			a.report(ruleFeed, "%+v has changed or left the feed", followed)
		}
	}
}
