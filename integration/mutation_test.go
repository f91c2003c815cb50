//go:build mutation

package integration

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// edit replaces text that occurs exactly once in a production file.
type edit struct{ path, original, replacement string }

// mutant is a deliberate fault and the rules that must catch it. Building it
// with an overlay keeps test switches out of the production code.
type mutant struct {
	edits []edit
	rules []string
}

var mutants = map[string]mutant{
	"new leader forgets requests": {[]edit{
		{"internal/node/cell/recovery.go", "chain := store.Chain()", "saved = saved[:len(saved)/2]\nchain := store.Chain()"},
	}, []string{"no_outcome", "read_as_absent"}},
	// The mutants of intents need a crash during a batch, so they are among dispatchMutants.
	"a worker runs at_most_once batches twice": {[]edit{
		{"internal/node/worker/runner.go", "result, err := l.executor.ExecuteBatch(execution)",
			"if batch.Intent != nil { _, _ = l.executor.ExecuteBatch(execution) }\nresult, err := l.executor.ExecuteBatch(execution)"},
	}, []string{"effect_twice"}},
	"new leader ignores checkpoints": {[]edit{
		{"internal/node/cell/recovery.go", "r := newRequest(", "logged.Checkpoint, logged.HasIntent = nil, false\nr := newRequest("},
	}, []string{"effect_twice", "mixed_executions"}},
	"finished keys are not deduplicated": {[]edit{
		{"internal/node/cell/submissions.go", "case record != nil:",
			"case record != nil && submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_GET:"},
	}, []string{"two_request_ids", "two_outcomes"}},
	"reads of stored outcomes are stale": {[]edit{
		{"internal/node/cell/replies.go", "Status: pb.Status_STATUS_FINISHED, RequestId: record.ID",
			"Status: map[bool]pb.Status{true: pb.Status_STATUS_FINISHED, false: pb.Status_STATUS_ACCEPTED}[caller.waitForOutcome], RequestId: record.ID"},
	}, []string{"read_as_unfinished"}},
	"equal content conflicts": {[]edit{
		{"internal/node/cell/submissions.go", "ledger.HashContent(submission.Request) != original", "ledger.HashContent(submission.Request) == original"},
	}, []string{"unexpected_error"}},
	"request IDs are truncated": {[]edit{
		{"client/call.go", "c.acceptedID.Store(reply.RequestId)", "reply.RequestId.Sequence %= 256; c.acceptedID.Store(reply.RequestId)"},
	}, []string{"request_id_reused", "wrong_effect"}},
	"a batch's results are reversed": {[]edit{
		{"internal/core/dispatch/dispatcher_batches.go", "runTime := wire.FromMicroseconds(result.RunUs)",
			"slices.Reverse(result.Statuses)\nslices.Reverse(result.Outputs)\nslices.Reverse(result.Effects)\nrunTime := wire.FromMicroseconds(result.RunUs)"},
	}, []string{"wrong_result", "wrong_failure"}},
	"effects are dropped at checkpoints": {[]edit{
		{"internal/node/cell/entry_encoder.go", "item.Effects, item.Timings", "item.Effects[:0], item.Timings"},
	}, []string{"effect_missing"}},
	"accepted requests are reported as refused": {[]edit{
		{"internal/node/cell/submissions.go", "candidate.waiters = append(candidate.waiters, caller)",
			`if candidate.id.Sequence%50 == 7 { l.replyError(caller, pb.Status_STATUS_REFUSED, pb.CodeOverloaded, "") } else { candidate.waiters = append(candidate.waiters, caller) }`},
	}, []string{"refused_but_ran"}},
	"resends are refused": {[]edit{
		{"client/call.go", "answer.Key = c.request.Key", "answer.Key = c.request.Key\nif c.request.Resend { answer.Status = StatusRefused }"},
	}, []string{"refused_after_unknown"}},
	"the SDK trusts completed_late": {[]edit{
		{"client/call.go", "answer.Late = reply.Overdue ||", "answer.Late = answer.CompletedLate; _ ="},
	}, []string{"late_not_flagged"}},
}

// writeOverlay returns the path for the go command's -overlay flag.
func writeOverlay(t *testing.T, directory string, edits []edit) string {
	t.Helper()
	replacements := map[string]string{}
	for index, edit := range edits {
		source, err := os.ReadFile(filepath.Join("..", edit.path))
		require.NoError(t, err)
		if count := strings.Count(string(source), edit.original); count != 1 {
			t.Fatalf("%s holds %q %d times, expected once: update this mutant", edit.path, edit.original, count)
		}
		replacements[edit.path] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		require.NoError(t, os.WriteFile(replacements[edit.path], []byte(strings.Replace(string(source), edit.original, edit.replacement, 1)), 0o600))
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, report.WriteJSON(overlayPath, map[string]any{"Replace": replacements}))
	return overlayPath
}

func buildMutant(t *testing.T, directory string, edits []edit) string {
	t.Helper()
	overlayPath, binary := writeOverlay(t, directory, edits), filepath.Join(directory, "vireo")
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-ldflags=-w", "-overlay", overlayPath, "-o", binary, "./cmd/vireo")
	build.Dir = ".."
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}

// listViolatedRules runs `vireo bench` on a build with edits, with crashes of two leaders
// and of the at_most_once stage's dispatcher.
func listViolatedRules(t *testing.T, edits []edit) []string {
	t.Helper()
	directory := t.TempDir()
	path, reportPath := filepath.Join(directory, "workload.json"), filepath.Join(directory, "report.json")
	w := loadWorkload(t, 5, newFault(workload.FaultKill, "leader", 1, 0.2),
		newFault(workload.FaultKill, "dispatcher:redact", 2.5, 0.2), newFault(workload.FaultKill, "leader", 4, 0))
	require.NoError(t, report.WriteJSON(path, w))
	command := exec.CommandContext(t.Context(), buildMutant(t, directory, edits),
		"bench", "--workload", path, "--replicas", "12", "--drain-timeout", "5s", "--json", reportPath)
	output, runErr := command.CombinedOutput()
	var result report.Report
	content, err := os.ReadFile(reportPath)
	if err := errors.Join(err, json.Unmarshal(content, &result)); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	var rules []string
	for _, violation := range result.Violations {
		rule, _, _ := strings.Cut(violation.Description, ":")
		rules = append(rules, rule)
		t.Logf("%s: %d", rule, violation.Count)
	}
	if expected := min(len(rules), 1); command.ProcessState.ExitCode() != expected {
		t.Errorf("bench ended with %v, expected exit status %d", runErr, expected)
	}
	return rules
}

func TestMutantsAreCaught(t *testing.T) {
	t.Run("unchanged build passes", func(t *testing.T) {
		t.Parallel()
		if rules := listViolatedRules(t, nil); len(rules) > 0 {
			t.Errorf("violated rules: %v", rules)
		}
	})
	for name, mutant := range mutants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rules := listViolatedRules(t, mutant.edits)
			for _, expected := range mutant.rules {
				if !slices.Contains(rules, expected) {
					t.Errorf("violated rules: %v, expected %s among them", rules, expected)
				}
			}
		})
	}
}
