package sim

import (
	"strings"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// streamGroups decides which streams a run evaluates as one; see Config.MinGroupRequests. Both slices are indexed by stream.
type streamGroups struct {
	// firstStreams holds the first stream of each stream's group, under which its results count.
	firstStreams []int
	// allowedMisses holds, at the first stream of a group, how many of its measured requests may still miss.
	allowedMisses []int
}

// newStreamGroups takes the number of measured requests of each stream.
func newStreamGroups(streams []workload.Stream, requestCounts []int, minRequests int) *streamGroups {
	type class struct {
		deadlineMs float64
		route      string
	}
	getClass := func(index int) class {
		return class{streams[index].DeadlineMs, strings.Join(streams[index].Route, "\n")}
	}
	ungroupedCounts := map[class]int{}
	for index, count := range requestCounts {
		if count < minRequests {
			ungroupedCounts[getClass(index)] += count
		}
	}
	groups := &streamGroups{make([]int, len(streams)), make([]int, len(streams))}
	groupCounts, openGroups := make([]int, len(streams)), map[class]int{}
	for index, count := range requestCounts {
		key, first := getClass(index), index
		if count < minRequests {
			// A class's last group takes the remainder.
			if open, found := openGroups[key]; found && min(groupCounts[open], ungroupedCounts[key]) < minRequests {
				first = open
			}
			openGroups[key] = first
			ungroupedCounts[key] -= count
		}
		groupCounts[first] += count
		groups.firstStreams[index] = first
		groups.allowedMisses[first] = int((1 - workload.RequiredOnTime) * float64(groupCounts[first]))
	}
	return groups
}

// listFirstStreams returns the one element of streams that describes each group.
func (g *streamGroups) listFirstStreams(streams []report.Stream) (firsts []report.Stream) {
	for index, first := range g.firstStreams {
		if first == index {
			firsts = append(firsts, streams[index])
		}
	}
	return firsts
}
