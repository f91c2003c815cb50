package timeline

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// A request's work is recorded in the second in which it finishes. From minHoldingSeconds on, that says little about when it ran.
const minHoldingSeconds = 2

// explainHeldWorkers names the other stream whose long requests occupied the most workers on stream's route during the affected seconds.
func (h History) explainHeldWorkers(e *Explanation, stream int) {
	stages := route.ListStreamRoutes(h.Chain)[stream]
	workers, longestSeconds := make([]float64, len(h.Chain.Streams)), make([]float64, len(h.Chain.Streams))
	for _, interval := range h.Intervals {
		for _, other := range interval.Streams {
			index, runSeconds := int(other.Stream), findLongestRunSeconds(other, stages)
			if index == stream || index >= len(workers) || !h.IsVisible(index) || runSeconds < minHoldingSeconds {
				continue
			}
			first, _ := slices.BinarySearch(e.AffectedSeconds, interval.UnixS-int64(runSeconds))
			end, _ := slices.BinarySearch(e.AffectedSeconds, interval.UnixS+1)
			if end > first {
				workers[index] += float64(other.WorkUs) / 1e6 / runSeconds * float64(end-first) / float64(len(e.AffectedSeconds))
				longestSeconds[index] = max(longestSeconds[index], runSeconds)
			}
		}
	}
	if holder := slices.Index(workers, slices.Max(workers)); workers[holder] >= 1 {
		e.addFinding("Stream %s held %.1f workers, with requests that ran for up to %.0f s.", h.Chain.Streams[holder].Name, workers[holder], longestSeconds[holder])
	}
}

// findLongestRunSeconds returns the highest mean run time of the stream's finished requests at one of stages.
func findLongestRunSeconds(stream *pb.StreamInterval, stages route.Set) (seconds float64) {
	for _, sums := range []*pb.RequestSums{stream.OnTime, stream.Late} {
		for stage, runUs := range sums.GetRunUs() {
			if stages.Contains(stage) {
				seconds = max(seconds, divide(runUs, sums.Count)/1e6)
			}
		}
	}
	return seconds
}
