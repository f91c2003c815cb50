package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Smaller tables are worth merging.
	minMovedTableBytes = 8 << 20
	// l0CompactionThreshold starts a compaction of level 0 after eight flushes. It rewrites the table that was flushed last.
	l0CompactionThreshold = 16
	maxPendingMoves       = 16
)

// tableMover takes each large table of the effect feed out of level 0. Pebble moves a table only if it is compacted
// alone, and would rewrite several together, although they do not overlap.
type tableMover struct {
	flushed chan pebble.KeyRange
}

// newTableMover adds itself to options.
func newTableMover(options *pebble.Options) *tableMover {
	m := &tableMover{flushed: make(chan pebble.KeyRange, maxPendingMoves)}
	options.EventListener.FlushEnd = m.observeFlush
	if options.MemTableSize >= memTableBytes { // a small disk has no room for larger compactions
		options.L0CompactionThreshold = l0CompactionThreshold
	}
	return m
}

// observeFlush runs under Pebble's mutex.
func (m *tableMover) observeFlush(info pebble.FlushInfo) {
	for _, table := range info.Output {
		first, last := table.Smallest.UserKey, table.Largest.UserKey
		if table.Size < minMovedTableBytes || first[0] != feedPrefix {
			continue
		}
		select {
		case m.flushed <- pebble.KeyRange{Start: slices.Clone(first), End: append(slices.Clone(last), 0)}:
		default: // Pebble compacts it later
		}
	}
}

// run ends with ctx. dbFailure is as in feedEraser.
func (m *tableMover) run(ctx, dbFailure context.Context, e *engine) {
	for {
		select {
		case <-ctx.Done():
			return
		case keys := <-m.flushed:
			if err := e.db.Compact(dbFailure, keys.Start, keys.End, false); !errors.Is(err, errCompactionPostponed) {
				e.report("move a table of the feed", err)
			}
		}
	}
}
