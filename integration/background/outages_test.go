package background

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

// retryFailures returns the number of results by the code of their skip reason, which is "" for a retry.
func (c *testCluster) retryFailures(request *pb.RetryFailuresRequest) map[string]int {
	counts := map[string]int{}
	for page, err := range c.client.RetryFailures(c.newContext(), request) {
		require.NoError(c.tb, err)
		for _, result := range page.Results {
			counts[result.SkipReason.GetCode()]++
		}
	}
	return counts
}

func TestRestartOfTheCellMakesOnlyOverdueRequestsLate(t *testing.T) {
	t.Parallel()
	const shortDeadline = 2 * time.Second
	c := startCluster(t, 1)
	c.stopStarts("import")
	c.enqueueAll("import", []string{"timely"})
	c.enqueue(client.Request{Stream: "import", Key: "overdue", Deadline: shortDeadline})
	for _, node := range c.ListNodes(localcluster.RoleLog) {
		require.NoError(t, node.Kill())
	}
	time.Sleep(shortDeadline)
	for _, node := range c.ListNodes(localcluster.RoleLog) {
		require.NoError(t, node.Start())
	}
	require.NoError(t, c.WaitUntilServing(c.newContext()))
	c.resumeStarts("import")
	c.requireResults("import", []string{"timely", "overdue"})
	require.Equal(t, []bool{false, true}, []bool{c.get("import", "timely").CompletedLate, c.get("import", "overdue").CompletedLate})
}

func TestRequestsInDoubtAfterARestoreAreRetriedOnlyWithConsent(t *testing.T) {
	t.Parallel()
	c, started, waiting := startCluster(t, 1), listKeys("started-", 1), listKeys("waiting-", 40)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "send"))
	c.enqueueAll("import", started)
	testwait.Until(t, "the first request has left the disk", func() bool { return c.countRuns("decode", started[0]) > 0 })
	c.editStream("import", func(stream *pb.Stream) { stream.MaxRate = 1e-6 })
	c.enqueueAll("import", waiting)
	c.restore(c.takeBackup(), backup.Parameters{})
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "send"))
	keys := slices.Concat(started, waiting)
	for _, key := range keys {
		require.Equal(t, pb.CodeEffectUnknown, c.get("import", key).Error.Code)
	}

	filter := &pb.FailureFilter{Stream: "import"}
	require.Equal(t, map[string]int{pb.CodeAtMostOnceStarted: len(keys)}, c.retryFailures(&pb.RetryFailuresRequest{Filter: filter}))
	require.Equal(t, map[string]int{"": len(keys)}, c.retryFailures(&pb.RetryFailuresRequest{Filter: filter, RepeatAtMostOnce: true}))
	for _, key := range keys {
		answer, _ := c.client.Get(c.newContext(), client.Request{Stream: "import", Key: key, Generation: 2})
		require.Equal(t, []any{key, 1}, []any{string(answer.Result), c.countRuns("send", key)})
	}
}

func TestRetriesKeepToMaxRate(t *testing.T) {
	t.Parallel()
	const maxRate = 20
	c, keys := startCluster(t, 1), listKeys("doc-", 2*maxRate)
	for _, key := range keys {
		c.enqueue(client.Request{Stream: "import", Key: key, Payload: []byte("poison")})
	}
	for _, key := range keys {
		require.Equal(t, pb.CodeStageError, c.get("import", key).Error.Code)
	}
	c.editStream("import", func(stream *pb.Stream) { stream.MaxRate = maxRate })
	c.mutex.Lock()
	c.failingPayload = "none"
	c.mutex.Unlock()
	startedAt := time.Now()
	require.Equal(t, map[string]int{"": len(keys)}, c.retryFailures(&pb.RetryFailuresRequest{Filter: &pb.FailureFilter{Stream: "import"}}))
	require.Greater(t, time.Since(startedAt), 1500*time.Millisecond, "a slow machine only takes longer")
}
