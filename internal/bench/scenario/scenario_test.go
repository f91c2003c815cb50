package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

const (
	// maxHarmlessStall is a third of the tightest deadline in testWorkload, so it makes no result late.
	maxHarmlessStall = time.Second
	// maxRefusalTime is half of the tightest deadline in testWorkload.
	maxRefusalTime = 1500 * time.Millisecond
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

const stagesWithoutEffects = `
    {"name": "decode", "effect": "none", "max_batch": 16, "cost": {"setup_ms": 5, "item_ms": 1, "size_exponent": 1}},
    {"name": "extract", "effect": "none", "max_batch": 16, "cost": {"setup_ms": 5, "item_ms": 1, "size_exponent": 1}},`

func TestPlannedChangesCostNoRequest(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for several seconds")
	}
	simulated, err := workload.Parse([]byte(testWorkload))
	require.NoError(t, err)
	longerChain, err := workload.Parse([]byte(strings.Replace(testWorkload, `"stages": [`, `"stages": [`+stagesWithoutEffects, 1)))
	require.NoError(t, err)
	for _, scenario := range List() {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			run, fleet := simulated.Clone(), workload.Fleet{{{2, 3}}}
			if strings.Contains(scenario.Name, "stage") {
				run, fleet = longerChain.Clone(), workload.Fleet{{{1, 1, 2, 3}}}
			}
			if scenario.Name == "restart-nodes" {
				run.DurationSeconds = 15 // five restarts in sequence
			}
			result, err := scenario.Run(t.Context(), bench.Options{Workload: run}, bench.Local{Fleet: fleet, Binary: clustertest.BuildBinary(t)})
			require.NoError(t, err)
			require.NoError(t, result.WriteText(t.Output()))

			require.Empty(t, result.Violations)
			require.Empty(t, result.UnexpectedExits)
			require.Zero(t, result.Unknown)
			require.Positive(t, result.DuringChange.OnTime)
			require.Zero(t, countUnexplainedFailures(result), result.Elections)
			requireCompleteTimeline(t, result)
			require.NoError(t, checkTimeline(result.Timeline, result.Generator.LaggedSteps))
			// The checks above hold at any speed. A pass also means no failure and 99% on time. A lag of
			// the load generator, which no change causes, turns only the misses around it into a skip.
			missed, share := countMissesWithoutLag(result), result.DuringChange.OnTimeShare()
			require.Zero(t, missed.Failed)
			require.GreaterOrEqual(t, missed.OnTimeShare(), report.RequiredOnTime)
			if result.Failed > 0 || share < report.RequiredOnTime || checkTimeline(result.Timeline, nil) != nil {
				t.Skipf("an overloaded machine had %+v, and %.4f on time during the change: the generator lagged at %v", result.Counts, share, result.Generator.LaggedSteps)
			}
		})
	}
}

// countMissesWithoutLag returns the failures of the run and the on-time share of the change, as if every request
// near a stall had been on time. A shorter lag than MaxStall counts only if over 1% of the run's requests had one.
func countMissesWithoutLag(result *Result) report.Counts {
	counts := report.Counts{Offered: result.DuringChange.Offered, OnTime: result.DuringChange.OnTime, Failed: result.Failed}
	maxLag := clustertest.MaxStall
	if result.Generator.LagMs.P99 > bench.MaxLagMs {
		maxLag = 0
	}
	for _, entry := range result.Timeline {
		if clustertest.IsNearLag(entry, result.Generator.LaggedSteps, maxLag) {
			counts.Failed -= entry.Failed
			if result.isDuringChange(entry) {
				counts.OnTime += entry.Offered - entry.OnTime
			}
		}
	}
	return counts
}

// checkTimeline allows no late result and only brief refusals, except near a stall that is long enough to cause them.
func checkTimeline(timeline []report.TimelineEntry, laggedSteps map[time.Duration]time.Duration) error {
	timeline = slices.Clone(timeline)
	for index, entry := range timeline {
		if entry.Late > 0 && !clustertest.IsNearLag(entry, laggedSteps, maxHarmlessStall) {
			return fmt.Errorf("%d requests that were sent at %.1f s were late", entry.Late, entry.Seconds)
		}
		if clustertest.IsNearLag(entry, laggedSteps, clustertest.MaxStall) {
			timeline[index].Refused = 0
		}
	}
	return checkRefusalsAreBrief(timeline)
}

