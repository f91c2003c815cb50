package report

import (
	"time"

	"example.com/vireo/internal/core/histogram"
	"example.com/vireo/internal/planning/workload"
)

// TimelineStep is the interval that one timeline entry covers.
const TimelineStep = 100 * time.Millisecond

// Verdict is what became of a request, as its client saw it.
type Verdict uint8

// The verdicts. The first three are those of an accepted request.
const (
	OnTime Verdict = iota
	Late
	Failed
	Refused
	Unknown
)

// Result is the end of one request.
type Result struct {
	// At is the scheduled send time, from the start of warm-up.
	At        time.Duration
	Stream    int
	SizeBytes int64
	Verdict   Verdict
	// Latency runs from At to the arrival of the outcome or the refusal. It is 0 if neither arrived.
	Latency time.Duration
}

// Collector accumulates a run. It is not safe for concurrent use.
type Collector struct {
	layout           workload.Layout
	workload         *workload.Workload
	warmup, duration time.Duration
	streams          []streamTotals
	stages           []stageTotals
	timeline         []Counts
	refusals         Latencies
	samples          statusSamples
	misses           missLog
}

type streamTotals struct {
	counts                          Counts
	sizes                           sizeRanks
	latencies                       Latencies
	offeredBySecond, onTimeBySecond histogram.Counts
	// resultCount counts the results that arrived in the measured interval.
	resultCount int64
}

// NewCollector returns an empty collector for one run of w.
func NewCollector(w *workload.Workload) *Collector {
	stepCount := (w.Duration() + TimelineStep - 1) / TimelineStep
	c := &Collector{
		workload: w,
		warmup:   w.Warmup(),
		duration: w.Duration(),
		streams:  make([]streamTotals, len(w.Streams)),
		stages:   make([]stageTotals, len(w.Stages)),
		timeline: make([]Counts, stepCount),
		samples:  statusSamples{queues: make([][]queueSample, stepCount)},
	}
	c.SetFaults(listPlannedFaults(w))
	return c
}

// IsMeasured reports whether an instant lies between the end of warm-up and the end of traffic.
func (c *Collector) IsMeasured(at time.Duration) bool {
	return at >= c.warmup && at < c.warmup+c.duration
}

// Record counts a request, unless it was scheduled during warm-up.
func (c *Collector) Record(result Result) {
	if result.Verdict <= Late && c.IsMeasured(result.At+result.Latency) {
		c.streams[result.Stream].resultCount++
	}
	if !c.IsMeasured(result.At) {
		return
	}
	stream := &c.streams[result.Stream]
	stream.counts.Record(result.Verdict)
	c.timeline[(result.At-c.warmup)/TimelineStep].Record(result.Verdict)
	if result.Verdict != OnTime {
		c.recordMiss(result)
	}
	sizeBucket := histogram.FindBucket(result.SizeBytes)
	stream.sizes.offered.Add(sizeBucket, 1)
	second := int((result.At - c.warmup) / time.Second)
	stream.offeredBySecond.Add(second, 1)
	switch result.Verdict {
	case OnTime:
		stream.sizes.onTime.Add(sizeBucket, 1)
		stream.onTimeBySecond.Add(second, 1)
		stream.latencies.Add(result.Latency)
	case Late:
		stream.latencies.Add(result.Latency)
	case Refused:
		c.refusals.Add(result.Latency)
	case Failed, Unknown:
	}
}

// Record counts one request with the given verdict.
func (c *Counts) Record(verdict Verdict) {
	c.Offered++
	switch verdict {
	case OnTime:
		c.OnTime++
	case Late:
		c.Late++
	case Failed:
		c.Failed++
	case Refused:
		c.Refused++
	case Unknown:
		c.Unknown++
	}
	c.Accepted = c.OnTime + c.Late + c.Failed
}

// BuildReport summarizes the run. The fleet is nil if it is unknown; the
// replicas that were last reported stand in for it.
func (c *Collector) BuildReport(policy string, fleet workload.Fleet) *Report {
	report := &Report{
		Workload:        c.workload.Name,
		Seed:            c.workload.Seed,
		Policy:          policy,
		DurationSeconds: c.workload.DurationSeconds,
		Cells:           len(fleet),
		Machines:        fleet.CountMachines(c.layout),
		LowerBound:      c.workload.ComputeLowerBound(),
		RefusalMs:       c.refusals.Summarize(),
		Violations:      []Violation{},
	}
	shares := c.listReplicaShares(fleet)
	report.ReplicasPerStage = roundShares(shares)
	for i, replicas := range report.ReplicasPerStage {
		report.Replicas += replicas
		report.Stages = append(report.Stages, c.stages[i].summarize(c.workload.Stages[i].Name, shares[i], c.duration))
	}
	for i := range c.streams {
		totals := &c.streams[i]
		report.Add(totals.counts)
		report.Streams = append(report.Streams, Stream{
			Name:                 c.workload.Streams[i].Name,
			DeadlineMs:           c.workload.Streams[i].DeadlineMs,
			Counts:               totals.counts,
			OnTimeLargestPercent: computeShare(totals.sizes.countBetween(0.99, 1)),
			LatencyMs:            totals.latencies.Summarize(),
			OfferedBySecond:      c.listSeconds(totals.offeredBySecond),
			OnTimeBySecond:       c.listSeconds(totals.onTimeBySecond),
			BestEffort:           c.workload.Streams[i].IsBestEffort(),
		})
		if c.workload.Streams[i].IsBackground() {
			report.Streams[i].ResultRate = new(float64(totals.resultCount) / c.duration.Seconds())
		}
	}
	for decile := range report.OnTimeBySizeDecile {
		report.OnTimeBySizeDecile[decile] = c.computeOnTimeShareBetween(float64(decile)/10, float64(decile+1)/10)
	}
	report.OnTimeLargestPercent = c.computeOnTimeShareBetween(0.99, 1)
	report.Timeline = c.buildTimeline()
	c.misses.attributeMisses(report, c.workload.Events)
	report.Holds = report.Offered > 0 && report.FindWorstStream().OnTimeShare() >= RequiredOnTime &&
		report.OnTimeLargestPercent >= RequiredOnTimeLargest
	return report
}

// listSeconds pads counts to the duration of the run.
func (c *Collector) listSeconds(counts histogram.Counts) []int64 {
	seconds := make([]int64, (c.duration+time.Second-1)/time.Second)
	copy(seconds, counts)
	return seconds
}

func (c *Collector) computeOnTimeShareBetween(lowQuantile, highQuantile float64) float64 {
	var onTimeSum, offeredSum float64
	for i := range c.streams {
		if c.workload.Streams[i].IsBestEffort() {
			continue
		}
		onTime, offered := c.streams[i].sizes.countBetween(lowQuantile, highQuantile)
		onTimeSum += onTime
		offeredSum += offered
	}
	return computeShare(onTimeSum, offeredSum)
}

func (c *Collector) buildTimeline() []TimelineEntry {
	timeline := make([]TimelineEntry, len(c.timeline))
	for step, counts := range c.timeline {
		timeline[step] = TimelineEntry{Seconds: (time.Duration(step) * TimelineStep).Seconds(), Counts: counts}
		timeline[step].Queued, timeline[step].MeanQueued = make([]int, len(c.stages)), make([]float64, len(c.stages))
		for stage, queue := range c.samples.queues[step] {
			timeline[step].Queued[stage] = queue.length
			timeline[step].MeanQueued[stage] = float64(queue.waitMicros) / float64(TimelineStep.Microseconds())
		}
	}
	return timeline
}
