package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
