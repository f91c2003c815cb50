package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
)

// minStallTime is less than the silence after which a node closes a link or gives up an intent. The record
// does not show the stalls of a busy machine, so a request that was open for this long may have met one.
const minStallTime = time.Second

// nodeLoss is a crash, a pause or a partition of a node that can hold a batch. A drain is none.
type nodeLoss struct {
	// stageName is "" unless the node is a worker.
	stageName          string
	startedAt, endedAt time.Duration
}

// stageVisit names one request at one stage.
type stageVisit struct {
	requestID string
	stage     int
}

// recordLoss records a fault of node that lasts until end is called.
func (h *harness) recordLoss(node *localcluster.Node) (end func()) {
	loss := nodeLoss{stageName: strings.TrimSuffix(node.Stage, canarySuffix), startedAt: h.getTime()}
	return func() {
		if loss.endedAt = h.getTime(); node.Role != localcluster.RoleGateway {
			h.update(func(r *record) { r.losses = append(r.losses, loss) })
		}
	}
}

// isExhaustionPossible requires that the code of r's outcome, attempts_exhausted or effect_unknown,
// fits the stage that it names, and that the record has a cause for each attempt that the stage allows.
func (a *auditor) isExhaustionPossible(r *request) bool {
	index := slices.IndexFunc(r.route, func(stage int) bool { return strings.Contains(r.outcome.Error.Message, formatStageName(stage)) })
	if index < 0 {
		return false
	}
	stage := r.route[index]
	mode := a.modes[stage]
	if (mode == modeIdempotent || mode == modeAtMostOnce) != (r.outcome.Error.Code == "effect_unknown") {
		return false
	}
	lifetime, lossCount := r.outcome.receivedAt-r.firstSentAt, a.countLosses(r, stage)
	switch {
	case a.hasOlderBuild:
		return true
	case mode == modeAtMostOnce:
		return r.countFailedRuns(stage) > 0 || a.poisonedVisits[stageVisit{r.id, stage}] || lossCount > 0 || lifetime >= minStallTime
	}
	// The first loss uses no attempt. Attempts can time out at once, since they are hedged.
	return r.countFailedRuns(stage)+max(lossCount-1, 0) >= maxAttempts || lifetime >= a.stageTimeout
}

// countLosses counts the faults that can have lost a batch of r at stage.
func (a *auditor) countLosses(r *request, stage int) (count int) {
	for _, loss := range a.losses {
		isRelevant := loss.stageName == "" || loss.stageName == formatStageName(stage)
		if isRelevant && loss.startedAt < r.outcome.receivedAt && r.firstSentAt < loss.endedAt+minStallTime {
			count++
		}
	}
	return count
}

// countFailedRuns counts the executions before r's outcome that its own document failed at stage.
func (r *request) countFailedRuns(stage int) (count int) {
	for _, run := range r.executions {
		if run.stage == stage && run.output == "" && decodeDocument(run.Payload).Behaviour != behaviourPermanent && run.startedAt < r.outcome.receivedAt {
			count++
		}
	}
	return count
}

// isDeadlineFailurePossible requires that r's deadline had passed when its outcome was first received.
func (a *auditor) isDeadlineFailurePossible(r *request) bool {
	startedAt := r.firstSentAt
	for _, sent := range a.attemptsByKey[r.keyName] {
		if sent.isMarked && !sent.isGet {
			startedAt = min(startedAt, sent.sentAt-sent.elapsed-time.Millisecond) // elapsed_ms is rounded up
		}
	}
	return a.hasAborts && hasFailLate(r.keyName.stream) && r.outcome.receivedAt-startedAt >= getDeadline(r.keyName.stream)
}

func TestFailureNeedsACause(t *testing.T) {
	const ms, sentAt = time.Millisecond, time.Minute
	type evidence struct {
		code, mode, behaviour string
		failedRunCount        int
		lifetime              time.Duration
		losses                []nodeLoss
		isPoisoned            bool
	}
	const exhausted, unknown, exceeded = "attempts_exhausted", "effect_unknown", "deadline_exceeded"
	during := nodeLoss{startedAt: sentAt, endedAt: sentAt + time.Second}
	for name, test := range map[string]struct {
		evidence
		isPossible bool
	}{
		"no cause":                      {evidence{code: exhausted, mode: modeNone}, false},
		"no cause at idempotent":        {evidence{code: unknown, mode: modeIdempotent}, false},
		"no cause at at_most_once":      {evidence{code: unknown, mode: modeAtMostOnce}, false},
		"every attempt failed":          {evidence{code: exhausted, mode: modeNone, behaviour: behaviourRetryable, failedRunCount: 3}, true},
		"the code of another mode":      {evidence{code: unknown, mode: modeNone, behaviour: behaviourRetryable, failedRunCount: 3}, false},
		"a permanent error":             {evidence{code: unknown, mode: modeAtMostOnce, behaviour: behaviourPermanent, failedRunCount: 1}, false},
		"one loss uses an attempt":      {evidence{code: exhausted, mode: modeNone, behaviour: behaviourPoison, failedRunCount: 2, losses: []nodeLoss{during}}, false},
		"a second loss uses an attempt": {evidence{code: exhausted, mode: modeNone, behaviour: behaviourPoison, failedRunCount: 2, losses: []nodeLoss{during, during}}, true},
		"a poison neighbour":            {evidence{code: exhausted, mode: modeNone, isPoisoned: true}, false},
		"timeouts":                      {evidence{code: exhausted, mode: modeNone, lifetime: 3 * time.Second}, true},
		"a poisoned at_most_once batch": {evidence{code: unknown, mode: modeAtMostOnce, isPoisoned: true}, true},
		"a lost at_most_once batch":     {evidence{code: unknown, mode: modeAtMostOnce, losses: []nodeLoss{during}}, true},
		"an earlier and a later loss":   {evidence{code: unknown, mode: modeAtMostOnce, losses: []nodeLoss{{"", 0, time.Second}, {"", 2 * sentAt, 3 * sentAt}}}, false},
		"a loss at another stage":       {evidence{code: unknown, mode: modeAtMostOnce, losses: []nodeLoss{{formatStageName(1), 0, 2 * sentAt}}}, false},
		"just before the deadline":      {evidence{code: exceeded, mode: modeNone, lifetime: bulkDeadline - 2*ms}, false},
		"after the deadline":            {evidence{code: exceeded, mode: modeNone, lifetime: bulkDeadline}, true},
	} {
		r := &request{id: "1", keyName: keyName{stream: streamBulkFailLate}, route: []int{0}, firstSentAt: sentAt, outcome: &attempt{receivedAt: sentAt + test.lifetime + ms}}
		r.outcome.Error.Code, r.outcome.Error.Message = test.code, formatStageName(0)
		for range test.failedRunCount {
			r.executions = append(r.executions, &execution{item: item{Payload: []byte(document{Behaviour: test.behaviour}.encode())}})
		}
		a := &auditor{
			record: record{hasAborts: true, stageTimeout: 3 * time.Second, losses: test.losses},
			modes:  []string{test.mode}, poisonedVisits: map[stageVisit]bool{{r.id, 0}: test.isPoisoned},
		}
		require.Equal(t, test.isPossible, a.isOutcomePossible(r), name)
		r.keyName.stream = streamBulk
		require.Equal(t, test.isPossible && test.code != exceeded, a.isOutcomePossible(r), "%s, without fail_late", name)
	}
}
