package cell

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// recordsPerPrefetch keeps what a prefetch has loaded in the fastest cache.
const recordsPerPrefetch = 24

// entryEncoder turns proposals into log entries. It reuses its messages and its
// buffer, so an entry allocates only its outcomes.
type entryEncoder struct {
	builder wire.EntryBuilder
	// items is the buffer of prefetchRecords.
	items      []*wire.Item
	checkpoint wire.Checkpoint
	completion wire.Completion
	outcome    wire.PackedOutcome
}

// encode also sets the outcome of each request that proposed completes. The result is valid
// until the next call.
func (e *entryEncoder) encode(proposed *proposal) ([]byte, error) {
	for records := range slices.Chunk(proposed.records, recordsPerPrefetch) {
		e.prefetchRecords(records)
		for _, record := range records {
			if record.Kind != dispatch.RecordBarrier {
				e.addRecord(proposed.entry, getRequest(record.Request), record)
			}
		}
	}
	return e.builder.Finish(proposed.entry)
}

func (e *entryEncoder) addRecord(entry *wire.LogEntry, r *request, record dispatch.Record) {
	switch item := record.Item; record.Kind {
	case dispatch.RecordAccept:
		if r.wasQueued {
			entry.StartedAccepts = append(entry.StartedAccepts, r.Accept)
			return
		}
		e.builder.AddAccept(r.Accept)
		if item != nil { // in one entry, or a failover could run a retry from its first stage
			e.addCheckpoint(r, record)
		}
	case dispatch.RecordCheckpoint:
		e.addCheckpoint(r, record)
	case dispatch.RecordCompletion:
		completion, outcome := &e.completion, &e.outcome
		outcome.Error, outcome.CompletedLate, outcome.Timings = item.Failure, r.isLate, item.Timings
		outcome.Result, outcome.ResultObject = wire.DecodeOutput(item.Input)
		outcome.PartCounts, outcome.BacklogUs = record.PartCounts.Encode(), r.computeBacklogTime().Microseconds()
		if !slices.IsSorted(r.Route) {
			outcome.StageOrder = r.Route
		}
		completion.Id, completion.Outcome, completion.Effects = &r.id, outcome, item.Effects
		completion.FailureRetention = r.failureRetention
		r.outcome = outcome.Encode()
		r.omitRepetitions(completion)
		e.builder.AddCompletion(completion)
		*completion, *outcome = wire.Completion{}, wire.PackedOutcome{}
	case dispatch.RecordRetry:
		entry.Retries = append(entry.Retries, &wire.Retry{
			Id: &r.id, Step: item.Retry.Step, LostAttempts: item.Retry.LostAttempts, FailedAttempts: item.Retry.FailedAttempts,
		})
	case dispatch.RecordIntent, dispatch.RecordRevocation:
		addIntent(entry, &r.id, item, record.Kind == dispatch.RecordRevocation)
	}
}

func (e *entryEncoder) addCheckpoint(r *request, record dispatch.Record) {
	checkpoint, item := &e.checkpoint, record.Item
	checkpoint.Id, checkpoint.Step, checkpoint.Effects, checkpoint.Timings = &r.id, item.Step, item.Effects, item.Timings
	checkpoint.SetInput(item.Input)
	if r.isPayload(checkpoint.Input) {
		checkpoint.Input, checkpoint.RepeatsPayload = nil, true
	}
	if record.RepeatedBytes > 0 {
		checkpoint.PartList, checkpoint.RepeatsInput = wire.ReplaceResumeInput(checkpoint.PartList, nil), true
	}
	checkpoint.PartCounts, checkpoint.HasPartInDoubt = record.PartCounts.Encode(), record.PartCounts.IsInDoubt
	e.builder.AddCheckpoint(checkpoint)
	*checkpoint = wire.Checkpoint{}
}

// addIntent extends the entry's last intent if it is of the same batch.
func addIntent(entry *wire.LogEntry, id *pb.RequestID, item *wire.Item, isRevoked bool) {
	last := len(entry.Intents) - 1
	if last < 0 || entry.Intents[last].Nonce != item.Nonce || entry.Intents[last].Step != item.Step || entry.Intents[last].Revoked != isRevoked {
		entry.Intents, last = append(entry.Intents, &wire.Intent{Step: item.Step, Nonce: item.Nonce, Owner: item.IntentOwner, Revoked: isRevoked}), last+1
	}
	entry.Intents[last].Ids = append(entry.Intents[last].Ids, id)
}
