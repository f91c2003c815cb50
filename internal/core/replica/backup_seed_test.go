package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newSessionWithShards returns a session that has found an active shard and a standby through the second of three seeds.
func newSessionWithShards() testSession {
	s := newTestSession("seed-2", "active", "standby")
	s.SetSeeds([]string{"seed-1", "seed-2", "seed-3"})
	s.receiveDirectory("seed-2", none, "active", "standby")
	s.receiveDirectory("active", active, "active", "standby")
	s.receiveDirectory("standby", standby, "active", "standby")
	return s
}

func TestWorkerFindsANewShardWhileItsShardsAreCutOff(t *testing.T) {
	s := newSessionWithShards()
	require.Equal(t, []string{"active", "seed-2", "standby"}, s.takeSortedAddresses(), "the open link to a seed is kept")
	s.receiveDirectory("seed-2", none, "new")
	require.Equal(t, []string{"active", "new", "seed-2", "standby"}, s.takeSortedAddresses())
	require.False(t, s.IsOptional("new"))
}

func TestLostBackupSeedCausesOnePacedDial(t *testing.T) {
	s := newSessionWithShards()
	s.CloseLink("seed-2")
	require.Equal(t, []string{"active", "seed-1", "standby"}, s.takeSortedAddresses())
	require.True(t, s.IsOptional("seed-1"))
}

func TestBackupSeedIsNotAShard(t *testing.T) {
	s := newTestSession("seed-1")
	s.SetSeeds([]string{"seed-1", "seed-2"})
	s.receiveDirectory("seed-1", active, "seed-1")
	require.Equal(t, []string{"seed-1", "seed-2"}, s.takeSortedAddresses())
}

func TestLinkToAFollowingStageReplacesTheBackupSeed(t *testing.T) {
	s := newSessionWithShards()
	s.AddLink("next", "next")
	s.receiveDirectory("next", none, "active", "next", "standby")
	require.Equal(t, []string{"active", "next", "standby"}, s.takeSortedAddresses())
}
