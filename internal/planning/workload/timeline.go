package workload

import (
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

// Never is the end of an event or a fault that is not undone.
const Never = time.Duration(math.MaxInt64)

// AnyTarget matches every stream or stage.
const AnyTarget = "*"

// EventKind is the quantity that an event multiplies.
type EventKind string

// The event kinds.
const (
	EventRate EventKind = "rate"
	EventSize EventKind = "size"
	EventCost EventKind = "cost"
)

// Event multiplies a stream's rate or median size, or a stage's batch time.
type Event struct {
	Kind   EventKind `json:"kind"`
	Target string    `json:"target"`
	Window
	Factor float64 `json:"factor"`
}

// Window is the interval of an event or a fault, from the end of warm-up.
type Window struct {
	AtSeconds float64 `json:"at_s"`
	// ForSeconds is 0 for an interval without an end.
	ForSeconds float64 `json:"for_s,omitempty"`
}

// Bounds returns the interval from the start of warm-up; end may be Never.
func (w Window) Bounds(warmup time.Duration) (start, end time.Duration) {
	start = warmup + fromSeconds(w.AtSeconds)
	if w.ForSeconds == 0 {
		return start, Never
	}
	return start, start + fromSeconds(w.ForSeconds)
}

// FaultKind is what a fault does to its targets.
type FaultKind string

// The fault kinds.
const (
	FaultKill      FaultKind = "kill"
	FaultWipe      FaultKind = "wipe"
	FaultRollback  FaultKind = "rollback"
	FaultPause     FaultKind = "pause"
	FaultPartition FaultKind = "partition"
	FaultThrottle  FaultKind = "throttle"
	FaultSlow      FaultKind = "slow"
	FaultDelay     FaultKind = "delay"
)

// ThrottlePeriod is the interval of which a throttled process is stopped for Fault.Factor.
const ThrottlePeriod = 20 * time.Millisecond

// The roles that a fault can target.
const (
	TargetWorker     = "worker"
	TargetDispatcher = "dispatcher"
	TargetLeader     = "leader"
	TargetFollower   = "follower"
	TargetGateway    = "gateway"
	TargetZone       = "zone"
)

// Fault breaks some nodes for an interval.
type Fault struct {
	Kind   FaultKind `json:"kind"`
	Target string    `json:"target"`
	// Count is the number of targets; 0 means 1.
	Count int `json:"count,omitempty"`
	Window
	// Factor multiplies a worker's batch time under FaultSlow. Under FaultThrottle it is
	// the share of each ThrottlePeriod for which the process is stopped.
	Factor float64 `json:"factor,omitempty"`
	// DelayMs is what FaultDelay adds, in each direction, between the targets and all other nodes.
	DelayMs float64 `json:"delay_ms,omitempty"`
	// Flap, if set, undoes and repeats the fault within its Window, on the same nodes.
	Flap *Flap `json:"flap,omitempty"`
}

// Flap is one cycle of an intermittent fault.
type Flap struct {
	OnSeconds  float64 `json:"on_s"`
	OffSeconds float64 `json:"off_s"`
}

// GetDelay returns DelayMs.
func (f *Fault) GetDelay() time.Duration { return fromSeconds(f.DelayMs / 1000) }

// ListEpisodes yields the start and the end of each interval in which the fault applies, relative to its own start. The end may be Never.
func (f *Fault) ListEpisodes(yield func(start, end time.Duration) bool) {
	_, length := Window{ForSeconds: f.ForSeconds}.Bounds(0)
	if f.Flap == nil {
		yield(0, length)
		return
	}
	for start := time.Duration(0); start < length; start += fromSeconds(f.Flap.OnSeconds + f.Flap.OffSeconds) {
		if !yield(start, min(start+fromSeconds(f.Flap.OnSeconds), length)) {
			return
		}
	}
}

// SplitTarget returns the fault's role and, for workers and dispatchers, a name for
// Workload.FindStage or AnyTarget. For a zone it returns the zone's name.
func (f *Fault) SplitTarget() (role, stage string) {
	role, stage, _ = strings.Cut(f.Target, ":")
	return role, stage
}

// DrawFaultTargets returns the distinct indexes, below candidateCount, of the
// nodes that Faults[faultIndex] hits.
func (w *Workload) DrawFaultTargets(faultIndex, candidateCount int) []int {
	random := rand.New(rand.NewPCG(w.Seed, hashDraw(w.Seed, drawFault, uint64(faultIndex))))
	return random.Perm(candidateCount)[:min(max(w.Faults[faultIndex].Count, 1), candidateCount)]
}

// eventSchedule is the product of the events of one kind on one target.
type eventSchedule []scheduledEvent

type scheduledEvent struct {
	start, end time.Duration
	factor     float64
}

func (w *Workload) selectEvents(kind EventKind, target string) eventSchedule {
	var schedule eventSchedule
	for _, event := range w.Events {
		if event.Kind == kind && (event.Target == target || event.Target == AnyTarget) {
			start, end := event.Bounds(w.Warmup())
			schedule = append(schedule, scheduledEvent{start, end, event.Factor})
		}
	}
	return schedule
}

// evaluate returns the factor at an instant and the next instant at which it changes.
func (s eventSchedule) evaluate(at time.Duration) (factor float64, until time.Duration) {
	factor, until = 1, Never
	for _, event := range s {
		switch {
		case at < event.start:
			until = min(until, event.start)
		case at < event.end:
			factor *= event.factor
			until = min(until, event.end)
		}
	}
	return factor, until
}
