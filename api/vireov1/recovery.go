package vireov1

import "time"

// MaxGeneration limits the generations of one key: the submitted request and its retries.
const MaxGeneration = 16

// MaxFailurePageSize limits the failures of one ListFailures or RetryFailures call.
const MaxFailurePageSize = 1000

// MaxRetryPageTime is how long a gateway may hold a RetryFailures call that has started retries, while a cell has no leader.
// A client without a call_id that gives up earlier gets no report of those retries.
const MaxRetryPageTime = 20 * time.Second

// Error codes of RetryResult.SkipReason, besides CodeDeadlineInfeasible and CodeNotFound.
const (
	CodeAlreadyRetried    = "already_retried"
	CodeAtMostOnceStarted = "at_most_once_started"
	CodeEffectCommitted   = "effect_committed"
	CodeNotKept           = "not_kept"
	CodeStageRemoved      = "stage_removed"
	CodeGenerationLimit   = "generation_limit"
)