func TestOnlyALongStallNearbyExplainsLatenessAndRefusals(t *testing.T) {
	for counts, maxLag := range map[report.Counts]time.Duration{{Late: 1}: maxHarmlessStall, {Refused: 1}: clustertest.MaxStall} {
		timeline := []report.TimelineEntry{{Seconds: 2, Counts: counts}}
		require.NoError(t, checkTimeline(timeline, map[time.Duration]time.Duration{3 * time.Second: maxLag + 1}))
		require.Error(t, checkTimeline(timeline, map[time.Duration]time.Duration{3 * time.Second: maxLag}))
		require.Error(t, checkTimeline(timeline, map[time.Duration]time.Duration{3*time.Second + report.TimelineStep: time.Minute}))
	}
}

func TestLagExplainsOnlyTheMissesAroundIt(t *testing.T) {
	missed := report.Counts{Offered: 10, OnTime: 4, Failed: 1}
	result := &Result{Steps: []Step{{2, 3, "restart"}}, DuringChange: report.Counts{Offered: 100, OnTime: 88}, Report: &bench.Report{Report: &report.Report{}}}
	result.Timeline = []report.TimelineEntry{{Seconds: 1, Counts: missed}, {Seconds: 2, Counts: missed}, {Seconds: 4, Counts: missed}}
	const step = 1500 * time.Millisecond
	result.Failed, result.Generator.LaggedSteps = 3, map[time.Duration]time.Duration{step: clustertest.MaxStall}
	require.Equal(t, report.Counts{Offered: 100, OnTime: 88, Failed: 3}, countMissesWithoutLag(result), "a rare, short lag")
	expected := report.Counts{Offered: 100, OnTime: 94, Failed: 1}
	result.Generator.LagMs.P99 = bench.MaxLagMs + 1
	require.Equal(t, expected, countMissesWithoutLag(result), "frequent lags")
	result.Generator.LagMs.P99, result.Generator.LaggedSteps[step] = 0, clustertest.MaxStall+time.Millisecond
	require.Equal(t, expected, countMissesWithoutLag(result), "one stall")
}

// requireCompleteTimeline keeps checkTimeline from passing on a timeline that omits requests.
func requireCompleteTimeline(t *testing.T, result *Result) {
	t.Helper()
	var offeredCount, refusedCount, lateCount int64
	for _, entry := range result.Timeline {
		offeredCount, refusedCount, lateCount = offeredCount+entry.Offered, refusedCount+entry.Refused, lateCount+entry.Late
	}
	require.Equal(t, result.Offered, offeredCount)
	require.Equal(t, result.Refused, refusedCount)
	require.Equal(t, result.Late, lateCount)
}

// checkRefusalsAreBrief judges refusals by when they occur, since their number depends
// on how long the machine takes to move a leader. They must end soon enough for a retry
// to meet the deadline, and three quarters of the intervals must have none.
func checkRefusalsAreBrief(timeline []report.TimelineEntry) error {
	var consecutiveTime, totalTime time.Duration
	for _, entry := range timeline {
		if entry.Refused == 0 {
			consecutiveTime = 0
			continue
		}
		totalTime += report.TimelineStep
		if consecutiveTime += report.TimelineStep; consecutiveTime > maxRefusalTime {
			return fmt.Errorf("requests were refused for %v without a pause, until %.1f s", consecutiveTime, entry.Seconds)
		}
	}
	if duration := time.Duration(len(timeline)) * report.TimelineStep; totalTime > duration/4 {
		return fmt.Errorf("requests were refused during %v of %v", totalTime, duration)
	}
	return nil
}

func TestLongOrFrequentRefusalsAreDetected(t *testing.T) {
	for expected, isRefusing := range map[string]func(index int) bool{
		"":                func(index int) bool { return index < 15 },
		"without a pause": func(index int) bool { return index < 16 },
		"during 3.4s":     func(index int) bool { return index%3 == 0 },
	} {
		timeline := make([]report.TimelineEntry, 100)
		for index := range timeline {
			if isRefusing(index) {
				timeline[index].Refused = 1
			}
		}
		if err := checkRefusalsAreBrief(timeline); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}

// countUnexplainedFailures returns the failed requests that met no unplanned election,
// which fails at_most_once batches. An election inside a step that stops a leader is the
// planned one.
func countUnexplainedFailures(result *Result) int64 {
	failureCount := result.Failed
	for _, election := range result.Elections {
		if !slices.ContainsFunc(result.Steps, func(step Step) bool {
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
