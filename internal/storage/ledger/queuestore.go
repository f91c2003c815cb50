package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

// This file writes the queues of background requests to Pebble.
//
// Pebble can be ahead of the state file, and stays so in a restored copy. So each entry that changes a queue
// also writes the batch that undoes it; see replay.go.

// queueStore is the engine's data about the queues.
type queueStore struct {
	// lastUndoIndex is that of the last entry with an undo record. deletedUndoIndex belongs to the persister.
	lastUndoIndex    atomic.Uint64
	deletedUndoIndex uint64
	// aheadIndex is 0, or that of the last undo record, which an earlier process wrote and the writer has not reached.
	aheadIndex atomic.Uint64
	// These belong to the writer: by stream, the lowest key that the open batch adds, and all of its digests.
	addedKeys    map[string][]byte
	addedDigests []slot.Digest
	// unreclaimedBytes belongs to the writer too. It is the size of the starts since the last reclaimUndoRecords.
	unreclaimedBytes int64
	// filter is nil until the merger has built one, and nextFilter unless it is building one.
	filter, nextFilter atomic.Pointer[digestFilter]
	// mutex guards the remaining fields, which are indexed by stream.
	mutex sync.Mutex
	// heads has keys below which the queue is empty. They spare a read the tombstones of the started requests.
	heads map[string][]byte
	// started has the queues whose started requests may still be in Pebble's files.
	started map[string]startedRange
}

func (q *queueStore) init(db *pebble.DB, saved *wire.LedgerState) error {
	q.addedKeys, q.heads, q.started = map[string][]byte{}, map[string][]byte{}, map[string]startedRange{}
	for _, stream := range saved.Chain.GetStreams() {
		if stream.IsBackground() {
			q.started[stream.Name] = startedRange{}
			q.lastUndoIndex.Store(saved.Index) // deleted records may still be in the files
		}
	}
	return scanPrefix(db, lastHeadPrefix, func(key, value []byte) bool {
		q.markStarted(string(key[1:]), startedRange{lastHeadKey: bytes.Clone(value)})
		return true
	})
}

func makeQueuePrefix(stream string) []byte {
	return append(append(append(make([]byte, 0, len(stream)+26), queuePrefix), stream...), 0)
}

// makeQueueEnd returns a key above those of the queue of stream.
func makeQueueEnd(stream string) []byte { return append(makeQueuePrefix(stream), 0xff) }

func makeQueueKey(accept *wire.Accept) []byte {
	key := binary.BigEndian.AppendUint64(makeQueuePrefix(accept.Request.Stream), uint64(max(accept.QueueClockUs, 0)))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, accept.Id.Term), accept.Id.Sequence)
}

func makeDigestKey(digest slot.Digest) []byte { return append([]byte{digestPrefix}, digest[:]...) }

func makeLastHeadKey(stream string) []byte { return append([]byte{lastHeadPrefix}, stream...) }

func makeUndoKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{undoPrefix}, index)
}

// writeQueueChange adds accept to its queue in adding, and deletes it in deleting. It returns its key.
func writeQueueChange(adding, deleting *pebble.Batch, accept *decodedAccept) ([]byte, error) {
	key, digestKey := makeQueueKey(accept.message), makeDigestKey(slot.Hash(accept.message.Request.Stream, accept.message.Request.Key))
	return key, errors.Join(
		adding.Set(key, accept.data, nil), adding.Set(digestKey, key, nil),
		deleting.DeleteSized(key, uint32(len(accept.data)), nil), deleting.DeleteSized(digestKey, uint32(len(key)), nil),
	)
}

// storeChanges adds to batch what the entry at index does to the queues.
func (q *queueStore) storeChanges(db *pebble.DB, batch *pebble.Batch, index uint64, entry *decodedEntry) error {
	if q.aheadIndex.Load() != 0 {
		return q.replayChanges(db, batch, index, entry)
	}
	_, err := q.encodeChanges(batch, index, entry)
	return err
}

