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

// Discard empties the directory of a stopped node. After a crash, FinishDiscard
// leaves either all of the data or none.
func Discard(dataDirectory string) error {
	if err := os.Rename(GetLogDirectory(dataDirectory), getDiscardedDirectory(dataDirectory)); err != nil {
		return err
	}
	return FinishDiscard(dataDirectory)
}

// FinishDiscard completes an interrupted Discard, if there is one.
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
