package ledger

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

func TestDamagedRecordThatNobodyReadsFailsTheLedger(t *testing.T) {
	f := newFixture(t, t.TempDir(), Options{ScrubInterval: time.Millisecond})
	f.finish("long", "result", "key")
	require.NoError(t, f.Flush())
	paths, err := filepath.Glob(filepath.Join(f.engine.directory, "records-*"))
	require.NoError(t, err)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("damage"), 16)
	require.NoError(t, err)
	testwait.Until(t, "the ledger fails", func() bool { return f.Apply(nil) != nil })
	require.ErrorContains(t, f.Apply(nil), paths[0]+": the file is corrupt")
}
