package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// Limits of a workload. Those on times keep every sum inside a time.Duration.
const (
	maxBatch        = 1 << 16
	maxRate         = 1e8
	maxSizeKiB      = 1 << 40
	maxSigma        = 10
	maxFactor       = 1e6
	minSeconds      = 0.001
	maxSeconds      = 366 * 24 * 3600
	maxMilliseconds = 24 * 3600 * 1000
	// typeSumTolerance admits probabilities that were rounded, such as three times 0.333.
	typeSumTolerance = 0.002
)

// validator collects every problem, so that one run shows all that must be fixed.
type validator struct {
	workload *Workload
	prefix   string
	problems []error
}

// Validate reports each value that is missing, out of range or inconsistent.
func (w *Workload) Validate() error {
	v := &validator{workload: w}
	v.checkRange("warmup_s", w.WarmupSeconds, 0, maxSeconds)
	v.checkRange("duration_s", w.DurationSeconds, minSeconds, maxSeconds)
	v.checkRange("payload_bytes", float64(w.PayloadBytes), 0, pb.MaxPayloadBytes)
	v.checkRange("noise.request_sigma", w.Noise.RequestSigma, 0, maxSigma)
	v.checkRange("noise.batch_sigma", w.Noise.BatchSigma, 0, maxSigma)
	v.checkRange("noise.replica_sigma", w.Noise.ReplicaSigma, 0, maxSigma)
	v.checkRange("noise.stall_probability", w.Noise.StallProbability, 0, 1)
	v.checkRange("noise.stall_ms", w.Noise.StallMs, 0, maxMilliseconds)
	v.checkRange("the number of stages", float64(len(w.Stages)), 1, pb.MaxStageCount)
	v.require(len(w.Streams) > 0, "streams must list at least one stream")
	for i := range w.Stages {
		v.prefix = fmt.Sprintf("stages[%d] (%q): ", i, w.Stages[i].Name)
		v.checkName(w.Stages[i].Name, w.FindStage(w.Stages[i].Name) == i)
		v.checkStage(&w.Stages[i])
		v.checkBranching(&w.Stages[i])
	}
	if err := errors.Join(w.checkRoutes(), w.checkSkipTargets(), w.checkSplit()); err != nil {
		v.problems = append(v.problems, err)
	}
	for i := range w.Streams {
		v.prefix = fmt.Sprintf("streams[%d] (%q): ", i, w.Streams[i].Name)
		v.checkName(w.Streams[i].Name, w.FindStream(w.Streams[i].Name) == i)
		v.checkStream(&w.Streams[i])
		v.checkModulation(&w.Streams[i])
	}
	for i := range w.Events {
		v.prefix = fmt.Sprintf("events[%d]: ", i)
		v.checkEvent(&w.Events[i])
	}
	for i := range w.Faults {
		v.prefix = fmt.Sprintf("faults[%d]: ", i)
		v.checkFault(&w.Faults[i])
	}
	v.checkDocuments()
	return errors.Join(v.problems...)
}

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.problems = append(v.problems, errors.New(v.prefix+fmt.Sprintf(format, arguments...)))
	}
}

func (v *validator) checkRange(key string, value, minimum, maximum float64) {
	v.require(value >= minimum && value <= maximum, "%s must be between %.12g and %.12g, got %.12g", key, minimum, maximum, value)
}

func (v *validator) checkPositive(key string, value, maximum float64) {
	v.require(value > 0 && value <= maximum, "%s must be above 0 and at most %.12g, got %.12g", key, maximum, value)
}

func (v *validator) checkName(name string, isUnique bool) {
	v.require(name != "" && name != AnyTarget, "name must not be empty or %q", AnyTarget)
	v.require(isUnique, "name is used twice")
}

func (v *validator) checkStage(stage *Stage) {
	v.require(stage.EffectMode() != pb.EffectMode_EFFECT_MODE_UNSPECIFIED, "effect must be none, transactional, idempotent or at_most_once, got %q", stage.Effect)
	v.checkRange("max_batch", float64(stage.MaxBatch), 1, maxBatch)
	v.checkRange("timeout_ms", stage.TimeoutMs, 0, maxMilliseconds)
	if stage.OutputBytes != nil {
		v.checkRange("output_bytes", float64(*stage.OutputBytes), 0, pb.MaxPayloadBytes)
	}
	v.checkRange("cost.setup_ms", stage.Cost.SetupMs, 0, maxMilliseconds)
	v.checkRange("cost.item_ms", stage.Cost.ItemMs, 0, maxMilliseconds)
	v.checkRange("cost.size_ms", stage.Cost.SizeMs, 0, maxMilliseconds)
	v.checkRange("cost.size_exponent", stage.Cost.SizeExponent, 0, 10)
	v.checkRange("cost.padding", stage.Cost.Padding, 0, 1)
	v.checkRange("cost.item_sigma", stage.Cost.ItemSigma, 0, maxSigma)
	for _, name := range slices.Sorted(maps.Keys(stage.Cost.TypeFactor)) {
		v.checkRange(fmt.Sprintf("cost.type_factor[%q]", name), stage.Cost.TypeFactor[name], 0, maxFactor)
	}
}

