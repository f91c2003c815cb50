package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/recordstore"
)

// A leader's queue holds about two seconds of peak traffic, because its replies
// wait while Apply blocks. Any other node's is short, so that Raft sees its backlog
// and neither promotes it nor leaves it the leadership before it can serve.
const (
	maxQueuedTasks = 16384
	maxQueuedBytes = 384 << 20
	// followerWeight is how many times a byte counts on a node that does not lead.
	followerWeight = 32
	// entryOverheadBytes makes entries without data count against byte limits.
	entryOverheadBytes = 64
)

// change is an entry and the position after it.
type change struct {
	position position
	data     []byte
}

// task is one element of the writer's queue.
type task struct {
	changes   []change
	byteCount int64
	isLeading bool
	// inspect, if not nil, is called with the state after every earlier task, once the store holds those.
	inspect func(*state)
	// afterFlush, if not nil, makes that state durable; see persistRequest.
	afterFlush func(error)
}

// engine is an open store and the goroutines that maintain it. Restore replaces
// the whole engine.
type engine struct {
	directory string
	options   Options
	progress  *progress
	db        *pebble.DB
	records   *recordstore.Store
	queues    queueStore

	writer     writer
	tasks      chan task
	queueBytes *semaphore.Weighted

	persistRequests chan persistRequest
	// persistCount is the number of requests that the persister has not finished.
	// Only Flush and Snapshot add further ones.
	persistCount   atomic.Int32
	stateFileBytes atomic.Int64
	// postponedOverheadBytes is 0 unless the last state file did not fit. It is then that file's size without the unfinished requests.
	postponedOverheadBytes atomic.Int64
	// deletedContentBytes of retried failures may still be in Pebble's files.
	deletedContentBytes atomic.Int64
	// expiryMarkers, listing and retriedContents belong to the persister.
	retriedContents []retriedContent
	expiryMarkers   *expiryMarkers
	listing         directoryListing
	// unflushedBytes were written to Pebble since the last flush began.
	unflushedBytes atomic.Int64
	// maxUnflushedBytes is the size of all memtables.
	maxUnflushedBytes int64
	// manifest is that of the last persist.
	manifest atomic.Pointer[wire.RecordManifest]
	// deletedRanges maps each feed to the offsetRanges that the persister has deleted.
	deletedRanges sync.Map
	mergeSignals  chan struct{}

	stop       context.CancelFunc
	goroutines sync.WaitGroup
}

// openEngine also returns the position of the state file.
func openEngine(directory string, options Options, progress *progress) (*engine, position, error) {
	saved, err := readStateFile(options.FS, directory)
	if err != nil {
		return nil, position{}, err
	}
	state, err := newState(saved)
	if err != nil {
		return nil, position{}, err
	}
	markers, err := loadExpiryMarkers(options.FS, directory, saved)
	if err != nil {
		return nil, position{}, err
	}
	records, err := recordstore.Open(options.FS, directory, saved.Records)
	if err != nil {
		return nil, position{}, err
	}
	e := &engine{
		directory: directory, options: options, progress: progress, records: records, expiryMarkers: markers,
		writer:          writer{state: state, encoder: newEncoder(), capturedClockUS: state.clockUS},
		tasks:           make(chan task, maxQueuedTasks),
		queueBytes:      semaphore.NewWeighted(maxQueuedBytes),
		persistRequests: make(chan persistRequest, 1),
		mergeSignals:    make(chan struct{}, 1),
	}
	dbFailure, failDB := context.WithCancelCause(context.Background())
	dbOptions := newPebbleOptions(options, func(err error) {
		progress.fail(err)
		failDB(err)
	})
	e.limitCompactions(dbOptions)
	mover := newTableMover(dbOptions)
	e.maxUnflushedBytes = maxMemTables * int64(dbOptions.MemTableSize)
	if e.db, err = openDB(directory, saved.Index, dbOptions); err != nil {
		return nil, position{}, err
	}
	if err = errors.Join(e.queues.init(e.db, saved), e.findReplayEnd(saved.Index)); err == nil {
		err = e.reclaimDeletedUndoRecords(saved.Index)
	}
	if err != nil {
		return nil, position{}, errors.Join(err, e.db.Close())
	}
	e.writer.batch = e.db.NewBatch()
	e.manifest.Store(saved.Records)
	progress.durable.Store(state.getView())
	progress.publishStored(state.getView())
	e.stateFileBytes.Store(int64(stateHeaderSize + saved.SizeVT()))
	e.checkFreeSpace()
	e.measureDiskSpace()
	e.drawPersistAdvance()
	head := state.position
	var ctx context.Context
	ctx, e.stop = context.WithCancel(context.Background())
	if !options.Synchronous {
		e.goroutines.Go(e.runWriter)
		e.goroutines.Go(e.runPersister)
		e.goroutines.Go(func() { e.runMerger(ctx, dbFailure) })
		e.goroutines.Go(func() { mover.run(ctx, dbFailure, e) })
		e.goroutines.Go(func() { e.runScrubber(ctx) })
		e.goroutines.Go(func() { e.runSpaceTicker(ctx) })
	}
	return e, head, nil
}

// openDB checks that Pebble holds the writes up to stateIndex. Pebble accepts a
// truncated manifest as a torn write and would open without the newest tables.
func openDB(directory string, stateIndex uint64, options *pebble.Options) (*pebble.DB, error) {
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	storeIndex, err := readProgress(db)
	if err == nil && storeIndex < stateIndex {
		err = fmt.Errorf("the store is corrupt: its tables end at log index %d and its state file at %d", storeIndex, stateIndex)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

func readProgress(db *pebble.DB) (uint64, error) {
	value, closer, err := db.Get(makeProgressKey())
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	index := binary.BigEndian.Uint64(value)
	return index, closer.Close()
}

func (e *engine) close() error {
	close(e.tasks)
	e.stop()
	e.goroutines.Wait()
	return errors.Join(e.writer.batch.Close(), e.db.Close(), e.records.Close())
}

func (e *engine) submit(work task) {
	if e.options.Synchronous {
		e.runTask(work, true)
		return
	}
	// Acquire fails only if its context ends, and the writer always releases.
	_ = e.queueBytes.Acquire(context.Background(), work.getQueueWeight())
	e.tasks <- work
	if work.inspect != nil || work.afterFlush != nil || work.byteCount >= maxBatchBytes {
		sendSignal(e.progress.urgentSignals)
	}
}

// sendSignal leaves one signal in a channel of capacity 1.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// getQueueWeight lets a task above the limit pass when it is alone.
func (t task) getQueueWeight() int64 {
	if t.isLeading {
		return min(t.byteCount, maxQueuedBytes)
	}
	return min(t.byteCount*followerWeight, maxQueuedBytes)
}

// inspectState runs inspect on the writer's goroutine, after every submitted task.
func (e *engine) inspectState(inspect func(*state)) {
	done := make(chan struct{})
	e.submit(task{inspect: func(s *state) {
		inspect(s)
		close(done)
	}})
	<-done
}

// flush makes the state after every submitted task durable, and then runs use on the
// persister, so that none of that state's files is replaced or deleted meanwhile.
func (e *engine) flush(use func() error) error {
	result := make(chan error, 1)
	e.submit(task{afterFlush: func(err error) {
		if err == nil {
			err = use()
		}
		result <- err
	}})
	return <-result
}

// report records err, if it is not nil, as the ledger's failure.
func (e *engine) report(action string, err error) {
	if err != nil {
		e.progress.fail(fmt.Errorf("%s in %s: %w", action, e.directory, err))
	}
}
