package audit

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/localcluster"
)

// runForEachFailover gives test a function that ends the leader's term or the gate's dispatcher,
// in one of several ways, and returns once a term serves. It reports whether that dispatcher survived.
func runForEachFailover(t *testing.T, test func(t *testing.T, failOver func(*harness, *gate) (keepsDispatcher bool))) {
	t.Parallel()
	for _, f := range []nodeFault{{"kill", killNode}, {"drain", drainNode}, {"kill the dispatcher", killNode}, {"restart the cell", killEveryLogNode}} {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			test(t, func(h *harness, g *gate) bool {
				target := g.dispatcher
				if f.name == "kill" || f.name == "drain" {
					target = h.findLeader(0)
				}
				require.NoError(t, f.inject(h, target, func() { time.Sleep(minFaultTime) }))
				h.findLeader(0)
				return target != g.dispatcher
			})
		})
	}
}

func killEveryLogNode(h *harness, _ *localcluster.Node, hold func()) error {
	return killNodes(h, h.cluster.ListNodes(localcluster.RoleLog), hold)
}

func TestAttemptLimitSurvivesFailover(t *testing.T) {
	runForEachFailover(t, func(t *testing.T, failOver func(*harness, *gate) bool) {
		payload := document{Behaviour: behaviourRetryable, Stage: 1}.encode()
		h, g := startGatedCluster(t, []string{modeNone, modeNone}, streamBulk, payload, maxAttempts)
		keepsDispatcher := failOver(h, g)
		g.release()
		if code := h.readOutcome(g.name).Error.Code; code != "attempts_exhausted" {
			t.Errorf("the outcome's code is %q, expected attempts_exhausted", code)
		}
		// The running attempt is lost with its dispatcher. A stall of any host can copy it too, but no copy has a further attempt.
		minCount := int64(maxAttempts + 1)
		if keepsDispatcher {
			minCount = maxAttempts
		}
		require.GreaterOrEqual(t, g.executionCount.Load(), minCount)
		hostCount := int64(len(h.cluster.ListNodes(localcluster.RoleLog)))
		require.Less(t, g.executionCount.Load(), minCount+hostCount, "a host has one copy at most")
		require.Zero(t, g.wrongAttemptCount.Load(), "every run after the failover must be attempt %d", maxAttempts)
	})
}

func TestDeadlineThatPassesDuringAFailoverIsLate(t *testing.T) {
	runForEachFailover(t, func(t *testing.T, failOver func(*harness, *gate) bool) {
		modes := []string{modeTransactional, modeIdempotent}
		h, g := startGatedCluster(t, modes, streamUrgent, document{}.encode(), 1)
		failOver(h, g)
		g.release()
		if outcome := h.readOutcome(g.name); outcome.Status != "succeeded" || !outcome.CompletedLate || !outcome.Late {
			t.Errorf("got %+v, expected a late success", outcome.response)
		}
		h.readFinalFeed(h.dialSDK(h.cluster.AdminToken), 0)
		h.reportViolations(h.getRecord(), modes)
	})
}

func TestDeadlineThatPassesWhileTheCellIsDownStaysPassedAfterAFailover(t *testing.T) {
	t.Parallel()
	h, g := startGatedCluster(t, []string{modeNone, modeNone}, streamBulk, document{}.encode(), 1)
	require.NoError(t, killEveryLogNode(h, nil, func() { time.Sleep(bulkDeadline) }))
	// This commits an entry, from which the followers learn the new leader's clock.
	_, err := h.dialSDK(h.cluster.AdminToken).Feed(0).GetStatus(h.newTimeoutContext())
	require.NoError(t, err)
	require.NoError(t, drainNode(h, h.findLeader(0), func() {}))
	g.release()
	if outcome := h.readOutcome(g.name); outcome.Status != "succeeded" || !outcome.CompletedLate {
		t.Errorf("got %+v, expected a success that completed late", outcome.response)
	}
}

