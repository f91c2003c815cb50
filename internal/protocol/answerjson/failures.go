package answerjson

import (
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Failure is a pb.Failure.
type Failure struct {
	Stream            string    `json:"stream"`
	Key               string    `json:"key"`
	RequestID         string    `json:"request_id"`
	Generation        uint32    `json:"generation"`
	Error             *Error    `json:"error"`
	Stage             string    `json:"stage"`
	WorkerVersion     string    `json:"worker_version"`
	FailedAt          time.Time `json:"failed_at"`
	KeptUntil         time.Time `json:"kept_until"`
	ResumeStage       string    `json:"resume_stage"`
	AtMostOnceStarted bool      `json:"at_most_once_started"`
	SizeBytes         int64     `json:"size_bytes"`
	Type              string    `json:"type"`
	DeadlineMs        float64   `json:"deadline_ms"`
}

// FailurePage is a pb.ListFailuresResponse.
type FailurePage struct {
	Failures      []Failure `json:"failures"`
	NextPageToken string    `json:"next_page_token,omitempty"`
}

// RetryResult is a pb.RetryResult.
type RetryResult struct {
	Failure    Failure `json:"failure"`
	RequestID  string  `json:"request_id,omitempty"`
	SkipReason *Error  `json:"skip_reason,omitempty"`
}

// RetryPage is a pb.RetryFailuresResponse.
type RetryPage struct {
	Results              []RetryResult `json:"results"`
	NextPageToken        string        `json:"next_page_token,omitempty"`
	Refusal              *Error        `json:"refusal,omitempty"`
	OtherGenerationCount uint32        `json:"other_generation_count"`
}

// NewFailure converts failure.
func NewFailure(failure *pb.Failure) Failure {
	return Failure{
		Stream: failure.Stream, Key: failure.Key, RequestID: failure.RequestId.Format(), Generation: failure.Generation,
		Error: convertError(failure.Error), Stage: failure.Stage, WorkerVersion: failure.WorkerVersion,
		FailedAt: time.UnixMilli(failure.FailedUnixMs).UTC(), KeptUntil: time.UnixMilli(failure.KeptUntilUnixMs).UTC(),
		ResumeStage: failure.ResumeStage, AtMostOnceStarted: failure.AtMostOnceStarted,
		SizeBytes: failure.SizeBytes, Type: failure.Type, DeadlineMs: float64(failure.DeadlineUs) / 1000,
	}
}

// NewFailurePage converts page, which may be nil.
func NewFailurePage(page *pb.ListFailuresResponse) FailurePage {
	converted := FailurePage{Failures: []Failure{}, NextPageToken: page.GetNextPageToken()}
	for _, failure := range page.GetFailures() {
		converted.Failures = append(converted.Failures, NewFailure(failure))
	}
	return converted
}

// NewRetryResult converts result.
func NewRetryResult(result *pb.RetryResult) RetryResult {
	converted := RetryResult{Failure: NewFailure(result.Failure), SkipReason: convertError(result.SkipReason)}
	if result.RequestId != nil {
		converted.RequestID = result.RequestId.Format()
	}
	return converted
}

// NewRetryPage converts page, which may be nil.
func NewRetryPage(page *pb.RetryFailuresResponse) RetryPage {
	converted := RetryPage{
		Results: []RetryResult{}, NextPageToken: page.GetNextPageToken(),
		Refusal: convertError(page.GetRefusal()), OtherGenerationCount: page.GetOtherGenerationCount(),
	}
	for _, result := range page.GetResults() {
		converted.Results = append(converted.Results, NewRetryResult(result))
	}
	return converted
}

func convertError(cause *pb.Error) *Error {
	if cause == nil {
		return nil
	}
	return &Error{Code: cause.Code, Message: cause.Message}
}
