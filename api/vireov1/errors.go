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

// CodeResendExpired comes with a STATUS_UNKNOWN that no further resend can resolve.
const CodeResendExpired = "resend_expired"

// Error codes of STATUS_ERROR.
const (
	CodeInvalidRequest  = "invalid_request"
	CodeUnauthenticated = "unauthenticated"
	CodeForbidden       = "forbidden"
	CodeUnknownStream   = "unknown_stream"
	CodeNotFound        = "not_found"
	CodeConflict        = "conflict"
	CodePayloadTooLarge = "payload_too_large"
	// CodeResultTooLarge replaces an outcome with a ResultObject in an Exchange without AcceptsObjectsKey.
	CodeResultTooLarge = "result_too_large"
	// CodeResultLost replaces an outcome whose result is missing or damaged in the object store.
	CodeResultLost = "result_lost"
	// CodeClockSkew answers a first attempt whose key is absent, and whose first-sent time is too far from the gateway's clock.
	CodeClockSkew = "clock_skew"
	// CodeUnsupportedEncoding occurs only over HTTP.
	CodeUnsupportedEncoding = "unsupported_encoding"
)

// Error codes of a read of an outcome feed over HTTP.
const (
	CodeNoOutcomeFeed   = "no_outcome_feed"
	CodeOutcomesExpired = "outcomes_expired"
	CodeCursorDiverged  = "cursor_diverged"
)

// Error codes of a failed outcome.
const (
	CodeStageError        = "stage_error"
	CodeAttemptsExhausted = "attempts_exhausted"
	CodeEffectUnknown     = "effect_unknown"
	CodeCancelled         = "cancelled"
	// CodeDeadlineExceeded occurs only in a stream with fail_late.
	CodeDeadlineExceeded = "deadline_exceeded"
)

// NewKeyReusedError returns the answer to a call that resumes its wait for an
// accepted request and finds another one under the key.
func NewKeyReusedError() *Error {
	return &Error{Code: CodeNotFound, Message: "the request's retention period has ended, and its key now names another request"}
}
