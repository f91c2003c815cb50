package plan

import (
	"slices"

	"example.com/vireo/internal/workload"
)

const (
	// minWarmupSeconds lets the cost model and the scheduler's margins settle.
	minWarmupSeconds = 3
	// minRunDeadlines is the shortest run, in multiples of the longest deadline.
	// A shorter one could hide an overload in its queues.
	minRunDeadlines = 7
	// peakCandidates bounds the start times that selectPeak compares.
	peakCandidates = 2000
)

// selectPeak returns the workload without events and faults, cut to about
// requestCount measured requests. Where rates follow a series, the cut is its
// busiest part. A fleet that holds there also holds over the whole run.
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
	duration := max(requestCount/w.TotalRate(), minRunDeadlines*longestDeadline, longestBurst)
	if duration >= w.DurationSeconds {
		return peak
	}
	peak.WarmupSeconds, peak.DurationSeconds = min(w.WarmupSeconds, max(minWarmupSeconds, longestDeadline, duration/5)), duration
	shift := findBusiestStart(w, duration) - peak.WarmupSeconds
	for i := range peak.Streams {
		if series := peak.Streams[i].RateSeries; series != nil {
			first := int(shift/series.StepSeconds) % len(series.Factors)
			peak.Streams[i].RateSeries = &workload.RateSeries{
				StepSeconds: series.StepSeconds, Factors: slices.Concat(series.Factors[first:], series.Factors[:first]),
			}
		}
	}
	return peak
}

// findBusiestStart returns the start, in seconds from the start of warm-up, of
// the measured interval of the given duration with the most work.
func findBusiestStart(w *workload.Workload, duration float64) float64 {
	stride := max(duration/8, (w.DurationSeconds-duration)/peakCandidates)
	works := make([]float64, 1+int((w.DurationSeconds-duration)/stride))
	for i := range w.Streams {
		stream := &w.Streams[i]
		if stream.RateSeries == nil {
			continue
		}
		itemMs := minItemMs
		for j := range w.Stages {
			itemMs += w.Stages[j].Cost.MeanItemMs(stream)
		}
		for candidate := range works {
			start := w.WarmupSeconds + float64(candidate)*stride
			works[candidate] += stream.Rate * itemMs * integrateSeries(stream.RateSeries, start, start+duration)
		}
	}
	return w.WarmupSeconds + float64(slices.Index(works, slices.Max(works)))*stride
}

// integrateSeries returns the integral of the series' factor between two times, in seconds.
func integrateSeries(series *workload.RateSeries, start, end float64) float64 {
	sum := 0.0
	for step := int(start / series.StepSeconds); float64(step)*series.StepSeconds < end; step++ {
		overlap := min(end, float64(step+1)*series.StepSeconds) - max(start, float64(step)*series.StepSeconds)
		sum += overlap * series.Factors[step%len(series.Factors)]
	}
	return sum
}
