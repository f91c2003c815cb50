package report

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

// newTimeline returns one step of 100 requests for each number of misses.
func newTimeline(missCounts ...int64) []TimelineEntry {
	var timeline []TimelineEntry
	for index, missCount := range missCounts {
		timeline = append(timeline, TimelineEntry{
			Seconds: float64(index) / 10, Counts: Counts{Offered: 100, OnTime: 100 - missCount},
		})
	}
	return timeline
}

func TestWorstSecondIsASlidingWindow(t *testing.T) {
	missCounts := make([]int64, 30)
	missCounts[9], missCounts[18], missCounts[29] = 30, 30, 50
	if worst := FindWorstSecond(newTimeline(missCounts...)); worst != (Window{0.9, 0.94}) {
		t.Errorf("worst second = %+v, expected 94%% at 0.9 s", worst)
	}
}

// newFaultCollector returns a collector for one stream, without warm-up.
func newFaultCollector(duration, deadline time.Duration, faults ...Fault) *Collector {
	collector := NewCollector(&workload.Workload{
		DurationSeconds: duration.Seconds(), Streams: []workload.Stream{{DeadlineMs: float64(deadline.Milliseconds())}},
	})
	collector.SetFaults(faults)
	return collector
}

// reportRefusals returns the report of a run whose misses are refusals, each sent and answered within one step.
func reportRefusals(timeline []TimelineEntry, faults ...Fault) *Report {
	collector := newFaultCollector(time.Duration(len(timeline))*TimelineStep, time.Second, faults...)
	for step, entry := range timeline {
		for index := range entry.Offered {
			result := Result{At: time.Duration(step) * TimelineStep, Latency: TimelineStep - 1, Verdict: Refused}
			if index < entry.OnTime {
				result.Verdict = OnTime
			}
			collector.Record(result)
		}
	}
	return collector.BuildReport("", nil)
}

// measureRecoveryMs returns the recovery times of faults, with +Inf for none.
func measureRecoveryMs(timeline []TimelineEntry, faults ...Fault) (recoveryMs []float64) {
	for _, fault := range reportRefusals(timeline, faults...).Faults {
		recoveryMs = append(recoveryMs, math.Round(*cmp.Or(fault.OnTimeAgainMs, new(math.Inf(1)))))
	}
	return recoveryMs
}

func TestRecoveryTime(t *testing.T) {
	good, bad := make([]int64, stepsPerSecond), slices.Repeat([]int64{100}, stepsPerSecond)
	for name, test := range map[string]struct {
		missCounts []int64
		expectedMs float64
	}{
		"no effect":                     {slices.Concat(good, good), 0},
		"misses within the allowance":   {slices.Concat(good, []int64{5}, good), 0},
		"outage":                        {slices.Concat([]int64{0, 50, 100, 5}, good), 250},
		"one good step does not end it": {slices.Concat([]int64{0, 50, 0, 100}, good), 250},
		"earlier misses do not count":   {slices.Concat([]int64{100}, good), 0},
		"delayed outage":                {slices.Concat(good, good, bad, good), 2850},
		"second outage":                 {slices.Concat(bad, good, good, bad, good), 3850},
		"delayed outage without an end": {slices.Concat(good, good, bad), math.Inf(1)},
		"unrelated later outage":        {slices.Concat(bad, slices.Repeat(good, 6), bad), 850},
		"under a second at the end":     {slices.Concat(bad, good[1:]), math.Inf(1)},
	} {
		require.Equal(t, []float64{test.expectedMs}, measureRecoveryMs(newTimeline(test.missCounts...), Fault{Seconds: 0.15}), name)
	}
	overlapping := newTimeline(slices.Concat(bad, bad, bad, good)...)
	require.Equal(t, []float64{3000, 1000}, measureRecoveryMs(overlapping, Fault{}, Fault{Seconds: 2}))
}

func TestAcceptsResumeWithARequestSentToTheCellAfterTheFault(t *testing.T) {
	fault := Fault{Seconds: 10, LeaderCells: []uint32{1}}
	fault.RecordAccept(1, 9.5, 10.125) // in flight at the fault
	fault.RecordAccept(0, 10.125, 10.125)
	fault.RecordAccept(1, 10.125, 10.5)
	fault.RecordAccept(1, 10.25, 10.25)
	if len(fault.AcceptsResumeMs) != 1 || fault.AcceptsResumeMs[1] != 250 {
		t.Errorf("AcceptsResumeMs = %v, expected 250 ms for cell 1", fault.AcceptsResumeMs)
	}
}

func TestStepWithoutRequestsIsNoRecovery(t *testing.T) {
	timeline := append(newTimeline(0, 100, 100), make([]TimelineEntry, 2*stepsPerSecond)...)
	require.Nil(t, findRecoveryMs(timeline, 0))
}

func TestDelayedHarmCountsAtItsOwnFault(t *testing.T) {
	missCounts := make([]int64, 60)
	missCounts[25] = 50
	result := reportRefusals(newTimeline(missCounts...), Fault{Seconds: 4}, Fault{Seconds: 0.5})
	require.Equal(t, []float64{0.95, 1}, []float64{result.Faults[0].WorstSecond.OnTime, result.Faults[1].WorstSecond.OnTime})
	require.Equal(t, []float64{2100, 0}, measureRecoveryMs(result.Timeline, result.Faults...))
}

func TestHarmAtTheUndoCountsAfterALongRecovery(t *testing.T) {
	missCounts := make([]int64, 12*stepsPerSecond)
	missCounts[10*stepsPerSecond] = 50
	require.Equal(t, []float64{10100}, measureRecoveryMs(newTimeline(missCounts...), Fault{ForSeconds: 10}))
}
