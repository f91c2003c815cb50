// Package datadir handles a log node's data directory as a whole: its layout, and the
// operations that must keep the Raft log and the ledger consistent with each other.
package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/sys/pacedfs"
)

// GetLogDirectory returns the directory of the Raft log.
func GetLogDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "raft") }

// GetLedgerDirectory returns the directory of the ledger.
func GetLedgerDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "ledger") }

func getDiscardedDirectory(dataDirectory string) string {
	return GetLogDirectory(dataDirectory) + ".discarded"
}

// FinishDiscard empties a data directory that a node of disk format 3 had begun to empty, to make room for a snapshot.
func FinishDiscard(dataDirectory string) error {
	discarded := getDiscardedDirectory(dataDirectory)
	if _, err := os.Lstat(discarded); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, directory := range []string{GetLedgerDirectory(dataDirectory), discarded} {
		if err := pacedfs.SyncDirectory(vfs.Default, dataDirectory); err != nil {
			return err
		}
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
	}
	return pacedfs.SyncDirectory(vfs.Default, dataDirectory)
}
