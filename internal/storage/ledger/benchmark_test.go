package ledger

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger/ledgertest"
	"example.com/vireo/internal/storage/raftlog"
)

const (
	benchmarkRate   = 150_000
	lookupGroupSize = 32
)

func getUsage(b *testing.B) (usage syscall.Rusage) {
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

func getWrittenBytes(b *testing.B) int64 {
	return getUsage(b).Oublock * 512
}

func getProcessCPU(b *testing.B) time.Duration {
	usage := getUsage(b)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStore applies b.N requests at 150,000 a second, or as fast as it can
// if that is slower, and then reads the store. Run it with -benchtime 10000000x.
// The CPU figure excludes the generation of entries.
func BenchmarkStore(b *testing.B) {
	b.Run("retaining", func(b *testing.B) { runStoreBenchmark(b, 24*time.Hour) })
	b.Run("expiring", func(b *testing.B) { runStoreBenchmark(b, time.Duration(b.N)*time.Second/benchmarkRate/2+time.Second) })
}

func runStoreBenchmark(b *testing.B, retention time.Duration) {
	chain := &pb.Chain{Version: 1, Stages: slices.Repeat([]*pb.Stage{{Name: "redact"}}, 6)}
	for _, name := range makeKeys("team-", 40) {
		chain.Streams = append(chain.Streams, &pb.Stream{Name: name, RetentionUs: retention.Microseconds()})
	}
	ledger, err := Open(b.TempDir(), Options{})
	require.NoError(b, err)
	defer func() { require.NoError(b, ledger.Close()) }()
	ledger.SetLeading(true)
	require.NoError(b, ledger.Apply([]raftlog.Entry{encodeEntry(b, 1, &wire.LogEntry{Chain: chain})}))
	traffic := ledgertest.NewTraffic(chain.Streams, 0, benchmarkRate)
	entryCount, startBytes := b.N/ledgertest.RequestsPerEntry+1, getWrittenBytes(b)
	measureApply(b, ledger, traffic, entryCount, measureGeneratorCPU(b, chain))
	require.NoError(b, ledger.Apply([]raftlog.Entry{encodeEntry(b, uint64(entryCount)+2, traffic.LastEntry())}))
	require.NoError(b, ledger.Flush())

	b.ReportMetric(float64(getWrittenBytes(b)-startBytes)/float64(b.N), "written-B/op")
	files := fixture{Ledger: ledger, t: b}
	b.ReportMetric(float64(files.countFileBytes("records-"))/float64(b.N), "record-B/op")
	b.ReportMetric(float64(files.countFileBytes("index-"))/float64(b.N), "index-B/op")
	b.ReportMetric(float64(ledger.engine.db.Metrics().Total().TablesSize)/float64(b.N), "feed-B/op")
	measureLookup(b, ledger, "absent-ns/key", func() *pb.Request { return traffic.GetKey(1<<40 + rand.Uint64N(1<<40)) })
	measureLookup(b, ledger, "present-ns/key", func() *pb.Request { return traffic.GetKey(uint64(b.N - rand.N(b.N/4+1))) })
	measureFeed(b, ledger)
}

// measureGeneratorCPU returns the CPU time that generating one entry takes.
func measureGeneratorCPU(b *testing.B, chain *pb.Chain) time.Duration {
	const entryCount = 8000
	traffic, start := ledgertest.NewTraffic(chain.Streams, 0, benchmarkRate), getProcessCPU(b)
	for range entryCount {
		marshal(b, traffic.NextEntry())
	}
	return (getProcessCPU(b) - start) / entryCount
}

func measureApply(b *testing.B, ledger *Ledger, traffic *ledgertest.Traffic, entryCount int, generatorCPU time.Duration) {
	var applyTime time.Duration
	var maxLagEntries uint64
	applyTimes := make([]time.Duration, entryCount)
	startedAt, startCPU := time.Now(), getProcessCPU(b)
	for index := range entryCount {
		entry := traffic.NextEntry()
		entries := []raftlog.Entry{encodeEntry(b, uint64(index)+2, entry)}
		time.Sleep(wire.FromMicroseconds(entry.ClockUs) - time.Since(startedAt))
		calledAt := time.Now()
		require.NoError(b, ledger.Apply(entries))
		applyTimes[index] = time.Since(calledAt)
		applyTime += applyTimes[index]
		maxLagEntries = max(maxLagEntries, entries[0].Index-ledger.StoredIndex())
	}
	slices.Sort(applyTimes)
	b.ReportMetric(float64(time.Since(startedAt))/float64(b.N), "ns/op")
	b.ReportMetric(float64(getProcessCPU(b)-startCPU-time.Duration(entryCount)*generatorCPU)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(applyTime)/float64(b.N), "apply-ns/op")
	b.ReportMetric(float64(applyTimes[entryCount*999/1000].Microseconds()), "apply-p999-µs")
	b.ReportMetric(float64(maxLagEntries), "max-lag-entries")
}

func measureLookup(b *testing.B, ledger *Ledger, unit string, drawKey func() *pb.Request) {
	requests := make([]*pb.Request, 100_000)
	for index := range requests {
		requests[index] = drawKey()
	}
	startedAt := time.Now()
	for group := range slices.Chunk(requests, lookupGroupSize) {
		_, err := ledger.Lookup(group)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(time.Since(startedAt))/float64(len(requests)), unit)
}

func measureFeed(b *testing.B, ledger *Ledger) {
	status, startedAt := ledger.GetFeedStatus(EffectFeed), time.Now()
	offset := status.StartOffset
	for offset < min(status.EndOffset, status.StartOffset+2_000_000) {
		effects, err := ledger.ReadFeed(EffectFeed, offset, 1<<20)
		require.NoError(b, err)
		offset += uint64(len(effects))
	}
	b.ReportMetric(float64(time.Since(startedAt))/float64(offset-status.StartOffset), "feed-ns/effect")
}
