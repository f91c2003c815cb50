package partitions

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/storage/ledger"
)

func listHosts(cluster *localcluster.Cluster, partition int) []*localcluster.Node {
	nodes := cluster.ListNodes(localcluster.RoleLog, localcluster.RoleDispatcher)
	return slices.DeleteFunc(nodes, func(node *localcluster.Node) bool { return node.Partition != partition })
}

// listWorkers returns those that first connected to cell.
func listWorkers(cluster *localcluster.Cluster, cell int) []*localcluster.Node {
	return slices.DeleteFunc(cluster.ListNodes(localcluster.RoleWorker), func(node *localcluster.Node) bool { return node.Cell != cell })
}

func TestLossOfAPartitionLeavesTheOtherOnTime(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t)
	var before, after *pb.CellStatus
	local := bench.Local{Fleet: newFleet(w, 2, 2), PartitionCount: 2, DispatcherCount: 2}
	result := runUnderLoad(t, w, local, func(ctx context.Context, cluster *localcluster.Cluster) error {
		// Partition 0 is lost, since its first cell has special duties.
		lost := listHosts(cluster, 0)
		readSurvivor := func(status **pb.CellStatus) (err error) {
			*status, err = waitForCell(ctx, cluster, 1, "a leader", func(*pb.CellStatus) bool { return true })
			return err
		}
		return runSteps(
			func() error { return waitForResults(ctx, cluster, 0, 1) },
			func() error { return readSurvivor(&before) },
			func() error { return applyToNodes(lost, (*localcluster.Node).Kill) },
			func() error {
				_, err := waitForCell(ctx, cluster, 1, "the workers of the lost partition", func(status *pb.CellStatus) bool {
					return !slices.ContainsFunc(status.Stages, func(stage *pb.StageStatus) bool { return stage.Workers < 4 })
				})
				return err
			},
			func() error { return waitForResults(ctx, cluster, 1) },
			func() error { return applyToNodes(lost, (*localcluster.Node).Start) },
			func() error { return waitForWorkers(ctx, cluster, 2, 2) },
			func() error { return waitForResults(ctx, cluster, 0, 1) },
			func() error { return readSurvivor(&after) },
		)
	})
	if before.Term != after.Term {
		before.Streams[0] = &pb.StreamStatus{} // a busy machine can cause an election, which resets the counts
	} else {
		var stalledCount uint64
		for _, entry := range result.Timeline {
			if clustertest.IsNearLag(entry, result.Generator.LaggedSteps, clustertest.MaxStall) {
				stalledCount += uint64(entry.Refused)
			}
		}
		require.LessOrEqual(t, after.Streams[0].Refused-before.Streams[0].Refused, stalledCount, "refusals in the surviving partition, besides those near a stall")
	}
	require.Equal(t, before.Streams[0].Late, after.Streams[0].Late, "late results in the surviving partition")
	require.Zero(t, after.Streams[0].Failed)
}

func TestPartitionThatLosesItsWorkersSharesTheOthers(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t)
	runUnderLoad(t, w, bench.Local{Fleet: newFleet(w, 1, 1), PartitionCount: 2}, func(ctx context.Context, cluster *localcluster.Cluster) error {
		lost := listWorkers(cluster, 1)
		waitForGuests := func(expected uint32) error {
			_, err := waitForCell(ctx, cluster, 1, fmt.Sprintf("%d guests in each stage", expected), func(status *pb.CellStatus) bool {
				return !slices.ContainsFunc(status.Stages, func(stage *pb.StageStatus) bool { return stage.GuestWorkers != expected || stage.Workers != 1 })
			})
			return err
		}
		return runSteps(
			func() error { return applyToNodes(lost, (*localcluster.Node).Kill) },
			func() error { return waitForGuests(1) },
			func() error { return waitForResults(ctx, cluster, 0, 1) },
			func() error {
				cells, err := control.ReadCells(ctx, cluster.Admin, 2)
				if err == nil && timeline.MergeStages(cells)[0].Workers > 1 {
					return fmt.Errorf("the status counts the one worker twice: %v", cells)
				}
				return nil
			},
			func() error { return applyToNodes(lost, (*localcluster.Node).Start) },
			func() error { return waitForGuests(0) },
			func() error { return waitForWorkers(ctx, cluster, 1, 1) },
			func() error { return waitForResults(ctx, cluster, 0, 1) },
		)
	})
}

