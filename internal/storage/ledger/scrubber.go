package ledger

import (
	"context"
	"errors"
	"slices"
	"time"
)

// scrubBytesPerSecond covers a day of outcomes at the reference's peak in under a day.
const scrubBytesPerSecond = 32 << 20

// runScrubber fails the ledger when it finds a damaged file, while the other
// members still have an intact one.
func (e *engine) runScrubber(ctx context.Context) {
	for {
		select {
		case <-time.After(e.options.ScrubInterval):
		case <-ctx.Done():
			return
		}
		if err := e.scrubFiles(ctx); isResourceShortage(err) {
			e.options.Logger.Warn("the scan for damaged files is incomplete until its next pass", "error", err)
		} else if ctx.Err() == nil {
			e.report("scrub the files", err)
		}
	}
}

func (e *engine) scrubFiles(ctx context.Context) error {
	// The persister replaces the manifest before it removes a file.
	manifest := e.manifest.Load()
	if err := e.records.CheckFiles(manifest); err != nil && manifest == e.manifest.Load() {
		return err
	}
	return errors.Join(e.records.Scrub(ctx, manifest, scrubBytesPerSecond), e.scrubTables(ctx))
}

func (e *engine) scrubTables(ctx context.Context) error {
	tables, err := e.listTableSizes()
	if err != nil {
		return err
	}
	for path, sizeBytes := range tables {
		if damage := verifyTable(ctx, e.options.FS, path); damage != nil {
			// A compaction may have removed the table.
			if current, err := e.listTableSizes(); err != nil || current[path] > 0 {
				return errors.Join(damage, err)
			}
		}
		select {
		case <-time.After(time.Duration(sizeBytes) * (time.Second / scrubBytesPerSecond)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// listTableSizes maps the path of each of Pebble's live tables to its size in bytes.
func (e *engine) listTableSizes() (map[string]uint64, error) {
	levels, err := e.db.SSTables()
	sizes := map[string]uint64{}
	for _, table := range slices.Concat(levels...) {
		sizes[e.options.FS.PathJoin(e.directory, table.BackingSSTNum.String()+tableSuffix)] += table.Size
	}
	return sizes, err
}
