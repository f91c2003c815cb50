package client

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Request is one submission, or for Get the name of an earlier one.
type Request struct {
	Stream string
	// Key is the idempotency key. If it is empty, Submit generates one.
	Key string
	// Payload must not be modified until Submit returns or HandleAnswer is called.
	// More than 256 KiB needs an object store in the cluster.
	Payload []byte
	// PayloadReader replaces Payload by content that need not be in memory, such as
	// io.NewSectionReader(file, 0, size). A resend reads it again.
	PayloadReader *io.SectionReader
	// SizeBytes and Type describe the document that the payload refers to.
	// A SizeBytes of 0 selects the payload's length.
	SizeBytes int64
	Type      string
	// PartCount is a hint for admission: the number of parts into which a stage will split the request. 0 selects its stream's recent mean.
	PartCount uint32
	// Options are for the stages, and override the stream's. A resend must have the same ones. See pb.Option for the limits.
	Options map[string]string
	// Deadline counts from StartedAt; 0 selects the stream's deadline.
	Deadline time.Duration
	// Traceparent and Tracestate are the W3C trace context that the stages receive.
	Traceparent, Tracestate string

	// StartedAt is the time of the key's first attempt, from time.Now in this
	// process. If it is zero, the deadline counts from this call, and the
	// outcome of a key that already exists is late. Its wall time is the first-sent time of every attempt.
	StartedAt time.Time
	// Resend must be set if an earlier call with this key ended as StatusUnknown. Without
	// StartedAt it only looks the key up, because the first attempt may have run and expired.
	Resend bool
	// NoWait ends the call at StatusAccepted instead of at the outcome.
	NoWait bool
	// NoDownload leaves Answer.Result empty if the result is in the object store.
	NoDownload bool
	// Generation selects a retry of the key in Get and Cancel. 0 means 1, the submitted request; 2 is its first retry.
	Generation uint32
	// RequestID, if set, limits Get and Cancel to that request. Once the key names a later one, they end with the code "not_found".
	RequestID *pb.RequestID
}

// Status is the kind of an Answer.
type Status string

// The statuses of an Answer.
const (
	// StatusSucceeded and StatusFailed are the request's immutable outcome.
	StatusSucceeded Status = "succeeded"
	StatusFailed    Status = "failed"
	// StatusAccepted means durably logged; Get reads the outcome later.
	StatusAccepted Status = "accepted"
	// StatusRefused means that the call added nothing and will never run.
	StatusRefused Status = "refused"
	// StatusUnknown means that the request may or may not be accepted. Submit
	// the same key with Request.Resend and the StartedAt of this answer.
	StatusUnknown Status = "unknown"
	// StatusError means that the call is invalid, unauthorized, conflicting or
	// names an absent key.
	StatusError Status = "error"
)

// Answer is the state of a request as one call saw it.
type Answer struct {
	Status Status
	Key    string
	// RequestID is set if the request is known to be accepted.
	RequestID *pb.RequestID
	// LatestGeneration is set on an outcome whose key has been retried: the newest Request.Generation.
	LatestGeneration uint32
	// Progress is set on the StatusAccepted of a Get with NoWait. Its durations count from this answer.
	Progress *pb.Progress
	Result   []byte
	// Error is the cause of a failure, a refusal, an unknown or an error.
	Error *Error
	// Deadline is set on an outcome: the deadline that the request was accepted with.
	Deadline time.Duration
	// Late is set on an outcome unless this process received it inside the
	// deadline, by both its monotonic clock and its wall clock.
	Late bool
	// CompletedLate is part of the outcome: the leader received the result after the deadline, or cannot exclude that.
	// It implies Late, unless Created is set.
	CompletedLate bool
	// Created is set on an outcome if this call is known to have made the request's first attempt.
	Created bool
	// Duplicate is set if the key was accepted before the attempt that was answered.
	Duplicate bool
	// BestEffort is set with StatusAccepted if no time is promised: the stream has class background and autoscale never.
	BestEffort bool
	// Stages has one entry per name of Client.ListStageNames, up to the last one reached. IsSkipped
	// holds for those that the request did not enter.
	Stages []*pb.StageTiming
	// StageOrder holds the request's route as indexes of those names, unless they ascend. See pb.ListEnteredStages.
	StageOrder []uint32
	// Parts is set on the outcome of a request that was split.
	Parts *pb.PartCounts
	// BacklogTime is how long a finished background request waited before its first stage.
	BacklogTime time.Duration
	// StartedAt is the Request.StartedAt for a Resend or a Get that continues this call.
	// It is zero after a Resend or a Get that had none, and for a key that another call may have submitted.
	StartedAt time.Time
	// Elapsed is the time from Request.StartedAt to this answer.
	Elapsed time.Duration
	// Attempts counts the times that the call was sent to a gateway.
	Attempts int
}

// Error names a cause. Code is one of the Code constants of package vireov1.
type Error struct {
	Code    string
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("%s: %s", e.Code, e.Message) }

// Handler receives the progress of an asynchronous call. Its methods run on the
// client's goroutines, or on the caller's for a local refusal, so they must not
// block.
type Handler interface {
	// HandleAccepted is called at most once, before HandleAnswer, as soon as the
	// request is known to be accepted.
	HandleAccepted(id *pb.RequestID)
	// HandleAnswer is called exactly once.
	HandleAnswer(Answer)
}

// HandlerFunc is a Handler that needs only the final answer.
type HandlerFunc func(Answer)

// HandleAccepted does nothing.
func (HandlerFunc) HandleAccepted(*pb.RequestID) {}

// HandleAnswer calls f.
func (f HandlerFunc) HandleAnswer(answer Answer) { f(answer) }

// convertError copies cause, whose strings alias a whole batch of replies.
func convertError(cause *pb.Error) *Error {
	if cause == nil {
		return nil
	}
	return &Error{Code: strings.Clone(cause.Code), Message: strings.Clone(cause.Message)}
}

// copyProgress accepts nil. Unlike proto.Clone, it copies the strings, which alias a whole batch of replies.
func copyProgress(progress *pb.Progress) *pb.Progress {
	if progress == nil {
		return nil
	}
	copied := &pb.Progress{}
	encoded, _ := progress.MarshalVT()    // it has no failure mode
	_ = copied.UnmarshalVTUnsafe(encoded) // nor has the decoding of its result
	return copied
}

func convertOutcome(outcome *pb.Outcome) Answer {
	answer := Answer{
		Status:        StatusSucceeded,
		Result:        bytes.Clone(outcome.GetResult()),
		Error:         convertError(outcome.GetError()),
		CompletedLate: outcome.GetCompletedLate(),
		Stages:        outcome.DecodeStages(),
		StageOrder:    outcome.GetStageOrder(),
		Parts:         outcome.GetPartCounts(),
		BacklogTime:   time.Duration(outcome.GetBacklogUs()) * time.Microsecond,
	}
	if answer.Error != nil {
		answer.Status = StatusFailed
	}
	return answer
}
