// Package report turns the per-request results of a simulated or real run into
// one summary, as JSON, text or HTML.
//
// A request is counted by its scheduled send time, and only if that falls
// after warm-up. A Collector's memory does not grow with the number of requests.
package report

import (
	"encoding/json"
	"fmt"
	"os"

	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/planning/workload"
)

// A fleet holds a workload if both shares are reached.
const (
	// RequiredOnTime applies to the offered requests of each stream.
	RequiredOnTime = workload.RequiredOnTime
	// RequiredOnTimeLargest applies to the requests that are among the largest 1% of their stream.
	RequiredOnTimeLargest = 0.90
)

// Report is the summary of a run.
type Report struct {
	Workload         string  `json:"workload"`
	Seed             uint64  `json:"seed"`
	Policy           string  `json:"policy"`
	DurationSeconds  float64 `json:"duration_s"`
	Cells            int     `json:"cells"`
	Replicas         int     `json:"replicas"`
	ReplicasPerStage []int   `json:"replicas_per_stage"`
	LowerBound       int     `json:"lower_bound"`
	// Machines is set if the workers host all stages. ReplicasPerStage then follows the work of the stages.
	Machines int `json:"machines,omitempty"`
	// ReplicaHours exists only under an autoscaler, and includes the time to start. Replicas is then the mean, rounded up at each stage.
	ReplicaHours float64 `json:"replica_hours,omitempty"`
	// Holds is false for a run that is invalid or has violations.
	Holds bool `json:"holds"`
	Counts
	// OnTimeBySizeDecile ranks each document within its own stream.
	OnTimeBySizeDecile   [10]float64 `json:"on_time_by_size_decile"`
	OnTimeLargestPercent float64     `json:"on_time_largest_percent"`
	RefusalMs            Quantiles   `json:"refusal_ms"`
	// CPUMicrosPerRequest and ServiceTimeRatio exist only for a real cluster.
	CPUMicrosPerRequest *CPUUsage   `json:"cpu_us_per_request,omitempty"`
	ServiceTimeRatio    *float64    `json:"service_time_ratio,omitempty"`
	Violations          []Violation `json:"violations"`
	Warnings            []string    `json:"warnings,omitempty"`
	Faults              []Fault     `json:"faults,omitempty"`
	// WithoutFault covers the misses that count for none of Faults. It is nil if there is no fault.
	WithoutFault *Impact         `json:"without_fault,omitempty"`
	Stages       []Stage         `json:"stages"`
	Streams      []Stream        `json:"streams"`
	Timeline     []TimelineEntry `json:"timeline"`
}

// Counts classifies requests. Offered is Accepted + Refused + Unknown, and
// Accepted is OnTime + Late + Failed.
type Counts struct {
	Offered  int64 `json:"offered"`
	Accepted int64 `json:"accepted"`
	Refused  int64 `json:"refused"`
	Unknown  int64 `json:"unknown"`
	OnTime   int64 `json:"on_time"`
	Late     int64 `json:"late"`
	Failed   int64 `json:"failed"`
}

// Quantiles summarizes a distribution of times, in milliseconds.
type Quantiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Stream is one stream's part of a report.
type Stream struct {
	Name       string  `json:"name"`
	DeadlineMs float64 `json:"deadline_ms"`
	Counts
	OnTimeLargestPercent float64 `json:"on_time_largest_percent"`
	// LatencyMs covers the requests that succeeded.
	LatencyMs Quantiles `json:"latency_ms"`
	// OfferedBySecond and OnTimeBySecond count from the end of warm-up.
	OfferedBySecond []int64 `json:"offered_by_second"`
	OnTimeBySecond  []int64 `json:"on_time_by_second"`
	// BestEffort means that no time is promised, so the stream is not judged.
	BestEffort bool `json:"best_effort,omitempty"`
	// ResultRate is set for a background stream: its results per second while the measured traffic ran.
	ResultRate *float64 `json:"result_rate,omitempty"`
}

// Stage is one stage's part of a report.
type Stage struct {
	Name        string  `json:"name"`
	Utilization float64 `json:"utilization"`
	MeanBatch   float64 `json:"mean_batch"`
	// MeanQueueMs and MeanRunMs are means over requests.
	MeanQueueMs     float64         `json:"mean_queue_ms"`
	MeanRunMs       float64         `json:"mean_run_ms"`
	PredictionError PredictionError `json:"prediction_error"`
	// RequestsByBatchSize[n] counts the requests that ran in a batch of n.
	RequestsByBatchSize []int64 `json:"requests_by_batch_size,omitempty"`
	// ReplicaTime and BatchSamples exist only for a simulation.
	ReplicaTime  *ReplicaTime  `json:"replica_time,omitempty"`
	BatchSamples []BatchSample `json:"batch_samples,omitempty"`
}

