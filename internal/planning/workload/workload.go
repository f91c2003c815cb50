// Package workload describes traffic, the true cost of each stage, and the
// faults of a run. The simulator, the load generator and the simulated stages
// share it; the scheduler sees only the result of Workload.Chain.
//
// Every time.Duration that names an instant counts from the start of warm-up.
// A document's size, type, noise, skips and poison are pure functions of the seed and
// its ID, so separate processes agree on them without communicating.
package workload

import (
	"cmp"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
)

// Workload is the content of a workload file.
type Workload struct {
	Name            string   `json:"name"`
	Comment         string   `json:"comment,omitempty"`
	Seed            uint64   `json:"seed"`
	WarmupSeconds   float64  `json:"warmup_s"`
	DurationSeconds float64  `json:"duration_s"`
	PayloadBytes    int      `json:"payload_bytes"`
	Noise           Noise    `json:"noise"`
	Stages          []Stage  `json:"stages"`
	Streams         []Stream `json:"streams"`
	Events          []Event  `json:"events,omitempty"`
	Faults          []Fault  `json:"faults,omitempty"`
	// Documents, if not empty, supplies every request's size and item times.
	Documents documentList `json:"documents,omitempty"`
}

// Noise holds the random terms that all stages share. Each sigma is that of a
// log-normal factor with mean 1.
type Noise struct {
	RequestSigma     float64 `json:"request_sigma"`
	BatchSigma       float64 `json:"batch_sigma"`
	ReplicaSigma     float64 `json:"replica_sigma"`
	StallProbability float64 `json:"stall_probability"`
	StallMs          float64 `json:"stall_ms"`
}

// Stage is one step of the chain.
type Stage struct {
	Name     string `json:"name"`
	Effect   string `json:"effect"`
	MaxBatch int    `json:"max_batch"`
	Cost     Cost   `json:"cost"`
	// TimeoutMs, if positive, replaces StageTimeout.
	TimeoutMs float64 `json:"timeout_ms,omitempty"`
	// OutputBytes, if not nil, is the size of the stage's output in place of PayloadBytes.
	OutputBytes *int `json:"output_bytes,omitempty"`
	// Group makes the stage share its workers with the others that have the same value.
	Group string `json:"group,omitempty"`
	// Skips sends some documents past later stages.
	Skips []Skip `json:"skips,omitempty"`
	Split *Split `json:"split,omitempty"`
}

// Cost is a stage's true cost curve; Replica evaluates it.
type Cost struct {
	SetupMs      float64            `json:"setup_ms"`
	ItemMs       float64            `json:"item_ms"`
	SizeMs       float64            `json:"size_ms"`
	SizeExponent float64            `json:"size_exponent"`
	Padding      float64            `json:"padding"`
	ItemSigma    float64            `json:"item_sigma"`
	TypeFactor   map[string]float64 `json:"type_factor,omitempty"`
	Modes        []CostMode         `json:"modes,omitempty"`
}

// Stream is one team's traffic.
type Stream struct {
	Name string `json:"name"`
	// Rate is the mean number of requests per second.
	Rate       float64            `json:"rate"`
	DeadlineMs float64            `json:"deadline_ms"`
	SizeKiB    SizeDistribution   `json:"size_kib"`
	Types      map[string]float64 `json:"types"`
	Burst      *Burst             `json:"burst,omitempty"`
	RateSeries *RateSeries        `json:"rate_series,omitempty"`
	Poison     *Poison            `json:"poison,omitempty"`
	// Route names the stages that the stream uses, in chain order. Empty means all.
	Route []string `json:"route,omitempty"`
	// Class and Autoscale are as in a cluster file.
	Class     string `json:"class,omitempty"`
	Autoscale string `json:"autoscale,omitempty"`
	// Recorded, if not nil, is replayed in place of random arrivals, in order.
	// The fields above then only summarize it.
	Recorded []RecordedRequest `json:"-"`
}

// RecordedRequest is one request of a trace.
type RecordedRequest struct {
	At        time.Duration
	SizeBytes int64
	Type      string
}

// SizeDistribution is a log-normal distribution, in KiB, clipped at Max.
type SizeDistribution struct {
	Median float64 `json:"median"`
	Sigma  float64 `json:"sigma"`
	Max    float64 `json:"max"`
}

// Burst is a square wave with a random phase that preserves the mean rate.
type Burst struct {
	Factor     float64 `json:"factor"`
	OnSeconds  float64 `json:"on_s"`
	OffSeconds float64 `json:"off_s"`
}

// RateSeries multiplies a stream's rate by each factor in turn, repeating.
type RateSeries struct {
	StepSeconds float64   `json:"step_s"`
	Factors     []float64 `json:"factors"`
}

// Poison makes a share of a stream's documents break one stage on every attempt.
type Poison struct {
	Probability float64    `json:"probability"`
	Stage       string     `json:"stage"`
	Mode        PoisonMode `json:"mode"`
}

// PoisonMode is what a poison document does to its stage.
type PoisonMode string

