package scenario

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/localcluster/clustertest"
	"example.com/vireo/internal/report"
	"example.com/vireo/internal/workload"
)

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
			during := result.DuringChange
			if len(result.Violations) > 0 || len(result.UnexpectedExits) > 0 || result.Failed+result.Unknown > 0 || during.Offered == 0 || during.OnTimeShare() < report.RequiredOnTime {
				var text strings.Builder
				_ = result.WriteText(&text)
				t.Error(text.String())
			}
		})
	}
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
