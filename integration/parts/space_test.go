package parts

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/sys/testwait"
)

func TestBacklogWithMorePartsThanTheDiskHoldsDrains(t *testing.T) {
	t.Parallel()
	clustertest.RunInMountNamespace(t, func() {
		c := startCluster(t, "", splitStage, "ocr, effect: none", joinStage)
		clustertest.MoveToSmallDisks(t, c.Cluster, 64)
		require.NoError(t, c.admin.HoldStage(c.newContext(), "split"))
		require.NoError(t, c.admin.HoldStage(c.newContext(), "ocr"))
		var keys []string
		for index := range 60 {
			keys = append(keys, fmt.Sprint(strings.Repeat("k", 200), index)) // the accept of each part repeats the key
			c.acceptMail(keys[index], "2000")
		}
		require.NoError(t, c.admin.ReleaseStage(c.newContext(), "split"))
		for _, key := range keys {
			testwait.Until(t, "the split of the next request has run", func() bool { return len(c.listExecutions("split", key)) > 0 })
		}
		require.NoError(t, c.admin.ReleaseStage(c.newContext(), "ocr"))
		for _, key := range keys {
			answer := c.readOutcome("mail", key, 1)
			require.Equal(t, client.StatusSucceeded, answer.Status, "%v %v", answer.Error, answer.Progress)
			require.EqualValues(t, 2000, answer.Parts.Total)
		}
	})
}

func TestKeptFailuresOfSplitsLeaveDiskSpaceForTheAcceptedRequests(t *testing.T) {
	t.Parallel()
	clustertest.RunInMountNamespace(t, func() {
		const diskMiB, partCount, partBytes = 64, 10, 200 << 10
		c := newCluster(t, 1, "", splitStage, "render, effect: none", joinStage)
		c.renderedBytes = partBytes
		c.start()
		clustertest.MoveToSmallDisks(t, c.Cluster, diskMiB)
		c.failParts("render", []int{0})
		require.NoError(t, c.admin.HoldStage(c.newContext(), "split"))
		var keys []string
		for index := range 3 * diskMiB << 20 / (2 * partCount * partBytes) {
			keys = append(keys, fmt.Sprint("scan-", index))
			c.acceptMail(keys[index], fmt.Sprint(partCount))
		}
		require.NoError(t, c.admin.ReleaseStage(c.newContext(), "split"))
		for _, key := range keys {
			c.requireFailure(c.readOutcome("mail", key, 1), pb.CodeStageError, "bad page")
		}

		request := selectStream("mail")
		request.Filter.Key = keys[0]
		require.Empty(t, c.retry(request))
		c.requireFailure(c.readOutcome("mail", keys[0], 2), pb.CodeStageError, "bad page")
		request.Filter.Generation, request.DryRun = 2, true
		require.Empty(t, c.retry(request), "a retry that fails again must not lose a kept failure")
	})
}

func TestOpenPartsCountTowardTheByteBudget(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", splitStage, "ocr, effect: none", joinStage)
	getUnfinishedBytes := func() uint64 { return clustertest.GetStatus(t, c.Admin, 0).UnfinishedBytes }
	require.NoError(t, c.admin.HoldStage(c.newContext(), "ocr"))
	c.acceptMail("scan", "2000")
	c.waitForProgress("scan", 0, 2000)
	require.Greater(t, getUnfinishedBytes(), uint64(2000<<10), "each part takes over 1 KiB, however short its payload is")
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "ocr"))
	c.requireSuccess("scan", 2000, c.readOutcome("mail", "scan", 1))
	testwait.Until(t, "no bytes are counted", func() bool { return getUnfinishedBytes() == 0 })
}
