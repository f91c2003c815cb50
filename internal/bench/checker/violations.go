package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// maxExamples limits the requests that one violation lists.
const maxExamples = 10

// Rule is one checked consequence of a promise.
type Rule struct {
	Promise, Name, Description string
}

var (
	ruleNoOutcome        = Rule{"P1", "no_outcome", "an accepted request has no outcome"}
	ruleTwoOutcomes      = Rule{"P1", "two_outcomes", "a key has two different outcomes"}
	ruleTwoRequestIDs    = Rule{"P1", "two_request_ids", "a key has two request IDs"}
	ruleRequestIDReused  = Rule{"P1", "request_id_reused", "two keys share a request ID"}
	ruleReadAsAbsent     = Rule{"P1", "read_as_absent", "an accepted key reads as absent"}
	ruleReadAsUnfinished = Rule{"P1", "read_as_unfinished", "a finished request reads as unfinished"}
	ruleWrongResult      = Rule{"P1", "wrong_result", "a result is not the chain's output for its payload"}
	ruleWrongFailure     = Rule{"P1", "wrong_failure", "a request has a failure that neither its document nor a fault can cause"}
	ruleUnexpectedError  = Rule{"P1", "unexpected_error", "a valid call was answered with an error"}
	ruleNotSubmittedOnce = Rule{"P1", "not_submitted_once", "records name a document that was not submitted exactly once"}
	ruleRefusedButRan    = Rule{"P2", "refused_but_ran", "a refused request was logged or had an effect"}
	ruleRefusedInDoubt   = Rule{"P2", "refused_after_unknown", "a key was refused after an unknown or accepted answer"}
	ruleLateNotFlagged   = Rule{"P3", "late_not_flagged", "a late delivery is not flagged as late"}
	ruleEffectTwice      = Rule{"P4", "effect_twice", "a stage's effect was applied more than once"}
	ruleEffectMissing    = Rule{"P4", "effect_missing", "a completed stage has no effect"}
	ruleWrongEffect      = Rule{"P4", "wrong_effect", "an effect is not one that its stage produces for this request"}
	ruleMixedExecutions  = Rule{"P4", "mixed_executions", "a request's effects and result come from different executions"}
)

// Violation is a broken rule, with the first few documents that broke it.
type Violation struct {
	Rule
	Count    int
	Examples []Example
}

// Example is one occurrence of a violation.
type Example struct {
	DocumentID uint64
	Detail     string
}

// findings accumulates violations and evidence. The zero value is empty.
type findings struct {
	violations map[Rule]*Violation
	evidence   Evidence
}

func (f *findings) getViolation(rule Rule) *Violation {
	if f.violations == nil {
		f.violations = map[Rule]*Violation{}
	}
	if f.violations[rule] == nil {
		f.violations[rule] = &Violation{Rule: rule}
	}
	return f.violations[rule]
}

func (f *findings) add(rule Rule, documentID uint64, format string, arguments ...any) {
	violation := f.getViolation(rule)
	violation.Count++
	if len(violation.Examples) < maxExamples {
		violation.Examples = append(violation.Examples, Example{documentID, fmt.Sprintf(format, arguments...)})
	}
}

// merge keeps the examples with the lowest document IDs, so that the result
// does not depend on the order in which partitions finish.
func (f *findings) merge(other *findings) {
	for rule, added := range other.violations {
		violation := f.getViolation(rule)
		violation.Count += added.Count
		violation.Examples = append(violation.Examples, added.Examples...)
		slices.SortStableFunc(violation.Examples, func(a, b Example) int { return cmp.Compare(a.DocumentID, b.DocumentID) })
		violation.Examples = violation.Examples[:min(len(violation.Examples), maxExamples)]
	}
	f.evidence.Requests += other.evidence.Requests
	f.evidence.Unknowns += other.evidence.Unknowns
	f.evidence.Reads += other.evidence.Reads
	f.evidence.Duplicates += other.evidence.Duplicates
	f.evidence.Effects += other.evidence.Effects
}

func (f *findings) listViolations() []Violation {
	var violations []Violation
	for violation := range maps.Values(f.violations) {
		violations = append(violations, *violation)
	}
	slices.SortFunc(violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Name, b.Name))
	})
	return violations
}