// encodeChanges returns the entry's undo record, or nil if it changes no queue.
func (q *queueStore) encodeChanges(batch *pebble.Batch, index uint64, entry *decodedEntry) (undoRecord []byte, _ error) {
	if len(entry.queued)+len(entry.started) == 0 {
		return nil, nil
	}
	var undoQueued, undo pebble.Batch
	for position := range entry.queued {
		key, err := writeQueueChange(batch, &undoQueued, &entry.queued[position])
		if err != nil {
			return nil, err
		}
		stream := entry.queued[position].message.Request.Stream
		q.addedDigests = append(q.addedDigests, slot.Hash(stream, entry.queued[position].message.Request.Key))
		if lowest, isSet := q.addedKeys[stream]; !isSet || bytes.Compare(key, lowest) < 0 {
			q.addedKeys[stream] = key
		}
	}
	if err := q.encodeStarts(batch, &undo, index, entry); err != nil {
		return nil, err
	}
	q.lastUndoIndex.Store(index)
	// A request may have been queued and started by this entry, so the starts are undone first.
	if err := undo.Apply(&undoQueued, nil); err != nil {
		return nil, err
	}
	return undo.Repr(), batch.Set(makeUndoKey(index), undo.Repr(), nil)
}

func (q *queueStore) encodeStarts(batch, undo *pebble.Batch, index uint64, entry *decodedEntry) error {
	if len(entry.started) == 0 {
		return nil
	}
	isCancelled, err := listCancelled(entry)
	lastHeadKeys := map[string][]byte{}
	for position := 0; position < len(entry.started) && err == nil; position++ {
		accept := &entry.started[position]
		added := startedRange{lastIndex: index, sizeBytes: int64(len(accept.data))}
		added.lastKey, err = writeQueueChange(undo, batch, accept)
		if id := accept.message.Id; !isCancelled[[2]uint64{id.Term, id.Sequence}] {
			added.lastHeadKey = added.lastKey
		}
		q.unreclaimedBytes += added.sizeBytes
		stream := accept.message.Request.Stream
		lastHeadKeys[stream] = q.markStarted(stream, added).lastHeadKey
	}
	for stream, key := range lastHeadKeys {
		err = errors.Join(err, batch.Set(makeLastHeadKey(stream), key, nil))
	}
	return err
}

// listCancelled returns the term and sequence of each request that entry ends as cancelled.
func listCancelled(entry *decodedEntry) (map[[2]uint64]bool, error) {
	isCancelled := map[[2]uint64]bool{}
	for position := range entry.completions {
		completion := &entry.completions[position]
		if !isFailure(&completion.message) {
			continue
		}
		var outcome wire.PackedOutcome
		if err := outcome.UnmarshalVTUnsafe(completion.message.Outcome); err != nil {
			return nil, err
		}
		isCancelled[[2]uint64{completion.id.Term, completion.id.Sequence}] = outcome.Error.GetCode() == pb.CodeCancelled
	}
	return isCancelled, nil
}

// lowerHeads follows the commit of a batch, and also updates the filters.
func (q *queueStore) lowerHeads() {
	if len(q.addedKeys) == 0 {
		return
	}
	q.filterDigests(q.addedDigests)
	q.addedDigests = q.addedDigests[:0]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for stream, key := range q.addedKeys {
		if bytes.Compare(key, q.heads[stream]) < 0 {
			q.heads[strings.Clone(stream)] = key
		}
	}
	clear(q.addedKeys)
}

// seekHead returns an iterator over the queue of stream, at its first request if it has one, and a key below which the queue is empty.
func (q *queueStore) seekHead(db *pebble.DB, stream string) (_ *pebble.Iterator, head []byte, _ error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	head = makeQueueEnd(stream)
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: makeQueuePrefix(stream), UpperBound: head})
	if err != nil {
		return nil, nil, err
	}
	if iterator.SeekGE(q.heads[stream]) {
		head = bytes.Clone(iterator.Key())
	} else if iterator.Error() != nil {
		return nil, nil, iterator.Close()
	}
	q.heads[stream] = head
	return iterator, head, nil
}

// deleteUndoRecords follows a durable state file at index.
func (q *queueStore) deleteUndoRecords(db *pebble.DB, index uint64) error {
	if q.lastUndoIndex.Load() <= q.deletedUndoIndex {
		return nil
	}
	q.deletedUndoIndex = index
	return db.DeleteRange(makeUndoKey(0), makeUndoKey(index+1), pebble.NoSync)
}
