package integration

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
)

// startCluster also returns the path of the index service's record file.
func startCluster(t *testing.T, w *workload.Workload, cellCount int) (*localcluster.Cluster, string) {
	t.Helper()
	options, simulation, err := testbed.NewOptions(w, "", newFleet(w, cellCount), workload.Layout{}, "sleep")
	require.NoError(t, err)
	cluster := clustertest.Start(t, options)
	return cluster, simulation.RecordFile
}

// runShards sends w from shardCount load generators, calls disturb one second
// after warm-up, and returns the paths of the histories.
func runShards(t *testing.T, cluster *localcluster.Cluster, w *workload.Workload, shardCount int, disturb func() error) []string {
	t.Helper()
	directory := t.TempDir()
	var connecting sync.WaitGroup
	connecting.Add(shardCount)
	waitForStartTime := sync.OnceValue(func() time.Time {
		connecting.Wait()
		return time.Now()
	})
	var paths []string
	var tasks errgroup.Group
	for index := range shardCount {
		options := bench.Options{Workload: w, HistoryPath: filepath.Join(directory, fmt.Sprint(index))}
		paths = append(paths, options.HistoryPath)
		tasks.Go(func() error {
			markConnected := sync.OnceFunc(connecting.Done)
			defer markConnected()
			_, err := bench.RunTarget(t.Context(), options, bench.Target{
				Client: cluster.NewClientConfig(cluster.Token), AdminToken: cluster.AdminToken,
				Shard: bench.Shard{Index: index, Count: shardCount},
				GetStartTime: func() time.Time {
					markConnected()
					return waitForStartTime()
				},
			})
			return err
		})
	}
	time.Sleep(time.Until(waitForStartTime().Add(w.Warmup() + time.Second)))
	require.NoError(t, errors.Join(disturb(), tasks.Wait()))
	return paths
}

func analyze(t *testing.T, paths ...string) *bench.Report {
	t.Helper()
	result, err := bench.Analyze(paths)
	require.NoError(t, err)
	return result
}

func TestWholeClusterRestartUnderLoad(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	w := loadWorkload(t, 4)
	cluster, recordFile := startCluster(t, w, 1)
	nodes := cluster.ListNodes(localcluster.RoleLog, localcluster.RoleGateway, localcluster.RoleWorker)
	paths := runShards(t, cluster, w, 1, func() error {
		var err error
		// Pausing first makes the crashes simultaneous.
		for _, action := range []func(*localcluster.Node) error{(*localcluster.Node).Pause, (*localcluster.Node).Kill, (*localcluster.Node).Start} {
			for _, node := range nodes {
				err = errors.Join(err, action(node))
			}
		}
		return err
	})
	result := analyze(t, paths[0], recordFile)
	requirePromisesKept(t, result)
	if result.Refused == 0 {
		t.Error("nothing was refused, so the load never met the outage")
	}
}

func TestShardsMergeIntoOneReport(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	w := loadWorkload(t, 1.5)
	cluster, recordFile := startCluster(t, w, 2)
	doNothing := func() error { return nil }
	earlier := runShards(t, cluster, w, 1, doNothing)
	paths := runShards(t, cluster, w, 3, doNothing)

	// The record file holds both runs, which have the same document IDs.
	whole, merged := analyze(t, earlier[0], recordFile), analyze(t, append(paths, recordFile)...)
	requirePromisesKept(t, whole)
	requirePromisesKept(t, merged)
	if merged.Offered != whole.Offered || merged.Cells != 2 {
		t.Errorf("three shards offered %d requests to %d cells, expected %d to 2", merged.Offered, merged.Cells, whole.Offered)
	}
	if _, err := bench.Analyze(paths[:2]); err == nil || !strings.Contains(err.Error(), "shard 2/3 is missing") {
		t.Errorf("without one shard: error = %v", err)
	}
}
