package tracing

import (
	"context"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	pb "example.com/vireo/api/vireov1"
)

// Submission is what a gateway knows of one sampled call. Its spans hold no key,
// payload or error message.
type Submission struct {
	traceparent, tracestate string

	Stream string
	// StageNames names the entries of Reply.Outcome.Stages.
	StageNames []string
	// Reply is the last reply.
	Reply      *pb.Reply
	ReceivedAt time.Time
	// AcceptTime and TotalTime count from ReceivedAt. AcceptTime is 0 without an accept.
	AcceptTime, TotalTime time.Duration
}

func (s *Submission) recordSpans(tracer trace.Tracer) {
	carrier := propagation.MapCarrier{"traceparent": s.traceparent, "tracestate": s.tracestate}
	ctx := propagation.TraceContext{}.Extract(context.Background(), carrier)
	ctx, root := tracer.Start(ctx, "submit", trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(s.ReceivedAt), trace.WithAttributes(s.listAttributes()...))
	defer root.End(trace.WithTimestamp(s.ReceivedAt.Add(s.TotalTime)))
	outcome := s.Reply.Outcome
	if code := s.Reply.Error.GetCode() + outcome.GetError().GetCode(); code != "" {
		root.SetStatus(codes.Error, code)
	}
	recordChild := func(name string, start, duration time.Duration, attributes ...attribute.KeyValue) (end time.Duration) {
		_, span := tracer.Start(ctx, name, trace.WithTimestamp(s.ReceivedAt.Add(start)), trace.WithAttributes(attributes...))
		span.End(trace.WithTimestamp(s.ReceivedAt.Add(start + duration)))
		return start + duration
	}
	if s.AcceptTime > 0 {
		recordChild("accept", 0, s.AcceptTime)
	}
	// A duplicate's stages ran for an earlier call, unless that was this one before a failover.
	if outcome == nil || s.Reply.Duplicate && !s.Reply.Resent {
		return
	}
	var offset time.Duration
	for _, index := range pb.ListEnteredStages(outcome.Stages[:min(len(outcome.Stages), len(s.StageNames))], outcome.StageOrder) {
		timing := outcome.Stages[index]
		offset = recordChild("queue "+s.StageNames[index], offset, time.Duration(timing.QueueUs)*time.Microsecond,
			attribute.Float64("vireo.budget_ms", float64(timing.BudgetUs)/1000))
		offset = recordChild("run "+s.StageNames[index], offset, time.Duration(timing.RunUs)*time.Microsecond,
			attribute.Int("vireo.batch_size", int(timing.BatchSize)), attribute.Int("vireo.attempts", int(timing.Attempts)))
	}
	recordChild("commit", offset, max(s.TotalTime-offset, 0))
}

func (s *Submission) listAttributes() []attribute.KeyValue {
	reply := s.Reply
	attributes := []attribute.KeyValue{
		attribute.String("vireo.stream", s.Stream), attribute.Bool("vireo.duplicate", reply.Duplicate),
		attribute.String("vireo.status", strings.ToLower(strings.TrimPrefix(reply.Status.String(), "STATUS_"))),
	}
	if reply.RequestId != nil {
		attributes = append(attributes, attribute.String("vireo.request_id", reply.RequestId.Format()), attribute.Float64("vireo.deadline_ms", float64(reply.DeadlineUs)/1000))
	}
	if reply.Outcome != nil {
		attributes = append(attributes, attribute.Bool("vireo.completed_late", reply.Outcome.CompletedLate))
	}
	return attributes
}
