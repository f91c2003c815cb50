package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

// linkShard opens a link to an active shard of partition. The link's name is its address.
func linkShard(s *Session[string], address string, partition uint32) {
	s.AddLink(address, address)
	s.HandleMessage(0, address, &wire.ToWorker{Directory: &wire.Directory{Role: wire.ShardRole_SHARD_ROLE_ACTIVE, Addresses: []string{address}, Partition: partition}})
}

// newMovingSession returns a worker that runs a batch of the shard "old", and has been sent to partition 1.
func newMovingSession(t *testing.T) (*Session[string], Batch[string]) {
	t.Helper()
	s := NewSession[string](&wire.WorkerHello{}, []string{"old-seed"})
	linkShard(s, "old", 0)
	s.StartBatch(0)
	s.HandleMessage(0, "old", &wire.ToWorker{Batch: &wire.Batch{Epoch: 1, Id: 1}})
	batch, isStarted := s.StartBatch(0)
	require.True(t, isStarted)
	target := []*wire.PartitionSeeds{{Partition: 1, Addresses: []string{"new-seed"}}}
	s.HandleMessage(0, "old", &wire.ToWorker{Partitions: &wire.PartitionAssignment{Partitions: target}})
	require.Subset(t, s.TakeAddresses(), []string{"old", "new-seed"})
	return s, batch
}

func TestWorkerKeepsItsOldLinkUntilItsBatchIsReleased(t *testing.T) {
	s, batch := newMovingSession(t)
	linkShard(s, "new", 1)
	require.Subset(t, s.TakeAddresses(), []string{"old", "new"})
	s.FinishBatch(0, 0, batch, &wire.BatchResult{})
	s.HandleMessage(0, "old", &wire.ToWorker{Claim: &wire.Claim{}})
	s.HandleMessage(0, "old", &wire.ToWorker{ReleasedEpoch: 1})
	require.NotContains(t, s.TakeAddresses(), "old")
	require.Equal(t, "new", s.slots[0].shard.address)
}

func TestWorkerStaysIfItDoesNotReachItsTarget(t *testing.T) {
	s, _ := newMovingSession(t)
	for range maxPartitionChecks {
		s.CheckPartitions(nil)
		require.Equal(t, "old", s.slots[0].shard.address)
	}
	require.NotContains(t, s.TakeAddresses(), "new-seed")
}

func TestWorkerThatStartsInAPartitionThatIsDownFindsAnother(t *testing.T) {
	cells := []*wire.PartitionSeeds{{Addresses: []string{"old-seed"}}, {Partition: 1, Addresses: []string{"new-seed"}}}
	s := NewSession[string](&wire.WorkerHello{}, cells[0].Addresses)
	for range maxPartitionChecks {
		require.NotContains(t, s.TakeAddresses(), "new-seed")
		s.CheckPartitions(cells)
	}
	require.Contains(t, s.TakeAddresses(), "new-seed")
	linkShard(s, "new", 1)
	require.NotContains(t, s.TakeAddresses(), "old-seed")
}