func TestPartitionIsAddedUnderLoad(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t)
	result := runUnderLoad(t, w, bench.Local{Fleet: newFleet(w, 4)}, func(ctx context.Context, cluster *localcluster.Cluster) error {
		return runSteps(
			func() error { return cluster.StartNewCellIn(ctx, new(1)) },
			func() error { return cluster.ActivateNewCell(ctx) },
			func() error { return waitForWorkers(ctx, cluster, 2, 2) },
			func() error { return waitForResults(ctx, cluster, 0, 1) },
		)
	})
	require.Zero(t, result.Failed, "a worker that moves must not leave an at_most_once batch in doubt: %v", result.FailureCodes)
}

func TestRestoredClusterKeepsItsPartitions(t *testing.T) {
	t.Parallel()
	w, directory := loadWorkload(t), filepath.Join(t.TempDir(), "backup")
	fleet := newFleet(w, 1, 1)
	original := runUnderLoad(t, w, bench.Local{Fleet: fleet, PartitionCount: 2}, func(ctx context.Context, cluster *localcluster.Cluster) error {
		if err := waitForResults(ctx, cluster, 0, 1); err != nil {
			return err
		}
		command := exec.CommandContext(ctx, clustertest.BuildBinary(t), "backup", "--output-dir", directory, "--url", cluster.URL, "--token", cluster.AdminToken)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})

	// All workers of the restored cluster start in partition 0.
	options, simulation, err := testbed.NewOptions(w, "", newFleet(w, 2, 0), workload.Layout{}, "")
	require.NoError(t, err)
	options.DataDirectory = t.TempDir()
	var ports localcluster.PortSet
	cells, err := ports.ReserveCells(len(fleet))
	require.NoError(t, err)
	source, err := backup.Open(directory)
	require.NoError(t, err)
	parameters := backup.Parameters{Time: time.Now(), HistoryID: ledger.DrawHistoryID()}
	_, err = source.Restore(t.Context(), provision.Layout(options.DataDirectory), provision.Options{Chain: options.Chain, Cells: cells}, parameters)
	require.NoError(t, err)
	for _, cell := range cells {
		clustertest.PinAddresses(t, cell.ListAddresses()...)
	}
	ports.ReleaseAll()
	restored := clustertest.Start(t, options)

	require.Len(t, listHosts(restored, 1), 3)
	require.NoError(t, waitForWorkers(t.Context(), restored, 1, 1))
	requireOutcomesInBothCells(t, restored, w, original.RunID)
	w.Seed++
	target := bench.Target{Client: restored.NewClientConfig(restored.Token), AdminToken: restored.AdminToken, Index: simulation.Index}
	result, err := bench.RunTarget(t.Context(), bench.Options{Workload: w}, target)
	require.NoError(t, err)
	requirePromisesKept(t, result)
}

// requireOutcomesInBothCells reads the keys of a run. Only those before its backup exist.
func requireOutcomesInBothCells(t *testing.T, cluster *localcluster.Cluster, w *workload.Workload, runID string) {
	t.Helper()
	sdk, err := client.Dial(t.Context(), cluster.NewClientConfig(cluster.Token))
	require.NoError(t, err)
	defer sdk.Close()
	arrivals, hasOutcome := w.NewArrivals(0, 1), map[uint32]bool{}
	for arrival, exists := arrivals.Next(); exists; arrival, exists = arrivals.Next() {
		answer, err := sdk.Get(t.Context(), client.Request{Stream: w.Streams[0].Name, Key: fmt.Sprintf("%s-0-%d", runID, arrival.ID)})
		if err == nil && answer.Status == client.StatusSucceeded {
			hasOutcome[answer.RequestID.Cell] = true
		}
	}
	require.Len(t, hasOutcome, 2)
}
