package ledger

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// failureEraser removes expired failures from Pebble's files. It belongs to the merger.
//
// Unlike other deletions it does not wait for a state file, which may not fit on a full disk.
// Applying an entry never reads a failure, and a leader has applied every entry before it does.
type failureEraser struct {
	// isCompacted has the first keys of the ranges whose deleted failures have left the files. It is empty after a restart.
	isCompacted map[string]bool
	compactedAt time.Time
}

// eraseExpired compacts at most once per feedErasureInterval. Only a failure of Pebble may end dbFailure.
func (f *failureEraser) eraseExpired(dbFailure context.Context, e *engine) error {
	if time.Since(f.compactedAt) < feedErasureInterval {
		return nil
	}
	stored := e.progress.stored.Load()
	for _, stream := range stored.chain.GetStreams() {
		for _, prefixes := range [][]byte{{contentPrefix, failurePrefix}, {retriedPrefix}} {
			err := f.eraseStream(dbFailure, e.db, stream.Name, prefixes, stored.clockUS)
			if errors.Is(err, errCompactionPostponed) {
				f.compactedAt = time.Now()
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// eraseStream follows the order of prefixes, because the last one tells whether anything is left.
func (f *failureEraser) eraseStream(dbFailure context.Context, db *pebble.DB, stream string, prefixes []byte, clockUS int64) error {
	lastPrefix := prefixes[len(prefixes)-1]
	start, end := makeFailureKey(lastPrefix, stream, nil), makeUnexpiredKey(lastPrefix, stream, clockUS)
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	hasExpired := iterator.First()
	if err := iterator.Close(); err != nil || !hasExpired && f.isCompacted[string(start)] {
		return err
	}
	storedBytes, err := db.EstimateDiskUsage(start, end)
	if err != nil || !hasExpired && storedBytes == 0 {
		f.isCompacted[string(start)] = true
		return err
	}
	for _, prefix := range prefixes {
		if hasExpired && err == nil {
			f.compactedAt = time.Now()
			err = db.DeleteRange(makeFailureKey(prefix, stream, nil), makeUnexpiredKey(prefix, stream, clockUS), pebble.NoSync)
		}
	}
	for _, prefix := range prefixes {
		if err == nil {
			err = db.Compact(dbFailure, makeFailureKey(prefix, stream, nil), makeUnexpiredKey(prefix, stream, clockUS), false)
		}
	}
	f.isCompacted[string(start)] = err == nil
	return err
}
