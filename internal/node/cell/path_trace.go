package cell

import (
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/ops/pathtrace"
	"example.com/vireo/internal/protocol/wire"
)

func (l *leader) traceAccept(r *request, batch *submissionBatch) {
	if pathtrace.IsSampled(r.ID.Sequence) {
		receipt := pathtrace.Event{Sequence: r.ID.Sequence, Kind: pathtrace.LeaderReceive, Size: len(batch.submissions)}
		pathtrace.RecordEarlier(l.getTime()-batch.sentAt-batch.delay, receipt)
		pathtrace.Record(pathtrace.Event{Sequence: r.ID.Sequence, Kind: pathtrace.LeaderAccept})
	}
}

// isTraced selects the records whose commit a sampled request waits for.
func isTraced(record dispatch.Record) bool {
	return pathtrace.IsEnabled() && (record.Kind == dispatch.RecordCheckpoint || record.Kind == dispatch.RecordCompletion) &&
		pathtrace.IsSampled(record.Request.ID.Sequence)
}

func (l *leader) traceRecord(record dispatch.Record) {
	if isTraced(record) {
		pathtrace.RecordEarlier(l.getTime()-l.now, pathtrace.Event{Sequence: record.Request.ID.Sequence, Kind: pathtrace.RecordOpen, Key: uint64(record.Item.Step)})
	}
}

func (l *leader) traceCommit(committed *proposal, index uint64) {
	if !pathtrace.IsEnabled() {
		return
	}
	for _, record := range committed.records {
		if isTraced(record) {
			sequence, step := record.Request.ID.Sequence, uint64(record.Item.Step)
			pathtrace.RecordEarlier(l.getTime()-committed.proposedAt, pathtrace.Event{Sequence: sequence, Kind: pathtrace.EntryPropose, Key: step})
			pathtrace.Record(pathtrace.Event{Sequence: sequence, Kind: pathtrace.EntryCommit, Key: index, Size: len(committed.records)})
		}
	}
}

func traceReplies(replies []*wire.Reply) {
	if !pathtrace.IsEnabled() {
		return
	}
	for _, reply := range replies {
		if reply.Outcome != nil && !reply.Duplicate {
			pathtrace.Record(pathtrace.Event{Sequence: reply.Sequence, Kind: pathtrace.ReplySend, Size: len(replies)})
		}
	}
}
