package ledger

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/testwait"
)

func TestLargeTablesOfTheFeedAreMovedAndNotRewritten(t *testing.T) {
	ledger, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, ledger.Close()) }()
	chain := &pb.Chain{Version: 1, Stages: []*pb.Stage{{Name: "redact"}}, Streams: []*pb.Stream{{Name: "team"}}}
	require.NoError(t, ledger.Apply([]raftlog.Entry{encodeEntry(t, 1, &wire.LogEntry{Chain: chain})}))
	data := make([]byte, minMovedTableBytes)
	for sequence := range uint64(3) {
		_, _ = rand.Read(data)
		id := &pb.RequestID{Term: 1, Sequence: sequence}
		require.NoError(t, ledger.Apply([]raftlog.Entry{encodeEntry(t, 2+sequence, &wire.LogEntry{
			Accepts:     []*wire.Accept{{Id: id, Request: &pb.Request{Stream: "team", Key: id.Format()}}},
			Completions: []*wire.Completion{{Id: id, Effects: []*wire.StageEffect{{Data: data}}}},
		})}))
		require.NoError(t, ledger.Flush())
		testwait.Until(t, "the table has moved", func() bool { return ledger.engine.db.Metrics().Total().TablesMoved > sequence })
		effects, err := ledger.ReadFeed(EffectFeed, sequence, 1)
		require.NoError(t, err)
		require.Equal(t, data, effects[0].Data)
	}
	require.Zero(t, ledger.engine.db.Metrics().Total().TableBytesCompacted)
}
