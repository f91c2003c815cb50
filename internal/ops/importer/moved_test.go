package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCancelOfASmallManifestSparesTheImportThatHadItsRows(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
			h.cluster.unfinished[key] = make(chan struct{})
		}
		for _, rows := range []string{"a\nb\nc\nd\ne", "d\ne\nf"} {
			name := rows[:1] + ".csv"
			h.writeFile(name, "payload\n"+rows)
			runner := h.open(name)
			require.NoError(t, runner.Run(t.Context(), false))
			if name == "d.csv" {
				require.NoError(t, runner.Cancel(t.Context()))
			}
			runner.Store.Close()
			require.NoError(t, os.Remove(h.getPath(name)))
		}
		require.ElementsMatch(t, []string{"d", "e", "f"}, h.cluster.cancelledKeys)
	})
}

func TestMovedSourceIsRecognizedAfterItsFirstFilesHaveChanged(t *testing.T) {
	const count, changedCount = 6 * maxSampleCount, maxSampleCount
	runOnHost(t, func(t *testing.T, h *testHost) {
		for index := range count {
			h.writeFile(fmt.Sprintf("old/%04d", index), "original")
		}
		h.runImport("old")
		for index := range changedCount {
			h.writeFile(fmt.Sprintf("old/%04d", index), "corrected")
		}
		require.NoError(t, os.Rename(h.getPath("old"), h.getPath("new")))
		h.cluster.expireKeys()
		require.Equal(t, Counts{StateSucceeded: count - changedCount, StateChanged: changedCount}, h.runImport("new"))
	})
}

func TestImportOfOneRestoreIsRefusedInAnother(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		h.writeFile("old/a", "a")
		runner := h.open("old")
		defer runner.Store.Close()
		require.NoError(t, runner.Run(t.Context(), true))
		for _, name := range []string{"old", "new"} {
			if name == "new" {
				require.NoError(t, os.Rename(h.getPath("old"), h.getPath("new")))
			}
			settings, documents := h.listSource(name)
			settings.RestoreID = 2
			for restoreID := range uint64(3) {
				runner.Store.Settings.RestoreID = restoreID
				require.NoError(t, runner.Store.SaveSettings())
				id, err := SelectID(h.stateRoot, settings, documents)
				require.Equal(t, filepath.Base(string(runner.Store.Directory)), id)
				require.Equal(t, restoreID == 1, err != nil, "%s: %v", name, err)
			}
		}
	})
}
