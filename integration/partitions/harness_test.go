package partitions

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
)

const (
	// deadline outlasts a stall of a busy machine, but not a partition's outage in these tests.
	deadline    = 5 * time.Second
	waitTimeout = time.Minute
)

// loadWorkload returns one stream through all four effect modes, in which no request fails.
func loadWorkload(t *testing.T) *workload.Workload {
	t.Helper()
	w, err := workload.Load(filepath.Join("..", "testdata", "small.json"))
	require.NoError(t, err)
	w.Streams, w.DurationSeconds = w.Streams[:1], 1
	w.Streams[0].Rate, w.Streams[0].DeadlineMs = 60, float64(deadline.Milliseconds())
	return w
}

// newFleet has, for each cell, the replicas of every stage that first connect to it.
func newFleet(w *workload.Workload, replicaCounts ...int) (fleet workload.Fleet) {
	for _, count := range replicaCounts {
		fleet = append(fleet, [][]int{slices.Repeat([]int{count}, len(w.Stages))})
	}
	return fleet
}

// runUnderLoad sends w until operate has returned, and checks the history.
func runUnderLoad(t *testing.T, w *workload.Workload, local bench.Local, operate func(context.Context, *localcluster.Cluster) error) *bench.Report {
	t.Helper()
	if testing.Short() {
		t.Skip("runs a cluster for several seconds")
	}
	operateError := errors.New("the operation did not end")
	local.Binary, local.MaxOvertime = clustertest.BuildBinary(t), 4*waitTimeout
	local.Operate = func(ctx context.Context, cluster *localcluster.Cluster, measurementStart time.Time) {
		time.Sleep(time.Until(measurementStart))
		operateError = operate(ctx, cluster)
	}
	result, err := bench.RunLocal(t.Context(), bench.Options{Workload: w}, local)
	require.NoError(t, errors.Join(err, operateError))
	requirePromisesKept(t, result)
	return result
}

func requirePromisesKept(t *testing.T, result *bench.Report) {
	t.Helper()
	var text strings.Builder
	require.NoError(t, result.WriteText(&text))
	require.Empty(t, result.Violations, text.String())
	require.Empty(t, result.UnexpectedExits, text.String())
	require.Zero(t, result.Unknown, text.String())
	require.NotZero(t, result.OnTime, text.String())
	require.NotZero(t, result.Checked.Effects, text.String())
}

// waitForCell returns the first status of cell that isExpected accepts.
func waitForCell(
	ctx context.Context, cluster *localcluster.Cluster, cell uint32, description string, isExpected func(*pb.CellStatus) bool,
) (status *pb.CellStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if current, err := cluster.Admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: cell}); err == nil {
			status = current
		}
		if status != nil && isExpected(status) {
			return status, nil
		}
	}
	return status, fmt.Errorf("timed out waiting until cell %d has %s; its last status: %v", cell, description, status)
}

// waitForWorkers waits until each cell's partition has its element of expectedCounts in every stage.
func waitForWorkers(ctx context.Context, cluster *localcluster.Cluster, expectedCounts ...uint32) error {
	for cell, expected := range expectedCounts {
		_, err := waitForCell(ctx, cluster, uint32(cell), fmt.Sprintf("%d workers of each stage", expected), func(status *pb.CellStatus) bool {
			return !slices.ContainsFunc(status.Stages, func(stage *pb.StageStatus) bool { return stage.Workers != expected })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForResults waits until each of cells has had further results on time.
func waitForResults(ctx context.Context, cluster *localcluster.Cluster, cells ...uint32) error {
	const resultCount = 20
	for _, cell := range cells {
		var first *pb.CellStatus
		_, err := waitForCell(ctx, cluster, cell, "further results", func(status *pb.CellStatus) bool {
			if first.GetTerm() != status.Term {
				first = status
			}
			return status.Streams[0].OnTime >= first.Streams[0].OnTime+resultCount
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func applyToNodes(nodes []*localcluster.Node, action func(*localcluster.Node) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, action(node))
	}
	return err
}

// runSteps stops at the first error.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
