package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestReplicasAreDividedEvenlyBetweenTheFewestWorkers(t *testing.T) {
	require.Equal(t, []int{7, 7, 6}, DivideSlots(20, 8))
	require.Equal(t, []int{3}, DivideSlots(3, 8))
	require.Equal(t, []int{1, 1}, DivideSlots(2, 0))
	require.Empty(t, DivideSlots(0, 8))
}

func TestSlotChangesItsShardWhileAnotherRuns(t *testing.T) {
	s := testSession{NewSession[string](&wire.WorkerHello{SlotCount: 2}, nil)}
	s.AddLink("a", "a")
	s.AddLink("b", "b")
	s.receiveDirectory("a", active)
	s.receiveDirectory("b", standby)
	s.StartBatch(1)
	s.StartBatch(0)
	s.receiveBatch("a", 1, 7)
	_, found := s.StartBatch(1)
	require.True(t, found)

	s.receiveRedirect("a", 2, "b")
	require.Equal(t, "b", s.takeJoin())
	s.receiveBatch("a", 1, 8)
	s.receiveBatch("a", 2, 9)
	require.Equal(t, []uint64{9}, s.takeRevokedIDs())
}