// The poison modes. PoisonNone marks an ordinary document.
const (
	PoisonNone  PoisonMode = ""
	PoisonError PoisonMode = "error"
	PoisonCrash PoisonMode = "crash"
	PoisonHang  PoisonMode = "hang"
)

// Defaults for the settings of a chain that a workload file does not state.
const (
	StageTimeout = 10 * time.Second
	MaxAttempts  = 3
	Retention    = 24 * time.Hour
	// RestartDelay is how long the supervisor waits before it restarts a worker that exited.
	RestartDelay = time.Second
)

// EffectMode returns the stage's effect as the protocol's enumeration.
func (s *Stage) EffectMode() pb.EffectMode { return config.ParseEffect(s.Effect) }

// GetOutputBytes returns the size of the output of the stage with index stage.
func (w *Workload) GetOutputBytes(stage int) int {
	if outputBytes := w.Stages[stage].OutputBytes; outputBytes != nil {
		return *outputBytes
	}
	return w.PayloadBytes
}

// Deadline returns the time from a request's scheduled send to its due outcome.
func (s *Stream) Deadline() time.Duration { return fromMilliseconds(s.DeadlineMs) }

// UsesStage reports whether the stream's route has the stage called name.
func (s *Stream) UsesStage(name string) bool {
	return len(s.Route) == 0 || slices.Contains(s.Route, name)
}

// Warmup returns the length of the unmeasured start of a run.
func (w *Workload) Warmup() time.Duration { return fromSeconds(w.WarmupSeconds) }

// Duration returns the length of the measured part of a run.
func (w *Workload) Duration() time.Duration { return fromSeconds(w.DurationSeconds) }

// End returns the instant at which traffic stops.
func (w *Workload) End() time.Duration { return w.Warmup() + w.Duration() }

// FindStage returns the index of the named stage, or -1.
func (w *Workload) FindStage(name string) int {
	return slices.IndexFunc(w.Stages, func(s Stage) bool { return s.Name == name })
}

// FindStream returns the index of the named stream, or -1.
func (w *Workload) FindStream(name string) int {
	return slices.IndexFunc(w.Streams, func(s Stream) bool { return s.Name == name })
}

// Clone returns a copy whose stages, streams, events and faults may be
// modified. The maps and pointers inside them stay shared.
func (w *Workload) Clone() *Workload {
	clone := *w
	clone.Stages = slices.Clone(w.Stages)
	clone.Streams = slices.Clone(w.Streams)
	clone.Events = slices.Clone(w.Events)
	clone.Faults = slices.Clone(w.Faults)
	return &clone
}

// ScaleCosts returns a copy whose setup and item times are multiplied by factor.
func (w *Workload) ScaleCosts(factor float64) *Workload {
	scaled := w.Clone()
	scaled.Documents = w.Documents.scaleTimes(factor)
	for index := range scaled.Stages {
		cost := &scaled.Stages[index].Cost
		cost.SetupMs, cost.ItemMs, cost.SizeMs = cost.SetupMs*factor, cost.ItemMs*factor, cost.SizeMs*factor
	}
	return scaled
}

// ScaleTime returns a copy whose stage times and deadlines are multiplied by
// factor and whose rates are divided by it. It offers the same work per replica
// with fewer messages. The times of the run, its bursts and its events stay.
func (w *Workload) ScaleTime(factor float64) *Workload {
	scaled := w.ScaleCosts(factor)
	scaled.Noise.StallMs *= factor
	for index := range scaled.Streams {
		stream := &scaled.Streams[index]
		stream.Rate, stream.DeadlineMs = stream.Rate/factor, stream.DeadlineMs*factor
	}
	return scaled
}

// Chain returns all that a cluster may know about the workload. It has no tokens.
func (w *Workload) Chain(policy string) *pb.Chain {
	chain := &pb.Chain{Version: 1, Policy: policy, Stages: w.listChainStages()}
	for _, stream := range w.Streams {
		chain.Streams = append(chain.Streams, &pb.Stream{
			Name:          stream.Name,
			DeadlineUs:    stream.Deadline().Microseconds(),
			MinDeadlineUs: stream.Deadline().Microseconds(),
			ReservedRate:  stream.getReservedRate(),
			RetentionUs:   Retention.Microseconds(),
			Route:         stream.Route,
			Class:         config.ParseClass(stream.Class),
			Autoscale:     config.ParseAutoscale(stream.Autoscale),
		})
	}
	return chain
}

func (w *Workload) listChainStages() (stages []*pb.Stage) {
	for _, stage := range w.Stages {
		stages = append(stages, &pb.Stage{
			Name:        stage.Name,
			Effect:      stage.EffectMode(),
			MaxBatch:    uint32(stage.MaxBatch),
			TimeoutUs:   cmp.Or(fromMilliseconds(stage.TimeoutMs), StageTimeout).Microseconds(),
			MaxAttempts: MaxAttempts,
		})
	}
	w.describeSplit(stages)
	return stages
}

func fromSeconds(seconds float64) time.Duration {
	return time.Duration(seconds*float64(time.Second) + 0.5)
}

func fromMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds*float64(time.Millisecond) + 0.5)
}
