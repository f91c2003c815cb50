package trace

import (
	"cmp"
	"fmt"
	"io"
	"math"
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
	// The start of the trace is replayed twice, first as a warm-up of
	// warmupRequests, or of a time between minWarmup and maxWarmup.
	warmupRequests       = 5000
	minWarmup, maxWarmup = 3 * time.Second, time.Minute
	// payloadBytes is the size of a request that refers to its document.
	payloadBytes = 256
)

// Replay is a trace as a workload.
type Replay struct {
	Workload *workload.Workload
	// Warnings lists the assumptions that can make a result wrong for the recorded traffic.
	Warnings []string

	*recording
	// notes lists the other decisions about the file.
	notes []string
}

// Read returns the workload that replays a trace through the profile's stages.
// Requests of one stream with different deadlines form separate streams.
func Read(name string, input io.Reader, profile *workload.Profile, options Options) (*Replay, error) {
	if options.Deadline < 0 || (options.Resolution != nil && (*options.Resolution < 0 || *options.Resolution > day)) {
		return nil, fmt.Errorf("--deadline must not be negative, and --time-resolution must be between 0s and %v", day)
	}
	streams := indexStreams(profile)
	content, err := readRecording(input, streams, options)
	if err != nil {
		return nil, err
	}
	r := &Replay{recording: content, notes: []string{content.columns.describe()}}
	if err := cmp.Or(r.checkColumnChoices(profile), r.checkUnits()); err != nil {
		return nil, err
	}
	if !r.columns.has(ColumnSize) {
		r.addWarning("The trace has no size column, so every document is taken to have 100 KiB. Name the column with --size-column.")
	}
	if err := r.matchTypes(profile, options.TypeMap); err != nil {
		return nil, err
	}
	if err := r.buildTimeline(options.Resolution); err != nil {
		return nil, err
	}
	r.warnOfUnknownStreams(streams)
	if r.Workload, err = r.buildWorkload(name, profile, streams); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Replay) addWarning(format string, arguments ...any) {
	r.Warnings = append(r.Warnings, fmt.Sprintf(format, arguments...))
}

type streamKey struct {
	name     string
	deadline time.Duration
}

func (r *Replay) buildWorkload(name string, profile *workload.Profile, streams streamIndex) (*workload.Workload, error) {
	duration := max(r.requests[len(r.requests)-1].at.Round(time.Millisecond)+time.Millisecond, time.Second)
	// A warm-up of one deadline keeps a burst at the start from queueing behind its own copy.
	_, longestDeadline := r.findDeadlineRange()
	warmup := min(max(r.requests[min(warmupRequests, len(r.requests)-1)].at, minWarmup, longestDeadline), maxWarmup)
	groups, deadlineCounts := make(map[streamKey][]request), make(map[string]int)
	var keys []streamKey
	for _, next := range r.requests {
		key := streamKey{next.stream, next.deadline}
		if groups[key] = append(groups[key], next); len(groups[key]) == 1 {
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
		Noise: profile.Noise,
	}
	newNames := map[string][]string{}
	for _, key := range keys {
		stream := buildStream(groups[key], warmup, duration)
		if deadlineCounts[key.name] > 1 {
			stream.Name += "@" + key.deadline.String()
		}
		known := streams[foldName(key.name)]
		stream.Route = known.Route
		newNames[known.Name] = append(newNames[known.Name], stream.Name)
		w.Streams = append(w.Streams, stream)
	}
	for _, stage := range profile.Stages {
		w.Stages = append(w.Stages, stage.RenameStreams(newNames))
	}
	return w, w.Validate()
}

// buildStream records the requests, and summarizes them in the stream's other fields.
func buildStream(requests []request, warmup, duration time.Duration) workload.Stream {
	stream := workload.Stream{
		Name: requests[0].stream, Rate: float64(len(requests)) / duration.Seconds(),
		DeadlineMs: float64(requests[0].deadline) / float64(time.Millisecond), Types: make(map[string]float64),
	}
	var replayed, measured []workload.RecordedRequest
	logSizes := make([]float64, len(requests))
	for i, r := range requests {
		recorded := workload.RecordedRequest{At: r.at, SizeBytes: r.sizeBytes, Type: r.documentType}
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

// Describe says how the file was read, so that a user can check it. It omits the warnings.
func (r *Replay) Describe() string {
	summary := fmt.Sprintf("The trace has %d requests in %v.", len(r.requests), r.Workload.Duration().Round(time.Millisecond))
	rows := [][]string{{"stream", "requests/s", "deadline ms", "typical KiB", "largest KiB", "types"}}
	for _, stream := range r.Workload.Streams {
		rows = append(rows, []string{
			strconv.Quote(stream.Name), fmt.Sprintf("%.4g", stream.Rate), fmt.Sprint(stream.DeadlineMs),
			fmt.Sprintf("%.1f", stream.SizeKiB.Median), fmt.Sprintf("%.1f", stream.SizeKiB.Max), strconv.Itoa(len(stream.Types)),
		})
	}
	return strings.Join(slices.Concat([]string{summary}, r.notes), "\n") + "\n\n" + report.FormatTable(rows)
}
