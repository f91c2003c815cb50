package datadir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiscardLeavesAllOfTheDataOrNone(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(GetLogDirectory(directory), 0o700))
	require.NoError(t, os.Mkdir(GetLedgerDirectory(directory), 0o700))
	require.NoError(t, FinishDiscard(directory))
	require.DirExists(t, GetLedgerDirectory(directory))

	// This is what a node of disk format 3 left if it crashed while it emptied its directory.
	require.NoError(t, os.Rename(GetLogDirectory(directory), getDiscardedDirectory(directory)))
	require.NoError(t, FinishDiscard(directory))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
