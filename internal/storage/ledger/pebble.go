package ledger

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"example.com/vireo/internal/sys/pacedfs"
)

const (
	memTableBytes = 32 << 20
	// maxMemTables lets the writer continue through a slow flush.
	maxMemTables = 4
	cacheBytes   = 32 << 20
	// A compaction rewrites about ten tables, which should fit in the reserve of a small disk.
	minTablesPerDisk = 256
	minTableBytes    = 2 << 20
)

// newPebbleOptions passes corruption and background errors to fail.
func newPebbleOptions(options Options, fail func(error)) *pebble.Options {
	result := &pebble.Options{
		FS:                 tableFS{options.FS},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		ErrorIfNotExists:   true,
		Logger:             pebbleLogger{options.Logger},
		// Pebble charges memtables to the cache.
		CacheSize:                   cacheBytes + maxMemTables*memTableBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: maxMemTables,
		// A write stall would stop the cell.
		L0StopWritesThreshold:       1000,
		BytesPerSync:                pacedfs.WriteStepBytes,
		FlushSplitBytes:             2 * memTableBytes,
		DisableAutomaticCompactions: options.Synchronous,
		DisableTableStats:           options.Synchronous,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, errCompactionPostponed) {
					fail(fmt.Errorf("flush or compact the store: %w", err))
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				fail(fmt.Errorf("the store is corrupt: %s: %w", info.Path, info.Details))
			},
		},
	}
	if options.Synchronous {
		// Each flush allocates a memtable, and a simulation flushes often.
		result.MemTableSize = 1 << 20
	}
	for level := range result.TargetFileSizes {
		result.TargetFileSizes[level] = 2 * memTableBytes
	}
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Ending a table where the key prefix changes keeps the tables of successive
	// flushes from overlapping, so that compaction moves them without rewriting.
	result.Experimental.SpanPolicyFunc = func(startKey []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, []byte{startKey[0] + 1}, nil
	}
	return result
}

// limitCompactions keeps the compactions of options within the free space of the engine's disk.
func (e *engine) limitCompactions(options *pebble.Options) {
	options.FS = &compactionFS{FS: options.FS, hasRoom: e.hasRoomToCompact}
	if usage, err := options.FS.GetDiskUsage(e.directory); err == nil {
		tableBytes := min(options.FlushSplitBytes, max(int64(usage.TotalBytes/minTablesPerDisk), minTableBytes))
		options.FlushSplitBytes, options.LBaseMaxBytes, options.MemTableSize = tableBytes, tableBytes, min(options.MemTableSize, uint64(tableBytes))
		for level := range options.TargetFileSizes {
			options.TargetFileSizes[level] = tableBytes
		}
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when it cannot continue safely.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("pebble: " + fmt.Sprintf(format, arguments...))
}