func TestRequestThatWaitedForAPausedLeaderCompletesLate(t *testing.T) {
	t.Parallel()
	h := startHarness(t, setup{modes: []string{modeNone}, cellCount: 1, replicasPerCell: 1, stageTimeout: time.Minute})
	// The followers pause too, so that the same leader reads the request afterwards.
	nodes := h.cluster.ListNodes(localcluster.RoleLog)
	var last attempt
	h.waitUntil("a gateway admits a request during the pause", func() bool {
		h.submitUntilAccepted(keyName{streamBulk, h.newTraceparent()}, document{}.encode(), "")
		for _, node := range nodes {
			require.NoError(t, node.Pause())
		}
		var submitter sync.WaitGroup
		submitter.Go(func() {
			last = h.sendHTTP(attempt{keyName: keyName{streamUrgent, h.newTraceparent()}, payload: document{}.encode()}, "")
		})
		time.Sleep(10 * urgentDeadline)
		for _, node := range nodes {
			require.NoError(t, node.Resume())
		}
		submitter.Wait()
		return last.isOutcome()
	})
	if !last.CompletedLate {
		t.Errorf("got %+v, expected an outcome that completed late", last.response)
	}
}

func TestAtMostOnceStageIsNotRepeatedAfterAFailover(t *testing.T) {
	runForEachFailover(t, func(t *testing.T, failOver func(*harness, *gate) bool) {
		modes := []string{modeTransactional, modeAtMostOnce}
		h, g := startGatedCluster(t, modes, streamBulk, document{}.encode(), 1)
		// The worker keeps the result for the successor of a dispatcher that is lost.
		failOver(h, g)
		g.release()
		outcome := h.readOutcome(g.name)
		// The stage has one worker, so this request passes after any repeat of the first.
		h.submitUntilAccepted(keyName{streamBulk, "next"}, document{}.encode(), "")
		if count := g.executionCount.Load(); outcome.Status != "succeeded" || count != 1 {
			t.Errorf("got %+v after %d executions, expected a success after 1", outcome.response, count)
		}
		h.readFinalFeed(h.dialSDK(h.cluster.AdminToken), 0)
		h.reportViolations(h.getRecord(), modes)
	})
}

func TestPausedWorkerAddsNoSecondEffectOrResult(t *testing.T) {
	t.Parallel()
	modes := []string{modeNone, modeTransactional}
	h, g := startGatedCluster(t, modes, streamBulk, document{}.encode(), 1)
	workers := h.cluster.ListNodes(localcluster.RoleWorker)
	paused := workers[slices.IndexFunc(workers, func(node *localcluster.Node) bool { return node.Stage == formatStageName(1) })]
	require.NoError(t, paused.Pause())
	g.release()
	replacement, err := h.cluster.AddWorker(0, 0, 1, "")
	require.NoError(t, err)
	// The host copies the request when the worker is silent, and sends it again when the link times out. A slow replacement gets both.
	outcome := h.readOutcome(g.name)
	if count := g.executionCount.Load(); outcome.Status != "succeeded" || count < 2 || count > 3 {
		t.Errorf("got %+v after %d executions, expected a success after 2 or 3", outcome.response, count)
	}
	require.NoError(t, replacement.Terminate(h.newTimeoutContext()))
	require.NoError(t, paused.Resume())
	// Only the resumed worker can serve this request, and it first ends its stale batch.
	h.submitUntilAccepted(keyName{streamBulk, "next"}, document{}.encode(), "")
	h.readOutcome(g.name)
	h.readFinalFeed(h.dialSDK(h.cluster.AdminToken), 0)
	h.reportViolations(h.getRecord(), modes)
}

func (h *harness) pauseFollowers() (resume func()) {
	followers := h.listFollowers(h.findLeader(0))
	for _, node := range followers {
		require.NoError(h.t, node.Pause())
	}
	return func() {
		for _, node := range followers {
			require.NoError(h.t, node.Resume())
		}
	}
}

// Random faults almost never hit the millisecond between a proposal and its commit.
func TestOutcomesAndExternalStagesWaitForTheirCommit(t *testing.T) {
	t.Parallel()
	for description, modes := range map[string][]string{
		"outcome":    {modeNone, modeNone},
		"checkpoint": {modeNone, modeNone, modeIdempotent},
		"intent":     {modeNone, modeNone, modeAtMostOnce},
	} {
		t.Run(description, func(t *testing.T) {
			t.Parallel()
			h, g := startGatedCluster(t, modes, streamBulk, document{}.encode(), 1)
			outcomes := make(chan attempt, 1)
			go func() { outcomes <- h.readOutcome(g.name) }()
			resume := h.pauseFollowers()
			g.release()
			time.Sleep(minFaultTime)
			resumedAt := h.getTime()
			resume()
			if outcome := <-outcomes; outcome.receivedAt < resumedAt {
				t.Errorf("got %+v while the followers were paused", outcome.response)
			}
			for _, run := range h.getRecord().executions {
				if run.Key == g.name.key && run.stage == 2 && run.startedAt < resumedAt {
					t.Errorf("the %s stage ran while the followers were paused", modes[run.stage])
				}
			}
		})
	}
}

