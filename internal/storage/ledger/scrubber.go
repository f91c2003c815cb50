package ledger

import (
	"context"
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
		if err := e.records.Scrub(ctx, e.manifest.Load(), scrubBytesPerSecond); ctx.Err() == nil {
			e.report("scrub the records", err)
		}
	}
}
