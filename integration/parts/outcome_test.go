package parts

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/sys/testwait"
)

// This file checks what the outcome and the kept failure of a split request say about all its parts.

func TestRetryAfterTheJoinKeepsThePartCounts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", splitStage, "ocr, effect: none", continuingStage, "index, effect: none")
	c.setIntercept(func(_ context.Context, stage string, item stageItem) map[string]any {
		if stage == "index" || stage == "ocr" && item.Part.Index == 1 {
			return map[string]any{"message": "bad deploy"}
		}
		return nil
	})
	c.requireFailure(c.submitMail("scan", "3"), pb.CodeStageError, "bad deploy")
	c.setIntercept(nil)
	require.Empty(t, c.retry(selectStream("mail")))
	answer := c.readOutcome("mail", "scan", 2)
	require.Equal(t, client.StatusSucceeded, answer.Status)
	require.Equal(t, []uint32{3, 1}, []uint32{answer.Parts.GetTotal(), answer.Parts.GetFailed()})
}

func TestCancellationInALaterTermRevealsAPartInDoubt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", splitStage, "send, effect: at_most_once", continuingStage, "write, effect: idempotent")
	require.NoError(t, c.admin.HoldStage(c.newContext(), "write"))
	c.failParts("send", []int{1}, "in_doubt")
	c.acceptMail("scan", "2")
	testwait.Until(t, "the request waits after its join", func() bool {
		answer, _ := c.client.Get(c.newContext(), client.Request{Stream: "mail", Key: "scan", NoWait: true})
		return answer.Progress.GetStage() == "write" && answer.Progress.GetState() == pb.ProgressState_PROGRESS_STATE_HELD
	})
	c.restartLeader(0)
	answer, _ := c.client.Cancel(c.newContext(), client.Request{Stream: "mail", Key: "scan"})
	c.requireFailure(answer, pb.CodeEffectUnknown, "a client cancelled")
	require.Equal(t, "at_most_once_started", c.retry(selectStream("mail")), "a plain retry must not resume a cancelled request")
}

func TestPlainRetryResumesAnIdempotentStageInDoubt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", splitStage, "write, effect: idempotent, max_attempts: 1", joinStage)
	c.failParts("write", []int{1}, "in_doubt")
	c.requireFailure(c.submitMail("scan", "2"), pb.CodeEffectUnknown, "bad page")
	c.setIntercept(nil)
	require.Empty(t, c.retry(selectStream("mail")))
	require.Equal(t, client.StatusSucceeded, c.readOutcome("mail", "scan", 2).Status)
}

func TestFailureNamesTheStageOfItsFailedPart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", splitStage, "render, effect: none", "ocr, effect: none", "send, effect: at_most_once", joinStage)
	c.failParts("ocr", []int{1})
	answer := c.submitMail("scan", "2")
	c.requireFailure(answer, pb.CodeStageError, "bad page")
	require.Len(t, pb.ListEnteredStages(answer.Stages, nil), 4, "the other part has passed send")
	failure := c.readFailure()
	require.Equal(t, []string{"ocr", "ocr"}, []string{failure.Stage, failure.ResumeStage})

	c.applyStages(splitStage, "ocr, effect: none", "send, effect: at_most_once", continuingStage)
	require.Empty(t, c.retry(selectStream("mail")), "the retry does not run the removed stage")
	require.Equal(t, client.StatusSucceeded, c.readOutcome("mail", "scan", 2).Status, "a retry has the on_part_failure of its own accept")
}

func TestKeepFailedCoversAPartThatFailedBeforeItWasSet(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", splitStage, "ocr, effect: none", "write, effect: idempotent", joinStage)
	setKeepFailed := func(durationUS int64) {
		_, err := control.UpdateChain(c.newContext(), c.Admin, false, func(chain *pb.Chain) error {
			chain.Streams[0].KeepFailedUs = durationUS
			return nil
		})
		require.NoError(t, err)
	}
	setKeepFailed(0)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "write"))
	c.failParts("ocr", []int{0})
	c.acceptMail("scan", "2")
	c.waitForProgress("scan", 1, 2)
	setKeepFailed(callTimeout.Microseconds())
	c.setIntercept(nil)
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "write"))
	c.requireFailure(c.readOutcome("mail", "scan", 1), pb.CodeStageError, "bad page")
	require.Empty(t, c.retry(selectStream("mail")))
	c.requireSuccess("scan", 2, c.readOutcome("mail", "scan", 2))
}

func TestSplitRequestsOfTheLastReleaseFinish(t *testing.T) {
	t.Parallel()
	stages := []string{splitStage + ", timeout: 2m", "ocr, effect: none, max_batch: 1, replicas: 3, timeout: 2m", continuingStage, "index, effect: none"}
	c, configPath := newCluster(t, 1, "", stages...), filepath.Join(t.TempDir(), "vireo.yaml")
	require.NoError(t, os.WriteFile(configPath, c.formatFile("", stages...), 0o600))
	c.setIntercept(func(ctx context.Context, stage string, item stageItem) map[string]any {
		switch {
		case stage == "index" || stage == "ocr" && item.Part.Index == 0:
			return map[string]any{"message": "bad page"}
		case item.Key == "open" && stage == "ocr" && item.Part.Index == 2 || item.Key == "accepted":
			<-ctx.Done()
			return map[string]any{"message": "the worker has left", "in_doubt": true}
		}
		return nil
	})
	clustertest.RunAndKillRelease(t, clustertest.LastRelease, configPath, c.options.DataDirectory, func(acceptRequest func(stream, key, query, payload string)) {
		acceptRequest("mail", "failed", "wait=outcome", "3")
		acceptRequest("mail", "open", "wait=accept", "3")
		testwait.Until(t, "a part has run", func() bool { return len(c.listExecutions("ocr", "open")) > 0 })
		acceptRequest("mail", "accepted", "wait=accept", "3")
	})
	c.failParts("ocr", []int{0})
	c.start()
	require.Empty(t, c.retry(selectStream("mail")))
	for key, generation := range map[string]uint32{"failed": 2, "open": 1, "accepted": 1} {
		answer := c.readOutcome("mail", key, generation)
		require.Equal(t, client.StatusSucceeded, answer.Status, "%s: %v", key, answer.Error)
		require.Equal(t, []uint32{3, 1}, []uint32{answer.Parts.GetTotal(), answer.Parts.GetFailed()}, key)
	}
}
