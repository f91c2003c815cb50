package background

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

// unloadTime lets a leader drop the waiting requests from its memory. On a slow machine the calls find them there instead.
const unloadTime = 400 * time.Millisecond

func TestCallsFindRequestsThatWaitOnDisk(t *testing.T) {
	t.Parallel()
	c, keys := startCluster(t, 1), listKeys("doc-", 300)
	c.stopStarts("import")
	c.enqueueAll("import", keys)
	original := c.enqueue(client.Request{Stream: "import", Key: "original"})
	require.False(t, original.BestEffort)
	require.True(t, c.enqueue(client.Request{Stream: "scan", Key: "any"}).BestEffort)
	c.enqueue(client.Request{Stream: "import", Key: "failing", Payload: []byte("poison")})
	c.enqueue(client.Request{Stream: "import", Key: "late", Deadline: 50 * time.Millisecond})
	awaited := make(chan client.Answer, 1)
	go func() {
		awaited <- c.submit(client.Request{Stream: "import", Key: "awaited", Payload: []byte("result")})
	}()
	time.Sleep(unloadTime)

	duplicate := c.enqueue(client.Request{Stream: "import", Key: "original"})
	require.True(t, duplicate.Duplicate && duplicate.RequestID.IsSame(original.RequestID), "%+v", duplicate)
	require.Equal(t, pb.CodeConflict, c.enqueue(client.Request{Stream: "import", Key: keys[0], Payload: []byte("other")}).Error.Code)
	read, _ := c.client.Get(c.newContext(), client.Request{Stream: "import", Key: keys[1], NoWait: true})
	require.Equal(t, pb.ProgressState_PROGRESS_STATE_IN_BACKLOG, read.Progress.GetState())
	cancelled, _ := c.client.Cancel(c.newContext(), client.Request{Stream: "import", Key: keys[299]})
	require.Equal(t, pb.CodeCancelled, cancelled.Error.Code)
	require.Equal(t, client.StatusSucceeded, c.submit(client.Request{Stream: "preview", Key: "preview"}).Status)

	cells, text := c.readCells(), &strings.Builder{}
	require.GreaterOrEqual(t, pb.SumBacklogs(cells, "import").WaitingCount, uint64(302))
	require.GreaterOrEqual(t, cells[0].Stages[1].UnfinishedRequests, uint64(302), "the stage cannot be given up")
	require.NoError(t, control.WriteStatusText(text, cells))
	require.Regexp(t, `BACKLOG OF.*\nimport +3\d\d +3\d\d `, text.String())

	c.editStream("import", func(stream *pb.Stream) { stream.MaxBacklog = 300 })
	testwait.Until(t, "a refusal names max_backlog", func() bool {
		answer, _ := c.client.Submit(c.newContext(), client.Request{Stream: "import", Key: "refused", NoWait: true})
		require.Equal(t, client.StatusRefused, answer.Status)
		return strings.Contains(answer.Error.Message, "max_backlog")
	})
	require.True(t, c.enqueue(client.Request{Stream: "import", Key: keys[2]}).Duplicate, "a full backlog still answers its keys")

	c.editStream("import", func(stream *pb.Stream) { stream.Paused, stream.MaxRate = true, 0 })
	time.Sleep(unloadTime)
	require.Zero(t, c.countRuns("decode", keys[0]), "a pause holds the backlog")

	// The backlog outlasts its class and its route.
	c.editStream("import", func(stream *pb.Stream) {
		stream.Class, stream.MaxBacklog, stream.Paused = pb.StreamClass_STREAM_CLASS_INTERACTIVE, 0, false
		stream.DeadlineUs, stream.Route = time.Hour.Microseconds(), []string{"decode"}
	})
	c.requireResults("import", keys[:299])
	require.Equal(t, []int{1, 0}, []int{c.countRuns("send", keys[0]), c.countRuns("decode", keys[299])})
	answer := <-awaited
	require.Equal(t, []any{"result", false}, []any{string(answer.Result), answer.Late})
	require.Greater(t, answer.BacklogTime, unloadTime/2)
	require.Less(t, answer.BacklogTime, answer.Elapsed+time.Second)
	require.Equal(t, []bool{false, true}, []bool{c.get("import", "original").CompletedLate, c.get("import", "late").CompletedLate})
	require.Equal(t, pb.CodeStageError, c.get("import", "failing").Error.Code)
	testwait.Until(t, "the stream has no backlog", func() bool { return c.readBacklog("import") == nil })

	c.editStream("import", func(stream *pb.Stream) { stream.Class = pb.StreamClass_STREAM_CLASS_BACKGROUND })
	c.mutex.Lock()
	c.failingPayload = "none"
	c.mutex.Unlock()
	for _, err := range c.client.RetryFailures(c.newContext(), &pb.RetryFailuresRequest{Filter: &pb.FailureFilter{Stream: "import"}}) {
		require.NoError(t, err)
	}
	retried, _ := c.client.Get(c.newContext(), client.Request{Stream: "import", Key: "failing", Generation: 2})
	require.Equal(t, client.StatusSucceeded, retried.Status)
}

