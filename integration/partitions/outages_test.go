package partitions

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
)

// In these outages no connection is reset, and the hosts return with their queues and batches.
func TestSilentPartitionLeavesTheOtherOnTime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isCutOff bool
		layout   workload.Layout
		// slotCount is that of each stage in each partition.
		slotCount uint32
	}{
		"paused, with machines":                {false, workload.Layout{SlotCount: 4, HostsAllStages: true}, 8},
		"cut off, with a worker for one stage": {true, workload.Layout{}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := loadWorkload(t)
			local := bench.Local{Fleet: newFleet(w, 2, 2), Layout: test.layout, PartitionCount: 2, DispatcherCount: 2}
			beginOutage, endOutage := (*localcluster.Node).Pause, (*localcluster.Node).Resume
			if test.isCutOff {
				relay, err := fault.StartRelay()
				require.NoError(t, err)
				defer relay.Close()
				local.Configure = func(options *localcluster.Options) { options.FormatProxyURL = relay.FormatURL }
				beginOutage = func(node *localcluster.Node) error { relay.Partition(node); return nil }
				endOutage = func(node *localcluster.Node) error { relay.Heal(node); return nil }
			}
			var before, after *pb.CellStatus
			runUnderLoad(t, w, local, func(ctx context.Context, cluster *localcluster.Cluster) error {
				silent := listHosts(cluster, 0)
				readSurvivor := func(status **pb.CellStatus, minSlotCount uint32) (err error) {
					*status, err = waitForCell(ctx, cluster, 1, "its workers", func(status *pb.CellStatus) bool {
						return !slices.ContainsFunc(status.Stages, func(stage *pb.StageStatus) bool { return stage.Workers < minSlotCount })
					})
					return err
				}
				return runSteps(
					func() error { return waitForResults(ctx, cluster, 0, 1) },
					func() error { return readSurvivor(&before, 0) },
					func() error { return applyToNodes(silent, beginOutage) },
					func() error { return readSurvivor(&after, 2*test.slotCount) },
					func() error { return waitForResults(ctx, cluster, 1) },
					func() error { return applyToNodes(silent, endOutage) },
					func() error { return waitForWorkers(ctx, cluster, test.slotCount, test.slotCount) },
					func() error { return waitForResults(ctx, cluster, 0, 1) },
					func() error { return readSurvivor(&after, 0) },
				)
			})
			// A stall of a busy machine causes refusals too, and an election resets the counts.
			t.Logf("the other partition before: %v; after: %v", before.Streams[0], after.Streams[0])
			require.LessOrEqual(t, after.Streams[0].Late, before.Streams[0].Late, "late results in the other partition")
			require.Zero(t, after.Streams[0].Failed)
		})
	}
}
