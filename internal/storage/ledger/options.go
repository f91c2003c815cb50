package ledger

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/pacedfs"
)

// Options configures a Ledger. The zero value is valid.
type Options struct {
	// SnapshotRoot, if set, holds the snapshots of an earlier process. Open removes it before it
	// writes, because their links to deleted files may have filled the disk.
	SnapshotRoot string
	// Logger receives storage errors. Nil discards them.
	Logger *slog.Logger
	// OnCommit is called by Apply with every entry and its own clock, before the
	// entry's records are decoded. Chain, Clock and Model already reflect it.
	OnCommit func(entry raftlog.Entry, clock time.Duration)
	// FS holds the ledger's directory and its snapshots. Nil selects the
	// operating system's file system.
	FS vfs.FS
	// Synchronous does all storage work inside Apply, so that StoredIndex and
	// DurablePosition depend on the calls alone, as a seeded simulation requires.
	// It also disables compaction, so it suits only small stores.
	Synchronous bool
	// PersistInterval is the log-clock time after which the state is made
	// durable. Zero selects 5 s.
	PersistInterval time.Duration
	// PersistBytes is the volume of entries after which the state is made
	// durable sooner. An entry counts as its data plus 64 bytes. Zero selects
	// 512 MiB.
	PersistBytes int64
	// MemoryLimitBytes is the memory that the process may use; see IsStorageFull.
	// Zero means no limit.
	MemoryLimitBytes uint64
	// ScrubInterval is the pause between two passes over the stored outcomes in
	// search of damage. Zero selects an hour.
	ScrubInterval time.Duration
}

func (o Options) withDefaults() Options {
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.OnCommit == nil {
		o.OnCommit = func(raftlog.Entry, time.Duration) {}
	}
	if o.FS == nil {
		o.FS = privateFS{pacedfs.New()}
	}
	o.PersistInterval = cmp.Or(o.PersistInterval, 5*time.Second)
	o.PersistBytes = cmp.Or(o.PersistBytes, 512<<20)
	o.ScrubInterval = cmp.Or(o.ScrubInterval, time.Hour)
	return o
}
