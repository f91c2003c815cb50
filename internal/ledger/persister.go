package ledger

import (
	"context"

	"example.com/vireo/internal/wire"
)

func (e *engine) startPersist(captured *wire.LedgerState) {
	if e.options.Synchronous {
		e.persist(captured)
		return
	}
	e.isPersisting.Store(true)
	e.captures <- captured
}

func (e *engine) runPersister(ctx context.Context) {
	for {
		select {
		case captured := <-e.captures:
			e.persist(captured)
			e.isPersisting.Store(false)
		case <-ctx.Done():
			return
		}
	}
}

// persist makes captured durable. The writer has committed every batch up to it.
func (e *engine) persist(captured *wire.LedgerState) {
	e.report("persist the state", e.replaceStateFile(captured))
	if e.options.Synchronous {
		e.report("delete expired data", e.deleteExpired(unlimitedRecords))
		e.checkFreeSpace()
	}
}

func (e *engine) replaceStateFile(captured *wire.LedgerState) error {
	if e.progress.getError() != nil {
		return nil
	}
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return err
	}
	content, err := encodeState(captured)
	if err != nil {
		return err
	}
	// Pebble retries a failed flush for ever, so the wait must end on failure too.
	select {
	case <-flushed:
	case <-e.progress.failure.Done():
		return nil
	}
	e.stateFileMutex.Lock()
	defer e.stateFileMutex.Unlock()
	// Ledger.Flush can overtake the persister goroutine.
	if captured.Index <= e.progress.durable.Load().index {
		return nil
	}
	if err := writeStateFile(e.options.FS, e.directory, content); err != nil {
		return err
	}
	e.stateFileBytes.Store(int64(len(content)))
	e.progress.durable.Store(&view{index: captured.Index, term: captured.Term, clockUS: captured.ClockUs, feedStart: captured.FeedStart})
	return nil
}
