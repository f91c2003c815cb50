package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

// newPartitionedConfig has a partition for each of replicaCounts, with that many replicas of every stage.
func newPartitionedConfig(t *testing.T, replicaCounts ...int) Config {
	t.Helper()
	config := newDemoConfig(t)
	config.Fleet, config.PartitionCount = nil, len(replicaCounts)
	for _, count := range replicaCounts {
		config.Fleet = append(config.Fleet, [][]int{slices.Repeat([]int{count}, len(config.Workload.Stages))})
	}
	return config
}

func listFirstStageWorkers(c *cluster) (counts []uint32) {
	for _, stages := range c.listPartitionStages() {
		counts = append(counts, stages[0].Workers)
	}
	return counts
}

func TestWorkersThatStartInOnePartitionSpreadWithoutLosingWork(t *testing.T) {
	t.Parallel()
	for _, layout := range []workload.Layout{{}, {SlotCount: 2}} {
		config := newPartitionedConfig(t, 16, 0)
		config.Layout, config.Workload.WarmupSeconds, config.Workload.DurationSeconds = layout, 6, 3
		simulated := newCluster(&config)
		require.NoError(t, simulated.run(t.Context()))
		require.Equal(t, []uint32{8, 8}, listFirstStageWorkers(simulated))
		for _, cell := range simulated.cells {
			require.Zero(t, cell.leader.core.CountResentRequests())
		}
		result := simulated.collector.BuildReport(config.Policy, config.Fleet)
		require.Greater(t, float64(result.OnTime), 0.99*float64(result.Offered))
	}
}

func TestOneWorkerServesThreePartitions(t *testing.T) {
	t.Parallel()
	config := newPartitionedConfig(t, 1, 0, 0)
	config.Workload.Streams = config.Workload.Streams[:1]
	config.Workload.Streams[0].Rate, config.Workload.WarmupSeconds = 30, 3
	result := runAndCheck(t, config)
	require.Equal(t, result.Offered, result.OnTime)
}

func TestSharedWorkersMeetTightDeadlinesAtLowLoad(t *testing.T) {
	t.Parallel()
	config := newPartitionedConfig(t, 4, 4, 4)
	config.Fleet[2][0][3], config.Fleet[1][0][3], config.Fleet[0][0][3] = 0, 1, 1
	config.Workload.WarmupSeconds = 4
	for index := range config.Workload.Streams {
		config.Workload.Streams[index].Rate /= 8
	}
	result := runAndCheck(t, config)
	require.Greater(t, float64(result.OnTime), 0.99*float64(result.Offered))
}

func TestWorkersServeOnWithoutTheBalancer(t *testing.T) {
	t.Parallel()
	config := newPartitionedConfig(t, 1, 0)
	config.Workload.Streams = config.Workload.Streams[:1]
	config.Workload.Streams[0].Rate, config.Workload.DurationSeconds = 30, 10
	simulated := newCluster(&config)
	simulated.schedule(4*time.Second, func() {
		for id := range simulated.gatewaysDownUntil {
			simulated.gatewaysDownUntil[id] = time.Hour
		}
	})
	require.NoError(t, simulated.run(t.Context()))
	require.Zero(t, simulated.requests.countLive())
	require.Equal(t, []uint32{1, 1}, listFirstStageWorkers(simulated))
}

func TestMachinesBelongToOnePartitionAtATime(t *testing.T) {
	t.Parallel()
	config := newPartitionedConfig(t, 8, 8)
	config.Layout = workload.Layout{SlotCount: 8, HostsAllStages: true}
	config.Workload.DurationSeconds = 4
	simulated := newCluster(&config)
	simulated.schedule(time.Second, func() {
		for _, w := range simulated.workers {
			if w.placement.Cell == 1 {
				w.exit()
			}
		}
	})
	require.NoError(t, simulated.run(t.Context()))
	counts := make([]int, 2)
	for _, w := range simulated.workers {
		if w.session != nil {
			require.Len(t, w.partitions, 1)
			counts[w.partitions[0]]++
		}
	}
	require.Equal(t, []int{3, 3}, counts)
}
