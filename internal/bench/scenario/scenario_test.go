package scenario

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/ops/localcluster/clustertest"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// maxStallMs is half of the lifetime of a gateway's credit.
const maxStallMs = 100

// The deadlines are long enough for any machine, so a miss means a request was
// refused, failed or stuck, not that the machine was slow. The at_most_once stage
// turns any batch that a drain abandons into a failure.
const testWorkload = `{
  "name": "changes", "seed": 1, "warmup_s": 1, "duration_s": 6, "payload_bytes": 64,
  "stages": [
    {"name": "scan", "effect": "transactional", "max_batch": 4, "cost": {"setup_ms": 5, "item_ms": 6, "size_exponent": 1}},
    {"name": "notify", "effect": "at_most_once", "max_batch": 16, "cost": {"setup_ms": 5, "item_ms": 1, "size_exponent": 1}}
  ],
  "streams": [
    {"name": "imports", "rate": 100, "deadline_ms": 5000, "size_kib": {"median": 10, "sigma": 0.1, "max": 20}, "types": {"pdf": 1}},
    {"name": "previews", "rate": 50, "deadline_ms": 3000, "size_kib": {"median": 10, "sigma": 0.1, "max": 20}, "types": {"pdf": 1}}
  ]
}`

func TestPlannedChangesCostNoRequest(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for several seconds")
	}
	simulated, err := workload.Parse([]byte(testWorkload))
	require.NoError(t, err)
	for _, scenario := range List() {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			run := simulated.Clone()
			if scenario.Name == "restart-nodes" {
				run.DurationSeconds = 15 // five restarts in sequence
			}
			result, err := scenario.Run(t.Context(), bench.Options{Workload: run}, bench.Local{Fleet: workload.Fleet{{{2, 3}}}, Binary: clustertest.BuildBinary(t)})
			require.NoError(t, err)
			require.NoError(t, result.WriteText(t.Output()))

			require.Empty(t, result.Violations)
			require.Empty(t, result.UnexpectedExits)
			require.Zero(t, result.Unknown)
			require.Positive(t, result.DuringChange.OnTime)
			// A pass always means no failure and 99% on time. Only the load generator's lag,
			// which no change causes, can turn a miss into a skip: an election alone cannot.
			share, lag := result.DuringChange.OnTimeShare(), result.Generator.LagMs
			if isOverloaded := lag.P99 > bench.MaxLagMs || lag.Max > maxStallMs; isOverloaded && (result.Failed > 0 || share < report.RequiredOnTime) {
				require.Zero(t, countUnexplainedFailures(result), result.Elections)
				t.Skipf("the machine was overloaded: the load generator's lag was %.0f ms at p99 and %.0f ms at most", lag.P99, lag.Max)
			}
			require.Zero(t, result.Failed)
			require.GreaterOrEqual(t, share, report.RequiredOnTime)
		})
	}
}

// countUnexplainedFailures returns the failed requests that met no unplanned election,
// which fails at_most_once batches. An election inside a step that stops a leader is the
// planned one, unless the machine stalled for long enough to depose that leader first.
func countUnexplainedFailures(result *Result) int64 {
	failureCount := result.Failed
	for _, election := range result.Elections {
		if result.Generator.LagMs.Max > maxStallMs || !slices.ContainsFunc(result.Steps, func(step Step) bool {
			return strings.Contains(step.Action, "leader") && step.StartSeconds <= election.Seconds && election.Seconds <= step.EndSeconds
		}) {
			failureCount -= election.Failed
		}
	}
	return failureCount
}

func TestOnlyAnUnplannedElectionExplainsAFailure(t *testing.T) {
	result := &Result{
		Steps:  []Step{{2, 3, "restart log-0-1 (leader)"}},
		Report: &bench.Report{Elections: []bench.Election{{Seconds: 2.5, Failed: 2}, {Seconds: 7, Failed: 4}}, Report: &report.Report{}},
	}
	result.Failed = 7
	require.EqualValues(t, 3, countUnexplainedFailures(result))
	result.Generator.LagMs.Max = 2 * maxStallMs
	require.EqualValues(t, 1, countUnexplainedFailures(result))
}

func TestCheckFailsOnEachKindOfCost(t *testing.T) {
	for expected, addCost := range map[string]func(*Result){
		"":                  func(*Result) {},
		"were violated":     func(result *Result) { result.Violations = []report.Violation{{}} },
		"exited":            func(result *Result) { result.UnexpectedExits = []bench.Exit{{}} },
		"during the change": func(result *Result) { result.DuringChange.OnTime = 989 },
		"did not hold":      func(result *Result) { result.Holds = false },
	} {
		result := &Result{DuringChange: report.Counts{Offered: 1000, OnTime: 990}, Report: &bench.Report{Report: &report.Report{Holds: true}}}
		addCost(result)
		if err := result.Check(); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("Check = %v, expected %q", err, expected)
		}
	}
}
