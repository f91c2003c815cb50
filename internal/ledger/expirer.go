package ledger

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// The expirer deletes up to 400,000 records a second. That outruns peak traffic
// and still keeps a backlog from flooding the memtable.
const (
	expiryInterval        = 100 * time.Millisecond
	maxRecordsPerInterval = 40_000
	unlimitedRecords      = math.MaxInt
	// maxDeletesPerBatch is small because a batch delays the writer's later ones.
	maxDeletesPerBatch = 512
)

// maxReservedBytes caps the free space below which the disk counts as full. It
// covers the Raft log between truncations, accepted requests and compactions.
const maxReservedBytes = 8 << 30

// expirer remembers what this process has deleted, so that range deletions do
// not overlap.
type expirer struct {
	// recordsEnd is a key before which no record block remains.
	recordsEnd []byte
	feedStart  uint64
}

func (e *engine) runExpirer(ctx context.Context) {
	ticker := time.NewTicker(expiryInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			e.checkFreeSpace()
			e.report("delete expired data", e.deleteExpired(maxRecordsPerInterval))
		case <-ctx.Done():
			return
		}
	}
}

// checkFreeSpace keeps the previous answer if the file system gives none.
func (e *engine) checkFreeSpace() {
	if usage, err := e.options.FS.GetDiskUsage(e.directory); err == nil {
		e.progress.storageFull.Store(usage.AvailBytes < min(usage.TotalBytes/10, maxReservedBytes))
	}
}

func (e *engine) deleteExpired(recordLimit int) error {
	if e.progress.getError() != nil {
		return nil
	}
	durable := e.progress.durable.Load()
	if x := &e.expirer; x.feedStart < durable.feedStart {
		if err := e.db.DeleteRange(makeFeedKey(x.feedStart), makeFeedKey(durable.feedStart), pebble.NoSync); err != nil {
			return err
		}
		x.feedStart = durable.feedStart
	}
	return e.deleteRecords(makeRecordKey(getFirstLiveLocation(durable.clockUS)), recordLimit)
}

// deleteRecords deletes about recordLimit records from the blocks before end.
// Index keys go first, so that no reader or restart finds one without its block.
func (e *engine) deleteRecords(end []byte, recordLimit int) (err error) {
	start := e.expirer.recordsEnd
	if start == nil {
		start = makeRecordKey(location{})
	}
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	batch := e.db.NewBatch()
	defer func() { err = errors.Join(err, iterator.Close(), batch.Close()) }()
	recordCount := 0
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if recordCount >= recordLimit {
			end = bytes.Clone(iterator.Key())
			break
		}
		deletedCount, err := deleteIndexKeys(batch, iterator)
		if err != nil {
			return err
		}
		recordCount += deletedCount
	}
	if err := iterator.Error(); err != nil {
		return err
	}
	e.expirer.recordsEnd = end
	if recordCount == 0 {
		return nil
	}
	if err := batch.DeleteRange(start, end, nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// deleteIndexKeys adds the index keys of the block at iterator to batch, which
// it commits when full, and returns their number.
func deleteIndexKeys(batch *pebble.Batch, iterator *pebble.Iterator) (int, error) {
	records, err := readRecordBlock(iterator)
	if err != nil {
		return 0, err
	}
	block := parseLocation(iterator.Key())
	key := make([]byte, 0, indexKeySize)
	for _, stored := range records {
		if err := batch.Delete(appendIndexKey(key, stored.Digest, block), nil); err != nil {
			return 0, err
		}
	}
	if batch.Count() >= maxDeletesPerBatch {
		err = batch.Commit(pebble.NoSync)
		batch.Reset()
	}
	return len(records), err
}