func TestBacklogSurvivesFailoversALostDiskAndAnAddedCell(t *testing.T) {
	t.Parallel()
	c, keys, large := startCluster(t, 1), listKeys("doc-", 1500), bytes.Repeat([]byte("x"), 300<<10)
	c.stopStarts("scan")
	c.enqueueAll("scan", keys)
	require.Equal(t, client.StatusAccepted, c.enqueue(client.Request{Stream: "scan", Key: "large", Payload: large}).Status)
	require.NoError(t, c.StartNewCell(c.newContext()))
	require.NoError(t, c.ActivateNewCell(c.newContext()))

	for _, node := range c.ListNodes(localcluster.RoleLog)[:2] { // the last one must then get the queue from a member that was wiped
		require.NoError(t, node.Kill())
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, node.Start())
		require.NoError(t, c.WaitUntilServing(c.newContext()))
	}
	require.NoError(t, c.ListNodes(localcluster.RoleLog)[2].Kill())
	c.forEachKey(keys[:200], func(key string) error {
		if answer := c.enqueue(client.Request{Stream: "scan", Key: key}); !answer.Duplicate {
			return fmt.Errorf("key %q has the answer %+v, expected a duplicate", key, answer)
		}
		return nil
	})
	require.True(t, c.readCells()[0].HoldsMovedKeys)
	require.NoError(t, c.ListNodes(localcluster.RoleLog)[2].Start())

	c.editStream("scan", func(stream *pb.Stream) { stream.MaxRate = 2000 })
	testwait.Until(t, "the backlog drains", func() bool { return c.countRuns("decode", keys[100]) > 0 })
	c.restartLeader()
	c.requireResults("scan", keys)
	require.Equal(t, large, c.get("scan", "large").Result)
	testwait.Until(t, "the backlog is empty", func() bool { return c.readBacklog("scan").Count == 0 })
	require.Zero(t, c.readBacklog("scan").WaitingBytes)
}

func TestRestoreKeepsTheBacklogAndRepeatsNoEffect(t *testing.T) {
	t.Parallel()
	c, imported, scanned, large := startCluster(t, 1), listKeys("import-", 200), listKeys("scan-", 200), bytes.Repeat([]byte("x"), 300<<10)
	for stream, keys := range map[string][]string{"import": imported, "scan": scanned} {
		c.stopStarts(stream)
		c.enqueueAll(stream, keys)
	}
	c.enqueue(client.Request{Stream: "scan", Key: "large", Payload: large})
	taken := c.takeBackup()
	c.Stop()
	require.NoError(t, os.RemoveAll(c.GetPath("objects")))

	plan := c.restore(taken, backup.Parameters{})
	require.GreaterOrEqual(t, min(plan.FailedCount, plan.RerunCount), 200)
	listed, err := os.ReadFile(c.GetPath(backup.UnfinishedFileName))
	require.NoError(t, err)
	require.Equal(t, []int{200, 0}, []int{bytes.Count(listed, []byte(",import-")), bytes.Count(listed, []byte(",scan"))})
	c.requireResults("scan", scanned)
	require.Equal(t, large, c.get("scan", "large").Result)
	for _, key := range imported {
		require.Equal(t, pb.CodeEffectUnknown, c.get("import", key).Error.Code)
		require.Zero(t, c.countRuns("decode", key))
	}
	c.enqueueAll("import", []string{"new"})
	c.requireResults("import", []string{"new"})

	c.restore(taken, backup.Parameters{RerunsUnfinished: true})
	c.requireResults("import", imported)
	require.False(t, c.get("import", imported[0]).CompletedLate)
}

