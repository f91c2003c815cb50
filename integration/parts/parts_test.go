package parts

import (
	"context"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

func TestPartsPassEveryEffectMode(t *testing.T) {
	t.Parallel()
	c := startJSONCluster(t, "", listAllModes(joinStage)...)
	answer := c.submit(client.Request{Stream: "mail", Key: "scan", Payload: []byte("5"), Type: "tiff", PartCount: 5})
	joined := c.requireSuccess("scan", 5, answer)
	require.Regexp(t, `^\w+\.4/scan:\w+/ocr:\w+/write:\w+/send:\w+$`, string(joined.Parts[4].Output))
	require.Len(t, pb.ListEnteredStages(answer.Stages, nil), 6)
	for _, effect := range c.readEffects()["scan"] {
		require.Equal(t, answer.RequestID.Format(), effect.RequestId.Format())
	}
	for _, run := range c.listExecutions("ocr", "scan") {
		require.Equal(t, []string{answer.RequestID.Format(), "tiff", "deu"}, []string{run.RequestID, run.Type, run.Options["language"]})
		require.True(t, strings.HasPrefix(run.input, string(run.Payload)+"/scan:"), "the payload is that of the part")
	}
	require.Equal(t, "5", string(c.listExecutions("join", "scan")[0].Payload))

	whole := c.submitMail("whole", "0")
	require.Regexp(t, `"Input":"\w+/scan:\w+/ocr:\w+/write:\w+/send:\w+","Parts":null`, string(whole.Result))
	require.Nil(t, whole.Parts)

	arguments := []string{"get", "--stream", "mail", "--key", "scan", "--url", c.URL, "--cluster", c.GetPath(), "--token", c.Token}
	output, _ := exec.CommandContext(c.newContext(), c.GetBinary(), arguments...).CombinedOutput()
	require.Regexp(t, `"parts":\s*\{\s*"total":\s*5,\s*"failed":\s*0`, string(output))
}

func TestPartsRunAtOnceOnIdleWorkers(t *testing.T) {
	t.Parallel()
	const partCount = 8
	c := startCluster(t, "", splitStage, "ocr, effect: none, max_batch: 1, max_attempts: 1, replicas: 8", joinStage)
	var arrivals sync.WaitGroup
	arrivals.Add(partCount)
	allArrived, markArrived := context.WithCancel(t.Context())
	go func() {
		arrivals.Wait()
		markArrived()
	}()
	var isArrived [partCount]sync.Once
	c.setIntercept(func(ctx context.Context, stage string, item stageItem) map[string]any {
		if stage == "ocr" {
			isArrived[item.Part.Index].Do(arrivals.Done)
			select {
			case <-allArrived.Done():
			case <-ctx.Done():
			}
		}
		return nil
	})
	c.requireSuccess("scan", partCount, c.submitMail("scan", "8"))
}

func TestJoinDecidesAboutFailedParts(t *testing.T) {
	t.Parallel()
	c := startJSONCluster(t, "", listAllModes(continuingStage)...)
	c.failParts("ocr", []int{1}, "retryable")
	joined := c.requireSuccess("exhausted", 3, c.submitMail("exhausted", "3"))
	require.Equal(t, pb.CodeAttemptsExhausted, joined.Parts[1].Error.Code)
	require.Len(t, c.listExecutions("send", "exhausted"), 2)

	c.failParts("send", []int{0, 1})
	joined = c.requireSuccess("all", 2, c.submitMail("all", "2"))
	require.Equal(t, []string{pb.CodeStageError, "bad page"}, []string{joined.Parts[0].Error.Code, joined.Parts[1].Error.Message})
}

func TestLimitsOfASplit(t *testing.T) {
	t.Parallel()
	c := startJSONCluster(t, "", "split, effect: transactional, split: {max_parts: 1500}", "scan, effect: transactional", joinStage)
	c.requireFailure(c.submitMail("many", "1501"), pb.CodeStageError, "1501 parts, expected 1 to its max_parts of 1500")
	c.requireFailure(c.submitMail("large", "3 100000"), pb.CodeStageError, "with object_store in the cluster file")
	require.Empty(t, c.readEffects(), "a stage that fails has no effect")
	answer := c.submitMail("most", "1500")
	c.requireSuccess("most", 1500, answer)
}

func TestJoinRightAfterTheSplit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", splitStage, joinStage)
	c.requireSuccess("scan", 3, c.submitMail("scan", "3"))
}

func TestLargePartsUseTheObjectStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localStore, listAllModes(joinStage)...)
	require.Equal(t, 3*600_000, c.requireSuccess("large", 3, c.submitMail("large", "3 600000")).PaddingBytes)
	require.Equal(t, 60*100_000, c.requireSuccess("many", 60, c.submitMail("many", "60 100000")).PaddingBytes)
}

func TestCancelEndsTheUnfinishedParts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", listAllModes(continuingStage)...)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "write"))
	c.failParts("ocr", []int{0})
	c.acceptMail("scan", "6")
	c.waitForProgress("scan", 1, 6)
	answer, _ := c.client.Cancel(c.newContext(), client.Request{Stream: "mail", Key: "scan"})
	c.requireFailure(answer, pb.CodeCancelled, "a client cancelled")

	c.setIntercept(nil)
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "write"))
	c.requireSuccess("next", 2, c.submitMail("next", "2"))
	require.Empty(t, append(c.listExecutions("send", "scan"), c.listExecutions("join", "scan")...))
}
