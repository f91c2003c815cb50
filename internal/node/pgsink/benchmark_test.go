package pgsink

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/stage"
)

const benchmarkWorkload = `{
  "name": "feed", "seed": 1, "warmup_s": 1, "duration_s": 1, "payload_bytes": 64, "noise": {},
  "stages": [{"name": "emit", "effect": "transactional", "max_batch": 64, "cost": {"setup_ms": 1, "item_ms": 0.01}}],
  "streams": [{"name": "team", "rate": 1000, "deadline_ms": 2000, "size_kib": {"median": 1, "sigma": 0, "max": 1}, "types": {"pdf": 1}}]
}`

// BenchmarkFeed fills the feed of a real cluster, and then times one reader of the
// Go SDK and the PostgreSQL sink on it. Run it with -benchtime 1x.
func BenchmarkFeed(b *testing.B) {
	for _, size := range []struct{ effectBytes, effectCount int }{{44, 500_000}, {256, 300_000}, {4 << 10, 40_000}, {256 << 10, 800}} {
		b.Run(fmt.Sprintf("%dB", size.effectBytes), func(b *testing.B) {
			admin := fillFeed(b, size.effectBytes, size.effectCount)
			startedAt := time.Now()
			for _, err := range admin.Feed(0).ReadRange(b.Context(), 0, uint64(size.effectCount)) {
				require.NoError(b, err)
			}
			b.ReportMetric(float64(size.effectCount)/time.Since(startedAt).Seconds(), "sdk-effects/s")
			b.ReportMetric(float64(size.effectCount)/measureSink(b, admin, size.effectCount).Seconds(), "postgres-effects/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// fillFeed returns an admin client of a cluster with incompressible effects.
func fillFeed(b *testing.B, effectBytes, effectCount int) *client.Client {
	s := &system{t: b, cluster: clustertest.Start(b, clustertest.NewSimulationOptions(b, []byte(benchmarkWorkload), 0))}
	var workers sync.WaitGroup
	b.Cleanup(workers.Wait)
	options := stage.Options{ClusterDirectory: s.cluster.Layout.GetRoleDirectory(pki.RoleWorker), Name: "emit", Stage: "emit", Logger: slog.New(slog.DiscardHandler)}
	workers.Go(func() {
		if err := stage.Run(b.Context(), options, stage.PerItem(1, func(context.Context, stage.Item) stage.Result {
			effect := make([]byte, effectBytes)
			_, err := rand.Read(effect)
			return stage.Result{Effect: effect, Err: err}
		})); err != nil {
			b.Error(err)
		}
	})
	s.client = s.dial(s.cluster.Token)
	var requests errgroup.Group
	requests.SetLimit(min(1000, 8<<20/effectBytes))
	for range effectCount {
		requests.Go(func() error { s.submitRequest(); return nil })
	}
	require.NoError(b, requests.Wait())
	return s.dial(s.cluster.AdminToken)
}

func measureSink(b *testing.B, admin *client.Client, effectCount int) time.Duration {
	d := startDatabase(b)
	ctx, stop := context.WithCancel(b.Context())
	results, startedAt := make(chan error), time.Now()
	go func() {
		results <- Run(ctx, admin, Options{Name: "postgres", DatabaseURL: d.url, Table: "effects", Logger: slog.New(slog.DiscardHandler)})
	}()
	testwait.Until(b, "the sink has stored the feed", func() bool {
		return d.countRows(fmt.Sprintf("effects_offsets WHERE next_offset = %d", effectCount)) == 1
	})
	elapsed := time.Since(startedAt)
	stop()
	require.NoError(b, <-results)
	return elapsed
}
