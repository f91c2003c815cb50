// Package stage turns a Go function into a worker of a Vireo stage, or several
// functions into a worker that hosts several stages.
//
// A worker has one or more slots. Each is a replica, which receives batches from a
// dispatcher and runs them one at a time. What happens to an item depends on how its attempt ends:
//
//   - A Result without Err passes its Output to the next stage.
//   - A Result with Err fails that request, and only that one, with the code
//     "stage_error". If Err is marked Retryable, the item is tried again.
//   - A panic, an error from HandleBatch, an Err marked InDoubt, a crash and a
//     timeout leave the attempt in doubt. An at_most_once stage then fails the
//     request with "effect_unknown"; any other stage tries it again, in a
//     smaller batch and up to the stage's attempt limit.
//   - An Err with ErrNotStarted puts the item back into the queue, at any stage.
package stage

import (
	"context"
	"errors"
	"time"
)

// Item is one request at this stage. Its slices and Options must not be modified. They and
// its strings share the memory of the whole batch, so copy what you retain.
type Item struct {
	// RequestID identifies the request in its cluster.
	RequestID string
	// IdempotencyKey is the same for every attempt of this request and of its retries at
	// this stage, and differs for any other request, part, stage or cluster. An idempotent
	// stage writes under it.
	IdempotencyKey string
	// Stream and Key are the names under which the client submitted the request.
	Stream, Key string
	// Payload is the request's original payload, and Input is the previous
	// stage's output, which is empty at the first stage. Payload may be empty at
	// a later stage with ignores_payload in the cluster file.
	Payload, Input []byte
	// IsFirstStage is true if the request's route starts at this stage. An empty Input does not
	// show that, since it may be the previous stage's output.
	IsFirstStage bool
	// SizeBytes and Type describe the document that Payload refers to.
	SizeBytes int64
	Type      string
	// Options are the request's, over those that its stream had when it was accepted. They are the
	// same in every attempt and stage, and nil if there are none.
	Options map[string]string
	// Part is set between a split and its join. Payload, SizeBytes and Type then are those of the part,
	// and IsFirstStage marks the first stage after the split, whose Input is the part's payload too.
	Part *PartInfo
	// Parts is set at a join if the request was split. Input then is the output of the stage that split it.
	Parts []PartResult
	// Deadline is the end of the share of the request's deadline for the stages that its batch passes on this worker. It is
	// advice: an item that is past it must still be processed.
	Deadline time.Time
	// ExpiresAt is zero unless the stream has fail_late. A handler that starts its items in turn should
	// return ErrNotStarted for one that is past it, as PerItem does. That fails no request before its deadline.
	ExpiresAt time.Time
	// Attempt counts this request's attempts at this stage, from 1.
	Attempt int
	// Traceparent and Tracestate are the client's W3C trace context, or "".
	Traceparent, Tracestate string
}

func (item *Item) hasExpired() bool {
	return !item.ExpiresAt.IsZero() && !time.Now().Before(item.ExpiresAt)
}

// Result is what a stage returns for one item. Output and Effect are limited to
// 256 KiB each, or Output to 1 GiB if the cluster has an object store. They must not be
// modified after the handler has returned.
type Result struct {
	// Output is the next stage's input, or the request's result at the last stage.
	Output []byte
	// Effect is a transactional stage's side effect as data. It appears once in
	// the effect feed. Empty means none.
	Effect []byte
	// Final makes Output the request's result and skips the later stages.
	Final bool
	// SkipTo names a later stage of the chain. The request passes over the stages
	// before that one, and Output is the input of the next stage on its route, or its
	// result if there is none. Final takes precedence.
	SkipTo string
	// Parts, if not empty, splits the request. The stage needs split in the cluster file. The payloads
	// count toward the limit of Output, which goes to the join. Final and SkipTo must not be set.
	Parts []Part
	// Err fails the item; the other fields are then ignored. Its text reaches
	// the client.
	Err error
}

// Handler processes the batches of one slot, whose calls never overlap.
type Handler interface {
	// HandleBatch returns one result per item, in order, in a slice that its next call may reuse. An error leaves every
	// item in doubt, unless it wraps ErrUnavailable. ctx ends at the stage's
	// timeout, and not when the replica is asked to drain. ErrItemTimeout says
	// what becomes of results that are returned after that.
	HandleBatch(ctx context.Context, items []Item) ([]Result, error)
}

// HandlerFunc is a function that implements Handler.
type HandlerFunc func(ctx context.Context, items []Item) ([]Result, error)

// HandleBatch calls f.
func (f HandlerFunc) HandleBatch(ctx context.Context, items []Item) ([]Result, error) {
	return f(ctx, items)
}

// ReadinessChecker is implemented by a Handler that depends on something that
// can be down. It is asked at start, after ErrUnavailable or an attempt in doubt, and every 5 s
// without a batch. The replica takes no batches of that stage until it returns nil. A check can
// overlap with any call of the handlers of other stages.
type ReadinessChecker interface {
	CheckReadiness(ctx context.Context) error
}

// ErrUnavailable in the error of HandleBatch promises that no item was started. If CheckReadiness then
// fails, the replica leaves the stage until it is ready, and the batch goes to another one. Otherwise, and for a
// handler that is no ReadinessChecker, it counts as ErrNotStarted for each item.
// In an item's error it only causes that check.
var ErrUnavailable = errors.New("handler is unavailable")

// ErrNotStarted in an item's error promises that the item was not started. It is
// queued again without using up an attempt, even at an at_most_once stage. If a ready
// handler keeps starting no item of its batch, it uses up attempts after its deadline.
var ErrNotStarted = errors.New("the item was not started")

// ErrItemTimeout in an item's error says that the item was running when ctx ended, which
// leaves it in doubt. A handler that returns it promptly keeps the batch's other results.
// Without it, results that are returned after the timeout are dropped, and the replica exits.
var ErrItemTimeout = errors.New("the item was still running at the stage's timeout")

type retryAfterError struct {
	error
	delay time.Duration
}

func (err retryAfterError) Unwrap() error { return err.error }

type retryableError struct{ error }

func (err retryableError) Unwrap() error { return err.error }

type inDoubtError struct{ error }

func (err inDoubtError) Unwrap() error { return err.error }

// Retryable marks an item's error as temporary: the item is tried again, up to
// the stage's attempt limit, unless the stage is at_most_once.
// Retryable(nil) is nil.
func Retryable(err error) error {
	if err == nil {
		return nil
	}
	return retryableError{err}
}

// RetryAfter is Retryable for an error of the handler's service and not of the item, such as
// a rate limit. The replica starts nothing for delay, at most a minute, or for an exponential
// backoff if delay is 0. If one stream's items delay several replicas, those serve the other
// streams meanwhile. The attempt counts only once the request's deadline has passed.
// RetryAfter(nil, delay) is nil.
func RetryAfter(err error, delay time.Duration) error {
	if err == nil {
		return nil
	}
	return retryAfterError{err, delay}
}

// InDoubt marks an item's error as one after which its effect may or may not
// have been applied, such as a lost reply. It takes precedence over the other marks.
// InDoubt(nil) is nil.
func InDoubt(err error) error {
	if err == nil {
		return nil
	}
	return inDoubtError{err}
}
