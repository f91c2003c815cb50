package kubernetes

import (
	"encoding/json"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
)

// writeBackup returns a backup of the example cluster with one unfinished request.
func writeBackup(t *testing.T, clusterID string) (directory string, restore *Restore) {
	directory = t.TempDir()
	chain := loadExampleFile(t).Chain()
	_, adminToken := config.GenerateToken("admin", nil, true)
	chain.Version, chain.Tokens = 1, []*pb.Token{adminToken}
	accept := &wire.Accept{Id: &pb.RequestID{Term: 1, Sequence: 1}, Request: &pb.Request{Stream: chain.Streams[0].Name, Key: "key"}}
	data, err := (&wire.LogEntry{Chain: chain, Accepts: []*wire.Accept{accept}}).MarshalVT()
	require.NoError(t, err)
	store, err := ledger.Open(t.TempDir(), ledger.Options{})
	require.NoError(t, err)
	require.NoError(t, store.Apply([]raftlog.Entry{{Index: 1, Term: 1, Data: data}}))
	cellDirectory := filepath.Join(directory, "cell-0")
	_, err = store.Snapshot(cellDirectory)
	require.NoError(t, errors.Join(err, store.Close()))

	names, err := vfs.Default.List(cellDirectory)
	require.NoError(t, err)
	var copied backup.CellCopy
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(cellDirectory, name))
		require.NoError(t, err)
		checksum := crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli))
		copied.Files = append(copied.Files, backup.File{Name: name, SizeBytes: int64(len(content)), CRC32C: checksum})
	}
	source := backup.Backup{Manifest: backup.Manifest{Version: 1, ClusterID: clusterID, Cells: []backup.CellCopy{copied}}}
	manifest, err := json.Marshal(source.Manifest)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "manifest.json"), manifest, 0o600)))
	return directory, &Restore{BackupID: source.GetID(), Parameters: backup.Parameters{Time: time.Now()}}
}

func TestEachMemberRestoresTheSameLogOnItsFirstVolumeOnly(t *testing.T) {
	backupDirectory, restore := writeBackup(t, "original")
	f := createFixture(t, restore)
	for _, name := range []string{"log-1", "log-2"} {
		dataDirectory := filepath.Join(t.TempDir(), "data")
		isBootstrapped, err := f.prepareVolume(t, name, dataDirectory, backupDirectory)
		require.NoError(t, err)
		require.True(t, isBootstrapped)
		summary, err := raftlog.InspectLog(datadir.GetLogDirectory(dataDirectory), nil)
		require.NoError(t, err)
		require.EqualValues(t, restore.Time.UnixMilli(), summary.LastTerm)
		store, err := ledger.Open(datadir.GetLedgerDirectory(dataDirectory), ledger.Options{})
		require.NoError(t, err)
		unfinished, err := store.ListUnfinished()
		require.NoError(t, errors.Join(err, store.Close()))
		require.Len(t, unfinished, 1)

		isBootstrapped, err = f.prepareVolume(t, name, filepath.Join(t.TempDir(), "data"), "")
		require.NoError(t, err, "a member that has lost its volume needs no backup")
		require.False(t, isBootstrapped)
	}
}

func TestRestoreIsNeverSkippedOrMixedWithAnother(t *testing.T) {
	_, restore := writeBackup(t, "original")
	otherDirectory, otherRestore := writeBackup(t, "other")
	f := createFixture(t, restore)
	require.NoError(t, f.CheckCluster(t.Context(), "docs", f.options.Cells, restore))
	require.NoError(t, f.CheckCluster(t.Context(), "docs", f.options.Cells, nil))
	for _, existing := range []fixture{f, createFixture(t, nil)} {
		require.ErrorContains(t, existing.CheckCluster(t.Context(), "docs", f.options.Cells, otherRestore), "was not restored from backup other@")
	}
	for backupDirectory, expected := range map[string]string{"": "has not been restored yet", otherDirectory: "holds backup other@"} {
		_, err := f.prepareVolume(t, "log-1", filepath.Join(t.TempDir(), "data"), backupDirectory)
		require.ErrorContains(t, err, expected)
	}
	require.Contains(t, f.server.objects, "configmaps/log-1-bootstrap")
}

func TestChangedRestoreParameterIsRefused(t *testing.T) {
	_, restore := writeBackup(t, "original")
	restore.RerunsUnfinished = true
	f := createFixture(t, restore)
	for expected, parameters := range map[string]backup.Parameters{
		"rerunUnfinished=true": {}, "keepTokens=true": {RerunsUnfinished: true, DropsTokens: true},
	} {
		require.ErrorContains(t, f.CheckCluster(t.Context(), "docs", f.options.Cells, &Restore{restore.BackupID, parameters}), expected)
	}
	f.server.objects["secrets/docs-log"].Data[restoreFileName] = []byte(`{"backup_id": "earlier", "reruns_unfinished": false}`)
	require.NoError(t, f.CheckCluster(t.Context(), "docs", f.options.Cells, &Restore{"earlier", backup.Parameters{DropsTokens: true}}))
}

func TestValuesCanBeCheckedBeforeTheNewTokensExist(t *testing.T) {
	directory, restore := writeBackup(t, "original")
	source, err := backup.Open(directory)
	require.NoError(t, err)
	file := loadExampleFile(t)
	restore.DropsTokens = true
	require.NoError(t, source.CheckRestore(file.Cells, file.Chain(), restore.Parameters))
	require.ErrorContains(t, source.CheckRestore(nil, file.Chain(), restore.Parameters), "has 0 cells")
}
