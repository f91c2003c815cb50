package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/protocol/wire"
)

func TestAnotherWorkerIsSentIfOneDoesNotReachItsPartition(t *testing.T) {
	d := NewDispatcher(DispatcherConfig{})
	var workers []*workerLink
	for link := range LinkID(3) {
		workers = append(workers, newWorkerLink(link+1, &wire.WorkerHello{}, clockBound{}))
	}
	order := &wire.GroupOrder{
		Moves:      []*wire.WorkerMove{{Destination: &wire.PartitionSeeds{Partition: 1}, SlotCount: 1}},
		Assignment: &wire.PartitionAssignment{Partitions: []*wire.PartitionSeeds{{}}},
	}
	var actual []LinkID
	for now := time.Duration(0); now < 4*partitionMoveTimeout; now += partitionMoveTimeout / 2 {
		d.assignWorkers(now, slices.Clone(workers), order)
	}
	for _, send := range d.pending.WorkerSends {
		actual = append(actual, send.Link)
	}
	require.Equal(t, []LinkID{3, 3, 2, 2, 1, 1, 3, 3}, actual)
}

// startWithMachine returns a host with one worker of version v2, whose two slots serve stage a and can run stage b.
func startWithMachine(t *testing.T, canary *pb.Canary) *testDispatcher {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[0].Canary = canary
	d := startIdleDispatcher(t, chain, &wire.WorkerHello{Stages: []*wire.HostedStage{{Name: "a", Version: "v2"}, {Name: "b", Version: "v2"}}, SlotCount: 2})
	d.HandleWorkerMessage(0, testWorkerLink, &wire.FromWorker{Join: &wire.Join{Epoch: 2, Slot: 1}})
	return d
}

func TestCensusOmitsAStageThatIsNotReady(t *testing.T) {
	d := startWithMachine(t, nil)
	require.EqualValues(t, 0b11, d.groupWorkers()[0].Kind.Units)
	d.HandleWorkerMessage(0, testWorkerLink, &wire.FromWorker{SlotStatus: &wire.SlotStatus{UnreadyStages: []uint32{0b10, 0b10}}})
	require.EqualValues(t, 0b01, d.groupWorkers()[0].Kind.Units)
}

func TestCensusNamesTheStagesOfACanaryOfAnyShare(t *testing.T) {
	for _, share := range []float64{0.1, 1} {
		d := startWithMachine(t, &pb.Canary{Version: "v2", Share: share})
		require.Equal(t, partition.Kind{Units: 0b11, CanaryUnits: 0b01}, partition.DecodeKind(d.groupWorkers()[0].Kind))
	}
}

func TestCensusCountsAWorkerAsFailingOnceAllItsSlotsHaveFailed(t *testing.T) {
	d := startWithMachine(t, nil)
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}, DueClockUs: time.Minute.Microseconds()}})
	for index := range 2 {
		d.runWithProbes(10 * time.Millisecond)
		d.sendResult(d.batches[index], wire.ItemStatus_ITEM_STATUS_IN_DOUBT, nil)
		require.EqualValues(t, index, d.groupWorkers()[0].FailingWorkerCount)
	}
}

func TestSlotsOfADrainingWorkerAreNoCapacity(t *testing.T) {
	d := startWithMachine(t, nil)
	d.HandleWorkerMessage(0, testWorkerLink, &wire.FromWorker{IsDraining: true})
	require.Empty(t, d.groupWorkers())
	for _, pool := range d.pools {
		require.Empty(t, pool.slots)
		require.Zero(t, pool.assignedCount)
	}
}
