package ledger

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
)

// Deleted payloads are compacted away at once if they take 1/urgentErasureDivisor of the available disk space.
const urgentErasureDivisor = 8

func (e *engine) isErasureUrgent(deletedBytes int64) bool {
	return deletedBytes > max(e.progress.diskSpace.Load().GetFreeBytes()/urgentErasureDivisor, 0)
}

// startedRange describes requests that have left one queue.
type startedRange struct {
	// lastHeadKey is lastKey without the cancelled requests. Any request that waits before it was queued after that start.
	lastKey, lastHeadKey []byte
	// lastIndex is that of the last entry that started one.
	lastIndex uint64
	sizeBytes int64
}

func selectLaterKey(first, second []byte) []byte {
	return slices.MaxFunc([][]byte{first, second}, bytes.Compare)
}

// markStarted returns the union of added and the earlier range.
func (q *queueStore) markStarted(stream string, added startedRange) startedRange {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previous := q.started[stream]
	union := startedRange{
		lastKey: selectLaterKey(previous.lastKey, added.lastKey), lastHeadKey: selectLaterKey(previous.lastHeadKey, added.lastHeadKey),
		lastIndex: max(previous.lastIndex, added.lastIndex), sizeBytes: previous.sizeBytes + added.sizeBytes,
	}
	q.started[strings.Clone(stream)] = union // stream may alias an entry
	return union
}

// queueEraser removes the payloads of started requests from Pebble's files. It belongs to the merger.
type queueEraser struct {
	erasedAt time.Time
	// undoIndex is the last entry whose undo record has left the files.
	undoIndex uint64
}

// eraseStarted compacts each queue up to its head and its lastHeadKey, once per feedErasureInterval. Only if the disk needs the space does it
// rewrite the waiting requests before a cancelled one. Only a failure of Pebble may end dbFailure.
func (r *queueEraser) eraseStarted(dbFailure context.Context, e *engine) error {
	q := &e.queues
	q.mutex.Lock()
	started := maps.Clone(q.started)
	q.mutex.Unlock()
	var startedBytes int64
	for _, removed := range started {
		startedBytes += removed.sizeBytes
	}
	isUrgent := e.isErasureUrgent(startedBytes)
	if !isUrgent && time.Since(r.erasedAt) < feedErasureInterval {
		return nil
	}
	r.erasedAt = time.Now()
	var err error
	if durableIndex := e.progress.durable.Load().index; q.lastUndoIndex.Load() > r.undoIndex {
		if err = e.db.Compact(dbFailure, makeUndoKey(0), makeUndoKey(durableIndex+1), false); err == nil {
			r.undoIndex = durableIndex
		}
	}
	for stream := range started {
		if err == nil {
			err = q.eraseRange(dbFailure, e, stream, isUrgent)
		}
	}
	if errors.Is(err, errCompactionPostponed) {
		return nil
	}
	return err
}

// eraseRange returns to started what it does not erase.
func (q *queueStore) eraseRange(dbFailure context.Context, e *engine, stream string, isUrgent bool) error {
	q.mutex.Lock()
	removed := q.started[stream]
	delete(q.started, stream)
	q.mutex.Unlock()
	// The writer marks a request before it commits the deletion.
	if err := e.progress.waitUntil(dbFailure, func(stored *view) bool { return stored.index >= removed.lastIndex }); err != nil {
		return err
	}
	iterator, end, err := q.seekHead(e.db, stream)
	if err != nil {
		return err
	}
	lastKey := removed.lastHeadKey
	if isUrgent {
		lastKey = selectLaterKey(lastKey, removed.lastKey)
	}
	end = selectLaterKey(end, append(bytes.Clone(lastKey), 0))
	if err = errors.Join(iterator.Close(), e.db.Compact(dbFailure, makeQueuePrefix(stream), end, false)); err == nil {
		removed.lastHeadKey = nil
	}
	if err != nil || bytes.Compare(removed.lastKey, end) >= 0 {
		q.markStarted(stream, removed)
	}
	return err
}
