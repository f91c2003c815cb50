package worker

import (
	"time"

	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/ops/pathtrace"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

func (l *slot) traceBatch(finishedAt, startedAt time.Duration, batch queuedBatch, result *wire.BatchResult) {
	for _, sequence := range pathtrace.ListSampled(batch.Batch) {
		record := func(kind pathtrace.Kind, at time.Duration, stage string) {
			event := pathtrace.Event{Sequence: sequence, Kind: kind, Key: batch.Id, Size: len(batch.Accepts), Stage: stage}
			pathtrace.RecordEarlier(time.Since(l.startTime)-at, event)
		}
		record(pathtrace.BatchReceive, batch.ArrivedAt, "")
		record(pathtrace.BatchStart, startedAt, "")
		at := startedAt
		for member := range result.GetMemberCount() {
			if member < len(result.StageRunUs)-1 {
				at += wire.FromMicroseconds(result.StageRunUs[member])
			} else {
				at = finishedAt
			}
			record(pathtrace.StageFinish, at, l.Hello.Stages[batch.GetMemberStage(member)].Name)
		}
	}
}

func traceSends(batch *wire.Batch, sends []replica.Send[*transport.Link]) {
	if !pathtrace.IsEnabled() {
		return
	}
	for _, sequence := range pathtrace.ListSampled(batch) {
		pathtrace.Record(pathtrace.Event{Sequence: sequence, Kind: pathtrace.ResultSend, Key: batch.Id})
	}
	for _, send := range sends {
		pathtrace.RecordSend(send.Message.Transfer)
		pathtrace.RecordSend(send.Message.Reports)
	}
}
