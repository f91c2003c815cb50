package vireov1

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

// NewKeyReusedError returns the answer to a call that resumes its wait for an
// accepted request and finds another one under the key.
func NewKeyReusedError() *Error {
	return &Error{Code: CodeNotFound, Message: "the request's retention period has ended, and its key now names another request"}
}
