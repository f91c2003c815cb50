package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestLastNodeListSurvivesARestart(t *testing.T) {
	f := newMemoryFixture(t)
	f.commit(&wire.LogEntry{NodeList: []byte("first")})
	f.commit(&wire.LogEntry{NodeList: []byte("second")})
	f.commit(&wire.LogEntry{})
	require.NoError(t, f.Flush())
	f.restart()
	require.Equal(t, "second", string(f.GetNodeList()))
}

func TestRestoredClusterExpectsNoNodeOfTheOriginal(t *testing.T) {
	f := newMemoryFixture(t)
	changeChain := func(restoreID uint64) {
		f.commit(&wire.LogEntry{Chain: &pb.Chain{Version: f.Chain().GetVersion() + 1, RestoreId: restoreID}})
	}
	for _, restoreID := range []uint64{1, 2} {
		f.commit(&wire.LogEntry{NodeList: []byte("nodes")})
		changeChain(restoreID - 1)
		require.NotEmpty(t, f.GetNodeList())
		changeChain(restoreID)
		require.Empty(t, f.GetNodeList())
	}
}
