package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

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
