package ledger

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/recordstore"
)

// persistRequest is a state whose writes the writer has committed.
type persistRequest struct {
	state           *wire.LedgerState
	unfinishedBytes int
	generation      *recordstore.Generation
	retriedContents []retriedContent
	// afterFlush, if not nil, takes nil once the state is durable, or else ErrNoDiskSpace or the ledger's failure.
	afterFlush func(error)
}

func (e *engine) startPersist(request persistRequest) {
	e.persistCount.Add(1)
	if !e.options.Synchronous {
		e.persistRequests <- request
		return
	}
	e.persist(request)
	e.report("merge the index", e.records.Merge(e.progress.failure))
	e.checkFreeSpace()
}

func (e *engine) runPersister() {
	ticker := time.NewTicker(spaceCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case request, isOpen := <-e.persistRequests:
			if !isOpen {
				return
			}
			e.persist(request)
			sendSignal(e.mergeSignals)
		case <-ticker.C:
			e.measureDiskSpace()
		}
	}
}

// runMerger is a goroutine of its own because a large merge takes minutes. dbFailure ends when Pebble reports an error.
func (e *engine) runMerger(ctx, dbFailure context.Context) {
	eraser := feedEraser{engine: e, dbFailure: dbFailure, erased: map[string]offsetRanges{}}
	failures := failureEraser{isCompacted: map[string]bool{}}
	var queues queueEraser
	var retried retriedEraser
	for {
		select {
		case <-e.mergeSignals:
			err := errors.Join(e.updateFilter(ctx), e.records.Merge(ctx))
			if err == nil {
				err = eraser.eraseDeletedRecords(ctx)
			}
			if err == nil {
				err = failures.eraseExpired(dbFailure, e)
			}
			if err == nil {
				err = queues.eraseStarted(dbFailure, e)
			}
			if err == nil {
				err = retried.eraseDeleted(dbFailure, e)
			}
			if ctx.Err() == nil {
				e.report("merge the index and compact the feed", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (e *engine) persist(request persistRequest) {
	err := e.writeState(request)
	if !errors.Is(err, ErrNoDiskSpace) {
		e.report("persist the state", err)
	}
	e.listing.isCurrent = false
	e.measureDiskSpace()
	e.persistCount.Add(-1)
	if request.afterFlush != nil {
		request.afterFlush(cmp.Or(e.progress.getError(), err))
	}
}

func (e *engine) writeState(request persistRequest) error {
	if err := e.progress.getError(); err != nil {
		return errors.Join(err, request.generation.Discard())
	}
	state := request.state
	e.retriedContents = append(e.retriedContents, request.retriedContents...)
	manifest, obsoleteNames, err := e.records.Persist(request.generation)
	if err != nil {
		return err
	}
	state.Records = manifest
	e.manifest.Store(manifest)
	stateBytes := int64(stateHeaderSize + state.SizeVT())
	if err := e.replaceStateFile(state, stateBytes); errors.Is(err, ErrNoDiskSpace) {
		e.postponedOverheadBytes.Store(stateBytes - int64(request.unfinishedBytes))
		return cmp.Or(e.removeExpiredRecords(obsoleteNames, state.ClockUs), err)
	} else if err != nil {
		return err
	}
	e.postponedOverheadBytes.Store(0)
	e.stateFileBytes.Store(stateBytes)
	e.progress.durable.Store(&view{index: state.Index, term: state.Term})
	return errors.Join(
		e.expiryMarkers.removeAll(), e.records.RemoveObsolete(obsoleteNames), e.deleteRemovedRecords(state),
		e.queues.deleteUndoRecords(e.db, state.Index), e.deleteRetriedContents(),
	)
}

// replaceStateFile keeps the previous file if it returns ErrNoDiskSpace.
func (e *engine) replaceStateFile(state *wire.LedgerState, stateBytes int64) error {
	if !e.hasRoomToPersist(stateBytes) {
		return ErrNoDiskSpace
	}
	if err := e.flushDB(); err != nil {
		return err
	}
	content, err := encodeState(state)
	if err != nil {
		return err
	}
	return writeStateFile(e.options.FS, e.directory, content)
}

// removeExpiredRecords frees space without a new state file, which may need that space.
func (e *engine) removeExpiredRecords(obsoleteNames []string, clockUS int64) error {
	if len(obsoleteNames) == 0 {
		return nil
	}
	if err := e.expiryMarkers.write(e.progress.durable.Load().index, clockUS); err != nil {
		return err
	}
	return e.records.RemoveExpired(obsoleteNames)
}

// flushDB ends with the ledger's failure too, because Pebble retries a failed
// flush for ever.
func (e *engine) flushDB() error {
	if err := e.progress.getError(); err != nil {
		return err
	}
	defer e.unflushedBytes.Add(-e.unflushedBytes.Load())
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-e.progress.failure.Done():
	}
	return e.progress.getError()
}
