package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

// harm gives a verdict to the requests that are sent in [fromMs, toMs).
type harm struct {
	fromMs, toMs int
	verdict      Verdict
	latency      time.Duration
}

// reportHarm returns the report of 60 s with a request every 10 ms.
func reportHarm(deadline time.Duration, harms []harm, faults ...Fault) *Report {
	collector := newFaultCollector(time.Minute, deadline, faults...)
	for sentMs := 0; sentMs < 60_000; sentMs += 10 {
		result := Result{At: time.Duration(sentMs) * time.Millisecond, Latency: time.Millisecond}
		for _, h := range harms {
			if sentMs >= h.fromMs && sentMs < h.toMs {
				result.Verdict, result.Latency = h.verdict, h.latency
			}
		}
		collector.Record(result)
	}
	return collector.BuildReport("", nil)
}

func TestMissCountsForEachFaultThatCanHaveCausedIt(t *testing.T) {
	const second, never = time.Second, time.Hour
	for name, test := range map[string]struct {
		deadline time.Duration
		faults   []Fault
		harms    []harm
		// expected has the misses and the shared misses of each fault, and then the misses without a fault.
		expected []int64
	}{
		"in flight at the second fault": {
			second, []Fault{{Seconds: 4, ForSeconds: 2}, {Seconds: 16, ForSeconds: 3}}, []harm{{15_500, 16_000, Late, never}}, []int64{0, 0, 50, 0, 0},
		},
		"in flight for 20 s":               {30 * second, []Fault{{Seconds: 25}}, []harm{{5000, 6000, Late, never}}, []int64{100, 0, 0}},
		"deadline passed before the fault": {second, []Fault{{Seconds: 16}}, []harm{{14_500, 15_500, Late, never}}, []int64{50, 0, 50}},
		"failed before the fault":          {30 * second, []Fault{{Seconds: 16}}, []harm{{14_500, 15_500, Failed, second}}, []int64{50, 0, 50}},
		"refused before the fault":         {second, []Fault{{Seconds: 16.05}}, []harm{{16_000, 16_100, Refused, 0}}, []int64{5, 0, 5}},
		"no answer":                        {second, []Fault{{Seconds: 16}}, []harm{{15_000, 15_500, Unknown, 0}, {15_500, 16_000, Failed, 0}}, []int64{100, 0, 0}},
		"long after the recovery":          {second, []Fault{{Seconds: 4}}, []harm{{20_000, 21_000, Refused, 0}}, []int64{0, 0, 100}},
		"long after a loss of workers":     {second, []Fault{{Seconds: 4, Target: "worker:ocr"}}, []harm{{20_000, 21_000, Refused, 0}}, []int64{100, 0, 0}},
		"soon after a recovery": {
			second, []Fault{{Seconds: 4, ForSeconds: 2}, {Seconds: 8}}, []harm{{4000, 5000, Refused, 0}, {7500, 9000, Late, never}}, []int64{100, 0, 150, 0, 0},
		},
		"before a log node has rejoined": {
			second, []Fault{{Seconds: 4, ForSeconds: 2, RejoinMs: 3000}, {Seconds: 8}}, []harm{{8000, 9000, Refused, 0}}, []int64{100, 100, 100, 100, 0},
		},
		"relapse before the next fault": {
			second, []Fault{{Seconds: 4, ForSeconds: 2}, {Seconds: 8}}, []harm{{7500, 9000, Refused, 0}}, []int64{150, 100, 100, 100, 0},
		},
		"delayed harm after a harmless fault": {
			second, []Fault{{Seconds: 4}, {Seconds: 5.5}}, []harm{{7000, 8000, Refused, 0}}, []int64{100, 100, 100, 100, 0},
		},
		"harm at the undo, after another fault": {
			second, []Fault{{Seconds: 4, ForSeconds: 20}, {Seconds: 6, ForSeconds: 1}}, []harm{{24_000, 25_000, Refused, 0}}, []int64{100, 0, 0, 0, 0},
		},
		"missed after the next fault began": {
			30 * second, []Fault{{Seconds: 4, ForSeconds: 1}, {Seconds: 8}}, []harm{{4000, 5000, Late, never}}, []int64{100, 100, 100, 100, 0},
		},
		"simultaneous": {second, []Fault{{Seconds: 4}, {Seconds: 4}}, []harm{{3500, 4500, Late, never}}, []int64{100, 100, 100, 100, 0}},
	} {
		result := reportHarm(test.deadline, test.harms, test.faults...)
		var actual []int64
		for _, fault := range result.Faults {
			actual = append(actual, fault.Misses, fault.SharedMisses)
			require.Equal(t, fault.Misses > 0, fault.WorstSecond.OnTime < 1, name)
			require.Equal(t, fault.Misses > 0, *fault.OnTimeAgainMs > 0, name)
		}
		require.Equal(t, test.expected, append(actual, result.WithoutFault.Misses), name)
	}
}

func TestFaultTableShowsAndExplainsEveryColumn(t *testing.T) {
	result := reportHarm(time.Second, []harm{{3500, 4500, Late, time.Hour}, {30_000, 30_200, Refused, 0}},
		Fault{Seconds: 4, ForSeconds: 1, RejoinMs: 700, Kind: "kill", Target: "leader", LeaderCells: []uint32{0}}, Fault{Seconds: 4.2, Kind: "pause", Target: "gateway"})
	var text strings.Builder
	require.NoError(t, result.WriteText(&text))
	for _, expected := range []string{
		"1. kill leader 4.0 s 1 s 500 ms 0.00% 100 100 with #2 never 700 ms", "no fault 80.00% 20", `"accepts resume" is the time`, `"rejoined" is the time`,
	} {
		require.Contains(t, strings.Join(strings.Fields(text.String()), " "), expected)
	}
}

func TestFaultTableNamesParametersAndTheMissesDuringEvents(t *testing.T) {
	collector := NewCollector(&workload.Workload{
		DurationSeconds: 60, Streams: []workload.Stream{{DeadlineMs: 1000}}, Events: []workload.Event{{Window: workload.Window{AtSeconds: 20, ForSeconds: 5}}},
		Faults: []workload.Fault{{Kind: workload.FaultKill, Target: workload.TargetFollower, Count: 2, Window: workload.Window{AtSeconds: 5, ForSeconds: 25}}},
	})
	for _, sentAt := range []time.Duration{6 * time.Second, 21 * time.Second, 22 * time.Second} {
		collector.Record(Result{At: sentAt, Verdict: Refused})
	}
	rows := collector.BuildReport("", nil).listFaultRows()
	for heading, expected := range map[string]string{"parameters": "count 2", "misses": "3", "during events": "2"} {
		require.Contains(t, rows[0], heading)
		require.Equal(t, expected, rows[1][slices.Index(rows[0], heading)])
	}
}
