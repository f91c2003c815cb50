package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.com/vireo/internal/protocol/slot"
)

// Pebble can be ahead of the state file. A second copy of a value takes disk space until a compaction, and no leader
// has claimed that space, so a replay writes only what Pebble lacks.
//
// After a restore or a forced recovery the log continues with other entries. The queues are then rolled back by their
// undo records: at the first entry that changes them differently, or at a read that comes before it.

// findReplayEnd follows pebble.Open. stateIndex is that of the state file.
func (e *engine) findReplayEnd(stateIndex uint64) (err error) {
	if e.writer.replayEndIndex, err = readProgress(e.db); err != nil {
		return err
	}
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{undoPrefix}, UpperBound: []byte{undoPrefix + 1}})
	if err != nil {
		return err
	}
	if iterator.Last() {
		index := binary.BigEndian.Uint64(iterator.Key()[1:])
		e.queues.lastUndoIndex.Store(index)
		if index > stateIndex {
			e.queues.aheadIndex.Store(index)
		}
	}
	return iterator.Close()
}

// replayOutputs is encodeOutputs for an entry that Pebble may have.
func (e *engine) replayOutputs(c change) error {
	var batch pebble.Batch
	if err := e.encodeOutputs(&batch, c); err != nil {
		return err
	}
	for reader := batch.Reader(); ; {
		kind, key, value, hasNext, err := reader.Next()
		if err != nil || !hasNext {
			return err
		}
		if kind != pebble.InternalKeyKindSet {
			continue
		}
		if isStored, err := hasValue(e.db, key, value); err != nil || !isStored {
			return errors.Join(err, e.writer.batch.Apply(&batch, nil))
		}
	}
}

// hasValue takes a nil expected for an absent key.
func hasValue(db *pebble.DB, key, expected []byte) (bool, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return expected == nil, nil
	} else if err != nil {
		return false, err
	}
	return expected != nil && bytes.Equal(value, expected), closer.Close()
}

// replayChanges is encodeChanges for an entry up to aheadIndex.
func (q *queueStore) replayChanges(db *pebble.DB, batch *pebble.Batch, index uint64, entry *decodedEntry) error {
	var changes pebble.Batch
	undo, err := q.encodeChanges(&changes, index, entry)
	if err != nil {
		return err
	}
	isStored, err := hasValue(db, makeUndoKey(index), undo)
	if err != nil || isStored {
		q.aheadIndex.CompareAndSwap(index, 0)
		return err
	}
	return errors.Join(q.rollBack(db, index-1), batch.Apply(&changes, nil))
}

// readQueues is read for a function that reads the queues.
func (l *Ledger) readQueues(function func(*engine) error) error {
	return l.read(func(e *engine) error {
		if e.queues.aheadIndex.Load() != 0 {
			e.inspectState(func(s *state) { e.report("read the queues", e.queues.rollBack(e.db, s.index)) })
			if err := e.progress.getError(); err != nil {
				return err
			}
		}
		return function(e)
	})
}

// rollBack returns the queues to the entry at index. It belongs to the writer. Each step removes its own record, so a crash may interrupt it.
func (q *queueStore) rollBack(db *pebble.DB, index uint64) error {
	if q.aheadIndex.Load() == 0 {
		return nil
	}
	err := visitUndoBatches(db, index, func(key []byte, undo *pebble.Batch) error {
		digests, err := listAddedDigests(undo)
		if err := errors.Join(err, undo.Delete(key, nil)); err != nil {
			return err
		}
		err = undo.Commit(pebble.NoSync)
		q.filterDigests(digests)
		return err
	})
	if err != nil {
		return fmt.Errorf("roll the queues back to log index %d: %w", index, err)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	clear(q.heads)
	q.aheadIndex.Store(0)
	return nil
}

func listAddedDigests(batch *pebble.Batch) (digests []slot.Digest, _ error) {
	for reader := batch.Reader(); ; {
		kind, key, _, hasNext, err := reader.Next()
		if err != nil || !hasNext {
			return digests, err
		}
		if kind == pebble.InternalKeyKindSet && key[0] == digestPrefix {
			digests = append(digests, slot.Digest(key[1:]))
		}
	}
}

// visitUndoBatches passes the undo records of the entries after index, from the last.
func visitUndoBatches(db *pebble.DB, index uint64, visit func(key []byte, undo *pebble.Batch) error) error {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: makeUndoKey(index + 1), UpperBound: []byte{undoPrefix + 1}})
	if err != nil {
		return err
	}
	for iterator.Last(); iterator.Valid() && err == nil; iterator.Prev() {
		undo := db.NewBatch()
		value, readError := iterator.ValueAndErr()
		if err = errors.Join(readError, undo.SetRepr(bytes.Clone(value))); err == nil {
			err = visit(iterator.Key(), undo)
		}
		err = errors.Join(err, undo.Close())
	}
	return errors.Join(err, iterator.Close())
}