func (v *validator) checkStream(stream *Stream) {
	v.checkPositive("rate", stream.Rate, maxRate)
	v.checkRange("deadline_ms", stream.DeadlineMs, 1, v.checkClass(stream))
	if len(v.workload.Documents) == 0 {
		v.checkPositive("size_kib.median", stream.SizeKiB.Median, maxSizeKiB)
	}
	v.checkRange("size_kib.sigma", stream.SizeKiB.Sigma, 0, maxSigma)
	v.checkPositive("size_kib.max", stream.SizeKiB.Max, maxSizeKiB)
	sum := 0.0
	for _, name := range slices.Sorted(maps.Keys(stream.Types)) {
		v.checkRange(fmt.Sprintf("types[%q]", name), stream.Types[name], 0, 1)
		sum += stream.Types[name]
	}
	v.require(math.Abs(sum-1) <= typeSumTolerance, "the probabilities in types must sum to 1, got %.6g", sum)
	if poison := stream.Poison; poison != nil {
		v.checkRange("poison.probability", poison.Probability, 0, 1)
		v.require(v.workload.FindStage(poison.Stage) >= 0, "poison.stage %q is not a stage", poison.Stage)
		v.require(stream.UsesStage(poison.Stage), "poison.stage %q is not on the stream's route", poison.Stage)
		v.require(slices.Contains([]PoisonMode{PoisonError, PoisonCrash, PoisonHang}, poison.Mode),
			"poison.mode must be error, crash or hang, got %q", poison.Mode)
	}
}

func (v *validator) checkModulation(stream *Stream) {
	if burst := stream.Burst; burst != nil {
		v.checkPositive("burst.factor", burst.Factor, maxFactor)
		v.checkRange("burst.on_s", burst.OnSeconds, minSeconds, maxSeconds)
		v.checkRange("burst.off_s", burst.OffSeconds, 0, maxSeconds)
	}
	if series := stream.RateSeries; series != nil {
		v.checkRange("rate_series.step_s", series.StepSeconds, minSeconds, maxSeconds)
		v.require(len(series.Factors) > 0, "rate_series.factors must not be empty")
		for i, factor := range series.Factors {
			v.checkRange(fmt.Sprintf("rate_series.factors[%d]", i), factor, 0, maxFactor)
		}
	}
}

func (v *validator) checkWindow(window Window) {
	v.checkRange("at_s", window.AtSeconds, 0, maxSeconds)
	v.checkRange("for_s", window.ForSeconds, 0, maxSeconds)
}

func (v *validator) checkEvent(event *Event) {
	v.checkWindow(event.Window)
	v.checkRange("factor", event.Factor, 0, maxFactor)
	switch event.Kind {
	case EventRate, EventSize:
		v.require(event.Target == AnyTarget || v.workload.FindStream(event.Target) >= 0, "target %q is not a stream", event.Target)
	case EventCost:
		v.require(event.Target == AnyTarget || v.workload.FindStage(event.Target) >= 0, "target %q is not a stage", event.Target)
	default:
		v.require(false, "kind must be rate, size or cost, got %q", event.Kind)
	}
	v.require(event.Factor != 0 || event.Kind == EventRate, "factor is required and must be above 0")
}

const maxFaultDelayMs, minFlapSeconds, maxFlapSeconds = 1000, 0.05, 3600

func (v *validator) checkFault(fault *Fault) {
	v.checkWindow(fault.Window)
	v.require(fault.Count >= 0, "count must not be negative, got %d", fault.Count)
	role, stage := fault.SplitTarget()
	switch role {
	case TargetWorker:
		v.require(stage == AnyTarget || v.workload.FindStage(stage) >= 0, "target %q must be worker:* or name a stage, as worker:STAGE", fault.Target)
	case TargetDispatcher:
		v.require(v.workload.FindStage(stage) >= 0, "target %q must name a stage, as dispatcher:STAGE", fault.Target)
	case TargetZone:
		v.require(slices.Contains(listZoneNames(MaxZoneCount), stage), "target %q must name a zone from zone:a to zone:z", fault.Target)
		v.require(fault.Count <= 1, "count must be 1 for a zone, got %d", fault.Count)
		v.require(fault.Kind != FaultWipe && fault.Kind != FaultRollback, "kind %s does not apply to a zone, which may hold a majority of a cell", fault.Kind)
	default:
		v.require(slices.Contains([]string{TargetLeader, TargetFollower, TargetGateway}, fault.Target),
			"target must be worker:STAGE, worker:*, dispatcher:STAGE, zone:NAME, leader, follower or gateway, got %q", fault.Target)
	}
	switch fault.Kind {
	case FaultKill, FaultWipe, FaultRollback, FaultPause, FaultPartition:
	case FaultSlow:
		v.require(role == TargetWorker, "kind slow applies only to workers, got target %q", fault.Target)
		v.checkPositive("factor", fault.Factor, maxFactor)
	case FaultThrottle:
		v.require(fault.Factor > 0 && fault.Factor < 1, "factor of a throttle must be above 0 and below 1, got %.12g", fault.Factor)
	case FaultDelay:
		v.checkPositive("delay_ms", fault.DelayMs, maxFaultDelayMs)
	default:
		v.require(false, "kind must be kill, wipe, rollback, pause, partition, delay, throttle or slow, got %q", fault.Kind)
	}
	v.require(fault.DelayMs == 0 || fault.Kind == FaultDelay, "delay_ms applies only to kind delay, got kind %q", fault.Kind)
	if flap := fault.Flap; flap != nil {
		v.require(fault.ForSeconds > 0, "a fault with flap needs for_s")
		v.require(fault.Kind != FaultWipe && fault.Kind != FaultRollback, "flap does not apply to kind %s", fault.Kind)
		v.require(min(flap.OnSeconds, flap.OffSeconds) >= minFlapSeconds && max(flap.OnSeconds, flap.OffSeconds) <= maxFlapSeconds,
			"flap.on_s is %g and flap.off_s is %g, expected each between %g and %d", flap.OnSeconds, flap.OffSeconds, minFlapSeconds, maxFlapSeconds)
	}
}
