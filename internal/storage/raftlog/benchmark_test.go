package raftlog_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/testwait"
)

// BenchmarkCommit proposes on an open loop to three nodes that share one process
// and one disk, and reports the time from Propose to Apply on the leader.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct{ rate, entryBytes int }{{1000, 1 << 10}, {1000, 60 << 10}, {5000, 40 << 10}, {5, 16 << 20}} {
		b.Run(fmt.Sprintf("rate=%d/bytes=%d", load.rate, load.entryBytes), func(b *testing.B) {
			c := newCluster(b, 3)
			c.configure = func(options *raftlog.Options) {
				options.StateMachine = volatileMachine{options.StateMachine.(*listMachine)}
			}
			c.start(c.nodes...)
			c.waitUntilHealthy()
			leader, term := c.waitForLeader()
			const warmup, duration = 4, 4
			count := load.rate * (warmup + duration)
			applyTimes := make(chan time.Time, count)
			leader.machine.mutex.Lock()
			leader.machine.onApply = func(raftlog.Entry) { applyTimes <- time.Now() }
			leader.machine.mutex.Unlock()

			data, proposalTimes, startTime := make([]byte, load.entryBytes), make([]time.Time, count), time.Now()
			for i := range count {
				time.Sleep(time.Until(startTime.Add(time.Duration(i) * time.Second / time.Duration(load.rate))))
				proposalTimes[i] = time.Now()
				leader.Propose(term, data)
			}
			testwait.Until(b, "every proposal is applied in its term", func() bool { return len(applyTimes) == count || leader.machine.getLeadingTerm() != term })
			if len(applyTimes) != count {
				b.Fatal("the leader changed")
			}
			latencies := make([]float64, count)
			for i := range count {
				latencies[i] = (<-applyTimes).Sub(proposalTimes[i]).Seconds() * 1000
			}
			latencies = slices.Sorted(slices.Values(latencies[load.rate*warmup:]))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(latencies[len(latencies)/2], "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100], "p99-ms")
			b.ReportMetric(slices.Max(latencies), "max-ms")
		})
	}
}

// volatileMachine claims that everything is durable, so that segments are recycled.
type volatileMachine struct{ *listMachine }

func (m volatileMachine) DurablePosition() (index, term uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.current.Index, m.current.Term
}
