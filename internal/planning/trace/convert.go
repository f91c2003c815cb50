package trace

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"gonum.org/v1/gonum/stat"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

const (
	// maxStreams catches a column of request IDs or measured times that was taken for streams or deadlines.
	maxStreams = 4096
	// warmupRequests is the length of the trace's start that is replayed twice, first as warm-up.
	warmupRequests = 5000
	// payloadBytes is the size of a request that refers to its document.
	payloadBytes = 256
)

type streamKey struct {
	name     string
	deadline time.Duration
}

// BuildWorkload returns the workload that replays the trace through the profile's stages.
// Requests of one stream with different deadlines form separate streams.
func (t *Trace) BuildWorkload(name string, profile *workload.Profile) (*workload.Workload, error) {
	requests := t.listSpreadRequests()
	duration := max(requests[len(requests)-1].at+1, time.Second)
	warmup := min(requests[min(warmupRequests, len(requests)-1)].at, time.Minute)
	groups, deadlineCounts := make(map[streamKey][]request), make(map[string]int)
	var keys []streamKey
	for _, r := range requests {
		key := streamKey{r.stream, r.deadline}
		if groups[key] = append(groups[key], r); len(groups[key]) == 1 {
			keys = append(keys, key)
			deadlineCounts[key.name]++
		}
		if len(keys) > maxStreams {
			return nil, fmt.Errorf("the trace has more than %d combinations of stream and deadline", maxStreams)
		}
	}
	slices.SortFunc(keys, func(a, b streamKey) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.deadline, b.deadline))
	})
	w := &workload.Workload{
		Name: name, WarmupSeconds: warmup.Seconds(), DurationSeconds: duration.Seconds(), PayloadBytes: payloadBytes,
		Noise: profile.Noise, Stages: profile.Stages,
	}
	for _, key := range keys {
		stream := buildStream(groups[key], profile, warmup, duration)
		if deadlineCounts[key.name] > 1 {
			stream.Name += "@" + key.deadline.String()
		}
		w.Streams = append(w.Streams, stream)
	}
	return w, w.Validate()
}

// findResolution returns the coarsest of the usual clock resolutions that all times fit, or 0.
func (t *Trace) findResolution() time.Duration {
	for _, resolution := range []time.Duration{time.Minute, time.Second} {
		if !slices.ContainsFunc(t.requests, func(r request) bool { return r.at%resolution != 0 }) {
			return resolution
		}
	}
	return 0
}

// listSpreadRequests returns the requests in order of time, from 0. Times that
// were truncated to a second or a minute are spread over it, because the
// requests would otherwise all arrive at once.
func (t *Trace) listSpreadRequests() []request {
	requests := slices.Clone(t.requests)
	sortRequests := func() {
		slices.SortFunc(requests, func(a, b request) int {
			if a.at != b.at {
				return cmp.Compare(a.at, b.at)
			}
			return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.sizeBytes, b.sizeBytes))
		})
	}
	sortRequests()
	origin, resolution, random := requests[0].at, t.findResolution(), rand.New(rand.NewPCG(0, 0))
	for i := range requests {
		requests[i].at += time.Duration(random.Float64()*float64(resolution)) - origin
	}
	sortRequests()
	return requests
}

// buildStream records the requests, and fits the means that the split between stages needs.
func buildStream(requests []request, profile *workload.Profile, warmup, duration time.Duration) workload.Stream {
	stream := workload.Stream{
		Name: requests[0].stream, Rate: float64(len(requests)) / duration.Seconds(),
		DeadlineMs: float64(requests[0].deadline) / float64(time.Millisecond), Types: make(map[string]float64),
	}
	var replayed, measured []workload.RecordedRequest
	logSizes, typeNames := make([]float64, len(requests)), make(map[string]string)
	for i, r := range requests {
		if _, found := typeNames[r.documentType]; !found {
			typeNames[r.documentType] = profile.MatchType(r.documentType)
		}
		recorded := workload.RecordedRequest{At: r.at, SizeBytes: r.sizeBytes, Type: typeNames[r.documentType]}
		if r.at < warmup {
			replayed = append(replayed, recorded)
		}
		recorded.At += warmup
		measured = append(measured, recorded)
		sizeKiB := float64(r.sizeBytes) / 1024
		logSizes[i], stream.SizeKiB.Max = math.Log(sizeKiB), max(stream.SizeKiB.Max, sizeKiB)
		stream.Types[recorded.Type]++
	}
	for name := range stream.Types {
		stream.Types[name] /= float64(len(requests))
	}
	logMedian, sigma := stat.PopMeanStdDev(logSizes, nil)
	stream.SizeKiB.Median, stream.SizeKiB.Sigma = math.Exp(logMedian), sigma
	stream.Recorded = slices.Concat(replayed, measured)
	return stream
}

// Describe says how the file was read into w, so that a user can check it.
func (t *Trace) Describe(w *workload.Workload) string {
	lines := []string{fmt.Sprintf("The trace has %d requests in %v.", len(t.requests), w.Duration().Round(time.Millisecond))}
	if resolution := t.findResolution(); resolution > 0 {
		lines = append(lines, fmt.Sprintf("Its times are multiples of %v, so each request is placed at random within that interval.", resolution))
	}
	if !t.layout.has(columnSize) {
		lines = append(lines, "It has no size_bytes column, so every document is taken to have 100 KiB.")
	}
	if ignored := t.layout.listIgnoredColumns(); len(ignored) > 0 {
		lines = append(lines, fmt.Sprintf("Ignored columns: %q.", ignored))
	}
	rows := [][]string{{"stream", "requests/s", "deadline ms", "typical KiB", "largest KiB", "types"}}
	for _, stream := range w.Streams {
		rows = append(rows, []string{
			strconv.Quote(stream.Name), fmt.Sprintf("%.4g", stream.Rate), fmt.Sprint(stream.DeadlineMs),
			fmt.Sprintf("%.1f", stream.SizeKiB.Median), fmt.Sprintf("%.1f", stream.SizeKiB.Max), strconv.Itoa(len(stream.Types)),
		})
	}
	return strings.Join(lines, "\n") + "\n\n" + report.FormatTable(rows)
}
