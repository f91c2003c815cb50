package background

import (
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/localcluster"
)

var backlogCount = flag.Int("backlog", 10_000_000, "the number of requests of BenchmarkLargeBacklog")

// measureLogMemory returns the resident MB of the largest log node.
func (c *testCluster) measureLogMemory() (megabytes float64) {
	for _, node := range c.ListNodes(localcluster.RoleLog) {
		megabytes = max(megabytes, float64(node.MeasureUsage().ResidentBytes)/1e6)
	}
	return megabytes
}

// measureFailover returns the longest time, in ms, from the kill of a leader to the result of a new request.
func (c *testCluster) measureFailover() float64 {
	var longest time.Duration
	for range 3 {
		leader, err := c.FindLeader(c.newContext(), 0)
		require.NoError(c.tb, err)
		killedAt := time.Now()
		require.NoError(c.tb, leader.Kill())
		key := rand.Text()
		c.enqueue(client.Request{Stream: "preview", Key: key})
		c.requireResults("preview", []string{key})
		longest = max(longest, time.Since(killedAt))
		require.NoError(c.tb, leader.Start())
		require.NoError(c.tb, c.WaitUntilServing(c.newContext()))
	}
	return float64(longest.Milliseconds())
}

// fillBacklog returns the most memory of a log node meanwhile.
func (c *testCluster) fillBacklog(count int64) (peakMegabytes float64) {
	var senders errgroup.Group
	var nextIndex atomic.Int64
	for range 4096 {
		senders.Go(func() error {
			for index := nextIndex.Add(1) - 1; index < count; index = nextIndex.Add(1) - 1 {
				request := client.Request{Stream: "scan", Key: fmt.Sprint("doc-", index), Payload: make([]byte, 256), NoWait: true}
				_, _ = rand.Read(request.Payload) // it never fails
				answer, _ := c.client.Submit(c.tb.Context(), request)
				for ; answer.Status == client.StatusRefused && answer.Error.Code != pb.CodeStorageFull; answer, _ = c.client.Submit(c.tb.Context(), request) {
					time.Sleep(20 * time.Millisecond)
				}
				if answer.Status != client.StatusAccepted {
					nextIndex.Store(count)
					return fmt.Errorf("the answer is %+v", answer)
				}
			}
			return nil
		})
	}
	for ; nextIndex.Load() < count; time.Sleep(time.Second) {
		peakMegabytes = max(peakMegabytes, c.measureLogMemory())
	}
	require.NoError(c.tb, senders.Wait())
	return peakMegabytes
}

// BenchmarkLargeBacklog needs about 20 GB of disk space with the default -backlog.
func BenchmarkLargeBacklog(b *testing.B) {
	c := startCluster(b, 1)
	b.ReportMetric(c.measureFailover(), "empty-failover-ms")
	b.ReportMetric(c.measureLogMemory(), "empty-MB")
	c.stopStarts("scan")
	startedAt := time.Now()
	b.ReportMetric(c.fillBacklog(int64(*backlogCount)), "filling-MB")
	b.ReportMetric(float64(*backlogCount)/time.Since(startedAt).Seconds(), "accepts/s")
	time.Sleep(20 * time.Second)
	b.ReportMetric(c.measureLogMemory(), "filled-MB")
	b.ReportMetric(c.measureFailover(), "failover-ms")

	startedAt = time.Now()
	taken := c.takeBackup()
	b.ReportMetric(time.Since(startedAt).Seconds(), "backup-s")
	expected := c.readBacklog("scan").Count
	require.GreaterOrEqual(b, expected, uint64(*backlogCount))
	c.Stop()
	require.NoError(b, os.RemoveAll(c.GetPath("cluster", "data")))
	startedAt = time.Now()
	c.options.Chain.Streams[1].Paused = true
	require.InDelta(b, expected, c.restore(taken, backup.Parameters{}).RerunCount, 1)
	b.ReportMetric(time.Since(startedAt).Seconds(), "restore-s")
	require.InDelta(b, expected, c.readBacklog("scan").Count, 1)
	var sample []string
	for index := 0; index < *backlogCount; index += *backlogCount / 10_000 {
		sample = append(sample, fmt.Sprint("doc-", index))
	}
	c.forEachKey(sample, func(key string) error {
		_, err := c.client.Get(b.Context(), client.Request{Stream: "scan", Key: key, NoWait: true})
		return err
	})
	b.ReportMetric(c.measureLogMemory(), "restored-MB")

	c.resumeStarts("scan")
	time.Sleep(20 * time.Second)
	b.ReportMetric(c.readBacklog("scan").Rate, "results/s")
	b.ReportMetric(c.measureLogMemory(), "draining-MB")
	b.ReportMetric(c.measureFailover(), "draining-failover-ms")
}
