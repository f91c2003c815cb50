package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/prefetch"
)

// writerPause lets entries accumulate, which makes system calls and wake-ups rare.
const writerPause = 16 * time.Millisecond

// maxBatchBytes bounds how long the writer groups queued tasks before readers
// see them. Pebble reuses the buffers of batches up to 1 MiB.
const maxBatchBytes = 768 << 10

// stateBytesPerInterval lengthens the persist interval for a large state file,
// so that a backlog of large payloads is not rewritten every few seconds.
const stateBytesPerInterval = 128 << 20

const maxPersistAdvance = 0.25

// minEarlyPersistBytes is the least log for which a nearly full disk persists before PersistInterval.
const minEarlyPersistBytes = 16 << 20

// writer is the data of the writer goroutine.
type writer struct {
	state   *state
	entry   decodedEntry
	output  output
	encoder *encoder
	batch   *pebble.Batch
	// replayEndIndex is the last entry that Pebble had when it was opened.
	replayEndIndex uint64
	// retriedContents are those since the last capture.
	retriedContents []retriedContent
	// prefetched is the buffer of prefetchRequests.
	prefetched []*request
	// capturedClockUS and uncapturedBytes describe the last capture for the persister.
	capturedClockUS int64
	uncapturedBytes int64
	// persistAdvance is the random share by which the next persist comes early.
	// Members that persisted together would all be slow together, which no quorum hides.
	persistAdvance float64
}

// runWriter pauses whenever it has emptied the queue, unless a caller waits for it.
func (e *engine) runWriter() {
	defer close(e.persistRequests)
	var resumeAt time.Time
	for work := range e.tasks {
		if pause := time.Until(resumeAt); pause > 0 {
			select {
			case <-time.After(pause):
			case <-e.progress.urgentSignals:
			}
		}
		isLast := len(e.tasks) == 0
		e.runTask(work, isLast)
		e.queueBytes.Release(work.getQueueWeight())
		resumeAt = time.Time{}
		if isLast {
			resumeAt = time.Now().Add(writerPause)
		}
	}
}

func (e *engine) runTask(work task, isLast bool) {
	w := &e.writer
	for _, c := range work.changes {
		if e.progress.getError() == nil {
			e.report("store an entry", e.storeEntry(c))
		}
	}
	w.uncapturedBytes += work.byteCount
	if e.isReclaimDue() {
		e.commitBatch()
		e.reclaimUndoRecords()
	}
	isPersistDue := work.afterFlush != nil || e.isPersistDue()
	if isLast || isPersistDue || work.inspect != nil || w.batch.Len()+e.records.CountPendingBytes() >= maxBatchBytes {
		e.commitBatch()
	}
	if work.inspect != nil {
		work.inspect(w.state)
	}
	if isPersistDue {
		e.captureState(work.afterFlush)
	}
}

// captureState follows commitBatch. afterFlush is described in persistRequest.
func (e *engine) captureState(afterFlush func(error)) {
	w := &e.writer
	w.capturedClockUS, w.uncapturedBytes = w.state.clockUS, 0
	e.drawPersistAdvance()
	w.state.unfinished.detachOldRequests()
	generation := e.records.Seal(wire.FromMicroseconds(w.state.clockUS), afterFlush != nil)
	e.startPersist(persistRequest{
		state: w.state.capture(), unfinishedBytes: w.state.unfinishedBytes, generation: generation, retriedContents: w.retriedContents, afterFlush: afterFlush,
	})
	w.retriedContents = nil
}

func (e *engine) storeEntry(c change) error {
	w := &e.writer
	prefetch.Bytes(c.data)
	if err := w.entry.decode(c.data); err != nil {
		return fmt.Errorf("decode log entry %d: %w", c.position.index, err)
	}
	w.prefetchRequests()
	w.state.apply(c.position, &w.entry, &w.output)
	var err error
	if c.position.index <= w.replayEndIndex {
		err = e.replayOutputs(c)
	} else {
		err = e.encodeOutputs(w.batch, c)
	}
	if err == nil {
		w.retriedContents, err = appendRetriedContents(w.retriedContents, &w.output)
	}
	return errors.Join(err, w.encoder.encodeRecords(e.records, &w.output, c.position.clockUS), e.queues.storeChanges(e.db, w.batch, c.position.index, &w.entry))
}

// encodeOutputs adds to batch all of the entry's writes to Pebble, except those of the queues. It precedes encodeRecords.
func (e *engine) encodeOutputs(batch *pebble.Batch, c change) error {
	w := &e.writer
	return errors.Join(
		encodeFailures(batch, &w.output, c.position.chain, c.position.clockUS),
		w.encoder.encodeEffects(batch, &w.output),
		w.encoder.encodeOutcomes(batch, w.output.outcomes, c.position.clockUS),
		w.encoder.encodeHistory(batch, c.position.index, w.entry.raw.History),
	)
}

func (e *engine) commitBatch() {
	w := &e.writer
	defer w.batch.Reset()
	if e.progress.getError() != nil || w.state.index == e.progress.stored.Load().index {
		return
	}
	err := errors.Join(e.records.Commit(), w.batch.Set(makeProgressKey(), binary.BigEndian.AppendUint64(nil, max(w.state.index, w.replayEndIndex)), nil))
	if err == nil {
		e.unflushedBytes.Add(int64(w.batch.Len()))
		err = w.batch.Commit(pebble.NoSync)
	}
	if err != nil {
		e.report("write a batch", err)
		return
	}
	e.queues.lowerHeads()
	e.progress.publishStored(w.state.getView())
}

func (e *engine) drawPersistAdvance() {
	if !e.options.Synchronous {
		e.writer.persistAdvance = rand.Float64() * maxPersistAdvance
	}
}

func (e *engine) isPersistDue() bool {
	w := &e.writer
	if w.uncapturedBytes == 0 || e.persistCount.Load() > 0 {
		return false
	}
	if overheadBytes := e.postponedOverheadBytes.Load(); overheadBytes > 0 && e.hasRoomToPersist(int64(w.state.unfinishedBytes)+overheadBytes) {
		return true
	}
	if space := e.progress.diskSpace.Load(); space != nil && w.uncapturedBytes > space.FreeBytes && w.uncapturedBytes >= minEarlyPersistBytes {
		return true // a persist lets the log shrink
	}
	scale := float64(1+e.stateFileBytes.Load()/stateBytesPerInterval) * (1 - w.persistAdvance)
	return float64(w.uncapturedBytes) >= scale*float64(e.options.PersistBytes) ||
		float64(w.state.clockUS-w.capturedClockUS) >= scale*float64(e.options.PersistInterval.Microseconds())
}
