package ledger

import (
	"context"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A start copies its payload to the log and to an undo record, and frees nothing until the next state file. A leader
// paces the starts by the space of a majority, so a member that applies them late and at once has to pace itself.

// minReclaimedDivisor gives the part of the margin for which the writer stops to reclaim undo records.
const minReclaimedDivisor = 8

// isReclaimDue holds below the free space at which a leader still starts requests, other than to cancel them.
func (e *engine) isReclaimDue() bool {
	if e.queues.unreclaimedBytes == 0 {
		return false
	}
	usage, err := e.options.FS.GetDiskUsage(e.directory)
	marginBytes := computeMarginBytes(usage)
	return err == nil && e.queues.unreclaimedBytes > marginBytes/minReclaimedDivisor && int64(usage.AvailBytes)-e.countMemTableBytes() < marginBytes*2/3
}

// reclaimUndoRecords blocks the writer until the state is durable and its undo records have left the disk.
func (e *engine) reclaimUndoRecords() {
	e.queues.unreclaimedBytes = 0
	persisted := make(chan error, 1)
	e.captureState(func(err error) {
		if err == nil {
			err = e.flushDB() // Excise would wait for that flush for ever if it failed
		}
		persisted <- err
	})
	if <-persisted == nil {
		e.report("reclaim the undo records", e.exciseRanges(makeUndoRange(0, e.writer.state.index+1)))
	}
}

// reclaimDeletedUndoRecords precedes the replay. A disk without room to compact may be full of them.
func (e *engine) reclaimDeletedUndoRecords(stateIndex uint64) error {
	if e.hasRoomToCompact() {
		return nil
	}
	return e.exciseRanges(makeUndoRange(0, stateIndex+1), makeUndoRange(max(e.queues.aheadIndex.Load(), stateIndex)+1, math.MaxUint64))
}

func makeUndoRange(startIndex, endIndex uint64) pebble.KeyRange {
	return pebble.KeyRange{Start: makeUndoKey(startIndex), End: makeUndoKey(endIndex)}
}

// exciseRanges unlinks the tables of ranges. Unlike a compaction it needs no space, and does
// not wait behind Pebble's own compactions, which a full disk postpones for ever.
func (e *engine) exciseRanges(ranges ...pebble.KeyRange) error {
	var excisedBytes uint64
	for _, keys := range ranges {
		sizeBytes, err := e.db.EstimateDiskUsage(keys.Start, keys.End)
		if err == nil && sizeBytes > 0 {
			err = e.db.Excise(context.Background(), keys)
		}
		if err != nil {
			return err
		}
		excisedBytes += sizeBytes
	}
	// A postponed compaction keeps all tables on the disk during its delay.
	deadline := time.Now().Add(2 * compactionRetryDelay)
	for excisedBytes >= minTableBytes && !e.hasRoomToCompact() && time.Now().Before(deadline) {
		time.Sleep(spaceCheckInterval)
	}
	return nil
}
