package ledger

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Started requests are compacted away at once if they take 1/urgentErasureDivisor of the available disk space.
const urgentErasureDivisor = 8

// startedRange describes requests that have left one queue.
type startedRange struct {
	lastKey   []byte
	sizeBytes int64
}

func (q *queueStore) markStarted(stream string, added startedRange) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previous := q.started[stream]
	if added.sizeBytes += previous.sizeBytes; bytes.Compare(previous.lastKey, added.lastKey) > 0 {
		added.lastKey = previous.lastKey
	}
	q.started[strings.Clone(stream)] = added // stream may alias an entry
}

// queueEraser removes the payloads of started requests from Pebble's files. It belongs to the merger.
type queueEraser struct {
	erasedAt time.Time
	// undoIndex is the last entry whose undo record has left the files.
	undoIndex uint64
}

// eraseStarted compacts the heads of the queues once per feedErasureInterval. Only if the disk needs the space does it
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
	isUrgent := startedBytes > 0 && startedBytes > e.progress.diskSpace.Load().GetFreeBytes()/urgentErasureDivisor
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
	for stream, removed := range started {
		if err == nil {
			err = q.eraseRange(dbFailure, e.db, stream, removed, isUrgent)
		}
	}
	if errors.Is(err, errCompactionPostponed) {
		return nil
	}
	return err
}

func (q *queueStore) eraseRange(dbFailure context.Context, db *pebble.DB, stream string, removed startedRange, isUrgent bool) error {
	iterator, end, err := q.seekHead(db, stream)
	if err != nil {
		return err
	}
	isComplete := bytes.Compare(removed.lastKey, end) < 0
	if isUrgent && !isComplete {
		end, isComplete = append(bytes.Clone(removed.lastKey), 0), true
	}
	if err := errors.Join(iterator.Close(), db.Compact(dbFailure, makeQueuePrefix(stream), end, false)); err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch current := q.started[stream]; {
	case !isComplete:
	case current.sizeBytes == removed.sizeBytes:
		delete(q.started, stream)
	default:
		q.started[stream] = startedRange{lastKey: current.lastKey, sizeBytes: current.sizeBytes - removed.sizeBytes}
	}
	return nil
}
