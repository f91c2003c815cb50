package retries

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
)

func TestKeptFailuresLeaveDiskSpaceForOtherStreamsAndTheirRetries(t *testing.T) {
	t.Parallel()
	clustertest.RunInMountNamespace(t, func() {
		const diskMiB, payloadBytes = 128, 200 << 10
		// The last stage returns a short result, so only the kept failures need much space.
		c, keys := startCluster(t, 1, "summarize, effect: none"), listKeys(diskMiB<<20/payloadBytes)
		clustertest.MoveToSmallDisks(t, c.Cluster, diskMiB)
		c.breakStage("summarize")
		for _, key := range keys {
			payload, startedAt := make([]byte, payloadBytes), time.Now()
			_, _ = rand.Read(payload) // it never fails
			answer := c.submit(client.Request{Stream: "mail", Key: key, Payload: payload})
			require.Equal(t, client.StatusFailed, answer.Status, "%s after %v: %v", key, time.Since(startedAt), answer.Error)
		}
		clustertest.MoveToSmallDisks(t, c.Cluster, diskMiB) // the log is truncated by now
		require.Contains(t, c.ListNodes(localcluster.RoleLog)[0].ReadLogTail(1000), "snapshot")
		require.Len(t, c.listFailures(&pb.FailureFilter{Stream: "mail"}), len(keys), "a failure without its content is listed too")

		c.submitFailing("strict", "other")
		counts := c.retry(selectStream("mail"))
		t.Logf("results of the retry: %v", counts)
		retriedCount := counts[""]
		if retriedCount+counts["not_kept"] < len(keys) { // a page is lost with its count if its leader is too slow
			retriedCount = len(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return c.readGeneration("mail", key, 1).LatestGeneration != 2 }))
		}
		require.Equal(t, len(keys), retriedCount+counts["not_kept"], "each failure is retried or named as skipped")
		require.Greater(t, retriedCount, len(keys)/10)
		for _, key := range keys[:len(keys)/10] {
			require.Equal(t, client.StatusFailed, c.readGeneration("mail", key, 2).Status)
		}

		c.repairStage("summarize")
		require.Equal(t, client.StatusSucceeded, c.submit(client.Request{Stream: "plain", Key: "new"}).Status)
		require.Equal(t, map[string]int{"": 1}, c.retry(selectStream("strict")), "the limit is that of one stream")
		request := selectStream("mail")
		request.Filter.Generation = 2
		require.NotContains(t, c.retry(request), "not_kept", "a retry that fails can be retried again")
		c.requireOneExecution("mail", 3, 0, keys[:len(keys)/10]...)
	})
}
