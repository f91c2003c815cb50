package audit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/control"
)

const (
	// raisedRetention is over twice the age of a resend whose request has just expired under shortRetention.
	raisedRetention = 10 * time.Second
	// idleTime lets every request that has finished under shortRetention expire.
	idleTime = shortRetention + time.Second
)

// retentionChange gives streamExpiring another retention. No cell had it before startedAt, and all had it at appliedAt.
type retentionChange struct {
	retention            time.Duration
	startedAt, appliedAt time.Duration
}

func TestPromisesHoldThroughRestartsIdlePeriodsAndRetentionChanges(t *testing.T) {
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) {
		auditCluster(t, random, setup{intercept: delayItem, hasAborts: true}, (*harness).restartAndChangeRetention)
	})
}

// restartAndChangeRetention restarts the whole cluster under load and while it is idle, with and without a drain.
func (h *harness) restartAndChangeRetention(*rand.Rand) {
	changeRetention := func(retention time.Duration) func() { return func() { h.changeRetention(retention) } }
	killCells := func() {
		require.NoError(h.t, killEveryLogNode(h, nil, func() {}))
		require.NoError(h.t, h.cluster.WaitUntilServing(h.newTimeoutContext()))
	}
	for _, step := range []func(){
		func() { h.runWhileIdle(changeRetention(raisedRetention)) },
		killCells,
		changeRetention(shortRetention),
		func() { h.restartAfterFullStop(func() {}) },
		func() { h.runWhileIdle(killCells) },
	} {
		time.Sleep(time.Second)
		step()
	}
	time.Sleep(time.Second)
}

// runWhileIdle calls action once no session has begun a call for idleTime.
func (h *harness) runWhileIdle(action func()) {
	h.idleMutex.Lock()
	defer h.idleMutex.Unlock()
	time.Sleep(idleTime)
	action()
}

// waitWhileIdle blocks during runWhileIdle.
func (h *harness) waitWhileIdle() {
	h.idleMutex.RLock()
	defer h.idleMutex.RUnlock()
}

func (h *harness) changeRetention(retention time.Duration) {
	recorded := h.getRecord()
	chain := h.buildFile(recorded.chains[len(recorded.chains)-1]).Chain()
	for _, stream := range chain.Streams {
		if stream.Name == streamExpiring {
			stream.RetentionUs = retention.Microseconds()
		}
	}
	change := retentionChange{retention: retention, startedAt: h.getTime()}
	h.updateChain(control.ApplyFile(chain))
	change.appliedAt = h.getTime()
	h.t.Logf("%v to %v: retention %v", change.startedAt, change.appliedAt, retention)
	h.update(func(r *record) { r.retentionChanges = append(r.retentionChanges, change) })
}

// getExpiryBound returns a time before which r cannot have expired. Its outcome keeps the retention that it was stored with.
func (a *auditor) getExpiryBound(r *request) time.Duration {
	_, unfinishedAt := r.getExecutionSpan()
	unfinishedAt = max(unfinishedAt, r.firstSentAt)
	retention := getInitialRetention(r.keyName.stream)
	for _, change := range a.retentionChanges {
		switch {
		case r.keyName.stream != streamExpiring:
		case change.appliedAt < unfinishedAt:
			retention = change.retention
		case r.outcome == nil || change.startedAt < r.outcome.receivedAt:
			retention = min(retention, change.retention)
		}
	}
	return unfinishedAt + retention
}

// mayBeTooOld reports whether a is a first attempt that left its client half of a retention after its first-sent time.
// A wait in the gateway's socket or a slow response does not count, and a resend gets resend_expired instead.
func (a *attempt) mayBeTooOld() bool {
	age := a.receivedAt - a.roundTrip - cmp.Or(a.firstSentAt, a.sentAt)
	// The header has whole milliseconds, and a request of several segments can count as 10 ms older.
	return a.stream == streamExpiring && !a.isGet && !a.isMarked && age+11*time.Millisecond >= shortRetention/2
}

// findOrigin returns the attempt that created r, or nil if r never ran.
func (a *auditor) findOrigin(r *request) *attempt {
	attempts := a.attemptsByKey[r.keyName]
	if index := slices.IndexFunc(attempts, func(sent *attempt) bool {
		return len(r.executions) > 0 && sent.traceparent == r.executions[0].Traceparent
	}); index >= 0 {
		return attempts[index]
	}
	return nil
}

// checkResends requires that no marked resend created a request after an attempt that it repeats had created one.
func (a *auditor) checkResends(requests []*request) {
	for _, second := range requests {
		resend := a.findOrigin(second)
		if resend == nil || !resend.isMarked || a.hasOlderBuild {
			continue
		}
		for _, first := range requests {
			if origin := a.findOrigin(first); origin != nil && first != second && origin.sentAt >= resend.firstSentAt && first.provenAt < resend.sentAt {
				a.report(ruleResend, "request %s ran again as %s, through %+v", first.id, second.id, resend)
			}
		}
	}
}

func TestOutcomeKeepsTheLeastRetentionThatItCanHaveBeenStoredWith(t *testing.T) {
	a := &auditor{record: record{retentionChanges: []retentionChange{{raisedRetention, 10, 20}, {shortRetention, 50, 60}}}}
	for name, test := range map[string]struct{ sentAt, receivedAt, expected time.Duration }{
		"before the increase": {1, 5, shortRetention},
		"during the increase": {15, 25, shortRetention},
		"after the increase":  {21, 49, raisedRetention},
		"during the decrease": {21, 55, shortRetention},
	} {
		r := &request{keyName: keyName{stream: streamExpiring}, firstSentAt: test.sentAt, outcome: &attempt{receivedAt: test.receivedAt}}
		require.Equal(t, test.sentAt+test.expected, a.getExpiryBound(r), name)
	}
}
