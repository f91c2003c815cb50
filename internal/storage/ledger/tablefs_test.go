package ledger

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestReadOfATruncatedTableNamesIt(t *testing.T) {
	f := newFixture(t, t.TempDir(), Options{Synchronous: true})
	_, accepts := f.makeQueuedAccepts(10, 0)
	f.commit(&wire.LogEntry{QueuedAccepts: accepts})
	require.NoError(t, f.Flush())
	_, err := f.ReadQueue("long", 1, 1) // opens the table
	require.NoError(t, err)
	sizes, err := f.engine.listTableSizes()
	require.NoError(t, err)
	var tablePath string
	for path, sizeBytes := range sizes {
		if sizeBytes > sizes[tablePath] {
			tablePath = path
		}
	}
	require.NoError(t, os.Truncate(tablePath, int64(sizes[tablePath]/2)))
	_, err = f.ReadQueue("long", len(accepts), 1<<30)
	require.ErrorContains(t, err, tablePath)
}
