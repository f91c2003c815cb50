package vireov1

// MaxGeneration limits the generations of one key: the submitted request and its retries.
const MaxGeneration = 16

// MaxFailurePageSize limits the failures of one ListFailures or RetryFailures call.
const MaxFailurePageSize = 1000

// Error codes of RetryResult.SkipReason, besides CodeDeadlineInfeasible and CodeNotFound.
const (
	CodeAlreadyRetried    = "already_retried"
	CodeAtMostOnceStarted = "at_most_once_started"
	CodeEffectCommitted   = "effect_committed"
	CodeNotKept           = "not_kept"
	CodeStageRemoved      = "stage_removed"
	CodeGenerationLimit   = "generation_limit"
)
