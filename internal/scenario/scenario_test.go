package scenario

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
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

// The safety checks cover every request. Only the cost of a change leaves out the
// requests that met an unplanned fault, which must be refused or may fail.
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
			var stalls []disturbance
			operate := scenario.operate
			scenario.operate = func(ctx context.Context, operator *operator) error {
				var tasks errgroup.Group
				tasks.Go(func() error { return operate(ctx, operator) })
				stalls = watchStalls(ctx, operator.measurementStart)
				return tasks.Wait()
			}
			result, err := scenario.Run(t.Context(), bench.Options{Workload: run}, bench.Local{Fleet: workload.Fleet{{{2, 3}}}, Binary: clustertest.BuildBinary(t)})
			require.NoError(t, err)
			disturbances := append(stalls, listUnplannedElections(result)...)
			t.Logf("unplanned faults: %.1f", disturbances)
			require.NoError(t, result.WriteText(t.Output()))

			require.Empty(t, result.Violations)
			require.Empty(t, result.UnexpectedExits)
			require.Zero(t, result.Unknown)
			require.EqualValues(t, result.Failed, result.FailureCodes[pb.CodeEffectUnknown], "no other failure is possible")
			require.Positive(t, result.DuringChange.OnTime)
			undisturbed := omitDisturbances(result.Timeline, disturbances)
			for _, entry := range undisturbed {
				require.Zero(t, entry.Failed, "failures at %.1f s", entry.Seconds)
			}
			require.GreaterOrEqual(t, result.countDuringChange(undisturbed).OnTimeShare(), report.RequiredOnTime)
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
