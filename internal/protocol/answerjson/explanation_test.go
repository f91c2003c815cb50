package answerjson

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestExplanationSaysWhichTimesAFailureLacks(t *testing.T) {
	for code, expected := range map[string]string{
		pb.CodeStageError:        "It waited 5ms in queues",
		pb.CodeCancelled:         "Up to its last checkpoint, it waited 5ms in queues",
		pb.CodeAttemptsExhausted: "Before the stage at which it failed, it waited 5ms in queues",
		pb.CodeEffectUnknown:     "Before the stage at which it failed, it waited 5ms in queues",
		pb.CodeDeadlineExceeded:  "failed, after its deadline",
	} {
		outcome := &Outcome{CompletedLate: true, DeadlineMs: 100, Stages: []Stage{{Name: "decode", QueueMs: 5, RunMs: 1}}}
		document := &Document{Status: "failed", Outcome: outcome, Error: &Error{Code: code}}
		require.Contains(t, document.FormatExplanation(), expected)
	}
}

func TestExplanationCountsFailedPartsAndNamesTheFailedStage(t *testing.T) {
	stages := []Stage{{Name: "ocr", RunMs: 900}, {Name: "index", RunMs: 1}}
	split := &Document{Status: "succeeded", Outcome: &Outcome{DeadlineMs: 1000, Stages: stages, Parts: &PartCounts{Total: 3, Failed: 3}}}
	require.Contains(t, split.FormatExplanation(), "3 of 3 parts failed")
	failed := &Document{Status: "failed", Error: &Error{Code: "stage_error"}, Outcome: &Outcome{DeadlineMs: 1000, Stages: stages}}
	require.Contains(t, failed.FormatExplanation(), `It failed at stage "index".`)
}

func TestExplanationIncludesTheWaitInTheBacklog(t *testing.T) {
	outcome := &Outcome{CompletedLate: true, DeadlineMs: 8000, BacklogMs: 15_000, Stages: []Stage{{Name: "ocr", RunMs: 100}}}
	text := (&Document{Status: "succeeded", Outcome: outcome}).FormatExplanation()
	require.Contains(t, text, "succeeded, after its deadline of 8s.\nIt waited 15s in its stream's backlog")
	require.NotContains(t, text, "not recorded")
}
