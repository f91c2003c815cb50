package workload

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"
)

// RequiredOnTime is the share of each stream's requests that a fleet must serve on time.
const RequiredOnTime = 0.99

// IsRecorded reports whether the workload replays a trace.
func (w *Workload) IsRecorded() bool {
	return slices.ContainsFunc(w.Streams, func(stream Stream) bool { return stream.Recorded != nil })
}

// SelectRecorded returns the recorded requests from start up to, but not including, end.
func (s *Stream) SelectRecorded(start, end time.Duration) []RecordedRequest {
	findIndex := func(at time.Duration) int {
		index, _ := slices.BinarySearchFunc(s.Recorded, at, func(r RecordedRequest, at time.Duration) int { return cmp.Compare(r.At, at) })
		return index
	}
	return s.Recorded[findIndex(start):findIndex(end)]
}

// listRequestLoads yields the load of one of a stream's recorded requests on each stage.
func (w *Workload) listRequestLoads(stream *Stream, request RecordedRequest) iter.Seq2[int, StageLoad] {
	return func(yield func(int, StageLoad) bool) {
		visitShares := w.computeVisitShares(stream, request.Type)
		for index := range w.Stages {
			cost := &w.Stages[index].Cost
			size := math.Pow(float64(request.SizeBytes)/(referenceSizeKiB*1024), cost.SizeExponent)
			visitFactor, sizeFactor := w.computePartFactors(index, stream, request.Type)
			itemMs := (visitFactor*cost.ItemMs + sizeFactor*cost.SizeMs*size) * cost.computeMeanFactor(documentClass{stream.Name, request.Type})
			if !yield(index, StageLoad{VisitShare: visitShares[index] * visitFactor, ItemMs: visitShares[index] * itemMs}) {
				return
			}
		}
	}
}

// ComputeChainItemMs returns the expected cost of one of a stream's recorded requests at all stages, without setup and padding.
func (w *Workload) ComputeChainItemMs(stream *Stream, request RecordedRequest) (itemMs float64) {
	for _, load := range w.listRequestLoads(stream, request) {
		itemMs += load.ItemMs
	}
	return itemMs
}

// computeRecordedLoads uses the requests themselves, because real sizes are not log-normal.
func (w *Workload) computeRecordedLoads(stream *Stream) []StageLoad {
	loads := make([]StageLoad, len(w.Stages))
	for _, request := range stream.Recorded {
		for index, load := range w.listRequestLoads(stream, request) {
			loads[index].VisitShare += load.VisitShare / float64(len(stream.Recorded))
			loads[index].ItemMs += load.ItemMs / float64(len(stream.Recorded))
		}
	}
	return loads
}

// computeRecordedLowerBound differs from the bound for endless traffic in two ways. The
// work may continue for one deadline after the trace, and the costliest requests may miss.
func (w *Workload) computeRecordedLowerBound() (replicas float64) {
	for index := range w.Streams {
		stream := &w.Streams[index]
		var costsMs []float64
		for _, request := range stream.SelectRecorded(w.Warmup(), w.End()) {
			costMs := 0.0
			for stage, load := range w.listRequestLoads(stream, request) {
				costMs += w.Stages[stage].computeMinimumMs(load)
			}
			costsMs = append(costsMs, costMs)
		}
		slices.Sort(costsMs)
		for _, costMs := range costsMs[:int(math.Ceil(RequiredOnTime*float64(len(costsMs))))] {
			replicas += costMs / (1000 * (w.Duration() + w.FindLongestDeadline()).Seconds())
		}
	}
	return replicas
}

// FindLongestDeadline returns the longest deadline of any stream.
func (w *Workload) FindLongestDeadline() (longest time.Duration) {
	for index := range w.Streams {
		longest = max(longest, w.Streams[index].Deadline())
	}
	return longest
}