// isMeasured reports whether the cluster's status showed a batch of the stage.
func (s *Stage) isMeasured() bool { return s.MeanBatch > 0 }

// PredictionError holds quantiles of |actual - predicted| / predicted over batches.
type PredictionError struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	// BatchesByPercent[n] counts the batches with an error from n% to n+1%.
	BatchesByPercent []int64 `json:"batches_by_percent,omitempty"`
}

// ReplicaTime divides a stage's replicas by what they spent the run on.
type ReplicaTime struct {
	Items   float64 `json:"items"`
	Setup   float64 `json:"setup"`
	Padding float64 `json:"padding"`
	Stall   float64 `json:"stall"`
	Idle    float64 `json:"idle"`
}

// BatchSample is the predicted and the actual time of one batch.
type BatchSample struct {
	PredictedMs float64 `json:"predicted_ms"`
	ActualMs    float64 `json:"actual_ms"`
}

// TimelineEntry covers the requests that were scheduled in one TimelineStep.
type TimelineEntry struct {
	// Seconds counts from the end of warm-up.
	Seconds float64 `json:"t_s"`
	Counts
	// Queued is one sample per stage. MeanQueued is the mean over the step, by
	// Little's law from the waits of the requests whose batch ended in it.
	Queued     []int     `json:"queued"`
	MeanQueued []float64 `json:"mean_queued"`
}

// CPUUsage is the processor time of each role, in microseconds per offered request.
type CPUUsage struct {
	Log     float64 `json:"log"`
	Gateway float64 `json:"gateway"`
	Worker  float64 `json:"worker"`
}

// Violation is one way in which a run broke a safety promise.
type Violation struct {
	Promise     string `json:"promise"`
	Description string `json:"description"`
	Count       int    `json:"count"`
	// Requests identifies some or all of the requests concerned.
	Requests []string `json:"requests"`
}

// OnTimeShare returns the share of offered requests that were on time, or 1 if there were none.
func (c Counts) OnTimeShare() float64 { return computeShare(float64(c.OnTime), float64(c.Offered)) }

func (c Counts) countMisses() int64 { return c.Offered - c.OnTime }

func compareStreams(a, b Stream) int {
	convert := func(c Counts) timeline.Counts {
		return timeline.Counts{OnTime: uint64(c.OnTime), Failed: uint64(c.countMisses())}
	}
	return timeline.CompareWorstFirst(convert(a.Counts), convert(b.Counts))
}

// Add accumulates other into c.
func (c *Counts) Add(other Counts) {
	c.Offered += other.Offered
	c.Accepted += other.Accepted
	c.Refused += other.Refused
	c.Unknown += other.Unknown
	c.OnTime += other.OnTime
	c.Late += other.Late
	c.Failed += other.Failed
}

// IsValid reports whether the simulated stages took at least their modelled time.
func (r *Report) IsValid() bool { return r.ServiceTimeRatio == nil || *r.ServiceTimeRatio >= 1 }

// FindWorstStream returns the stream with the lowest on-time share, among those with a promised time if there are any.
func (r *Report) FindWorstStream() *Stream {
	worst := &r.Streams[0]
	for i := range r.Streams {
		if !r.Streams[i].BestEffort && (worst.BestEffort || compareStreams(r.Streams[i], *worst) < 0) {
			worst = &r.Streams[i]
		}
	}
	return worst
}

// ComputeMissRatio returns the largest ratio of missed requests to the misses
// that are allowed. A fleet holds its workload at a ratio of 1 or less.
func (r *Report) ComputeMissRatio() float64 {
	return max((1-r.FindWorstStream().OnTimeShare())/(1-RequiredOnTime), (1-r.OnTimeLargestPercent)/(1-RequiredOnTimeLargest))
}

// WriteJSON writes a report, or any other result, to the file at path.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

func computeShare(part, whole float64) float64 {
	if whole == 0 {
		return 1
	}
	return part / whole
}

func computeMean(sum, count float64) float64 {
	if count == 0 {
		return 0
	}
	return sum / count
}
