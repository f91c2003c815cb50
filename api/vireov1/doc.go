// Package vireov1 holds the protobuf messages and gRPC services of the public
// API, with the limits and error codes that they share.
package vireov1

import "fmt"

// Limits on a request and on what a stage returns for it.
const (
	MaxPayloadBytes = 256 << 10 // also limits each stage output and effect
	MaxKeyBytes     = 256
	MaxTypeBytes    = 64
	MaxStageCount   = 12
)

// DefaultPolicy is the scheduling policy that an empty Chain.Policy selects.
const DefaultPolicy = "deadline"

// Error codes of STATUS_REFUSED.
const (
	CodeOverloaded         = "overloaded"
	CodeDeadlineInfeasible = "deadline_infeasible"
	CodeUnavailable        = "unavailable"
	CodeRateLimited        = "rate_limited"
	CodeStreamPaused       = "stream_paused"
	CodeStorageFull        = "storage_full"
)

// Error codes of STATUS_ERROR.
const (
	CodeInvalidRequest  = "invalid_request"
	CodeUnauthenticated = "unauthenticated"
	CodeForbidden       = "forbidden"
	CodeUnknownStream   = "unknown_stream"
	CodeNotFound        = "not_found"
	CodeConflict        = "conflict"
	CodePayloadTooLarge = "payload_too_large"
)

// Error codes of a failed outcome.
const (
	CodeStageError        = "stage_error"
	CodeAttemptsExhausted = "attempts_exhausted"
	CodeEffectUnknown     = "effect_unknown"
)

// Format returns the ID as users see it: "CELL-TERM-SEQUENCE".
func (id *RequestID) Format() string {
	return fmt.Sprintf("%d-%d-%d", id.GetCell(), id.GetTerm(), id.GetSequence())
}

// IsSame reports whether id and other name one request.
func (id *RequestID) IsSame(other *RequestID) bool {
	return id.GetSequence() == other.GetSequence() && id.GetTerm() == other.GetTerm() && id.GetCell() == other.GetCell()
}

// NewKeyReusedError returns the answer to a call that resumes its wait for an
// accepted request and finds another one under the key.
func NewKeyReusedError() *Error {
	return &Error{Code: CodeNotFound, Message: "the request's retention period has ended, and its key now names another request"}
}

// IsExternal reports whether the stage writes to a system outside the cluster.
func (mode EffectMode) IsExternal() bool {
	return mode == EffectMode_EFFECT_MODE_IDEMPOTENT || mode == EffectMode_EFFECT_MODE_AT_MOST_ONCE
}
