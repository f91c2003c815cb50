package workload

import (
	"cmp"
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

// ComputeChainItemMs returns a recorded request's expected cost at all stages, without setup and padding.
func (w *Workload) ComputeChainItemMs(request RecordedRequest) (itemMs float64) {
	for index := range w.Stages {
		itemMs += w.Stages[index].Cost.computeItemMs(request)
	}
	return itemMs
}

func (c *Cost) computeItemMs(request RecordedRequest) float64 {
	size := math.Pow(float64(request.SizeBytes)/(referenceSizeKiB*1024), c.SizeExponent)
	return (c.ItemMs + c.SizeMs*size) * c.lookupTypeFactor(request.Type)
}

// computeRecordedMeanItemMs uses the requests themselves, because real sizes are not log-normal.
func (c *Cost) computeRecordedMeanItemMs(requests []RecordedRequest) (meanMs float64) {
	for _, request := range requests {
		meanMs += c.computeItemMs(request) / float64(len(requests))
	}
	return meanMs
}

// computeRecordedLowerBound differs from the bound for endless traffic in two ways. The
// work may continue for one deadline after the trace, and the costliest requests may miss.
func (w *Workload) computeRecordedLowerBound() (replicas float64) {
	setupMs := 0.0
	for _, stage := range w.Stages {
		setupMs += stage.Cost.SetupMs / float64(stage.MaxBatch)
	}
	for index := range w.Streams {
		stream := &w.Streams[index]
		var costsMs []float64
		for _, request := range stream.SelectRecorded(w.Warmup(), w.End()) {
			costsMs = append(costsMs, setupMs+w.ComputeChainItemMs(request))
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