func TestLeaderWithoutAMajorityNeitherAcceptsNorDeniesAKey(t *testing.T) {
	t.Parallel()
	modes := []string{modeIdempotent}
	h := startHarness(t, setup{modes: modes, cellCount: 1, replicasPerCell: 1, stageTimeout: time.Minute})
	// The leader admits requests only until it notices, so a slow machine may need several rounds.
	round := 0
	h.waitUntil("a submission reaches a leader without a majority", func() bool {
		round++
		require.NoError(t, h.cluster.WaitUntilServing(h.newTimeoutContext()))
		defer h.pauseFollowers()()
		executionCount, reads := len(h.getRecord().executions), make(chan attempt)
		go func() { reads <- h.sendHTTP(attempt{keyName: keyName{streamBulk, "absent"}, isGet: true}, "") }()
		submission := h.sendHTTP(attempt{keyName: keyName{streamBulk, strconv.Itoa(round)}, payload: document{}.encode()}, "wait=accept")
		if read := <-reads; read.Status != "unknown" || submission.Status != "unknown" && submission.Status != "refused" {
			t.Errorf("a read got %+v and a submission %+v, expected unknown", read.response, submission.response)
		}
		if len(h.getRecord().executions) > executionCount {
			t.Error("an idempotent stage ran before its input had committed")
		}
		return submission.Status != "refused"
	})
}

// Another leader may have finished the request meanwhile.
func TestLeaderWithoutAMajorityDoesNotReadARequestAsUnfinished(t *testing.T) {
	t.Parallel()
	h, g := startGatedCluster(t, []string{modeNone, modeNone}, streamBulk, document{}.encode(), 1)
	readStatus := func() string { return h.sendHTTP(attempt{keyName: g.name, isGet: true}, "").Status }
	h.waitUntil("the request reads as accepted", func() bool { return readStatus() == "accepted" })
	defer h.pauseFollowers()()
	require.Equal(t, "unknown", readStatus())
}

func TestDrainOfADispatcherFailsNoAtMostOnceBatch(t *testing.T) {
	t.Parallel()
	modes := []string{modeTransactional, modeAtMostOnce}
	h, g := startGatedCluster(t, modes, streamBulk, document{}.encode(), 1)
	drained := make(chan error, 1)
	go func() { drained <- g.dispatcher.Terminate(h.newTimeoutContext()) }()
	h.waitUntil("the stage moves", func() bool {
		status, err := h.cluster.Admin.GetStatus(h.newTimeoutContext(), &pb.GetStatusRequest{})
		return err == nil && status.Stages[gatedStage].Dispatcher != "" && status.Stages[gatedStage].Dispatcher != g.dispatcher.Name
	})
	// This outlasts the waits for other batches and for a lost intent.
	time.Sleep(3 * time.Second)
	g.release()
	if outcome := h.readOutcome(g.name); outcome.Error.Code != "" || g.executionCount.Load() != 1 {
		t.Errorf("got %+v after %d executions, expected a result after 1", outcome.response, g.executionCount.Load())
	}
	require.NoError(t, <-drained)
}

func TestDrainWaitsForALongAtMostOnceBatch(t *testing.T) {
	if testing.Short() {
		t.Skip("outlasts a dispatcher's drain timeout of 15 s")
	}
	t.Parallel()
	h, g := startGatedCluster(t, []string{modeNone, modeAtMostOnce}, streamBulk, document{}.encode(), 1)
	defer time.AfterFunc(17*time.Second, g.release).Stop()
	require.NoError(t, drainNode(h, g.dispatcher, func() {}))
	require.Equal(t, "succeeded", h.readOutcome(g.name).Status)
}
