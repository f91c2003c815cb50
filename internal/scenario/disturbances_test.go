package scenario

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/report"
)

const (
	// minStall is half of a grant's lifetime. After a longer stall a gateway may
	// have no credit, and must then refuse.
	minStall = 100 * time.Millisecond
	// An unplanned fault affects the requests in flight, and those that arrive
	// while the cell recovers.
	inFlightSeconds = 1
	recoverySeconds = 2
)

// disturbance is an interval in which the machine, not the procedure, caused a
// fault. Its seconds count from the end of warm-up.
type disturbance struct{ startSeconds, endSeconds float64 }

// watchStalls returns the intervals in which this process did not run, until ctx ends.
func watchStalls(ctx context.Context, origin time.Time) (stalls []disturbance) {
	for ctx.Err() == nil {
		start := time.Since(origin)
		time.Sleep(minStall / 10)
		if end := time.Since(origin); end-start > minStall {
			stalls = append(stalls, disturbance{start.Seconds(), end.Seconds() + recoverySeconds})
		}
	}
	return stalls
}

// listUnplannedElections returns the elections outside the steps that stop a
// leader. They mean that the leader, or its disk, stalled alone.
func listUnplannedElections(result *Result) (elections []disturbance) {
	for _, election := range result.Elections {
		if !slices.ContainsFunc(result.Steps, func(step Step) bool {
			return strings.Contains(step.Action, "leader") && step.StartSeconds <= election.Seconds && election.Seconds <= step.EndSeconds
		}) {
			elections = append(elections, disturbance{election.Seconds - inFlightSeconds, election.Seconds + recoverySeconds})
		}
	}
	return elections
}

// omitDisturbances returns the timeline without the entries that overlap one.
func omitDisturbances(timeline []report.TimelineEntry, disturbances []disturbance) []report.TimelineEntry {
	return slices.DeleteFunc(slices.Clone(timeline), func(entry report.TimelineEntry) bool {
		return slices.ContainsFunc(disturbances, func(d disturbance) bool { return overlaps(entry, d.startSeconds, d.endSeconds) })
	})
}

func TestOnlyAnUnplannedElectionExcusesItsSeconds(t *testing.T) {
	result := &Result{
		Steps:  []Step{{2, 3, "restart log-0-1 (leader)"}},
		Report: &bench.Report{Elections: []bench.Election{{Seconds: 2.5}, {Seconds: 7}}},
	}
	timeline := []report.TimelineEntry{{Seconds: 2.5}, {Seconds: 5}, {Seconds: 6.5}, {Seconds: 7.5}, {Seconds: 9.5}}
	require.Equal(t, []report.TimelineEntry{{Seconds: 2.5}, {Seconds: 5}, {Seconds: 9.5}}, omitDisturbances(timeline, listUnplannedElections(result)))
}
