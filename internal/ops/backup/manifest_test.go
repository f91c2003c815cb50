package backup

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/diskformat"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
)

func TestAddedCellsAreCountedIfTheManifestOmitsThem(t *testing.T) {
	store, err := ledger.Open(t.TempDir(), ledger.Options{})
	require.NoError(t, err)
	defer store.Close()
	entry, err := (&wire.LogEntry{Chain: &pb.Chain{Version: 1, AddedCells: []*pb.AddedCell{{Active: true}, {}}}}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, store.Apply([]raftlog.Entry{{Index: 1, Term: 1, Data: entry}}))
	directory := t.TempDir()
	addCellAndOpen := func(cell int) (*Backup, error) {
		_, err := store.Snapshot(getCellDirectory(directory, cell))
		require.NoError(t, err)
		content, err := json.Marshal(Manifest{Version: diskformat.Version, ClusterID: "cluster", Cells: make([]CellCopy, cell+1)})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, manifestFileName), content, 0o600))
		return Open(directory)
	}
	_, err = addCellAndOpen(0)
	require.ErrorContains(t, err, "its cluster had at least 2")
	opened, err := addCellAndOpen(1)
	require.NoError(t, err)
	require.Equal(t, 1, opened.AddedCellCount)
}
