package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	groupInterval = 4 * time.Millisecond
	maxGroupBytes = 8 << 20
	// parallelDecodeBytes is more than arrives in groupInterval at peak traffic.
	parallelDecodeBytes = 2 << 20
	decoderCount        = 2
)

// maxBatchBytes bounds how long the writer groups queued tasks before readers
// see them. Pebble reuses the buffers of batches up to 1 MiB.
const maxBatchBytes = 768 << 10

// stateBytesPerInterval lengthens the persist interval for a large state file,
// so that a backlog of large payloads is not rewritten every few seconds.
const stateBytesPerInterval = 128 << 20

// writer is the data of the writer goroutine.
type writer struct {
	state   *state
	output  output
	encoder *encoder
	batch   *pebble.Batch
	// capturedClockUS and uncapturedBytes describe the last capture for the persister.
	capturedClockUS int64
	uncapturedBytes int64
}

// runWriter takes the queue in groups. The pause between them makes system calls
// and wake-ups rare, and only a task that a caller waits for cuts it short.
func (e *engine) runWriter() {
	defer close(e.persistRequests)
	pause := time.NewTimer(groupInterval)
	defer pause.Stop()
	var group []task
	for first := range e.tasks {
		group = append(group, first)
		byteCount := first.byteCount
		for len(e.tasks) > 0 && byteCount < maxGroupBytes {
			group = append(group, <-e.tasks)
			byteCount += group[len(group)-1].byteCount
		}
		e.runGroup(group, byteCount)
		for _, work := range group {
			e.queueBytes.Release(work.getQueueWeight())
		}
		if group = slices.Delete(group, 0, len(group)); byteCount < parallelDecodeBytes {
			pause.Reset(groupInterval)
			select {
			case <-pause.C:
			case <-e.urgentSignals:
			}
		}
	}
}

// runGroup decodes a backlog on several goroutines, ahead of the writer.
func (e *engine) runGroup(group []task, byteCount int64) {
	var changes []*change
	for _, work := range group {
		for index := range work.changes {
			changes = append(changes, &work.changes[index])
		}
	}
	if byteCount >= parallelDecodeBytes {
		var decoders sync.WaitGroup
		defer decoders.Wait()
		for first := range decoderCount {
			decoders.Go(func() {
				for index := first; index < len(changes); index += decoderCount {
					changes[index].decode()
				}
			})
		}
	}
	for index, work := range group {
		e.runTask(work, index == len(group)-1)
	}
}

func (e *engine) runTask(work task, isLast bool) {
	w := &e.writer
	for index := range work.changes {
		if e.progress.getError() == nil {
			e.report("store an entry", e.storeEntry(&work.changes[index]))
		}
	}
	w.uncapturedBytes += work.byteCount
	isPersistDue := work.flushed != nil || e.isPersistDue()
	if isLast || isPersistDue || work.captured != nil || w.batch.Len()+e.records.CountPendingBytes() >= maxBatchBytes {
		e.commitBatch()
	}
	if work.captured != nil {
		work.captured <- w.state.capture()
	}
	if isPersistDue {
		w.capturedClockUS, w.uncapturedBytes = w.state.clockUS, 0
		e.report("copy old requests", w.state.unfinished.detachOldRequests())
		e.startPersist(persistRequest{state: w.state.capture(), generation: e.records.Seal(toDuration(w.state.clockUS)), done: work.flushed})
	}
}

func (e *engine) storeEntry(c *change) error {
	if c.decode(); c.err != nil {
		return fmt.Errorf("decode log entry %d: %w", c.position.index, c.err)
	}
	w, entry := &e.writer, c.entry
	w.state.apply(c.position, entry, &w.output)
	return errors.Join(
		w.encoder.encodeRecords(e.records, &w.output, c.position.clockUS),
		w.encoder.encodeEffects(w.batch, &w.output),
		w.encoder.encodeHistory(w.batch, c.position.index, entry.History),
	)
}

func (e *engine) commitBatch() {
	w := &e.writer
	defer w.batch.Reset()
	if e.progress.getError() != nil || w.state.index == e.progress.stored.Load().index {
		return
	}
	err := errors.Join(e.records.Commit(), w.batch.Set(makeProgressKey(), binary.BigEndian.AppendUint64(nil, w.state.index), nil))
	if err == nil {
		err = w.batch.Commit(pebble.NoSync)
	}
	if err != nil {
		e.report("write a batch", err)
		return
	}
	e.progress.publishStored(w.state.getView())
}

func (e *engine) isPersistDue() bool {
	w := &e.writer
	if w.uncapturedBytes == 0 || e.persistCount.Load() > 0 {
		return false
	}
	scale := 1 + e.stateFileBytes.Load()/stateBytesPerInterval
	return w.uncapturedBytes >= scale*e.options.PersistBytes ||
		w.state.clockUS-w.capturedClockUS >= scale*e.options.PersistInterval.Microseconds()
}
