package report

import (
	"math"
	"testing"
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

func TestRecoveryTime(t *testing.T) {
	for name, test := range map[string]struct {
		missCounts []int64
		expectedMs float64
	}{
		"no effect":                     {[]int64{0, 0, 0, 0}, 0},
		"outage":                        {[]int64{0, 50, 100, 5, 0, 0, 0, 0, 0, 0, 0, 0, 0}, 250},
		"one good step does not end it": {[]int64{0, 50, 0, 100, 0, 0}, 250},
		"earlier misses do not count":   {[]int64{100, 0, 0}, 0},
		"never":                         {[]int64{0, 50, 2, 2}, math.Inf(1)},
	} {
		actualMs := math.Inf(1)
		if recovery := findRecoveryMs(newTimeline(test.missCounts...), 0.15); recovery != nil {
			actualMs = math.Round(*recovery)
		}
		if actualMs != test.expectedMs {
			t.Errorf("%s: recovery = %v ms, expected %v", name, actualMs, test.expectedMs)
		}
	}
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
	if recovery := findRecoveryMs(append(newTimeline(0, 100, 100), TimelineEntry{Seconds: 0.3}), 0.15); recovery != nil {
		t.Errorf("recovery = %v ms, expected none", *recovery)
	}
}

func TestHarmAfterARecoveryCountsAtItsOwnFault(t *testing.T) {
	missCounts := make([]int64, 60)
	missCounts[25] = 50
	result := &Report{Timeline: newTimeline(missCounts...)}
	result.SetFaults([]Fault{{Seconds: 4}, {Seconds: 0.5}})
	if first, second := result.Faults[0], result.Faults[1]; *first.OnTimeAgainMs != 0 || first.WorstSecond.OnTime != 0.95 || second.WorstSecond.OnTime != 1 {
		t.Errorf("faults = %+v, expected a worst second of 95%% for the one at 0.5 s only", result.Faults)
	}
}
