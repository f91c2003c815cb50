package retries

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

func TestRetryKeepsThePromisesOfExternalStages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "scan, effect: transactional", "index, effect: idempotent, max_attempts: 2", "notify, effect: at_most_once", "scan-last, effect: transactional")
	c.breakStage("index", "in_doubt")
	c.submitFailing("mail", "at-index")
	c.repairStage("index")
	c.breakStage("notify", "in_doubt")
	c.submitFailing("mail", "at-notify")
	c.repairStage("notify")
	c.breakStage("scan-last")
	c.submitFailing("mail", "after-notify")
	c.repairStage("scan-last")
	require.Len(t, c.listFailures(&pb.FailureFilter{Stream: "mail", ErrorCode: pb.CodeEffectUnknown}), 2)

	require.Contains(t, c.runCommand(c.Token, 1, "requests", "retry", "--stream", "mail"), `Skipped "at-notify": at_most_once_started`)
	c.requireOneExecution("mail", 2, 2, "at-index", "after-notify")
	items := c.listItems("index", "at-index")
	first, last := items[0], items[len(items)-1]
	require.Equal(t, []any{first.IdempotencyKey, first.Input}, []any{last.IdempotencyKey, last.Input})
	require.NotEqual(t, first.RequestID, last.RequestID)
	for _, key := range []string{"at-index", "at-notify", "after-notify"} {
		require.Len(t, c.listItems("notify", key), 1, key)
	}

	c.runCommand(c.Token, 0, "requests", "retry", "--stream", "mail", "--repeat-at-most-once")
	c.requireOneExecution("mail", 2, 2, "at-notify")
	require.Len(t, c.listItems("notify", "at-notify"), 2)
}

func TestRetryResumesInsideAGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "scan, effect: transactional, group: all", "classify, effect: none, group: all",
		"scan-again, effect: transactional, group: all", "redact, effect: none, group: all, max_attempts: 2")
	request := selectStream("mail")
	retryAndRequireFailure := func(stage, resumeStage string) {
		request.Filter.Generation++
		require.Equal(t, map[string]int{"": 1}, c.retry(request))
		require.Equal(t, client.StatusFailed, c.readGeneration("mail", "a", request.Filter.Generation+1).Status)
		failures := c.listFailures(&pb.FailureFilter{Stream: "mail", Stage: stage})
		require.Len(t, failures, 1)
		require.Equal(t, []string{stage, resumeStage}, []string{failures[0].Stage, failures[0].ResumeStage})
	}
	c.breakStage("classify")
	c.submitFailing("mail", "a")
	retryAndRequireFailure("classify", "classify")
	c.repairStage("classify")
	c.breakStage("redact", "retryable")
	retryAndRequireFailure("redact", "redact")
	c.breakStage("redact")
	retryAndRequireFailure("redact", "redact")

	c.repairStage("redact")
	require.NoError(t, c.admin.HoldStage(c.newContext(), "redact"))
	request.Filter.Generation++
	require.Equal(t, map[string]int{"": 1}, c.retry(request))
	require.Equal(t, client.StatusAccepted, c.submit(client.Request{Stream: "mail", Key: "new", Payload: []byte("new"), NoWait: true}).Status)
	c.restartLeader(0)
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "redact"))
	c.requireOneExecution("mail", 5, 2, "a")
	require.Regexp(t, `^a/scan:\w+/classify:\w+/scan-again:\w+/redact:\w+$`, string(c.readGeneration("mail", "a", 5).Result))
	require.Regexp(t, `^new/scan:\w+/classify:\w+/scan-again:\w+/redact:\w+$`, string(c.readGeneration("mail", "new", 1).Result))
}

func TestHeldStageQueuesRequestsThroughAFailover(t *testing.T) {
	t.Parallel()
	c, keys := startCluster(t, 2, listChainStages()...), listKeys(20)
	require.Contains(t, c.runCommand(c.Token, 1, "stage", "hold", "classify"), "not an admin token")
	require.Contains(t, c.runCommand(c.AdminToken, 1, "stage", "hold", "other"), "not in the chain")
	c.runCommand(c.AdminToken, 0, "stage", "hold", "classify")
	c.breakStage("classify")
	// The tight request comes first, since it would be refused behind a queue that has not moved for its deadline.
	require.NotNil(t, c.submit(client.Request{Stream: "strict", Key: "expired", Payload: []byte("expired"), NoWait: true}).RequestID)
	for _, key := range append(keys, "cancelled") {
		require.Equal(t, client.StatusAccepted, c.submit(client.Request{Stream: "mail", Key: key, Payload: []byte(key), NoWait: true}).Status)
	}
	expired := c.readGeneration("strict", "expired", 1)
	require.Equal(t, client.StatusFailed, expired.Status)
	require.Equal(t, pb.CodeDeadlineExceeded, expired.Error.Code)
	cancelled, _ := c.client.Cancel(c.newContext(), client.Request{Stream: "mail", Key: "cancelled"})
	require.Equal(t, pb.CodeCancelled, cancelled.Error.Code)
	c.applyFile(listChainStages()...)
	c.restartLeader(0)
	c.restartLeader(1)
	testwait.Until(t, "the status shows the hold", func() bool {
		output, _ := c.newCommand(c.AdminToken, "status").Output()
		return bytes.Contains(output, []byte("classify (held)"))
	})
	require.Empty(t, c.listFailures(&pb.FailureFilter{Stream: "mail"}), "a cancelled request is not kept")

	c.repairStage("classify")
	c.runCommand(c.AdminToken, 0, "stage", "release", "classify")
	for _, key := range keys {
		require.Equal(t, client.StatusSucceeded, c.readGeneration("mail", key, 1).Status)
	}
	request := selectStream("strict")
	request.DeadlineUs = callTimeout.Microseconds()
	require.Equal(t, map[string]int{"": 1}, c.retry(request))
	c.requireOneExecution("strict", 2, 1, "expired")
}

func TestWorkerVersionSelectsTheFailuresOfACanary(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "scan, effect: transactional", "classify, effect: none, canary: {version: v2, share: 1, streams: [mail]}")
	c.breakStage("classify")
	c.submitFailing("mail", "stable")
	_, err := c.AddWorker(0, 0, 1, "v2")
	require.NoError(t, err)
	request, index := selectStream("mail"), 0
	request.Filter.WorkerVersion = "v2"
	testwait.Until(t, "a request fails at the canary", func() bool {
		index++
		c.submitFailing("mail", strconv.Itoa(index))
		return len(c.listFailures(request.Filter)) > 0
	})
	c.repairStage("classify")
	require.Equal(t, map[string]int{"": 1}, c.retry(request))
	c.requireOneExecution("mail", 2, 1, strconv.Itoa(index))
	require.Len(t, c.listFailures(&pb.FailureFilter{Stream: "mail"}), index)
}
