package audit

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

func TestSDKProvesItsOwnRequestOnTimeAfterARestartOfTheCell(t *testing.T) {
	t.Parallel()
	started, released := make(chan struct{}, maxAttempts), make(chan struct{})
	h := startHarness(t, setup{modes: []string{modeNone}, cellCount: 1, replicasPerCell: 1, stageTimeout: time.Minute, intercept: func(_ int, running item) {
		if running.Key == "k" {
			started <- struct{}{}
			<-released
		}
	}})
	sdk, answers := h.dialSDK(h.cluster.Token), make(chan client.Answer, 1)
	request := client.Request{Stream: streamBulk, Key: "k", Payload: []byte(document{}.encode()), Deadline: time.Hour}
	go h.waitUntil("the request is not refused", func() bool {
		answer, _ := sdk.Submit(t.Context(), request)
		if answer.Status != client.StatusRefused {
			answers <- answer
		}
		return answer.Status != client.StatusRefused
	})
	<-started
	_, err := h.dialSDK(h.cluster.AdminToken).Feed(0).GetStatus(h.newTimeoutContext()) // this passes through the log
	require.NoError(t, err)
	require.NoError(t, killEveryLogNode(h, nil, func() { time.Sleep(minFaultTime) }))
	close(released)

	answer := <-answers
	require.Equal(t, client.StatusSucceeded, answer.Status)
	require.True(t, answer.CompletedLate, "the leader cannot exclude a long outage")
	require.False(t, answer.Late)
	request.StartedAt = time.Now()
	read, err := sdk.Get(t.Context(), request)
	require.NoError(t, err)
	require.True(t, read.Late, "another call has not timed the request")
}

// completed_late is fixed before the commit, so only the delivery can count the wait for a quorum.
func TestOutcomeWhoseCommitPassesItsDeadlineIsDeliveredLate(t *testing.T) {
	t.Parallel()
	h, g := startGatedCluster(t, []string{modeNone, modeNone}, streamBulk, document{}.encode(), 1)
	resume := h.pauseFollowers()
	g.release()
	time.Sleep(bulkDeadline)
	resume()
	h.readOutcome(g.name)
	outcome := h.sendHTTP(attempt{keyName: g.name, isGet: true, isMarked: true}, "")
	require.Equal(t, "succeeded", outcome.Status)
	require.True(t, outcome.Late, "whatever elapsed_ms says")
}

func TestHeldAttemptDoesNotRunAfterItsResendHasExpired(t *testing.T) {
	t.Parallel()
	h := startHarness(t, setup{modes: []string{modeAtMostOnce}, cellCount: 1, replicasPerCell: 1, stageTimeout: time.Minute})
	for key, clockOffset := range map[string]time.Duration{"exact clock": 0, "fast clock": shortRetention / 4, "slow clock": -shortRetention / 8} {
		held := attempt{keyName: keyName{streamExpiring, key}, payload: document{}.encode()}
		h.waitUntil("the resend is accepted", func() bool {
			held.firstSentAt = h.getTime() + clockOffset
			resend := held
			resend.isMarked = true
			return h.sendHTTP(resend, "").RequestID != ""
		})
		h.waitUntil("the key has expired", func() bool {
			return h.sendHTTP(attempt{keyName: held.keyName, isGet: true}, "").httpCode == http.StatusNotFound
		})
		for _, held.isMarked = range []bool{false, true} {
			h.waitUntil("the held attempt has its final answer", func() bool {
				answer := h.sendHTTP(held, "")
				require.Empty(t, answer.RequestID, key)
				return answer.Error.Code == pb.CodeClockSkew || answer.Error.Code == pb.CodeResendExpired
			})
		}
	}
}

// The first-sent time is within a quarter of raisedRetention, but further ahead than all of shortRetention.
func TestHeldAttemptOfAFastClockDoesNotRunAgainAfterTheRetentionIsLowered(t *testing.T) {
	t.Parallel()
	released := make(chan struct{})
	h := startHarness(t, setup{modes: []string{modeAtMostOnce}, cellCount: 1, replicasPerCell: 1, stageTimeout: time.Minute, intercept: func(_ int, running item) {
		if running.Key == "k" {
			<-released
		}
	}})
	h.changeRetention(raisedRetention)
	held, requestID := attempt{keyName: keyName{streamExpiring, "k"}, payload: document{}.encode()}, ""
	h.waitUntil("the request is accepted", func() bool {
		held.firstSentAt = h.getTime() + raisedRetention/4
		requestID = h.sendHTTP(held, "wait=accept").RequestID
		return requestID != ""
	})
	h.changeRetention(shortRetention)
	close(released)
	for h.getTime() < held.firstSentAt+shortRetention {
		require.Contains(t, []string{"", requestID}, h.sendHTTP(held, "wait=accept").RequestID)
		time.Sleep(shortRetention / 30)
	}
}

// The first-sent time is too far after both changes for the lowest retention to apply to it.
func TestHeldAttemptOfAFastClockDoesNotRunAgainAfterTheRetentionIsLoweredAndRaised(t *testing.T) {
	t.Parallel()
	const firstRetention = 6 * time.Second
	h := startHarness(t, setup{modes: []string{modeAtMostOnce}, cellCount: 1, replicasPerCell: 1, stageTimeout: time.Minute})
	h.changeRetention(firstRetention)
	held := attempt{keyName: keyName{streamExpiring, "k"}, payload: document{}.encode()}
	h.waitUntil("the request is accepted", func() bool {
		held.firstSentAt = h.getTime() + firstRetention/4
		return h.sendHTTP(held, "").RequestID != ""
	})
	h.changeRetention(pb.MinRetention)
	h.changeRetention(time.Hour)
	h.waitUntil("the key has expired", func() bool {
		return h.sendHTTP(attempt{keyName: held.keyName, isGet: true}, "").httpCode == http.StatusNotFound
	})
	held.isMarked = true
	h.waitUntil("the held attempt has its final answer", func() bool {
		answer := h.sendHTTP(held, "")
		require.Empty(t, answer.RequestID)
		return answer.Error.Code == pb.CodeResendExpired
	})
}