func TestRerunCountsTheBacklogThatAnEarlierRestoreHasFailed(t *testing.T) {
	t.Parallel()
	c, earlier, later := startCluster(t, 1), listKeys("failed-", 100), listKeys("later-", 100)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "decode"))
	c.enqueueAll("import", earlier)
	// The restores apply this chain. The backlog of "import" never has its turn, and "scan" gets an effect.
	imported, scanned := c.options.Chain.Streams[0], c.options.Chain.Streams[1]
	imported.Paused, scanned.Route = true, imported.Route
	c.restore(c.takeBackup(), backup.Parameters{})
	c.enqueueAll("scan", later)
	failedCount := int(c.readBacklog("import").Count)
	require.Positive(t, failedCount)
	taken := c.takeBackup()
	imported.Paused = false
	plan := c.restore(taken, backup.Parameters{RerunsUnfinished: true})
	require.Equal(t, []int{len(later), failedCount}, []int{plan.RerunCount, plan.FailedCount})

	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "decode"))
	for _, key := range later {
		require.Equal(t, client.StatusSucceeded, c.get("scan", key).Status, key)
	}
	for _, key := range earlier {
		answer := c.get("import", key)
		require.Equal(t, client.StatusFailed, answer.Status, key)
		require.Equal(t, pb.CodeEffectUnknown, answer.Error.Code, key)
		require.Zero(t, c.countRuns("decode", key), key)
	}
}

func TestBacklogLeavesHalfOfTheDiskToOtherStreams(t *testing.T) {
	t.Parallel()
	clustertest.RunInMountNamespace(t, func() {
		const diskMiB, payloadBytes = 128, 200 << 10
		c := startCluster(t, 1)
		clustertest.MoveToSmallDisks(t, c.Cluster, diskMiB)
		c.stopStarts("import")
		var accepted []string
		for _, key := range listKeys("doc-", diskMiB<<20/payloadBytes) {
			payload := make([]byte, payloadBytes)
			_, _ = rand.Read(payload) // it never fails
			if answer := c.enqueue(client.Request{Stream: "import", Key: key, Payload: payload}); answer.Status == client.StatusAccepted {
				accepted = append(accepted, key)
			} else {
				require.Equal(t, pb.CodeStorageFull, answer.Error.Code)
			}
		}
		t.Logf("%d MiB were accepted", len(accepted)*payloadBytes>>20)
		require.InDelta(t, diskMiB/3, len(accepted)*payloadBytes>>20, diskMiB/5)
		testwait.Until(t, "another stream is served", func() bool {
			answer, _ := c.client.Submit(c.newContext(), client.Request{Stream: "preview", Key: "preview"})
			return answer.Status == client.StatusSucceeded
		})
		clientConfig := c.NewClientConfig(c.Token)
		if testing.Short() { // with the race detector, the log can need over the default 30 s for the payloads ahead of a cancellation
			clientConfig.ResendTimeout = callTimeout
		}
		canceller, err := client.Dial(t.Context(), clientConfig)
		require.NoError(t, err)
		defer canceller.Close()
		c.forEachKey(accepted, func(key string) error {
			if answer, _ := canceller.Cancel(c.newContext(), client.Request{Stream: "import", Key: key}); answer.Error.Code != pb.CodeCancelled {
				return fmt.Errorf("key %q has the answer %+v", key, answer)
			}
			return nil
		})
		c.resumeStarts("import")
		testwait.Until(t, "the stream accepts again", func() bool {
			return c.enqueue(client.Request{Stream: "import", Key: "again"}).Status != client.StatusRefused
		})
	})
}
