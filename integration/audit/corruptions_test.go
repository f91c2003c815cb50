package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkRulesCanFail corrupts a clean record in one way for each rule, around one
// request that went through the whole chain, and expects that rule to break.
func checkRulesCanFail(t *testing.T, clean record, modes []string) {
	index := slices.IndexFunc(clean.attempts, func(a attempt) bool {
		return a.stream == streamBulk && !a.isGet && !a.isSDK && !a.isMarked && !a.Late && strings.Count(string(a.Result), ";") == len(modes)
	})
	if index < 0 {
		t.Fatal("no request went through the whole chain on time")
	}
	sample := clean.attempts[index]
	addAttempt := func(change func(*attempt)) func(*record) {
		return func(r *record) {
			added := sample
			added.sentAt, added.receivedAt = sample.receivedAt+time.Second, sample.receivedAt+2*time.Second
			change(&added)
			r.attempts = append(slices.Clip(r.attempts), added)
		}
	}
	addExecution := func(mode string, change func(*execution)) func(*record) {
		return func(r *record) {
			added := r.executions[slices.IndexFunc(r.executions, func(run execution) bool { return run.RequestID == sample.RequestID && modes[run.stage] == mode })]
			change(&added)
			r.executions = append(slices.Clip(r.executions), added)
		}
	}
	effectIndex := slices.IndexFunc(clean.finalEffects, func(e effect) bool { return e.requestID == sample.RequestID })
	replaceEffect := func(change func(*effect)) func(*record) {
		return func(r *record) {
			r.finalEffects, r.followedEffects = slices.Clone(r.finalEffects), nil
			change(&r.finalEffects[effectIndex])
		}
	}
	setError := func(a *attempt, httpCode int, code string) {
		a.httpCode, a.response = httpCode, response{Status: statusError}
		a.Error.Code = code
	}
	for rule, corrupt := range map[string]func(*record){
		ruleOneOutcome: addAttempt(func(a *attempt) { a.Result = []byte("other") }),
		ruleDurable:    addAttempt(func(a *attempt) { setError(a, 404, "not_found") }),
		ruleOneRequest: addAttempt(func(a *attempt) { a.RequestID = "9-9-9" }),
		ruleConflict:   addAttempt(func(a *attempt) { a.payload = "other" }),
		ruleRefusal:    addAttempt(func(a *attempt) { a.response = response{Status: "refused"} }),
		ruleProtocol:   addAttempt(func(a *attempt) { a.httpCode = 202 }),
		ruleLateFlag:   addAttempt(func(a *attempt) { a.isGet = true }),
		ruleLateReceipt: func(r *record) {
			for range maxPreemptedVerdicts + 1 {
				addAttempt(func(a *attempt) { a.roundTrip = bulkDeadline + time.Millisecond })(r)
			}
		},
		ruleResend: func(r *record) {
			addAttempt(func(a *attempt) {
				a.RequestID, a.traceparent, a.isMarked, a.firstSentAt, a.elapsed = "9-9-9", "resend", true, 0, a.sentAt
			})(r)
			addExecution(modeNone, func(run *execution) { run.RequestID, run.Traceparent = "9-9-9", "resend" })(r)
		},
		ruleResult:     addExecution(modeNone, func(run *execution) { run.Input = []byte("other") }),
		ruleIdempotent: addExecution(modeIdempotent, func(run *execution) { run.IdempotencyKey = "other" }),
		ruleAtMostOnce: addExecution(modeAtMostOnce, func(*execution) {}),
		ruleCanary:     addExecution(modeNone, func(run *execution) { run.isCanary, run.Stream = true, streamUrgent }),
		ruleConsistent: replaceEffect(func(e *effect) { e.data = "/0:0;" }),
		ruleFeed:       replaceEffect(func(e *effect) { e.stage = "other" }),
	} {
		corrupted := clean
		corrupted.hasOlderBuild = false
		corrupt(&corrupted)
		if len(auditRecord(corrupted, modes).violations[rule]) == 0 {
			t.Errorf("the rule %q did not notice its corruption", rule)
		}
	}
}

func TestExemptionsFromTheRulesAreNarrow(t *testing.T) {
	const sentAt = time.Minute
	skewed := attempt{keyName: keyName{streamExpiring, "k"}, sentAt: sentAt, receivedAt: sentAt + shortRetention/2, httpCode: 400}
	skewed.Status, skewed.Error.Code = statusError, "clock_skew"
	overruled := attempt{keyName: keyName{streamBulk, "k"}, isSDK: true, sentAt: sentAt, receivedAt: sentAt + time.Millisecond}
	overruled.response = response{Status: "failed", RequestID: "0-1-1", CompletedLate: true}
	for name, test := range map[string]struct {
		exempt attempt
		rule   string
		// provenAt is when an earlier attempt was accepted, or 0.
		provenAt time.Duration
		corrupt  func(*attempt)
	}{
		"clock_skew for a resend":          {skewed, ruleProtocol, 0, func(a *attempt) { a.isMarked = true }},
		"clock_skew after a slow response": {skewed, ruleProtocol, 0, func(a *attempt) { a.roundTrip = shortRetention / 4 }},
		"clock_skew for a stored key":      {skewed, ruleDurable, sentAt - time.Millisecond, func(*attempt) {}},
		"on time after the deadline":       {overruled, ruleLateFlag, 0, func(a *attempt) { a.receivedAt += bulkDeadline }},
		"on time as a duplicate":           {overruled, ruleLateFlag, sentAt - time.Millisecond, func(*attempt) {}},
	} {
		require.Empty(t, auditRecord(newRecordOfAttempts(test.exempt), []string{modeNone}).violations[test.rule], name)
		test.corrupt(&test.exempt)
		corrupted := newRecordOfAttempts(test.exempt)
		if test.provenAt != 0 {
			accepted := attempt{keyName: test.exempt.keyName, sentAt: test.provenAt, receivedAt: test.provenAt, httpCode: 202}
			accepted.response = response{Status: "accepted", RequestID: "0-1-1"}
			corrupted = newRecordOfAttempts(accepted, test.exempt)
		}
		assert.NotEmpty(t, auditRecord(corrupted, []string{modeNone}).violations[test.rule], name)
	}
}

func newRecordOfAttempts(attempts ...attempt) record {
	return record{attempts: attempts, chains: []chainVersion{{stages: []int{0}}}}
}
