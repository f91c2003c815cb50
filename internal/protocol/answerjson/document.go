// Package answerjson defines the JSON form of an answer, which the HTTP API and
// the command line share. api/openapi.yaml describes it.
package answerjson

import pb "example.com/vireo/api/vireov1"

// Document is the state of one request.
type Document struct {
	Stream    string `json:"stream"`
	Key       string `json:"key"`
	RequestID string `json:"request_id,omitempty"`
	Status    string `json:"status"`
	// Generation and LatestGeneration are omitted unless the key has been retried.
	Generation       uint32 `json:"generation,omitempty"`
	LatestGeneration uint32 `json:"latest_generation,omitempty"`
	// Reason is the error code of a refusal or an unknown.
	Reason string `json:"reason,omitempty"`
	// KeyChecked is set, to false, in a refusal. That takes no lookup, so it says nothing about an earlier attempt with the key.
	KeyChecked *bool `json:"key_checked,omitempty"`
	// Progress is set in a read of an unfinished request that does not wait.
	Progress *Progress `json:"progress,omitempty"`
	// BestEffort is pb.Reply.BestEffort.
	BestEffort bool `json:"best_effort,omitempty"`
	*Outcome
	// Duplicate is set with an outcome, and with the accept of a large payload.
	Duplicate *bool  `json:"duplicate,omitempty"`
	Error     *Error `json:"error"`
}

// Outcome holds the fields that only a finished request has.
type Outcome struct {
	CompletedLate bool    `json:"completed_late"`
	Late          bool    `json:"late"`
	Result        []byte  `json:"result"`
	Stages        []Stage `json:"stages"`
	// Parts is set if the request was split.
	Parts     *PartCounts `json:"parts,omitempty"`
	BacklogMs float64     `json:"backlog_ms,omitempty"`
	// DeadlineMs and Document.Duplicate let a client judge lateness on its own clock.
	DeadlineMs float64 `json:"deadline_ms,omitempty"`
	// Overdue is pb.Reply.Overdue. Unlike Late it is a proof, so it overrides the client's clock.
	Overdue bool `json:"overdue,omitempty"`
}

// PartCounts is a pb.PartCounts.
type PartCounts struct {
	Total  uint32 `json:"total"`
	Failed uint32 `json:"failed"`
}

// Error names a cause.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Stage is the request's time at one stage.
type Stage struct {
	Name      string  `json:"name"`
	BudgetMs  float64 `json:"budget_ms"`
	QueueMs   float64 `json:"queue_ms"`
	RunMs     float64 `json:"run_ms"`
	BatchSize uint32  `json:"batch_size"`
	Attempts  uint32  `json:"attempts"`
}

// NewDocument converts a reply other than STATUS_ERROR. Late starts as
// CompletedLate; the caller adds its own judgement.
func NewDocument(stream, key string, reply *pb.Reply, stageNames []string) *Document {
	document := &Document{Stream: stream, Key: key, Generation: reply.Generation, LatestGeneration: reply.LatestGeneration}
	if reply.RequestId != nil {
		document.RequestID = reply.RequestId.Format()
	}
	cause := reply.Error
	switch reply.Status {
	case pb.Status_STATUS_ACCEPTED:
		document.Status, document.Progress, document.BestEffort = "accepted", newProgress(reply.Progress), reply.BestEffort
	case pb.Status_STATUS_FINISHED:
		document.Status, document.Outcome = "succeeded", newOutcome(reply.Outcome, stageNames)
		document.DeadlineMs, document.Duplicate = float64(reply.DeadlineUs)/1000, new(reply.Duplicate)
		document.Overdue = reply.Overdue
		if cause = reply.Outcome.GetError(); cause != nil {
			document.Status = "failed"
		}
	case pb.Status_STATUS_REFUSED:
		document.Status, document.Reason = "refused", cause.GetCode()
		document.KeyChecked = new(false)
	default:
		document.Status, document.Reason = "unknown", cause.GetCode()
	}
	document.Error = convertError(cause)
	return document
}

func newOutcome(outcome *pb.Outcome, stageNames []string) *Outcome {
	converted := &Outcome{
		CompletedLate: outcome.GetCompletedLate(), Late: outcome.GetCompletedLate(),
		Result: outcome.GetResult(), Stages: make([]Stage, 0, len(outcome.GetStages())), BacklogMs: float64(outcome.GetBacklogUs()) / 1000,
	}
	if counts := outcome.GetPartCounts(); counts != nil {
		converted.Parts = &PartCounts{Total: counts.Total, Failed: counts.Failed}
	}
	if converted.Result == nil && outcome.GetError() == nil {
		converted.Result = []byte{} // an empty result is "", and only a failure has null
	}
	for _, index := range pb.ListEnteredStages(outcome.GetStages(), outcome.GetStageOrder()) {
		timing := outcome.Stages[index]
		converted.Stages = append(converted.Stages, Stage{
			Name:     getStageName(stageNames, index),
			BudgetMs: float64(timing.BudgetUs) / 1000, QueueMs: float64(timing.QueueUs) / 1000, RunMs: float64(timing.RunUs) / 1000,
			BatchSize: timing.BatchSize, Attempts: timing.Attempts,
		})
	}
	return converted
}

func getStageName(stageNames []string, index int) string {
	if index < len(stageNames) {
		return stageNames[index]
	}
	return ""
}
