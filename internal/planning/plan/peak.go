package plan

import (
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
	// A trace of up to maxWholeTraceSeconds is not cut, because its parts differ.
	maxRunSeconds, maxWholeTraceSeconds = 600, 3660
	// substepCount keeps a cut that starts inside a step of a series from averaging a burst with its neighbours.
	substepCount = 16
)

// chooseRunSeconds returns the measured time of a run with about requestCount requests.
func chooseRunSeconds(w *workload.Workload, requestCount float64) float64 {
	seconds := requestCount / w.ComputeTotalRate()
	if !w.IsRecorded() || w.DurationSeconds > maxWholeTraceSeconds {
		seconds = min(seconds, maxRunSeconds)
	}
	seconds = max(seconds, minRunDeadlines*w.FindLongestDeadline().Seconds())
	for _, stream := range w.Streams {
		if stream.Burst != nil {
			seconds = max(seconds, stream.Burst.OnSeconds+stream.Burst.OffSeconds)
		}
	}
	return min(seconds, w.DurationSeconds)
}

// selectPeak returns the workload, cut to the given measured time. Where traffic
// follows a series or a trace, the cut is centred on its highest load.
func selectPeak(w *workload.Workload, seconds float64) *workload.Workload {
	if seconds >= w.DurationSeconds {
		return w
	}
	peak := w.Clone()
	peak.WarmupSeconds = min(w.WarmupSeconds, max(minWarmupSeconds, w.FindLongestDeadline().Seconds(), seconds/5))
	peak.DurationSeconds = seconds
	_, peakSeconds := findPeakLoad(w)
	start := min(max(peakSeconds-seconds/2, w.WarmupSeconds), w.End().Seconds()-seconds)
	for i := range peak.Streams {
		shiftStream(&peak.Streams[i], start-peak.WarmupSeconds, peak.WarmupSeconds+seconds)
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
		stepSeconds := max(min(series.StepSeconds, length)/substepCount, time.Millisecond.Seconds())
		factors := make([]float64, 1+int(length/stepSeconds))
		for i := range factors {
			stepStart := start + float64(i)*stepSeconds
			factors[i] = countRequests(stream, stepStart, stepStart+stepSeconds) / stepSeconds / rate
		}
		stream.RateSeries = &workload.RateSeries{StepSeconds: stepSeconds, Factors: factors}
	} else {
		stream.Recorded = slices.Clone(stream.SelectRecorded(convertSeconds(start), convertSeconds(start+length)))
		for i := range stream.Recorded {
			stream.Recorded[i].At -= convertSeconds(start)
		}
	}
	stream.Rate = rate
}
