package plan

import (
	"math"
	"time"

	"example.com/vireo/internal/planning/workload"
)

const (
	// A load profile has binsPerDeadline bins in the shortest deadline, and at most maxBinCount.
	binsPerDeadline, maxBinCount = 4, 200_000
	// serviceShare is the part of its deadline within which a request's work is taken to be done.
	serviceShare = 0.5
)

// loadProfile is the replicas that recorded requests and rate series keep busy over time,
// if each request's item work is spread over serviceShare of its deadline.
type loadProfile struct {
	binSeconds float64
	// changes[i] is the load of bin i less that of bin i-1.
	changes []float64
}

// findPeakLoad returns the highest load after warm-up of the streams that follow a
// trace or a series, in replicas, and its middle in seconds from the start of warm-up.
func findPeakLoad(w *workload.Workload) (peak, atSeconds float64) {
	endSeconds, shortestSeconds := w.End().Seconds(), math.Inf(1)
	for i := range w.Streams {
		shortestSeconds = min(shortestSeconds, w.Streams[i].Deadline().Seconds())
	}
	profile := loadProfile{binSeconds: max(shortestSeconds/binsPerDeadline, endSeconds/maxBinCount)}
	profile.changes = make([]float64, 1+int(endSeconds/profile.binSeconds))
	for i := range w.Streams {
		profile.addStream(w, &w.Streams[i])
	}
	// The tolerance keeps rounding errors from dividing a constant load.
	const tolerance = 1e-9
	load, firstBin, lastBin := 0.0, 0, 0
	for bin, change := range profile.changes {
		if load += change; load > peak*(1+tolerance) {
			peak, firstBin, lastBin = load, bin, bin
		} else if bin == lastBin+1 && load > peak*(1-tolerance) {
			lastBin = bin
		}
	}
	return peak, float64(firstBin+lastBin) / 2 * profile.binSeconds
}

func (p *loadProfile) addStream(w *workload.Workload, stream *workload.Stream) {
	serviceSeconds := serviceShare * stream.Deadline().Seconds()
	for _, request := range stream.SelectRecorded(w.Warmup(), w.End()) {
		p.addWork(int(request.At.Seconds()/p.binSeconds), serviceSeconds, minItemMs+w.ComputeChainItemMs(stream, request))
	}
	if stream.RateSeries == nil {
		return
	}
	itemMs := computeMeanChainItemMs(w, stream)
	for bin := int(w.WarmupSeconds / p.binSeconds); bin < len(p.changes); bin++ {
		start := float64(bin) * p.binSeconds
		p.addWork(bin, serviceSeconds, itemMs*countRequests(stream, start, start+p.binSeconds))
	}
}

func (p *loadProfile) addWork(first int, lengthSeconds, workMs float64) {
	binCount := max(int(math.Round(lengthSeconds/p.binSeconds)), 1)
	load := workMs / 1000 / (float64(binCount) * p.binSeconds)
	p.changes[first] += load
	if first+binCount < len(p.changes) {
		p.changes[first+binCount] -= load
	}
}

// computeMeanChainItemMs returns the mean item cost of a stream's request at all stages.
func computeMeanChainItemMs(w *workload.Workload, stream *workload.Stream) float64 {
	itemMs := minItemMs
	for _, load := range w.ComputeStageLoads(stream) {
		itemMs += load.ItemMs
	}
	return itemMs
}

// countRequests returns the expected requests of a stream between two times, in seconds, without bursts.
func countRequests(stream *workload.Stream, start, end float64) float64 {
	series := stream.RateSeries
	if stream.Recorded != nil {
		return float64(len(stream.SelectRecorded(convertSeconds(start), convertSeconds(end))))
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

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
