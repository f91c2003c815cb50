package plan

import (
	"cmp"
	"slices"
	"time"

	"example.com/vireo/internal/planning/workload"
)

const (
	// minWarmupSeconds lets the cost model and the scheduler's margins settle.
	minWarmupSeconds = 3
	// minRunDeadlines is the shortest run, in multiples of the longest deadline.
	// A shorter one could hide an overload in its queues.
	minRunDeadlines = 7
	// maxRunSeconds bounds a run at a low rate, whose cost is mostly that of its timers.
	maxRunSeconds = 600
	// peakCandidates bounds the start times that selectPeak compares.
	peakCandidates = 2000
)

// selectPeak returns the workload without events and faults, cut to about
// requestCount measured requests. Where traffic follows a series or a trace, the
// cut is its busiest part.
func selectPeak(w *workload.Workload, requestCount float64) *workload.Workload {
	peak := w.Clone()
	peak.Events, peak.Faults = nil, nil
	var longestDeadline, longestBurst float64
	for _, stream := range w.Streams {
		longestDeadline = max(longestDeadline, stream.Deadline().Seconds())
		if stream.Burst != nil {
			longestBurst = max(longestBurst, stream.Burst.OnSeconds+stream.Burst.OffSeconds)
		}
	}
	duration := max(min(requestCount/w.ComputeTotalRate(), maxRunSeconds), minRunDeadlines*longestDeadline, longestBurst)
	if duration >= w.DurationSeconds {
		return peak
	}
	peak.WarmupSeconds, peak.DurationSeconds = min(w.WarmupSeconds, max(minWarmupSeconds, longestDeadline, duration/5)), duration
	shift := findBusiestStart(w, duration) - peak.WarmupSeconds
	for i := range peak.Streams {
		shiftStream(&peak.Streams[i], shift, peak.WarmupSeconds+duration)
	}
	return peak
}

// shiftStream keeps the given seconds of a stream's series or trace, from start
// on, and makes the stream's rate their mean.
func shiftStream(stream *workload.Stream, start, length float64) {
	if stream.RateSeries == nil && stream.Recorded == nil {
		return
	}
	rate := max(countRequests(stream, start, start+length), 1) / length
	if series := stream.RateSeries; series != nil {
		factors := make([]float64, 1+int(length/series.StepSeconds))
		for i := range factors {
			stepStart := start + float64(i)*series.StepSeconds
			factors[i] = countRequests(stream, stepStart, stepStart+series.StepSeconds) / series.StepSeconds / rate
		}
		stream.RateSeries = &workload.RateSeries{StepSeconds: series.StepSeconds, Factors: factors}
	} else {
		stream.Recorded = slices.Clone(selectRecorded(stream, start, start+length))
		for i := range stream.Recorded {
			stream.Recorded[i].At -= toDuration(start)
		}
	}
	stream.Rate = rate
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func selectRecorded(stream *workload.Stream, start, end float64) []workload.RecordedRequest {
	findIndex := func(seconds float64) int {
		index, _ := slices.BinarySearchFunc(stream.Recorded, toDuration(seconds), func(r workload.RecordedRequest, at time.Duration) int {
			return cmp.Compare(r.At, at)
		})
		return index
	}
	return stream.Recorded[findIndex(start):findIndex(end)]
}

// findBusiestStart returns the start, in seconds from the start of warm-up, of
// the measured interval of the given duration with the most work.
func findBusiestStart(w *workload.Workload, duration float64) float64 {
	stride := max(duration/8, (w.DurationSeconds-duration)/peakCandidates)
	works := make([]float64, 1+int((w.DurationSeconds-duration)/stride))
	for i := range w.Streams {
		stream := &w.Streams[i]
		itemMs := computeChainItemMs(w, stream)
		for candidate := range works {
			start := w.WarmupSeconds + float64(candidate)*stride
			works[candidate] += itemMs * countRequests(stream, start, start+duration)
		}
	}
	return w.WarmupSeconds + float64(slices.Index(works, slices.Max(works)))*stride
}

// computeChainItemMs returns the mean item cost of a stream's request at all stages.
func computeChainItemMs(w *workload.Workload, stream *workload.Stream) float64 {
	itemMs := minItemMs
	for i := range w.Stages {
		itemMs += w.Stages[i].Cost.ComputeMeanItemMs(stream)
	}
	return itemMs
}

// countRequests returns the expected requests of a stream between two times, in seconds, without bursts.
func countRequests(stream *workload.Stream, start, end float64) float64 {
	series := stream.RateSeries
	if stream.Recorded != nil {
		return float64(len(selectRecorded(stream, start, end)))
	} else if series == nil {
		return stream.Rate * (end - start)
	}
	sum := 0.0
	for step := int(start / series.StepSeconds); float64(step)*series.StepSeconds < end; step++ {
		overlap := min(end, float64(step+1)*series.StepSeconds) - max(start, float64(step)*series.StepSeconds)
		sum += overlap * series.Factors[step%len(series.Factors)]
	}
	return stream.Rate * sum
}
