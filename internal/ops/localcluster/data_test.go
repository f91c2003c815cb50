package localcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/storage/objectstore"
)

func TestStartDoesNotMoveTheLocalStoreOfARestoredDirectory(t *testing.T) {
	restored := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(restored, "log"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(restored, "log", "topology.json"), nil, 0o600))
	require.True(t, provision.Layout(restored).Exists())
	require.NoError(t, createLocalStore(restored))
	require.NoDirExists(t, filepath.Join(restored, objectstore.LocalDirectoryName))
}
