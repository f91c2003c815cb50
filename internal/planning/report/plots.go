package report

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/histogram"
)

// maxTimelinePoints bounds the points of a line; a longer run is plotted in wider steps.
const maxTimelinePoints = 300

// plotTimeline returns one line, whose values are computed from groups of consecutive entries.
func (r *Report) plotTimeline(name string, compute func(counts Counts, entries []TimelineEntry) float64) Series {
	series := Series{Name: name, HasLine: true}
	for entries := range slices.Chunk(r.Timeline, 1+len(r.Timeline)/maxTimelinePoints) {
		series.Points = append(series.Points, Point{entries[0].Seconds, compute(sumCounts(entries), entries)})
	}
	return series
}

func (r *Report) plotTraffic() Chart {
	plotRate := func(name string, selectCount func(Counts) int64) Series {
		return r.plotTimeline(name, func(counts Counts, entries []TimelineEntry) float64 {
			return float64(selectCount(counts)) / (time.Duration(len(entries)) * TimelineStep).Seconds()
		})
	}
	return Chart{Title: "Traffic", XLabel: "seconds", YLabel: "requests/s", StartsAtZero: true, Series: []Series{
		plotRate("offered", func(c Counts) int64 { return c.Offered }),
		plotRate("on time", func(c Counts) int64 { return c.OnTime }),
	}}
}

func (r *Report) plotMisses() Chart {
	plotShare := func(name string, selectCount func(Counts) int64) Series {
		return r.plotTimeline(name, func(counts Counts, _ []TimelineEntry) float64 {
			return 100 * computeMean(float64(selectCount(counts)), float64(counts.Offered))
		})
	}
	return Chart{Title: "Requests that were not on time", XLabel: "seconds", YLabel: "% of offered", Series: []Series{
		plotShare("late", func(c Counts) int64 { return c.Late }),
		plotShare("refused", func(c Counts) int64 { return c.Refused }),
		plotShare("failed", func(c Counts) int64 { return c.Failed }),
		plotShare("unknown", func(c Counts) int64 { return c.Unknown }),
	}}
}

func (r *Report) plotQueues() Chart {
	chart := Chart{Title: "Queues", XLabel: "seconds", YLabel: "queued requests"}
	for index, stage := range r.Stages {
		if !stage.isMeasured() {
			continue
		}
		chart.Series = append(chart.Series, r.plotTimeline(stage.Name, func(_ Counts, entries []TimelineEntry) float64 {
			longest := 0
			for _, entry := range entries {
				longest = max(longest, entry.Queued[index])
			}
			return float64(longest)
		}))
	}
	return chart
}

func plotCumulative(name string, counts histogram.Counts, firstX float64) Series {
	series := Series{Name: name, HasLine: true}
	total, sum := float64(counts.Sum()), 0.0
	for bucket, count := range counts {
		sum += float64(count)
		series.Points = append(series.Points, Point{firstX + float64(bucket), 100 * computeMean(sum, total)})
	}
	return series
}

func (r *Report) plotBatchSizes() Chart {
	chart := Chart{Title: "Batch sizes", XLabel: "batch size", YLabel: "% of requests in a batch up to this size"}
	for _, stage := range r.Stages {
		chart.Series = append(chart.Series, plotCumulative(stage.Name, stage.RequestsByBatchSize, 0))
	}
	return chart
}

// plotPredictions shows single batches if the run has them, and otherwise the distribution of the error.
func (r *Report) plotPredictions() Chart {
	samples := Chart{Title: "Predicted against actual batch time", XLabel: "predicted ms", YLabel: "actual ms"}
	distribution := Chart{Title: samples.Title, XLabel: "error, % of the prediction", YLabel: "% of batches up to this error"}
	longestMs := 0.0
	for _, stage := range r.Stages {
		series := Series{Name: stage.Name, HasDots: true}
		for _, sample := range stage.BatchSamples {
			series.Points = append(series.Points, Point{sample.PredictedMs, sample.ActualMs})
			longestMs = max(longestMs, sample.PredictedMs)
		}
		samples.Series = append(samples.Series, series)
		distribution.Series = append(distribution.Series, plotCumulative(stage.Name, stage.PredictionError.BatchesByPercent, 1))
	}
	if longestMs == 0 {
		return distribution
	}
	samples.Series = append(samples.Series, Series{Name: "exact", Points: []Point{{0, 0}, {longestMs, longestMs}}, IsReference: true})
	return samples
}

func (r *Report) plotSizeDeciles() Chart {
	series := Series{Name: "on time", HasLine: true, HasDots: true}
	for decile, share := range r.OnTimeBySizeDecile {
		series.Points = append(series.Points, Point{float64(decile + 1), 100 * share})
	}
	target := Series{Name: "target", Points: []Point{{1, 100 * RequiredOnTime}, {10, 100 * RequiredOnTime}}, IsReference: true}
	return Chart{Title: "On time by document size", XLabel: "size decile within the stream", YLabel: "% on time", Series: []Series{series, target}}
}
