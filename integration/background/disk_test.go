package background

import (
	"crypto/rand"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/sys/testwait"
)

func TestOutcomesOfABacklogLeaveDiskSpaceToOtherStreams(t *testing.T) {
	t.Parallel()
	clustertest.RunInMountNamespace(t, func() {
		const diskMiB = 64
		c, keys := startCluster(t, 1), listKeys("doc-", diskMiB<<20/largeContentBytes)
		clustertest.MoveToSmallDisks(t, c.Cluster, diskMiB)
		c.stopStarts("scan")
		c.forEachKey(keys, func(key string) error {
			if answer := c.enqueue(client.Request{Stream: "scan", Key: key, Payload: []byte(expandingPayload)}); answer.Status != client.StatusAccepted {
				return fmt.Errorf("key %q has the answer %+v", key, answer)
			}
			return nil
		})
		last := client.Request{Stream: "scan", Key: "last", NoWait: true}
		require.Equal(t, client.StatusAccepted, c.enqueue(last).Status)
		c.resumeStarts("scan")
		isStalled := func(backlog *pb.Backlog) bool {
			read, _ := c.client.Get(c.newContext(), last)
			if !strings.Contains(read.Progress.GetDetail(), "room for the outcomes") || backlog.Count > backlog.WaitingCount {
				return false
			}
			answer, _ := c.client.Submit(c.newContext(), client.Request{Stream: "scan", Key: rand.Text(), NoWait: true})
			return answer.Error.Code == pb.CodeStorageFull
		}
		// The timeout applies to each step, since the race detector takes minutes to fill the disk.
		for hasStalled, lowestCount := false, uint64(math.MaxUint64); !hasStalled; {
			testwait.Until(t, "the backlog advances, or waits for disk space while its stream is refused", func() bool {
				backlog, previousCount := c.readBacklog("scan"), lowestCount
				hasStalled, lowestCount = isStalled(backlog), min(lowestCount, backlog.Count)
				return hasStalled || lowestCount < previousCount
			})
		}
		testwait.Until(t, "another stream is served", func() bool {
			answer, _ := c.client.Submit(c.newContext(), client.Request{Stream: "preview", Key: "preview"})
			return answer.Status == client.StatusSucceeded
		})
		cancelled, _ := c.client.Cancel(c.newContext(), last)
		require.Equal(t, pb.CodeCancelled, cancelled.Error.Code)
	})
}

func TestEveryFailureOfARestoredBacklogCanBeRetried(t *testing.T) {
	t.Parallel()
	clustertest.RunInMountNamespace(t, func() {
		const diskMiB = 128
		c, keys := startCluster(t, 1), listKeys("doc-", diskMiB<<20/3/largeContentBytes)
		c.stopStarts("import")
		for _, key := range keys {
			require.Equal(t, client.StatusAccepted, c.enqueue(client.Request{Stream: "import", Key: key, Payload: makeRandomContent()}).Status)
		}
		c.options.Chain.Streams[0].Paused = true // until the restored members have small disks
		c.restore(c.takeBackup(), backup.Parameters{})
		clustertest.MoveToSmallDisks(t, c.Cluster, diskMiB)
		c.resumeStarts("import")
		for _, key := range keys {
			require.Equal(t, pb.CodeEffectUnknown, c.get("import", key).Error.Code)
		}
		retriableCount := 0
		for failure, err := range c.client.ListFailures(c.newContext(), &pb.FailureFilter{Stream: "import", KeyPrefix: "doc-"}) {
			require.NoError(t, err)
			if failure.ResumeStage != "" {
				retriableCount++
			}
		}
		require.Equal(t, len(keys), retriableCount)
	})
}
