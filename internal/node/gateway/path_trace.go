package gateway

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/pathtrace"
)

// traceFlushLocked notes the time in every call of the outbox, since only the reply tells which are sampled.
func (r *route) traceFlushLocked(now time.Duration) {
	if !pathtrace.IsEnabled() {
		return
	}
	for _, submission := range r.outbox.submissions {
		if c := r.findCallLocked(submission.Tag); c != nil {
			c.flushedAt = now
		}
	}
}

func (r *route) traceOutcome(c *call, reply *pb.Reply) {
	if sequence := reply.RequestId.GetSequence(); pathtrace.IsSampled(sequence) && reply.Outcome != nil && !reply.Duplicate && c.isSubmission {
		now := r.gateway.getTime()
		pathtrace.RecordEarlier(now-c.receivedAt, pathtrace.Event{Sequence: sequence, Kind: pathtrace.GatewayReceive})
		pathtrace.RecordEarlier(now-c.flushedAt, pathtrace.Event{Sequence: sequence, Kind: pathtrace.GatewaySend})
		pathtrace.Record(pathtrace.Event{Sequence: sequence, Kind: pathtrace.ReplyReceive})
	}
}

func traceDeliveries(replies []queuedReply) {
	if !pathtrace.IsEnabled() {
		return
	}
	for _, queued := range replies {
		if reply := queued.reply; reply.Outcome != nil && !reply.Duplicate {
			pathtrace.Record(pathtrace.Event{Sequence: reply.RequestId.GetSequence(), Kind: pathtrace.OutcomeSend, Size: len(replies)})
		}
	}
}
