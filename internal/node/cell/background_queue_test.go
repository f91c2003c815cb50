package cell

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

func TestFailureAtAStartJoinsItsFullEntry(t *testing.T) {
	queue, started, other := newProposals(), &dispatch.Request{}, &dispatch.Request{}
	open := queue.open(0, maxEntryBytes)
	open.records = append(open.records, dispatch.Record{Kind: dispatch.RecordAccept, Request: started})
	failure := &wire.Item{Failure: ledger.NewRestoreError()}

	require.False(t, queue.appendToStart(dispatch.Record{Kind: dispatch.RecordCompletion, Request: other, Item: failure}))
	require.True(t, queue.appendToStart(dispatch.Record{Kind: dispatch.RecordCompletion, Request: started, Item: failure}))
	require.Len(t, queue.uncommitted, 1)
	require.Len(t, open.records, 2)
}
