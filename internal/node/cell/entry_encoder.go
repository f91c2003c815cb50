package cell

import (
	"errors"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// entryEncoder turns proposals into log entries. It reuses its messages and its
// buffer, so an entry allocates only its outcomes.
type entryEncoder struct {
	buffer  []byte
	accepts [][]byte
	// items is the buffer of prefetchRecords.
	items       []*wire.Item
	checkpoints pointerList[wire.Checkpoint]
	completions pointerList[wire.Completion]
	outcomes    pointerList[wire.PackedOutcome]
}

// encode also sets the outcome of each request that proposed completes. The result is valid
// until the next call.
func (e *entryEncoder) encode(proposed *proposal) ([]byte, error) {
	entry := proposed.entry
	e.prefetchRecords(proposed.records)
	for _, record := range proposed.records {
		if record.Kind != dispatch.RecordBarrier {
			e.addRecord(entry, getRequest(record.Request), record)
		}
	}
	entry.Checkpoints, entry.Completions = e.checkpoints.list(), e.completions.list()

	// The concatenation of two encoded messages is the encoding of their union.
	accepts := &wire.RawEntry{Accepts: e.accepts}
	acceptBytes := accepts.SizeVT()
	entryBytes := acceptBytes + entry.SizeVT()
	e.buffer = slices.Grow(e.buffer[:0], entryBytes)
	data := e.buffer[:entryBytes]
	_, acceptError := accepts.MarshalToSizedBufferVT(data[:acceptBytes])
	_, entryError := entry.MarshalToSizedBufferVT(data[acceptBytes:])

	e.checkpoints.reset()
	e.completions.reset()
	e.outcomes.reset()
	e.accepts = truncate(e.accepts)
	return data, errors.Join(acceptError, entryError)
}

func (e *entryEncoder) addRecord(entry *wire.LogEntry, r *request, record dispatch.Record) {
	switch item := record.Item; record.Kind {
	case dispatch.RecordAccept:
		if r.wasQueued {
			entry.StartedAccepts = append(entry.StartedAccepts, r.Accept)
			return
		}
		e.accepts = append(e.accepts, r.Accept)
		if item != nil { // in one entry, or a failover could run a retry from its first stage
			e.addCheckpoint(r, record)
		}
	case dispatch.RecordCheckpoint:
		e.addCheckpoint(r, record)
	case dispatch.RecordCompletion:
		completion, outcome := e.completions.add(), e.outcomes.add()
		outcome.Error, outcome.CompletedLate, outcome.Timings = item.Failure, r.isLate, item.Timings
		outcome.Result, outcome.ResultObject = wire.DecodeOutput(item.Input)
		outcome.PartCounts = record.PartCounts.Encode()
		if !slices.IsSorted(r.Route) {
			outcome.StageOrder = r.Route
		}
		completion.Id, completion.Outcome, completion.Effects = &r.id, outcome, item.Effects
		completion.FailureRetention = r.failureRetention
		r.outcome = outcome.Encode()
		r.omitRepetitions(completion)
	case dispatch.RecordRetry:
		entry.Retries = append(entry.Retries, &wire.Retry{
			Id: &r.id, Step: item.Retry.Step, LostAttempts: item.Retry.LostAttempts, FailedAttempts: item.Retry.FailedAttempts,
		})
	case dispatch.RecordIntent, dispatch.RecordRevocation:
		addIntent(entry, &r.id, item, record.Kind == dispatch.RecordRevocation)
	}
}

func (e *entryEncoder) addCheckpoint(r *request, record dispatch.Record) {
	checkpoint, item := e.checkpoints.add(), record.Item
	checkpoint.Id, checkpoint.Step, checkpoint.Effects, checkpoint.Timings = &r.id, item.Step, item.Effects, item.Timings
	checkpoint.SetInput(item.Input)
	if r.isPayload(checkpoint.Input) {
		checkpoint.Input, checkpoint.RepeatsPayload = nil, true
	}
	checkpoint.PartCounts = record.PartCounts.Encode()
}

// addIntent extends the entry's last intent if it is of the same batch.
func addIntent(entry *wire.LogEntry, id *pb.RequestID, item *wire.Item, isRevoked bool) {
	last := len(entry.Intents) - 1
	if last < 0 || entry.Intents[last].Nonce != item.Nonce || entry.Intents[last].Step != item.Step || entry.Intents[last].Revoked != isRevoked {
		entry.Intents, last = append(entry.Intents, &wire.Intent{Step: item.Step, Nonce: item.Nonce, Owner: item.IntentOwner, Revoked: isRevoked}), last+1
	}
	entry.Intents[last].Ids = append(entry.Intents[last].Ids, id)
}

// pointerList is a list of pointers whose targets are reused after a reset.
type pointerList[T any] struct {
	pointers  []*T
	usedCount int
}

// add appends a pointer to a zero value.
func (l *pointerList[T]) add() *T {
	if l.usedCount == len(l.pointers) {
		l.pointers = append(l.pointers, new(T))
	}
	l.usedCount++
	return l.pointers[l.usedCount-1]
}

func (l *pointerList[T]) list() []*T { return l.pointers[:l.usedCount] }

func (l *pointerList[T]) reset() {
	var zero T
	for _, pointer := range l.list() {
		*pointer = zero
	}
	l.usedCount = 0
}
